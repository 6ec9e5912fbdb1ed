package shardproof.store.s3;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What a bucket's rules mean on SeaweedFS, which stamps a rule's lifetime on each file and never takes it back. No request
 * shows which rules a bucket has had, so the present ones give only the latest day.
 */
final class SeaweedFsLifetimes {
    private static final List<Integer> UNITS_DAYS = List.of(1, 7, 30, 365);
    private static final int MAX_UNITS = 255;

    private SeaweedFsLifetimes() {}

    /** Takes the bucket's configuration. One that never had a rule answers 404 instead. */
    static Lifecycle of(Lifecycle shown) {
        return new Lifecycle(
                shown.rules().stream()
                        .map(rule -> rule instanceof AmazonRule usual && usual.age() != null
                                ? new Rounded(usual, usual.age())
                                : rule)
                        .toList(),
                shown.harmless(),
                shown.noncurrentAges(),
                "has or had a lifecycle rule, and SeaweedFS goes on deleting files by rules that were replaced or removed. Copy the archive to a bucket that never had one");
    }

    /** A lifetime is kept as up to 255 days, weeks, months or years, rounded down. */
    private record Rounded(AmazonRule rule, Duration age) implements LifecycleRule {
        @Override
        public boolean mayCover(String key, long size) {
            return rule.mayCover(key, size);
        }

        @Override
        public Optional<Instant> expiry(Subject object) throws IOException {
            long days = age.toDays();
            int unit = UNITS_DAYS.stream()
                    .filter(each -> days / each <= MAX_UNITS)
                    .min(Comparator.comparing(each -> days % each != 0))
                    .orElse(UNITS_DAYS.getLast());
            return rule.expiry(object).map(end -> end.minus(Duration.ofDays(days % unit)));
        }
    }
}
