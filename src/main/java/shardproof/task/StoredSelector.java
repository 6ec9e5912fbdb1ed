package shardproof.task;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.common.Sha256;
import shardproof.job.Job;
import shardproof.job.Selector;
import shardproof.workstore.LostObjectException;
import shardproof.workstore.Scratch;

/**
 * What picks an erasure's rows. That is its list, once it has one. Until then it is the operator's selection, which has values of rows
 * and so lies in scratch.
 *
 * @param erasure the id of its act
 * @param folder the id of a folder of scratch that holds nothing but the selection; null if there is a list, like {@code sha256}
 * @param use null for an open erasure, and wherever the ledger keeps a list
 */
public record StoredSelector(
        String erasure,
        @Nullable String folder,
        @Nullable String sha256,
        @Nullable ErasedList list,
        @Nullable Use use) {
    /** How a task uses the list of a closed erasure, which only finds rows that are back. */
    public enum Use {
        CLOSED,
        /** Another job keeps it, so it may name columns that this job's files do not have. */
        BORROWED
    }

    public StoredSelector as(@Nullable Use other) {
        return new StoredSelector(erasure, folder, sha256, list, other);
    }

    public static StoredSelector ofList(String erasure, ErasedList list) {
        return new StoredSelector(erasure, null, null, list, null);
    }

    /** Stands in for the list of the rows that an acceptance has given up in these shards. */
    public static StoredSelector unlisted(String acceptance, Job job, Set<Integer> shards) {
        return ofList(
                acceptance, new ErasedList("", List.of(), ErasedList.placingOf(job), Maps.toMap(shards, _ -> 0L)));
    }

    /** Whether it knows only the shards of its rows. */
    @JsonIgnore
    public boolean isUnlisted() {
        return list != null && list.indexes().isEmpty();
    }

    /** Whether it can pick a row of this job's shard. */
    public boolean concerns(Job job, int shard) {
        return list == null || list.concerns(job, shard);
    }

    /** The selection; empty if the work store lacks it. {@code scratch} opens a folder by its id. */
    public Optional<Selector> read(Function<String, Scratch> scratch) throws IOException {
        // A bundle brings these names, and could make them up.
        if (folder == null || sha256 == null || !folder.matches("[0-9a-f]{32}") || !Sha256.isHex(sha256)) {
            return Optional.empty();
        }
        try {
            return Optional.of(Json.parse(scratch.apply(folder).readWhole(sha256), Selector.class));
        } catch (LostObjectException e) {
            return Optional.empty();
        }
    }
}
