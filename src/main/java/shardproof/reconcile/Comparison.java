package shardproof.reconcile;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's two sides, bucket by bucket.
 *
 * @param unequal the buckets whose counts or digests differ
 * @param repeats the repeats of a source fingerprint, each of which the join must meet on real rows
 * @param archiveKeySum the archive's {@link Summary#keySum}, which vouches for the fingerprints that were searched for repeats
 * @param sourceKeySum the source's, which does so in a top-up, whose archive has other keys too; earlier versions kept none
 * @param attempts from the cheapest on; the last is a join that cannot fail
 */
public record Comparison(
        Digest source,
        Digest archive,
        long misplacedRows,
        int unequal,
        long repeats,
        @JsonInclude(NON_DEFAULT) long archiveKeySum,
        @JsonInclude(NON_NULL) @Nullable Long sourceKeySum,
        List<Attempt> attempts) {
    public Comparison(
            Digest source, Digest archive, long misplacedRows, int unequal, long repeats, List<Attempt> attempts) {
        this(source, archive, misplacedRows, unequal, repeats, 0, null, attempts);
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
