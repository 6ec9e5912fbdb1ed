package shardproof.input.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.PartitionSet;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.format.FileFault;
import shardproof.format.Flaw;
import shardproof.input.InputException;
import shardproof.input.table.TableFaults;
import shardproof.input.table.TableFile;
import shardproof.input.table.TableFolder;
import shardproof.input.table.TableProjection;
import shardproof.store.StoredFile;

/** What all parts of one state share: a metadata file and its manifest list, found to be supported and whole. */
final class IcebergState {
    /** The library also takes the next version, whose specification is unfinished. */
    private static final int LAST_VERSION = 3;

    private final TableFolder folder;
    private final StoredFile metadata;
    private final TableMetadata table;
    private final DataFileFacts files;
    private final @Nullable StoredFile manifestList;
    private final List<ManifestFile> manifests;
    private final List<Flaw> flaws;
    private @Nullable DeleteFiles deletes;

    private IcebergState(
            TableFolder folder,
            StoredFile metadata,
            TableMetadata table,
            DataFileFacts files,
            @Nullable StoredFile manifestList,
            List<ManifestFile> manifests) {
        this.folder = folder;
        this.metadata = metadata;
        this.table = table;
        this.files = files;
        this.manifestList = manifestList;
        this.manifests = manifests;
        flaws = files.flawsOf(manifests);
    }

    static IcebergState read(TableProjection projection, TableFolder look, StoredFile metadata) throws IOException {
        TableFolder folder = look.unread();
        String path = metadata.path();
        FetchedFile json = new FetchedFile(folder, metadata);
        TableMetadata table = json.parse(io -> parse(path, io));
        DataFileFacts files = json.parse(_ -> new DataFileFacts(projection, path, table));
        var snapshot = table.currentSnapshot();
        if (table.properties().containsKey(TableProperties.ENCRYPTION_TABLE_KEY)
                || (snapshot != null && snapshot.keyId() != null)) {
            throw TableFaults.unsupported(path, "the table is encrypted");
        }
        if (snapshot == null) {
            return new IcebergState(folder, metadata, table, files, null, List.of());
        }
        if (snapshot.manifestListLocation() == null) {
            throw TableFaults.unsupported(
                    path, "its snapshot has no manifest list; have an engine rewrite the manifests");
        }
        StoredFile list = folder.require(folder.pathOf(snapshot.manifestListLocation()), -1);
        FetchedFile avro = new FetchedFile(folder, list);
        IcebergState state =
                avro.parse(io -> new IcebergState(folder, metadata, table, files, list, snapshot.allManifests(io)));
        if (!state.manifests.isEmpty()) {
            avro.requireWholeBlocks();
        }
        state.requireTotals(list.path(), Objects.requireNonNullElse(snapshot.summary(), Map.of()));
        return state;
    }

    Set<TableFolder.Read> reads() {
        return folder.reads();
    }

    StoredFile metadata() {
        return metadata;
    }

    /** Null for a table without a snapshot. */
    @Nullable
    StoredFile manifestList() {
        return manifestList;
    }

    String snapshotId() {
        return Long.toString(table.currentSnapshot().snapshotId());
    }

    Map<Integer, PartitionSpec> specs() {
        return table.specsById();
    }

    TableFile describe(String path, DataFile file, DeleteFiles.Deletes deletes) throws InputException {
        return files.describe(path, file, deletes, flaws);
    }

    List<ManifestFile> manifests() {
        return manifests;
    }

    List<ManifestFile> dataManifests() {
        return manifests(ManifestContent.DATA).toList();
    }

    /** All parts share one index if that fits the budget. Otherwise each reads all delete manifests for its own. */
    DeleteFiles deletes(TableFolder folder, List<ManifestFile> part, long budgetBytes) throws IOException {
        long files = deleteManifests().stream()
                .mapToLong(manifest -> Objects.requireNonNullElse(ManifestReading.liveFiles(manifest), 0L))
                .sum();
        if (files <= budgetBytes / DeleteFiles.ENTRY_BYTES) {
            return allDeletes();
        }
        var targets = new DeleteFiles.Targets(new HashSet<>(), PartitionSet.create(specs()));
        for (ManifestFile manifest : part) {
            new ManifestReading(folder, specs())
                    .dataFiles(
                            manifest,
                            batch -> batch.forEach(file -> {
                                targets.locations().add(file.location());
                                targets.partitions().add(file.specId(), file.partition());
                            }));
        }
        return new DeleteFiles(folder, specs(), deleteManifests(), targets);
    }

