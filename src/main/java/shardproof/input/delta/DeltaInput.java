package shardproof.input.delta;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import shardproof.format.Flaw;
import shardproof.format.Misreading;
import shardproof.format.RowReader;
import shardproof.format.TableField;
import shardproof.input.Snapshot;
import shardproof.input.Split;
import shardproof.input.table.TableFaults;
import shardproof.input.table.TableFileText;
import shardproof.input.table.TableFolder;
import shardproof.input.table.TableInput;
import shardproof.input.table.TableProjection;
import shardproof.job.QueryEngine;
import shardproof.store.FileChangedException;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.workstore.ReadAhead;
import tools.jackson.databind.JsonNode;

/** A Delta table as a job's archive: its latest version. */
public final class DeltaInput implements TableInput<DeltaInput.LogPiece> {
    /** About 50,000 files with statistics for ten columns. */
    public static final long PART_BYTES = 16 << 20;

    /** So many files wait for their deletion vectors, which are then fetched side by side. */
    private static final int VECTORS_AT_ONCE = 4096;

    private final TableProjection projection;
    private final Store store;

    private final long partBytes;

    /** A worker plans many parts of one version, and replays its commits once. */
    private @Nullable DeltaState last;

    /**
     * Names a version's files in the log by their digest, so that a part's size does not depend on their number.
     *
     * @param flaws those of the log as a whole
     */
    public record Version(long number, long checkpoint, String digest, List<Flaw> flaws) {}

    /**
     * One of {@code shares} runs of the row groups of a checkpoint's file.
     *
     * @param file null for the part that has the files of the later commits instead
     */
    public record LogPiece(Version version, @Nullable StoredFile file, int share, int shares) {}

    public DeltaInput(TableProjection projection, Store store, long partBytes) {
        this.projection = projection;
        this.store = store;

        this.partBytes = partBytes;
    }

    @Override
    public Snapshot<LogPiece> snapshot() throws IOException {
        CheckpointHint hint = CheckpointHint.read(folder());
        TableFolder folder = folder();
        LogSegment segment = LogSegment.latest(folder);
        DeltaState state = new DeltaState(folder, segment);
        DeltaSchema.Bound schema = state.table(folder).bind(projection);
        if (hint != null) {
            hint.requireTrueOf(folder, state);
        }
        Version version = new Version(
                segment.version(),
                segment.checkpointVersion(),
                segment.digest(),
                flawsOfLog(folder, state, schema, hint));
        List<LogPiece> parts = new ArrayList<>(List.of(new LogPiece(version, null, 0, 1)));
        for (StoredFile file : state.checkpointFiles()) {
            int shares =
                    LogFiles.isParquet(file) ? Math.toIntExact(Math.max(1, Math.ceilDiv(file.size(), partBytes))) : 1;
            for (int share = 0; share < shares; share++) {
                parts.add(new LogPiece(version, file, share, shares));
            }
        }
        List<StoredFile> metadata = Lists.newArrayList(Iterables.concat(state.checkpointFiles(), segment.commits()));
        return new Snapshot<>(Long.toString(segment.version()), parts, metadata, state.totals(folder));
    }

    /** None if delta-rs is ruled out, since each flaw changes the version of every file. */
    private List<Flaw> flawsOfLog(
            TableFolder folder, DeltaState state, DeltaSchema.Bound schema, @Nullable CheckpointHint hint)
            throws IOException {
        if (projection.side().notReadBy().contains(QueryEngine.DELTA_RS)) {
            return List.of();
        }
        List<Flaw> flaws = new ArrayList<>();
        if (hint != null && hint.fitsOnlySomeOf(state.segment())) {
            flaws.add(new Flaw("", Misreading.TWO_CHECKPOINTS));
        }
        Set<JsonNode> removed = schema.partitions().isEmpty() ? Set.of() : state.removedPartitions(folder);
        for (TableField column : schema.partitions().values()) {
            if (removed.stream().anyMatch(values -> PartitionSpelling.failsOnceRemoved(column, values))) {
                flaws.add(new Flaw(column.name(), Misreading.REMOVED_PARTITION));
            }
        }
        return flaws;
    }

