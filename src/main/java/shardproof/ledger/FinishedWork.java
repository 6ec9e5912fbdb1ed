package shardproof.ledger;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import shardproof.task.Chunk;

/** A job's task boundaries and results, on the heap. Only its {@link TaskLog} reads and changes them. */
public final class FinishedWork {
    /** A command of so many is about a megabyte, which needs no adjacent regions of the heap. */
    static final int COMMAND_ITEMS = 1000;

    final Map<String, Chunk> chunks;
    final Map<String, KeptResult> results;

    FinishedWork(Map<String, Chunk> chunks, Map<String, KeptResult> results) {
        this.chunks = new LinkedHashMap<>(chunks);
        this.results = new LinkedHashMap<>(results);
    }

    int size() {
        return chunks.size() + results.size();
    }

    void apply(TaskCommand any) {
        switch (any) {
            case TaskCommand.Plan command -> {
                command.removedChunks().forEach(chunks::remove);
                command.addedChunks().forEach(chunk -> chunks.put(chunk.span().id(), chunk));
            }
            case TaskCommand.RecordResults command -> command.results().forEach(results::putIfAbsent);
            case TaskCommand.Forget command -> {
                command.tasks().forEach(results::remove);
                Set<String> lost = Set.copyOf(command.objects());
                if (!lost.isEmpty()) {
                    results.values().removeIf(kept -> kept.result().objects().anyMatch(lost::contains));
                }
            }
            default -> throw new IllegalArgumentException("it changes no chunk or result");
        }
    }

    /** The fewest commands that give the same. */
    Stream<TaskCommand> asCommands() {
        return Stream.concat(
                Streams.stream(Iterables.partition(chunks.values(), COMMAND_ITEMS))
                        .map(some -> new TaskCommand.Plan("", List.of(), some)),
                Streams.stream(Iterables.partition(results.entrySet(), COMMAND_ITEMS))
                        .map(some -> new TaskCommand.RecordResults("", ImmutableMap.copyOf(some), Map.of())));
    }
}
