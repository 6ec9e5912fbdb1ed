package shardproof.store.s3;

import com.google.common.base.Strings;
import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

    private static final Set<String> EXPIRATIONS = Set.of("Expiration", "AllVersionsExpiration");

    /** None of these deletes a current object. */
    private static final Set<String> OTHER_PARTS = Set.of(
            "ID",
            "Status",
            "Prefix",
            "Tag",
            "Filter",
            "Transition",
            "NoncurrentVersionTransition",
            "NoncurrentVersionExpiration",
            "DelMarkerExpiration",
            "AbortIncompleteMultipartUpload",
            "AbortMultipartUpload");

    private static final Set<String> EXPIRATION_PARTS =
            Set.of("Days", "Date", "ExpiredObjectDeleteMarker", "ExpiredObjectAllVersions", "DeleteMarker");
    private static final Set<String> FILTER_PARTS =
            Set.of("And", "Prefix", "Tag", "Key", "Value", "ObjectSizeGreaterThan", "ObjectSizeLessThan");

    /** The parts of a {@code Rule} element that are known to delete current objects. */
    static List<AmazonRule> parse(XmlElement rule) {
        return isDisabled(rule)
                ? List.of()
                : expirations(rule)
                        .map(expiration -> parse(rule, expiration))
                        .filter(parsed -> parsed.age != null || parsed.date != null)
                        .toList();
    }

    /** Those that may do so too. */
    static Stream<String> unknownParts(XmlElement rule) {
        return isDisabled(rule)
                ? Stream.empty()
                : Stream.concat(
                        rule.childrenBesides(Sets.union(EXPIRATIONS, OTHER_PARTS)),
                        expirations(rule).flatMap(expiration -> expiration.childrenBesides(EXPIRATION_PARTS)));
    }

    private static boolean isDisabled(XmlElement rule) {
        return rule.children("Status")
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no status"))
                .text()
                .equals("Disabled");
    }

    private static Stream<XmlElement> expirations(XmlElement rule) {
        return rule.children().filter(part -> EXPIRATIONS.contains(part.name()));
    }

    /** An unknown part of a filter may negate or widen the others, so such a rule counts for every object. */
    private static AmazonRule parse(XmlElement rule, XmlElement expiration) {
        Duration age = positive(expiration, "Days").map(Duration::ofDays).orElse(null);
        Instant date = expiration.time("Date").orElse(null);
        if (!rule.all("Filter")
                .flatMap(filter -> filter.all("*"))
                .map(XmlElement::name)
                .allMatch(FILTER_PARTS::contains)) {
            return new AmazonRule("", -1, Long.MAX_VALUE, Map.of(), age, date);
        }
        return new AmazonRule(
                prefixOf(rule),
                positive(rule, "ObjectSizeGreaterThan").orElse(-1L),
                positive(rule, "ObjectSizeLessThan").orElse(Long.MAX_VALUE),
                tagsIn(rule),
                age,
                date);
    }

    /** A store may go by any one of several prefixes, or by a filter alone, so only what all of them share is certain. */
    private static String prefixOf(XmlElement rule) {
        boolean filterLacksOne = rule.all("Filter")
                .anyMatch(filter ->
                        !filter.text().isBlank() && prefixesIn(filter).findAny().isEmpty());
        return filterLacksOne
                ? ""
                : prefixesIn(rule).reduce(Strings::commonPrefix).orElse("");
    }

    private static Stream<String> prefixesIn(XmlElement parent) {
        return parent.all("Prefix").map(XmlElement::text).filter(prefix -> !prefix.isEmpty());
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

    /** Amazon waits for the next midnight, but not every store does. */
    @Override
    public Optional<Instant> expiry(Subject object) throws IOException {
        return object.hasTags(tags) ? Optional.of(expiry(object.written())) : Optional.empty();
    }

    @Override
    public Optional<Instant> listedExpiry(Instant written) {
        return tags.isEmpty() ? Optional.of(expiry(written)) : Optional.empty();
    }

    private Instant expiry(Instant written) {
        Instant byAge = age == null ? Instant.MAX : written.plus(age);
        return date == null ? byAge : Comparators.min(date, byAge);
    }
}
