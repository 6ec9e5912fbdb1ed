package shardproof.reconcile;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * A shard's two sides, bucket by bucket.
 *
 * @param unequal the buckets whose counts or digests differ
 * @param repeats the repeats of a source fingerprint, each of which the join must meet on real rows
 * @param archiveKeySum the archive's {@link Summary#keySum}, which vouches for the fingerprints that were searched for repeats
 * @param attempts from the cheapest on; the last is a join that cannot fail
 */
public record Comparison(
        Digest source,
        Digest archive,
        long misplacedRows,
        int unequal,
        long repeats,
        @JsonInclude(NON_DEFAULT) long archiveKeySum,
        List<Attempt> attempts) {
    public Comparison(
            Digest source, Digest archive, long misplacedRows, int unequal, long repeats, List<Attempt> attempts) {
        this(source, archive, misplacedRows, unequal, repeats, 0, attempts);
    }

    /** A comparison without a plan for the drill-down. */
    public static Comparison summary(Digest source, Digest archive, long misplacedRows, int unequal, long repeats) {
        return new Comparison(source, archive, misplacedRows, unequal, repeats, List.of());
    }

    /** Whether only a join can settle the shard. */
    public boolean needsJoin() {
        return unequal > 0 || misplacedRows > 0 || repeats > 0;
    }
}
