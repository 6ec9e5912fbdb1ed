package shardproof.rules;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;

/**
 * Joins a shard's releases with those of a bundle. The last one tells which source files are released, so it must be
 * known to hold the rows of all others. Within one list it does, but a ledger that was lost or rolled back begins another.
 */
public final class ReleaseOrder {
    private static final Comparator<Release> BY_ROWS_AND_TIME = Comparator.<Release>comparingLong(
                    release -> release.basis().rows().count())
            .thenComparing(Release::releasedAt);

    private ReleaseOrder() {}

    /** All releases, oldest first; null if nothing shows that either list's rows include the other's. */
    public static @Nullable List<Release> merge(List<Release> kept, List<Release> restored) {
        List<Release> own = kept.stream()
                .map(release -> withLaterRows(completed(release, restored), restored))
                .toList();
        List<Release> added =
                restored.stream().filter(release -> twin(release, kept) == null).toList();
        if (added.isEmpty() || kept.isEmpty()) {
            return Stream.concat(own.stream(), added.stream()).toList();
        }
        if (!includes(restored, kept.getLast()) && !includes(kept, restored.getLast())) {
            return null;
        }
        return kept.stream().allMatch(release -> twin(release, restored) != null)
                ? restored.stream()
                        .map(release -> Objects.requireNonNullElse(twin(release, own), release))
                        .toList()
                : Stream.concat(own.stream(), added.stream())
                        .sorted(BY_ROWS_AND_TIME)
                        .toList();
    }

    /** The same release among others, under whichever of its receipts. */
    public static @Nullable Release twin(Release release, List<Release> others) {
        return others.stream()
                .filter(other -> other.originalReceipt().equals(release.originalReceipt()))
                .findFirst()
                .orElse(null);
    }

    /** A bundle may have the signatures that an import lacked, or a receipt that came after a backup. */
    private static Release completed(Release kept, List<Release> restored) {
        Release twin = twin(kept, restored);
        if (twin == null || !twin.isSigned()) {
            return kept;
        }
        boolean knowsMore = !kept.isSigned() || (kept.firstReceipt() == null && twin.firstReceipt() != null);
        return knowsMore ? withReceiptOf(twin, kept) : kept;
    }

    /** The kept releases, each with the bundle's receipt if that came later. A receipt can be replaced more than once. */
    public static List<Release> withLatestReceipts(List<Release> kept, List<Release> restored) {
        return kept.stream()
                .map(own -> {
                    Release twin = twin(own, restored);
                    return twin != null && twin.isSigned() && twin.licensedAt().isAfter(own.licensedAt())
                            ? withReceiptOf(twin, own)
                            : own;
                })
                .toList();
    }

    private static Release withReceiptOf(Release twin, Release kept) {
        return new Release(
                kept.basis(),
                kept.certificate(),
                twin.receipt(),
                kept.terms(),
                twin.origin(),
                twin.firstReceipt(),
                kept.borneOut(),
                kept.certifiedSince(),
                kept.reading());
    }

    /** A newer bundle may know of rows that were certified after the release. */
    private static Release withLaterRows(Release kept, List<Release> restored) {
        Release twin = twin(kept, restored);
        return twin == null || twin.certifiedSince() == null ? kept : kept.withCertifiedSince(twin.certifiedSince());
    }

    private static boolean includes(List<Release> list, Release other) {
        return list.stream()
                        .anyMatch(release ->
                                release.basis().rows().equals(other.basis().rows()))
                || replaced(list.getFirst(), other);
    }

    /** Up to 0.3.0, whose certificates have no terms, a shard's release took the place of the one before. */
    private static boolean replaced(Release later, Release earlier) {
        try {
            Certificate second = Certificate.parse(later.certificate());
            Certificate first = Certificate.parse(earlier.certificate());
            return second.terms().isEmpty()
                    && second.deployment().equals(first.deployment())
                    && second.generation() > first.generation()
                    && later.source().rows().count() > earlier.source().rows().count();
        } catch (BadEvidenceException e) {
            return false;
        }
    }
}
