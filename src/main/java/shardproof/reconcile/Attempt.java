package shardproof.reconcile;

import com.fasterxml.jackson.annotation.JsonAlias;
import shardproof.workstore.Ref;

/**
 * One try at naming a shard's offending keys, which reads some of its rows again.
 *
 * @param leads the stored {@link Leads}
 * @param bucketRows for a join, the digest of both sides' rows in the buckets that it takes whole, which it must find again
 * @param unevenWeight what the difference table gives for the keys that are joined without their content
 */
public record Attempt(Kind kind, Ref leads, Digest bucketRows, long unevenWeight) {
    /** Only a join names offenders. */
    public enum Kind {
        JOIN,
        /** See {@link SecondTables}. The other name is in results of 0.4.0, which a ledger holds and no run uses. */
        @JsonAlias("FIND_CLUSTERS")
        BUILD_TABLES
    }

    public static Attempt join(Ref leads, Digest bucketRows) {
        return new Attempt(Kind.JOIN, leads, bucketRows, 0);
    }
}
