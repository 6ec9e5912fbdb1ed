package shardproof.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.job.Selector;

/** The stored table of contents of an {@link ErasedList}. It holds no value that a row has had. */
public record ListIndex(List<Section> sections) {
    /**
     * The entries that were hashed from one set of columns.
     *
     * @param shape has no lines. Its selection names the columns that identify a row, and those that a redaction sets.
     * @param key those of the identifying columns that are a job's key
     * @param tenant the one that is its shard column
     * @param placing see {@link ErasedList#placingOf}
     * @param accepted entries that count no more, since their rows came back and were accepted, or were never selected
     * @param bounds the shape's columns by which jobs have their ranges, unless they identify a row anyway; absent before format 13
     * @param wholeRows whether the keys of the listing job may repeat; absent before format 13
     */
    public record Section(
            Selector shape,
            List<String> key,
            String tenant,
            String placing,
            List<Piece> pieces,
            List<Piece> accepted,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> bounds,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean wholeRows) {
        public Section {
            bounds = List.copyOf(Objects.requireNonNullElse(bounds, List.of()));
        }

        public Section with(List<Piece> otherPieces, List<Piece> otherAccepted) {
            return new Section(shape, key, tenant, placing, otherPieces, otherAccepted, bounds, wholeRows);
        }

        public Section withoutPieces() {
            return with(List.of(), List.of());
        }
    }

    /**
     * An object in the evidence with sorted entries of {@link #ENTRY_BYTES} each. A row has one, and one more for each range and each value that is to be redacted.
     *
     * @param rows by shard, how many rows are to change
     * @param tenants short keyed hashes of the rows' tenants; null if they are many
     */
    public record Piece(
            String name,
            int entries,
            Map<Integer, Long> rows,
            @Nullable Set<Integer> tenants) {
        public static final int ENTRY_BYTES = 16;

        public Piece {
            rows = ImmutableSortedMap.copyOf(rows);
            tenants = tenants == null ? null : ImmutableSortedSet.copyOf(tenants);
        }
    }

    /** One index for all these sections, oldest first. Those that differ only in their pieces become one, unless their order matters. */
    public static ListIndex of(List<Section> sections) {
        List<Section> merged = new ArrayList<>();
        for (Section next : sections) {
            int place = merged.size() - 1;
            while (place >= 0 && !areAlike(merged.get(place), next) && !areOrdered(merged.get(place), next)) {
                place--;
            }
            if (place < 0 || !areAlike(merged.get(place), next)) {
                merged.add(next.with(List.of(), next.accepted));
                place = merged.size() - 1;
            }
            merged.set(
                    place,
                    next.with(
                            Stream.concat(merged.get(place).pieces.stream(), next.pieces.stream())
                                    .distinct()
                                    .toList(),
                            next.accepted));
        }
        return new ListIndex(List.copyOf(merged));
    }

    private static boolean areAlike(Section one, Section other) {
        return one.withoutPieces().equals(other.withoutPieces()) && one.accepted.equals(other.accepted);
    }

    /** Whether one may have written a value that the other lists. Only the later one says whether a row may have it. */
    private static boolean areOrdered(Section one, Section other) {
        return !one.shape.selection().set().equals(other.shape.selection().set())
                && (writesInto(one, other) || writesInto(other, one));
    }

    private static boolean writesInto(Section one, Section other) {
        return one.shape
                .redactedAmong(other.shape.selection().named(), other.shape.settings())
                .isPresent();
    }

    public static ListIndex parse(byte[] stored) {
        return Json.parse(stored, ListIndex.class);
    }

    public Stream<Piece> pieces() {
        return sections.stream().flatMap(each -> Stream.concat(each.pieces.stream(), each.accepted.stream()));
    }
}
