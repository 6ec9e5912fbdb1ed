package shardproof.input.delta;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.format.RowReader;
import shardproof.input.InputException;
import shardproof.input.Snapshot;
import shardproof.input.table.MetadataBudget;
import shardproof.input.table.TableFaults;
import shardproof.input.table.TableFolder;
import shardproof.store.StoredFile;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** What all parts of one version share: its protocol and metadata, and the replay of the commits after its checkpoint. */
final class DeltaState {
    private static final String SIDECAR_SCHEMA = "sidecarFileSchema";

    private final LogSegment segment;
    private final List<StoredFile> sidecars = new ArrayList<>();
    private final Replay replay;
    private final String root;

    /** The spellings of the checkpoint's removed files that have an absolute path. Spark replays these too. */
    private final Map<FileAction.Key, String> tombstones = new HashMap<>();

    private final Set<TableFolder.Read> reads;

    /** By its path, the replay of an engine that reads a log compaction in place of its commits. */
    private final Map<String, Replay> compacted = new LinkedHashMap<>();

    // The checkpoint's.
    private @Nullable JsonNode protocol;
    private @Nullable JsonNode metadata;
    private JsonNode sidecarSchema = MissingNode.getInstance();

    DeltaState(TableFolder look, LogSegment segment) throws IOException {
        TableFolder table = look.unread();
        reads = table.reads();
        this.segment = segment;
        root = table.root();
        MetadataBudget.PROCESS.require(
                root + LogSegment.FOLDER,
                Stream.concat(
                                segment.commits().stream(),
                                segment.compactions().stream().map(LogSegment.Compaction::file))
                        .mapToLong(StoredFile::size)
                        .sum(),
                "have an engine write a checkpoint");
        for (StoredFile file : segment.checkpoint()) {
            LogFiles.read(
                    table,
                    file,
                    LogFiles.OF_TABLE,
                    RowReader.RowGroups.ALL,
                    action -> checkpointed(table, file, action));
        }
        if (!showsSidecars(sidecarSchema)) {
            throw TableFaults.damaged(
                    segment.checkpoint().getFirst().path(),
                    "it gives its sidecars a schema by which Spark misreads them");
        }
        for (StoredFile file : checkpointFiles()) {
            LogFiles.read(
                    table, file, LogFiles.TOMBSTONES, RowReader.RowGroups.ALL, action -> noteTombstone(file, action));
        }
        List<Replay.Commit> commits = new ArrayList<>();
        for (StoredFile commit : segment.commits()) {
            commits.add(read(table, commit));
        }
        replay = new Replay(root, commits);
        long first = segment.checkpointVersion() + 1;
        for (LogSegment.Compaction compaction : segment.compactions()) {
            String path = compaction.file().path();
            Replay other = new Replay(
                    root,
                    Iterables.concat(
                            commits.subList(0, (int) (compaction.from() - first)),
                            List.of(read(table, compaction.file())),
                            commits.subList((int) (compaction.to() + 1 - first), commits.size())));
            if (!replay.addsAs(other) || !other.table(path, protocol, metadata).readsAs(table(table))) {
                throw falseCompaction(path);
            }
            compacted.put(path, other);
        }
    }

    Set<TableFolder.Read> reads() {
        return reads;
    }

    LogSegment segment() {
        return segment;
    }

    DeltaTable table(TableFolder folder) throws InputException {
        return replay.table(folder.root() + LogSegment.FOLDER, protocol, metadata);
    }

    /** The partition values of the files that the later commits remove. It reads the checkpoint for those that they leave out. */
    Set<JsonNode> removedPartitions(TableFolder table) throws IOException {
        Set<JsonNode> values = new HashSet<>(replay.removedPartitions());
        Set<FileAction.Key> wanted = replay.removedWithoutValues();
        for (StoredFile file : wanted.isEmpty() ? List.<StoredFile>of() : checkpointFiles()) {
            LogFiles.read(table, file, LogFiles.adds(), RowReader.RowGroups.ALL, action -> {
                JsonNode add = action.path("add");
                if (add.isObject() && wanted.contains(new FileAction(file.path(), add).key(root))) {
                    values.add(add.path("partitionValues"));
                }
            });
        }
        return values;
    }

    JsonNode checkpointProtocol() {
        return protocol != null ? protocol : MissingNode.getInstance();
    }

    /** Whether a copy of the checkpoint's actions, as far as it has them, gives the same table and names the same sidecars. */
    boolean isCopiedIn(TableFolder folder, String path, JsonNode copy) {
        try {
            List<StoredFile> named = new ArrayList<>();
            for (JsonNode sidecar : copy.path("sidecarFiles")) {
                named.add(sidecarOf(folder, new FileAction(path, sidecar)));
            }
            List<StoredFile> own = Lists.transform(sidecars, file -> TableFolder.named(file.path(), file.size()));
            JsonNode actions = copy.path("nonFileActions");
            return (!copy.hasNonNull("sidecarFiles")
                            || HashMultiset.create(named).equals(HashMultiset.create(own)))
                    && (!actions.isArray()
                            || (showsSidecars(actions.findPath(SIDECAR_SCHEMA))
                                    && replay.table(path, actionOf(actions, "protocol"), actionOf(actions, "metaData"))
                                            .readsAs(table(folder))));
        } catch (InputException e) {
            return false;
        }
    }

