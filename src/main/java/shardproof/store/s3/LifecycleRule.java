package shardproof.store.s3;

import com.google.common.collect.Comparators;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A rule of a bucket that deletes current objects. A part of a filter that is not known here is left out, so
 * the rule can only seem to cover more than it does.
 *
 * @param tags all of which an object must have
 * @param age after which an object expires, if the rule gives one
 * @param date on which it expires, if the rule gives one
 */
record LifecycleRule(
        String prefix,
        long largerThanBytes,
        long smallerThanBytes,
        Map<String, String> tags,
        @Nullable Duration age,
        @Nullable Instant date) {

    /** Reads an answer to GetBucketLifecycleConfiguration. */
    static List<LifecycleRule> parseAll(XmlElement root) throws RetryableException {
        // SeaweedFS calls the root Lifecycle. A store that does not know the request answers with a listing.
        if (!root.name().startsWith("Lifecycle")) {
            throw new RetryableException("S3 sent " + root.name() + " in place of lifecycle rules");
        }
        try {
            List<LifecycleRule> rules = new ArrayList<>();
            for (XmlElement rule : root.all("Rule").toList()) {
                // Google's rules, for one, have another form, and no status.
                String status = rule.text("Status").orElseThrow(() -> new IllegalArgumentException("no status"));
                if (!status.equals("Disabled")) {
                    Stream.concat(rule.all("Expiration"), rule.all("AllVersionsExpiration"))
                            .map(expiration -> parse(rule, expiration))
                            .filter(parsed -> parsed.age != null || parsed.date != null)
                            .forEach(rules::add);
                }
            }
            return rules;
        } catch (IllegalArgumentException | DateTimeException e) {
            throw new RetryableException("S3 sent a lifecycle rule of an unknown form: " + e.getMessage());
        }
    }

    private static LifecycleRule parse(XmlElement rule, XmlElement expiration) {
        return new LifecycleRule(
                rule.all("Prefix")
                        .map(XmlElement::text)
                        .filter(prefix -> !prefix.isEmpty())
                        .findFirst()
                        .orElse(""),
                positive(rule, "ObjectSizeGreaterThan").orElse(-1L),
                positive(rule, "ObjectSizeLessThan").orElse(Long.MAX_VALUE),
                tagsIn(rule),
                positive(expiration, "Days").map(Duration::ofDays).orElse(null),
                expiration.text("Date").map(date -> Instant.parse(date.strip())).orElse(null));
    }

    /** Some stores write a number that is not set as 0. */
    private static Optional<Long> positive(XmlElement parent, String name) {
        return parent.text(name).map(text -> Long.parseLong(text.strip())).filter(number -> number > 0);
    }

    static Map<String, String> tagsIn(XmlElement parent) {
        return parent.all("Tag")
                .filter(tag -> !tag.text("Key").orElse("").isEmpty())
                .collect(Collectors.toMap(
                        tag -> tag.text("Key").orElseThrow(),
                        tag -> tag.text("Value").orElse(""),
                        (first, _) -> first));
    }

    /** Whether the rule covers such an object, if that has its tags. */
    boolean mayCover(String key, long size) {
        return key.startsWith(prefix) && size > largerThanBytes && size < smallerThanBytes;
    }

    LifecycleRule withAge(Duration other) {
        return new LifecycleRule(prefix, largerThanBytes, smallerThanBytes, tags, other, date);
    }

    /** Amazon waits for the next midnight, but not every store does. */
    Instant expiry(Instant written) {
        Instant byAge = age == null ? Instant.MAX : written.plus(age);
        return date == null ? byAge : Comparators.min(date, byAge);
    }
}
