package shardproof.store.s3;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import shardproof.store.UnknownExpiryException;

/**
 * What a bucket's rules mean on SeaweedFS, which stamps a rule's lifetime on each file and never takes it back. A rule that
 * was removed or disabled leaves a sign. One that was replaced leaves none, so only the operator can know of it.
 */
final class SeaweedFsLifetimes {
    private static final List<Integer> UNITS_DAYS = List.of(1, 7, 30, 365);
    private static final int MAX_UNITS = 255;

    private SeaweedFsLifetimes() {}

    /** @param answer the bucket's configuration. One that never had a rule answers 404 instead. */
    static Lifecycle of(S3Path bucket, XmlElement answer, Lifecycle shown) throws UnknownExpiryException {
        if (answer.all("Rule").findAny().isEmpty()
                || answer.all("Rule").anyMatch(SeaweedFsLifetimes::isDisabledExpiry)) {
            throw new UnknownExpiryException(
                    bucket + ": a lifecycle rule was removed or disabled, and SeaweedFS goes on"
                            + " deleting the files that it covered. Copy the archive to a bucket that never had that rule");
        }
        return new Lifecycle(
                shown.rules().stream()
                        .map(rule -> rule instanceof AmazonRule usual && usual.age() != null
                                ? new Rounded(bucket, usual, usual.age())
                                : rule)
                        .toList(),
                shown.harmless(),
                shown.noncurrentAges());
    }

    private static boolean isDisabledExpiry(XmlElement rule) {
        return rule.text("Status").orElse("").equals("Disabled")
                && rule.all("Expiration")
                        .anyMatch(each -> AmazonRule.positive(each, "Days").isPresent());
    }

    /** A lifetime is kept as up to 255 days, weeks, months or years, rounded down, and then as seconds in 32 bits. */
    private record Rounded(S3Path bucket, AmazonRule rule, Duration age) implements LifecycleRule {
        @Override
        public boolean mayCover(String key, long size) {
            return rule.mayCover(key, size);
        }

        @Override
        public Optional<Instant> expiry(Subject object) throws IOException {
            long days = age.toDays();
            if (age.toSeconds() > Integer.MAX_VALUE) {
                throw new UnknownExpiryException(bucket + ": SeaweedFS cannot count a lifecycle rule of " + days
                        + " days, so it may delete files at any time. Copy the archive to a bucket without that rule");
            }
            int unit = UNITS_DAYS.stream()
                    .filter(each -> days / each <= MAX_UNITS)
                    .min(Comparator.comparing(each -> days % each != 0))
                    .orElseThrow();
            return rule.expiry(object).map(end -> end.minus(Duration.ofDays(days % unit)));
        }
    }
}
