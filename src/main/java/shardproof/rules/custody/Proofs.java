package shardproof.rules.custody;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a look at an archive has shown of some obligations and successor digests, by their ids. Unknown ids are passed over.
 *
 * @param heirs each joins the job of the records for which it stands in
 * @param homes where these were proved, which becomes their home
 * @param unproved the obligations that were not found at their homes
 * @param tables further names of database tables
 * @param proved the obligations that were found, and keep their homes
 * @param readers a later reader whose own reading has given the digest, so that no former one is tried any more
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Proofs(
        List<Heir> heirs,
        Map<String, Home> homes,
        Set<String> unproved,
        Map<String, Set<String>> tables,
        Set<String> proved,
        Map<String, Integer> readers) {

    public static final Proofs NONE = new Proofs(List.of(), Map.of(), Set.of(), Map.of(), Set.of(), Map.of());

    public Proofs {
        heirs = List.copyOf(Objects.requireNonNullElse(heirs, List.of()));
        homes = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(homes, Map.<String, Home>of()));
        readers = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(readers, Map.<String, Integer>of()));
        unproved = ImmutableSortedSet.copyOf(Objects.requireNonNullElse(unproved, Set.<String>of()));
        tables = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(tables, Map.<String, Set<String>>of()));
        proved = ImmutableSortedSet.copyOf(Objects.requireNonNullElse(proved, Set.<String>of()));
    }

    public static Proofs ofHeirs(List<Heir> heirs) {
        return new Proofs(heirs, Map.of(), Set.of(), Map.of(), Set.of(), Map.of());
    }

    public static Proofs ofHomes(Map<String, Home> homes) {
        return new Proofs(List.of(), homes, Set.of(), Map.of(), Set.of(), Map.of());
    }

    public static Proofs ofTables(Map<String, Set<String>> tables) {
        return new Proofs(List.of(), Map.of(), Set.of(), tables, Set.of(), Map.of());
    }

    /** Moves no home. */
    public static Proofs ofStates(Set<String> proved, Set<String> unproved) {
        return new Proofs(List.of(), Map.of(), unproved, Map.of(), proved, Map.of());
    }

    public static Proofs ofReaders(Map<String, Integer> readers) {
        return new Proofs(List.of(), Map.of(), Set.of(), Map.of(), Set.of(), readers);
    }

    public Proofs withoutHomes() {
        return new Proofs(heirs, Map.of(), unproved, tables, proved, readers);
    }

    /** Where two give a record different homes, the later one counts. */
    public static Proofs all(List<Proofs> parts) {
        Map<String, Home> homes = new HashMap<>();
        Map<String, Set<String>> tables = new HashMap<>();
        Map<String, Integer> readers = new HashMap<>();
        for (Proofs part : parts) {
            readers.putAll(part.readers);
            homes.putAll(part.homes);
            part.tables.forEach((id, names) -> tables.merge(id, names, Sets::union));
        }
        return new Proofs(
                parts.stream().flatMap(part -> part.heirs.stream()).toList(),
                homes,
                ids(parts.stream().map(Proofs::unproved)),
                tables,
                ids(parts.stream().map(Proofs::proved)),
                readers);
    }

    public Proofs and(Proofs other) {
        return all(List.of(this, other));
    }

    private static Set<String> ids(Stream<Set<String>> sets) {
        return ImmutableSortedSet.copyOf(sets.flatMap(Set::stream).iterator());
    }
}
