package shardproof.rules.custody;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Shared;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.Terms;

/**
 * A later digest that was seen to hold the rows of earlier ones, so that a proof of it proves them too. It owes nothing
 * itself, and ends no obligation.
 *
 * @param id that of an obligation, if the successor digest has that one's rows. They then share their successor digests.
 * @param of the ids of the obligations and successor digests for which it stands in
 * @param remainder null unless it lacks erased rows
 * @param former the digests of a remainder before the last few erasures closed, latest first. In a released shard, only an
 *     acceptance adds any.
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
        @Nullable Remainder remainder,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Digest> former)
        implements Provable {
    private static final int MOST_FORMER = 8;

    public Heir {
        former = List.copyOf(Objects.requireNonNullElse(former, List.of()));
        Objects.requireNonNull(id);
        Objects.requireNonNull(digest);
        Objects.requireNonNull(home);
        terms = Shared.copyOf(terms);
        hashKey = Shared.copyOf(hashKey);
        basis = basis == null ? null : Shared.copyOf(basis);
        of = ImmutableSortedSet.copyOf(of);
    }

    /** One that no erasure has changed yet. */
    public Heir(
            String id,
            int shard,
            Terms terms,
            String hashKey,
            Digest digest,
            int reader,
            Home home,
            Decision.@Nullable Basis basis,
            Set<String> of,
            @Nullable Remainder remainder) {
        this(id, shard, terms, hashKey, digest, reader, home, basis, of, remainder, List.of());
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
                id,
                of.shard(),
                of.terms(),
                of.hashKey(),
                rows,
                of.reader(),
                home,
                null,
                Set.of(of.id()),
                remainder,
                of instanceof Heir earlier ? earlier.former : List.of());
    }

    /** The same, with these in front of its {@link #former} digests. */
    public Heir following(List<Digest> earlier) {
        List<Digest> latest = Stream.concat(earlier.stream(), former.stream())
                .distinct()
                .limit(MOST_FORMER)
                .toList();
        return new Heir(id, shard, terms, hashKey, digest, reader, home, basis, of, remainder, latest);
    }

    /** What it was at each of its {@link #former} digests, which no custody lists any more. */
    public Stream<Provable> formerSelves() {
        return former.stream()
                .map(rows -> new Heir(Obligation.idOf(id, rows), shard, terms, hashKey, rows, reader, home, null, of));
    }

    Heir with(Remainder other) {
        return new Heir(id, shard, terms, hashKey, digest, reader, home, basis, of, other, former);
    }

    public Heir standingFor(Set<String> others) {
        return new Heir(id, shard, terms, hashKey, digest, reader, home, basis, others, remainder, former);
    }

    Heir renaming(UnaryOperator<String> name) {
        Set<String> parents = of.stream().map(name).collect(Collectors.toSet());
        return new Heir(name.apply(id), shard, terms, hashKey, digest, reader, home, basis, parents, remainder, former);
    }

    public Heir with(Home found) {
        return new Heir(id, shard, terms, hashKey, digest, reader, found, basis, of, remainder, former);
    }

    /** After a reader's own reading has given the digest. */
    Heir readBy(int other) {
        return other <= reader
                ? this
                : new Heir(id, shard, terms, hashKey, digest, other, home, basis, of, remainder, former);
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
