package shardproof.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import shardproof.certificate.StatedTopUp;
import shardproof.reconcile.Digest;

/**
 * The two parts of a shard whose source holds only its later rows.
 *
 * @param base the digest of the rows beside the later ones, which are all owed or admitted
 * @param later the digest of the source's rows, without those in files that a release covers
 * @param erased what the archive still holds beyond both, and open erasures will take; null if nothing
 * @param holds the digest of the obligation or successor digest that has the base's rows, if that is not {@code base}. It has other terms, or
 *     some of the later rows too.
 */
public record TopUp(
        Digest base,
        Digest later,
        @Nullable Digest erased,
        @Nullable Digest holds) {
    public TopUp {
        requireNonNull(base);
        requireNonNull(later);
    }

    public TopUp(Digest base, Digest later) {
        this(base, later, null, null);
    }

    /** Whatever the archive holds beyond both parts is about to be erased. */
    public static TopUp within(Digest archive, Digest base, Digest later, @Nullable Digest holds) {
        Digest erased = archive.minus(base).minus(later);
        return new TopUp(base, later, erased.equals(Digest.EMPTY) ? null : erased, holds);
    }

    public StatedTopUp stated() {
        return new StatedTopUp(base.count());
    }

    /** The rows that are there. Those to be erased get a remainder, like any others, so their erasure can be withdrawn. */
    public Digest whole() {
        return base.plus(later).plus(requireNonNullElse(erased, Digest.EMPTY));
    }
}
