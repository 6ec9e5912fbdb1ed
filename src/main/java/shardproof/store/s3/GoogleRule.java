package shardproof.store.s3;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A lifecycle rule in the form of Google Cloud Storage: one action, which is taken once all of its conditions hold.
 *
 * @param prefixes of which a key must have one, unless there are none; likewise {@code suffixes}
 * @param classes of which an object must have one; empty if any object has one, or may be moved to one
 * @param customAge counts from an object's custom time, without which neither it nor {@code customBefore} holds
 */
record GoogleRule(
        List<String> prefixes,
        List<String> suffixes,
        long largerThanBytes,
        long smallerThanBytes,
        Set<String> classes,
        Duration age,
        Instant createdBefore,
        @Nullable Duration customAge,
        @Nullable Instant customBefore)
        implements LifecycleRule {

    /**
     * Empty if the {@code Rule} element deletes no current object.
     *
     * @param configuration all of the bucket's rules
     */
    static Optional<GoogleRule> parse(XmlElement rule, XmlElement configuration) {
        boolean harmless = rule.text("SetStorageClass").isPresent()
                || rule.text("AbortIncompleteMultipartUpload").isPresent();
        if (rule.text("Delete").isEmpty() && !harmless) {
            throw new IllegalArgumentException("an unknown action");
        }
        if (rule.text("Delete").isEmpty() || sparesCurrentVersions(rule)) {
            return Optional.empty();
        }
        Set<String> classes = classes(rule, "MatchesStorageClass");
        return Optional.of(new GoogleRule(
                affixes(rule, "Prefix"),
                affixes(rule, "Suffix"),
                rule.number("SizeAboveBytes").orElse(-1L),
                rule.number("SizeBelowBytes").orElse(Long.MAX_VALUE),
                Collections.disjoint(classes, classes(configuration, "SetStorageClass")) ? classes : Set.of(),
                Duration.ofDays(rule.number("Age").orElse(0L)),
                rule.time("CreatedBefore").orElse(Instant.MAX),
                rule.number("DaysSinceCustomTime").map(Duration::ofDays).orElse(null),
                rule.time("CustomTimeBefore").orElse(null)));
    }

    /** The parts of a {@code Rule} element that may delete more than {@link #parse} finds. */
    static Stream<String> unknownParts(XmlElement rule) {
        return Streams.concat(
                rule.childrenBesides(Set.of("Action", "Condition", "ID")),
                rule.all("Action")
                        .flatMap(action -> action.childrenBesides(
                                Set.of("Delete", "SetStorageClass", "AbortIncompleteMultipartUpload"))),
                nestedConditions(rule));
    }

    /** An unknown condition can only narrow the rule, unless it holds others, which it may negate. */
    private static Stream<String> nestedConditions(XmlElement rule) {
        return rule.all("Condition")
                .flatMap(XmlElement::children)
                .filter(condition -> !condition.name().startsWith("Matches"))
                .flatMap(condition -> condition.childrenBesides(Set.of()));
    }

    private static boolean sparesCurrentVersions(XmlElement rule) {
        return rule.text("IsLive").orElse("").strip().equalsIgnoreCase("false")
                || rule.number("NumberOfNewerVersions").orElse(0L) > 0
                || rule.text("DaysSinceNoncurrentTime").isPresent()
                || rule.text("NoncurrentTimeBefore").isPresent();
    }

    /** A condition holds one text, or a list of them. */
    private static List<String> affixes(XmlElement rule, String kind) {
        return rule.all("Matches" + kind)
                .flatMap(each -> each.text(kind).isPresent() ? each.all(kind) : Stream.of(each))
                .map(XmlElement::text)
                .toList();
    }

    private static Set<String> classes(XmlElement parent, String name) {
        return parent.all(name).map(each -> canonical(each.text())).collect(Collectors.toSet());
    }

    /** The standard class has had other names. */
    private static String canonical(String storageClass) {
        return storageClass.strip().replaceFirst("^((MULTI_)?REGIONAL|DURABLE_REDUCED_AVAILABILITY)$", "STANDARD");
    }

    @Override
    public boolean mayCover(String key, long size) {
        return (prefixes.isEmpty() || prefixes.stream().anyMatch(key::startsWith))
                && (suffixes.isEmpty() || suffixes.stream().anyMatch(key::endsWith))
                && size > largerThanBytes
                && size < smallerThanBytes;
    }

    @Override
    public Optional<Instant> expiry(Subject object) throws IOException {
        boolean otherClass = object.head()
                .header("x-goog-storage-class")
                .or(() -> object.head().header("x-amz-storage-class"))
                .filter(own -> !classes.isEmpty() && !classes.contains(canonical(own)))
                .isPresent();
        if (otherClass || !object.written().isBefore(createdBefore)) {
            return Optional.empty();
        }
        Instant byAge = object.written().plus(age);
        if (customAge == null && customBefore == null) {
            return Optional.of(byAge);
        }
        return object.head()
                .header("x-goog-custom-time")
                .map(GoogleRule::customTime)
                .filter(custom -> customBefore == null || custom.isBefore(customBefore))
                .map(custom -> customAge == null ? byAge : Comparators.max(byAge, custom.plus(customAge)));
    }

    /** One that cannot be read may lie anywhere in the past. */
    private static Instant customTime(String header) {
        try {
            return OffsetDateTime.parse(header).toInstant();
        } catch (DateTimeParseException e) {
            return Instant.MIN;
        }
    }
}
