package shardproof.ledger;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.common.Packed;
import shardproof.common.Spilled;
import shardproof.task.Chunk;

/**
 * Holds a job's {@link FinishedWork}, which grows with its files. A small job's stays on the heap. A larger one's lies off the
 * heap, as the commands that have made it, and is loaded only for as long as somebody holds it. So a follower, and a leader whose job
 * is idle, keep next to nothing (journal/a-hundred-jobs.md).
 */
final class TaskLog {
    private static final int MOST_ON_HEAP = 512;

    /** Held during a load, which takes seconds and must hold up no entry. */
    private final Object loading = new Object();

    private Commands commands;
    private WeakReference<FinishedWork> loaded;

    /** Null once the job has outgrown {@link #MOST_ON_HEAP}. Until then it has no commands. */
    private @Nullable FinishedWork small;

    /** Commands in temporary files of their own, which go when a compaction replaces them. The first {@code compacted} repeat nothing. */
    private static final class Commands {
        final Spilled.Area area = new Spilled.Area();
        final List<Packed> all = new ArrayList<>();
        int compacted;

        static Commands of(FinishedWork work) {
            var commands = new Commands();
            work.asCommands().forEach(command -> commands.add(Packed.frameOf(command)));
            commands.compacted = commands.all.size();
            return commands;
        }

        void add(byte[] frame) {
            all.add(new Packed(frame, area));
        }

        List<Packed> after(List<Packed> first) {
            return all.subList(first.size(), all.size());
        }
    }

    /** The commands at one moment, as a snapshot holds them. Whoever writes it also compacts them, once they have grown by half. */
    static final class FrozenCommands {
        private final List<Packed> all;
        private final int compacted;
        private final Consumer<Commands> onCompaction;

        /** What the commands give, if that is loaded anyway. A leader has no room for a second copy of its results. */
        private final @Nullable FinishedWork work;

        private FrozenCommands(
                List<Packed> all, int compacted, @Nullable FinishedWork work, Consumer<Commands> onCompaction) {
            this.work = work;
            this.all = List.copyOf(all);
            this.compacted = compacted;
            this.onCompaction = onCompaction;
        }

        @JsonCreator
        static FrozenCommands parsed(
                @JsonProperty("commands") List<byte[]> frames, @JsonProperty("compacted") int compacted) {
            var commands = new Commands();
            frames.forEach(commands::add);
            return new FrozenCommands(commands.all, compacted, null, _ -> {});
        }

        @JsonValue
        Map<String, Object> written() {
            if (!isDue(all, compacted)) {
                return Map.of("commands", all, "compacted", compacted);
            }
            Commands fewer = Commands.of(work != null ? work : replay(all));
            var frozen = new FrozenCommands(fewer.all, fewer.compacted, null, _ -> {});
            onCompaction.accept(fewer);
            return frozen.written();
        }
    }

    /** What a snapshot holds: a small job's two maps, or else the commands. */
    record StoredWork(
            Map<String, Chunk> chunks,
            Map<String, KeptResult> results,
            @Nullable FrozenCommands commands) {}

    TaskLog(StoredWork stored) {
        commands = new Commands();
        FrozenCommands frozen = stored.commands();
        if (frozen == null) {
            small = new FinishedWork(stored.chunks(), stored.results());
        } else {
            commands.all.addAll(frozen.all);
            commands.compacted = frozen.compacted;
        }
        loaded = new WeakReference<>(small);
        packIfLarge();
    }

    synchronized StoredWork stored() {
        if (small != null) {
            return new StoredWork(new LinkedHashMap<>(small.chunks), new LinkedHashMap<>(small.results), null);
        }
        Commands now = commands;
        List<Packed> soFar = List.copyOf(now.all);
        FinishedWork work = isDue(soFar, now.compacted) ? loaded.get() : null;
        FinishedWork copy = work == null ? null : new FinishedWork(work.chunks, work.results);
        return new StoredWork(
                Map.of(),
                Map.of(),
                new FrozenCommands(soFar, now.compacted, copy, fewer -> replace(now, soFar, fewer)));
    }

    synchronized void apply(TaskCommand command) {
        FinishedWork work = loaded.get();
        if (work != null) {
            work.apply(command);
        }
        if (small == null) {
            commands.add(Packed.frameOf(command));
        }
        packIfLarge();
    }

    <T> T read(Function<FinishedWork, T> reader) {
        FinishedWork work = load();
        synchronized (this) {
            return reader.apply(work);
        }
    }

    /** The size of the commands as JSON, which is 0 for a small job. */
    synchronized long jsonBytes() {
        return jsonBytes(commands.all);
    }

    /** It stays loaded, and follows every command, for as long as the caller holds it. */
    FinishedWork load() {
        FinishedWork work = ifLoaded();
        while (work == null) {
            synchronized (loading) {
                work = tryLoad();
            }
        }
        return work;
    }

    private synchronized @Nullable FinishedWork ifLoaded() {
        return loaded.get();
    }

    /** Null if the commands were compacted meanwhile. */
    @SuppressWarnings("ReferenceEquality")
    private @Nullable FinishedWork tryLoad() {
        Commands then;
        List<Packed> soFar;
        synchronized (this) {
            FinishedWork work = loaded.get();
            if (work != null) {
                return work;
            }
            then = commands;
            soFar = List.copyOf(then.all);
        }
        FinishedWork work = replay(soFar);
        synchronized (this) {
            if (commands != then) {
                return null;
            }
            then.after(soFar).forEach(command -> work.apply(command.parse(TaskCommand.class)));
            loaded = new WeakReference<>(work);
            return work;
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private synchronized void replace(Commands old, List<Packed> compacted, Commands fewer) {
        if (commands == old) {
            old.after(compacted).forEach(command -> fewer.add(command.frame()));
            commands = fewer;
        }
    }

    private void packIfLarge() {
        if (small != null && small.size() > MOST_ON_HEAP) {
            commands = Commands.of(small);
            small = null;
        }
    }

    private static boolean isDue(List<Packed> commands, int compacted) {
        return 2 * jsonBytes(commands) > 3 * jsonBytes(commands.subList(0, compacted));
    }

    private static FinishedWork replay(List<Packed> commands) {
        var work = new FinishedWork(Map.of(), Map.of());
        commands.forEach(command -> work.apply(command.parse(TaskCommand.class)));
        return work;
    }

    private static long jsonBytes(List<Packed> commands) {
        return commands.stream().mapToLong(Packed::jsonBytes).sum();
    }
}
