package shardproof.store.s3;

import java.io.IOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's lifecycle configuration, and what follows from it for one object.
 *
 * @param rules those that delete current objects
 * @param harmless the ids of the others
 * @param noncurrentAges by a rule's id, how long it keeps old versions
 * @param doubt why the bucket may delete objects sooner than these rules say
 */
record Lifecycle(
        List<LifecycleRule> rules,
        Set<String> harmless,
        Map<String, Duration> noncurrentAges,
        @Nullable String doubt) {
    static final Lifecycle NONE = new Lifecycle(List.of(), Set.of(), Map.of(), null);

    /** Reads an answer to GetBucketLifecycleConfiguration. */
    static Lifecycle parse(XmlElement root) throws RetryableException {
        // SeaweedFS calls the root Lifecycle. A store that does not know the request answers with a listing.
        if (!root.name().startsWith("Lifecycle")) {
            throw new RetryableException("S3 sent " + root.name() + " in place of lifecycle rules");
        }
        List<LifecycleRule> rules = new ArrayList<>();
        Set<String> harmless = new HashSet<>();
        Set<String> harmful = new HashSet<>();
        Map<String, Duration> noncurrentAges = new HashMap<>();
        List<String> unknown = new ArrayList<>(
                root.childrenBesides(Set.of("Rule", "TransitionDefaultMinimumObjectSize", "ExpiryUpdatedAt"))
                        .toList());
        try {
            for (XmlElement rule : root.all("Rule").toList()) {
                boolean googles = rule.text("Action").isPresent();
                boolean deletes = rules.addAll(
                        googles ? GoogleRule.parse(rule, root).stream().toList() : AmazonRule.parse(rule));
                boolean mayDelete = unknown.addAll(
                        (googles ? GoogleRule.unknownParts(rule) : AmazonRule.unknownParts(rule)).toList());
                rule.text("ID").filter(id -> !id.isEmpty()).ifPresent(id -> {
                    (deletes || mayDelete ? harmful : harmless).add(id);
                    rule.all("NoncurrentVersionExpiration")
                            .flatMap(old -> AmazonRule.positive(old, "NoncurrentDays").stream())
                            .forEach(days -> noncurrentAges.put(id, Duration.ofDays(days)));
                });
            }
        } catch (IllegalArgumentException | DateTimeException e) {
            throw new RetryableException("S3 sent a lifecycle rule of an unknown form: " + e.getMessage());
        }
        harmless.removeAll(harmful);
        String doubt = unknown.isEmpty()
                ? null
                : "has a lifecycle rule of an unknown form (" + unknown.getFirst()
                        + "), which may delete any file. Remove or disable that rule";
        return new Lifecycle(rules, harmless, noncurrentAges, doubt);
    }

    boolean mayCover(String key, long size) {
        return rules.stream().anyMatch(rule -> rule.mayCover(key, size));
    }

    /** The midnight at which Amazon deletes an object. Empty if no rule covers it, or the listing does not show whether one does. */
    Optional<Instant> listedExpiry(String key, long size, Instant written) {
        List<Optional<Instant>> dates = rules.stream()
                .filter(rule -> rule.mayCover(key, size))
                .map(rule -> rule.listedExpiry(written))
                .toList();
        return dates.stream()
                .flatMap(Optional::stream)
                .min(Comparator.naturalOrder())
                .filter(_ -> dates.stream().allMatch(Optional::isPresent))
                .map(Lifecycle::upToMidnight);
    }

    /** When Amazon acts on a rule that is due at this time. */
    static Instant upToMidnight(Instant due) {
        return isMidnight(due) ? due : nextMidnight(due);
    }

    /**
     * The earliest date that a rule or the object itself gives. Neither overrules the other, since a changed rule takes
     * minutes to reach every answer, and to stop acting.
     */
    Optional<Instant> expiry(String key, long size, LifecycleRule.Subject object, @Nullable AnnouncedExpiry announced)
            throws IOException {
        List<Instant> dates = new ArrayList<>();
        for (LifecycleRule rule : rules) {
            if (rule.mayCover(key, size)) {
                rule.expiry(object).ifPresent(dates::add);
            }
        }
        if (announced != null && !isOfOldVersions(announced, object)) {
            // The store itself says that it waits for midnight.
            dates.removeIf(date -> nextMidnight(date).equals(announced.at()) && !isMidnight(date));
            dates.add(announced.at());
        }
        return dates.stream().min(Comparator.naturalOrder());
    }

    /** In a versioned bucket, Ceph announces for a current object the day that a rule gives to old versions. */
    private boolean isOfOldVersions(AnnouncedExpiry announced, LifecycleRule.Subject object) throws IOException {
        String id = announced.ruleId().orElse("");
        Duration age = noncurrentAges.get(id);
        return harmless.contains(id)
                || (age != null && nextMidnight(object.written().plus(age)).equals(announced.at()));
    }

    private static Instant nextMidnight(Instant time) {
        return time.truncatedTo(ChronoUnit.DAYS).plus(Duration.ofDays(1));
    }

    private static boolean isMidnight(Instant time) {
        return time.truncatedTo(ChronoUnit.DAYS).equals(time);
    }
}
