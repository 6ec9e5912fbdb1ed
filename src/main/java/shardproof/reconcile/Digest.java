package shardproof.reconcile;

import com.google.common.collect.ComparisonChain;

/** A multiset's count, and the sum modulo 2^128 of its members' keyed pseudorandom values. Sums are secret. */
public record Digest(long count, long high, long low) implements Comparable<Digest> {
    public static final Digest EMPTY = new Digest(0, 0, 0);

    public Digest plus(Digest other) {
        return new Digest(count + other.count, high + other.high + carry(low, other.low), low + other.low);
    }

    public Digest minus(Digest other) {
        return plus(new Digest(-other.count, ~other.high + (other.low == 0 ? 1 : 0), -other.low));
    }

    /** The digest of so many copies of the same rows. */
    Digest times(long copies) {
        return new Digest(count * copies, high * copies + Math.unsignedMultiplyHigh(low, copies), low * copies);
    }

    /** What the sum of two low halves carries into the high half. */
    static long carry(long left, long right) {
        return ((left & right) | ((left | right) & ~(left + right))) >>> 63;
    }

    /** The generated method is slow until it is compiled, and each bucket of a job is compared. */
    @Override
    public boolean equals(Object other) {
        return other instanceof Digest that && count == that.count && high == that.high && low == that.low;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(count);
    }

    /** Keeps a hash table fast when thousands of shards have one count. */
    @Override
    public int compareTo(Digest other) {
        return ComparisonChain.start()
                .compare(count, other.count)
                .compare(high, other.high)
                .compare(low, other.low)
                .result();
    }

    @Override
    public String toString() {
        return "digest of " + count;
    }
}
