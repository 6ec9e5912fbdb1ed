package shardproof.rules.custody;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.common.Shared;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.Terms;

/**
 * A later digest that was seen to hold the rows of earlier ones, so that a proof of it proves them too. It owes nothing
 * itself, and ends no obligation.
 *
 * @param id that of an obligation, if the heir has that one's rows. They then share their heirs.
 * @param of the ids of the obligations and heirs for which it stands in
 * @param remainder null unless it lacks erased rows
 */
public record Heir(
        String id,
        int shard,
        Terms terms,
        String hashKey,
        Digest digest,
        int reader,
        Home home,
        Decision.@Nullable Basis basis,
        Set<String> of,
        @Nullable Remainder remainder)
        implements Provable {

    public Heir {
        Objects.requireNonNull(id);
        Objects.requireNonNull(digest);
        Objects.requireNonNull(home);
        terms = Shared.copyOf(terms);
        hashKey = Shared.copyOf(hashKey);
        basis = basis == null ? null : Shared.copyOf(basis);
        of = ImmutableSortedSet.copyOf(of);
    }

    /** One that lacks no row. */
    public Heir(
            String id,
            int shard,
            Terms terms,
            String hashKey,
            Digest digest,
            int reader,
            Home home,
            Decision.@Nullable Basis basis,
            Set<String> of) {
        this(id, shard, terms, hashKey, digest, reader, home, basis, of, null);
    }

    /** What erasures leave of a record's rows. */
    public static Heir remainder(String id, Provable of, Digest rows, Home home, Remainder remainder) {
        return new Heir(
                id, of.shard(), of.terms(), of.hashKey(), rows, of.reader(), home, null, Set.of(of.id()), remainder);
    }

    Heir with(Remainder other) {
        return new Heir(id, shard, terms, hashKey, digest, reader, home, basis, of, other);
    }

    Heir standingFor(Set<String> others) {
        return new Heir(id, shard, terms, hashKey, digest, reader, home, basis, others, remainder);
    }

    Heir renaming(UnaryOperator<String> name) {
        Set<String> parents = of.stream().map(name).collect(Collectors.toSet());
        return new Heir(name.apply(id), shard, terms, hashKey, digest, reader, home, basis, parents, remainder);
    }

    public Heir with(Home found) {
        return new Heir(id, shard, terms, hashKey, digest, reader, found, basis, of, remainder);
    }

    /** After a reader's own reading has given the digest. */
    Heir readBy(int other) {
        return other <= reader ? this : new Heir(id, shard, terms, hashKey, digest, other, home, basis, of, remainder);
    }

    public Heir alsoOf(Set<String> others) {
        return standingFor(Sets.union(of, others));
    }

    /** Leaves out the hash key. */
    @Override
    public String toString() {
        return "heir " + id + " of " + of;
    }
}