    @Override
    public UnaryOperator<byte[]> transform(TableField field, String name) {
        return GeneratedPartition.function(field, name);
    }

    @Override
    public TableFolder folder() {
        return new TableFolder(store, store.listing(), projection.folder());
    }

    @Override
    public Set<TableFolder.Read> planNames(LogPiece part, Predicate<Split> visitor) throws IOException {
        TableFolder folder = folder();
        DeltaState state = state(folder, part.version());
        DeltaTable table = state.table(folder);
        var facts =
                new AddedFileFacts(table, table.bind(projection), part.version().flaws());
        var vectors = new DeletionVectors(folder);
        var text = new TableFileText();
        var wanted = new AtomicBoolean(true);
        ReadAhead.Sink<FileAction, RoaringBitmap> visit = (add, deleted) -> {
            StoredFile file = TableFolder.named(add.path(folder, folder.root()), add.count(add.action(), "size"));
            wanted.set(wanted.get()
                    && visitor.test(text.toSplit(file, facts.describe(file.path(), add.action(), deleted))));
        };
        List<FileAction> masked = new ArrayList<>();
        ReadAhead ahead = ReadAhead.forPath(folder.root());
        forEachLive(folder, state, part, LogFiles.adds(facts.parsedStatistics()), add -> {
            if (add.deletionVector().isObject() && !table.hasDeletionVectors()) {
                throw TableFaults.damaged(
                        add.statedIn(), "it has a deletion vector, which the table's protocol does not allow");
            }
            if (add.deletionVector().isObject()) {
                masked.add(add);
            } else {
                visit.accept(add, new RoaringBitmap());
            }
            if (masked.size() == VECTORS_AT_ONCE) {
                ahead.forEach(masked, _ -> 0, vectors::of, visit);
                masked.clear();
            }
        });
        ahead.forEach(masked, _ -> 0, vectors::of, visit);
        return Set.copyOf(Sets.union(folder.reads(), state.reads()));
    }

    @Override
    public Set<StoredFile> supportingFiles(Snapshot<LogPiece> snapshot) throws IOException {
        TableFolder folder = folder();
        DeltaState state = state(folder, snapshot.parts().getFirst().version());
        var vectors = new DeletionVectors(folder);
        Set<StoredFile> named = new HashSet<>();
        for (LogPiece part : state.table(folder).hasDeletionVectors() ? snapshot.parts() : List.<LogPiece>of()) {
            forEachLive(
                    folder,
                    state,
                    part,
                    LogFiles.VECTORS,
                    add -> vectors.pathOf(add).ifPresent(path -> named.add(TableFolder.named(path, -1))));
        }
        return ImmutableSet.copyOf(Iterables.concat(snapshot.metadata(), folder.locate(List.copyOf(named))));
    }

    private interface AddVisitor {
        void accept(FileAction add) throws IOException;
    }

    private static void forEachLive(
            TableFolder folder, DeltaState state, LogPiece part, List<TableField> columns, AddVisitor visitor)
            throws IOException {
        StoredFile file = part.file();
        if (file == null) {
            for (FileAction add : state.addedLater()) {
                visitor.accept(add);
            }
            return;
        }
        LogFiles.read(folder, file, columns, RowReader.RowGroups.part(part.share(), part.shares()), action -> {
            FileAction add = new FileAction(file.path(), action.path("add"));
            if (action.hasNonNull("add") && !state.supersedes(add)) {
                visitor.accept(add);
            }
        });
    }

    private synchronized DeltaState state(TableFolder folder, Version version) throws IOException {
        if (last == null || !last.segment().digest().equals(version.digest())) {
            LogSegment segment = LogSegment.upTo(folder, version.number(), version.checkpoint());
            if (!segment.digest().equals(version.digest())) {
                throw new FileChangedException(folder.root() + LogSegment.FOLDER);
            }
            last = new DeltaState(folder, segment);
        }
        return last;
    }
}
