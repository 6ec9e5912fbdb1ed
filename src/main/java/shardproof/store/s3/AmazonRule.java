package shardproof.store.s3;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A lifecycle rule in Amazon's form, which MinIO, SeaweedFS, Ceph and R2 share.
 *
 * @param tags all of which an object must have
 * @param age after which an object expires, if the rule gives one
 * @param date on which it expires, if the rule gives one
 */
record AmazonRule(
        String prefix,
        long largerThanBytes,
        long smallerThanBytes,
        Map<String, String> tags,
        @Nullable Duration age,
        @Nullable Instant date)
        implements LifecycleRule {

    /** The parts of a {@code Rule} element that delete current objects. */
    static List<AmazonRule> parse(XmlElement rule) {
        String status = rule.text("Status").orElseThrow(() -> new IllegalArgumentException("no status"));
        return status.equals("Disabled")
                ? List.of()
                : Stream.concat(rule.all("Expiration"), rule.all("AllVersionsExpiration"))
                        .map(expiration -> parse(rule, expiration))
                        .filter(parsed -> parsed.age != null || parsed.date != null)
                        .toList();
    }

    private static AmazonRule parse(XmlElement rule, XmlElement expiration) {
        return new AmazonRule(
                rule.all("Prefix")
                        .map(XmlElement::text)
                        .filter(prefix -> !prefix.isEmpty())
                        .findFirst()
                        .orElse(""),
                positive(rule, "ObjectSizeGreaterThan").orElse(-1L),
                positive(rule, "ObjectSizeLessThan").orElse(Long.MAX_VALUE),
                tagsIn(rule),
                positive(expiration, "Days").map(Duration::ofDays).orElse(null),
                expiration.time("Date").orElse(null));
    }

    /** Some stores write a number that is not set as 0. */
    static Optional<Long> positive(XmlElement parent, String name) {
        return parent.number(name).filter(number -> number > 0);
    }

    static Map<String, String> tagsIn(XmlElement parent) {
        return parent.all("Tag")
                .filter(tag -> !tag.text("Key").orElse("").isEmpty())
                .collect(Collectors.toMap(
                        tag -> tag.text("Key").orElseThrow(),
                        tag -> tag.text("Value").orElse(""),
                        (first, _) -> first));
    }

    @Override
    public boolean mayCover(String key, long size) {
        return key.startsWith(prefix) && size > largerThanBytes && size < smallerThanBytes;
    }

    @Override
    public boolean mayCoverAny(String keyPrefix) {
        return keyPrefix.startsWith(prefix) || prefix.startsWith(keyPrefix);
    }

    /** Amazon waits for the next midnight, but not every store does. */
    @Override
    public Optional<Instant> expiry(Subject object) throws IOException {
        if (!object.hasTags(tags)) {
            return Optional.empty();
        }
        Instant byAge = age == null ? Instant.MAX : object.written().plus(age);
        return Optional.of(date == null ? byAge : Comparators.min(date, byAge));
    }
}