    List<ManifestFile> deleteManifests() {
        return manifests(ManifestContent.DELETES).toList();
    }

    /** Goes through the branches and tags. Planning holds the current snapshot's manifests to the same rule. */
    void requireOwnFiles() throws IOException {
        Set<String> seen = new HashSet<>(Lists.transform(manifests, ManifestFile::path));
        for (String name : table.refs().keySet()) {
            var snapshot = table.snapshot(table.ref(name).snapshotId());
            if (snapshot.equals(table.currentSnapshot())) {
                continue;
            }
            String list =
                    ownPath(name, Objects.requireNonNullElse(snapshot.manifestListLocation(), "no manifest list"));
            for (ManifestFile manifest :
                    new FetchedFile(folder, folder.require(list, -1)).parse(snapshot::dataManifests)) {
                if (seen.add(manifest.path())) {
                    new ManifestReading(folder, specs()).dataFiles(manifest, batch -> {
                        for (DataFile file : batch) {
                            var _ = ownPath(name, file.location());
                        }
                    });
                }
            }
        }
    }

    private String ownPath(String reference, String location) throws InputException {
        try {
            return folder.pathOf(location);
        } catch (InputException _) {
            throw TableFaults.unsupported(
                    folder.root(),
                    "its branch or tag " + FileFault.quote(reference) + " needs " + location
                            + ", which lies outside it, and may be deleted with a source. Drop that branch or tag, or make it anew from a snapshot whose files all lie in the table's folder");
        }
    }

    private synchronized DeleteFiles allDeletes() throws IOException {
        if (deletes == null) {
            deletes = new DeleteFiles(folder, specs(), deleteManifests(), null);
        }
        return deletes;
    }

    private Stream<ManifestFile> manifests(ManifestContent content) {
        return manifests.stream().filter(manifest -> manifest.content() == content);
    }

    private static TableMetadata parse(String path, FileIO io) throws IOException {
        boolean gzipped = path.endsWith(".gz.metadata.json") || path.endsWith(".gz");
        String text;
        try (InputStream stored = io.newInputFile(path).newStream();
                InputStream in = gzipped ? new GZIPInputStream(stored) : stored) {
            text = new String(in.readAllBytes(), UTF_8);
        }
        long version = Json.MAPPER.readTree(text).path("format-version").asLong(0);
        if (version > LAST_VERSION) {
            throw TableFaults.unsupported(
                    path, "the table has version " + version + " of Iceberg, and 1 to " + LAST_VERSION + " are read");
        }
        return TableMetadataParser.fromJson(path, text);
    }

    /** A list that is cut at the end of a block looks whole, and only the snapshot's totals show what it lacks. */
    private void requireTotals(String path, Map<String, String> summary) throws InputException {
        requireTotal(
                path, summary, SnapshotSummary.TOTAL_DATA_FILES_PROP, ManifestContent.DATA, ManifestReading::liveFiles);
        requireTotal(
                path,
                summary,
                SnapshotSummary.TOTAL_DELETE_FILES_PROP,
                ManifestContent.DELETES,
                ManifestReading::liveFiles);
        requireTotal(
                path, summary, SnapshotSummary.TOTAL_RECORDS_PROP, ManifestContent.DATA, ManifestReading::liveRows);
    }

    private void requireTotal(
            String path,
            Map<String, String> summary,
            String name,
            ManifestContent content,
            Function<ManifestFile, @Nullable Long> count)
            throws InputException {
        long total = 0;
        for (ManifestFile manifest : manifests(content).toList()) {
            Long own = count.apply(manifest);
            if (own == null) {
                return;
            }
            total += own;
        }
        // Some writers count too little, and no cut can cause that.
        Long stated = Longs.tryParse(summary.getOrDefault(name, ""));
        if (stated != null && stated > total) {
            throw TableFaults.damaged(
                    path, "its manifests add up to a smaller " + name + " (" + total + ") than the snapshot's");
        }
    }
}
