package shardproof.rules.custody;

import static java.util.Objects.requireNonNullElse;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.Placing;
import shardproof.rules.Terms;

/** Rows that a proof can look for. It succeeds if some rows give the digest under these terms and this hash key. */
public sealed interface Provable permits Obligation, Heir {
    String id();

    /** The shard that the rows have under {@link #terms}. */
    int shard();

    /** How the rows were read. Where they lie now is told by {@link #home}, not by these terms' archive. */
    Terms terms();

    /** Secret. It differs from the job's own if a bundle's job has replaced the one that made the digest. */
    String hashKey();

    /** Null for a placeholder obligation, and where an earlier version kept no digest, so that only the home's unchanged files are a proof. */
    @Nullable
    Digest digest();

    /** The {@link Decision#READER} that made the digest. An earlier one may have given some values other meanings. */
    int reader();

    Home home();

    /** What the verdict on these rows was bound to, if that is known. */
    Decision.@Nullable Basis basis();

    /** Null unless it is a successor digest that lacks erased rows. */
    default @Nullable Remainder remainder() {
        return null;
    }

    /** Names its rows, which have one tally whichever record holds them. */
    default String rowsId() {
        Placing placing = terms().placing();
        return Obligation.idOf(
                shard(),
                requireNonNullElse(digest(), Digest.EMPTY),
                hashKey(),
                placing == null ? "" : placing.column());
    }

    /** Whether other terms pick the same rows for a shard, and give each the same hash. */
    default boolean isReadAs(Terms other, String otherHashKey) {
        Terms own = terms();
        return hashKey().equals(otherHashKey)
                && own.hashesAs(other)
                && own.columns().equals(other.columns())
                && own.key().equals(other.key())
                && Objects.equals(own.range(), other.range())
                && Objects.equals(own.placing(), other.placing());
    }

    /** Whether both stand for the very same rows. */
    default boolean hasRowsOf(Provable other) {
        return shard() == other.shard()
                && digest() != null
                && Objects.equals(digest(), other.digest())
                && isReadAs(other.terms(), other.hashKey());
    }
}
