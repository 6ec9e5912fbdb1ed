package shardproof.input;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.store.StoredFile;

/**
 * One state of an input.
 *
 * @param name what the input calls this state, if anything. It is only for people: a table's rows can change under it.
 * @param metadata the files that were read to find the state
 * @param totals what the splits of all parts must add up to, if the input records that
 */
public record Snapshot<P>(
        @Nullable String name,
        List<P> parts,
        List<StoredFile> metadata,
        @Nullable Totals totals) {
    /** The number and size of all splits, as the file {@code statedIn} gives them. */
    public record Totals(String statedIn, long splits, long bytes) {
        public void require(long plannedSplits, long plannedBytes) throws InputException {
            if (plannedSplits != splits || plannedBytes != bytes) {
                throw new InputException(
                        Code.TABLE_DAMAGED,
                        "%s: it counts %d files of %d bytes, and the log gives %d of %d. Restore the log's files"
                                .formatted(statedIn, splits, bytes, plannedSplits, plannedBytes));
            }
        }
    }

    public Snapshot {
        parts = List.copyOf(parts);
        metadata = List.copyOf(metadata);
    }

    public <Q> Snapshot<Q> map(Function<P, Q> mapping) {
        return new Snapshot<>(name, parts.stream().map(mapping).toList(), metadata, totals);
    }

    /** Differs between two states of a table. */
    public String id() {
        return Json.sha256(metadata);
    }

    public static <P> Snapshot<P> of(List<P> parts) {
        return new Snapshot<>(null, parts, List.of(), null);
    }
}