    /** The files whose actions add the checkpoint's data files. */
    List<StoredFile> checkpointFiles() {
        return Stream.concat(segment.checkpoint().stream(), sidecars.stream()).toList();
    }

    /** The files that commits after the checkpoint have added, and none has removed. */
    Collection<FileAction> addedLater() {
        return replay.added();
    }

    /** Whether a later commit has removed a file of the checkpoint, or added it anew. */
    boolean supersedes(FileAction checkpointed) throws InputException {
        FileAction.Key key = checkpointed.key(root);
        checkpointed.requireSpelling(tombstones.getOrDefault(key, checkpointed.spelling()));
        boolean superseded = replay.supersedes(key, checkpointed);
        for (Map.Entry<String, Replay> other : compacted.entrySet()) {
            if (other.getValue().supersedes(key, checkpointed) != superseded) {
                throw falseCompaction(other.getKey());
            }
        }
        return superseded;
    }

    /** Engines accept a commit that is cut at the end of a line, and only the version's checksum shows what it lacks. */
    Snapshot.@Nullable Totals totals(TableFolder table) throws IOException {
        StoredFile file = segment.checksum();
        if (file == null) {
            return null;
        }
        JsonNode stated = read(table, file).actions().getFirst();
        // Spark takes the schema from here, if it is here.
        if (stated.hasNonNull("metadata") && stated.hasNonNull("protocol")) {
            DeltaTable other = new DeltaTable(file.path(), stated.path("protocol"), stated.path("metadata"));
            if (!other.readsAs(table(table))) {
                throw TableFaults.damaged(file.path(), "it has another protocol or schema than the log");
            }
        }
        FileAction fields = new FileAction(file.path(), stated);
        return new Snapshot.Totals(
                file.path(), fields.count(stated, "numFiles"), fields.count(stated, "tableSizeBytes"));
    }

    private void checkpointed(TableFolder table, StoredFile file, JsonNode action) throws IOException {
        if ((action.hasNonNull("protocol") && protocol != null)
                || (action.hasNonNull("metaData") && metadata != null)) {
            throw TableFaults.damaged(file.path(), "the checkpoint has the table's protocol or its metadata twice");
        }
        protocol = action.hasNonNull("protocol") ? action.path("protocol") : protocol;
        metadata = action.hasNonNull("metaData") ? action.path("metaData") : metadata;
        if (action.hasNonNull("sidecar")) {
            StoredFile sidecar = sidecarOf(table, new FileAction(file.path(), action.path("sidecar")));
            sidecars.add(table.require(sidecar.path(), sidecar.size()));
        }
        if (action.hasNonNull("checkpointMetadata")) {
            sidecarSchema = action.path("checkpointMetadata").findPath(SIDECAR_SCHEMA);
        }
    }

    private static StoredFile sidecarOf(TableFolder table, FileAction sidecar) throws InputException {
        return TableFolder.named(
                sidecar.path(table, table.root() + LogSegment.FOLDER + "_sidecars/"),
                sidecar.count(sidecar.action(), "sizeInBytes"));
    }

    private boolean showsSidecars(JsonNode schemaText) {
        try {
            return sidecars.isEmpty()
                    || CheckpointSchema.shows(
                            Json.MAPPER.readTree(schemaText.asString("")), checkpointProtocol(), false);
        } catch (JacksonException e) {
            return false;
        }
    }

    private static @Nullable JsonNode actionOf(JsonNode actions, String kind) {
        List<JsonNode> found =
                actions.valueStream().filter(action -> action.hasNonNull(kind)).toList();
        return found.size() == 1 ? found.getFirst().path(kind) : null;
    }

    private void noteTombstone(StoredFile file, JsonNode action) throws InputException {
        if (action.hasNonNull("remove")) {
            FileAction removal = new FileAction(file.path(), action.path("remove"));
            FileAction.Key key = removal.key(root);
            if (removal.spelling().startsWith("/")
                    || URI.create(removal.spelling()).isAbsolute()) {
                tombstones.put(key, removal.spelling());
            }
        }
    }

    private static Replay.Commit read(TableFolder table, StoredFile file) throws IOException {
        List<JsonNode> actions = new ArrayList<>();
        LogFiles.readJson(table, file, actions::add);
        return new Replay.Commit(file.path(), actions);
    }

    private static InputException falseCompaction(String path) {
        return TableFaults.damaged(
                path, "some engines read it in place of the commits that it sums up, and it differs from them");
    }
}
