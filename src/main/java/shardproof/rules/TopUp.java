package shardproof.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import shardproof.certificate.StatedTopUp;
import shardproof.reconcile.Digest;

/**
 * The two parts of a shard whose source holds only its later rows.
 *
 * @param base the digest of an obligation or heir
 * @param later the digest of the source's rows, without those in files that a release covers
 * @param erased what the archive still holds beyond both, and open erasures will take; null if nothing
 */
public record TopUp(Digest base, Digest later, @Nullable Digest erased) {
    public TopUp {
        requireNonNull(base);
        requireNonNull(later);
    }

    public TopUp(Digest base, Digest later) {
        this(base, later, null);
    }

    public StatedTopUp stated() {
        return new StatedTopUp(base.count());
    }

    /** The rows that are there. Those to be erased get a remainder, like any others, so their erasure can be withdrawn. */
    public Digest whole() {
        return base.plus(later).plus(requireNonNullElse(erased, Digest.EMPTY));
    }
}
