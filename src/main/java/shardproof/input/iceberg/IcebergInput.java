package shardproof.input.iceberg;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.jspecify.annotations.Nullable;
import shardproof.format.TableField;
import shardproof.input.Snapshot;
import shardproof.input.Split;
import shardproof.input.table.TableFaults;
import shardproof.input.table.TableFileText;
import shardproof.input.table.TableFolder;
import shardproof.input.table.TableInput;
import shardproof.input.table.TableProjection;
import shardproof.store.FileChangedException;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.workstore.ReadAhead;

/** An Iceberg table as a job's archive: the head of its main branch, under its current schema. */
public final class IcebergInput implements TableInput<IcebergInput.ManifestRun> {
    /** About 35,000 files with statistics for ten columns. */
    public static final long PART_BYTES = 8 << 20;

    private final TableProjection projection;
    private final Store store;

    private final @Nullable RestCatalog catalog;
    private final long partBytes;
    private final long deleteBytes;

    /** A worker plans many parts of one state, and reads what they share once. */
    private @Nullable IcebergState last;

    /** Some consecutive data manifests of one state. Its size does not depend on the table's. */
    public record ManifestRun(StoredFile metadata, StoredFile manifestList, int from, int to) {}

    /**
     * Reads nothing yet.
     *
     * @param catalog null for a table that its folder alone describes
     */
    public IcebergInput(TableProjection projection, Store store, @Nullable RestCatalog catalog, long partBytes) {
        this(projection, store, catalog, partBytes, Runtime.getRuntime().maxMemory() / 8);
    }

    /** The index of all delete files may take {@code deleteBytes}, and so may the positions that all cores together keep. */
    IcebergInput(
            TableProjection projection, Store store, @Nullable RestCatalog catalog, long partBytes, long deleteBytes) {
        this.deleteBytes = deleteBytes;

        this.projection = projection;
        this.store = store;

        this.catalog = catalog;
        this.partBytes = partBytes;
    }

    @Override
    public Snapshot<ManifestRun> snapshot() throws IOException {
        String location = catalog == null ? null : catalog.metadataLocation();
        TableFolder folder = folder();
        StoredFile metadata =
                location == null ? VersionHint.follow(folder) : folder.require(folder.pathOf(location), -1);
        // A look may remember a folder as it was before this metadata was written.
        IcebergState state = IcebergState.read(projection, folder(), metadata);
        StoredFile list = state.manifestList();
        if (list == null) {
            return new Snapshot<>(null, List.of(), List.of(metadata), null);
        }
        List<ManifestRun> parts = new ArrayList<>();
        List<ManifestFile> manifests = state.dataManifests();
        long bytes = 0;
        for (int from = 0, to = 1; to <= manifests.size(); to++) {
            bytes += manifests.get(to - 1).length();
            if (to == manifests.size() || bytes + manifests.get(to).length() > partBytes) {
                parts.add(new ManifestRun(metadata, list, from, to));
                from = to;
                bytes = 0;
            }
        }
        return new Snapshot<>(state.snapshotId(), parts, List.of(metadata, list), null);
    }

    @Override
    public TableFolder folder() {
        return new TableFolder(store, store.listing(), projection.folder());
    }

    @Override
    public Set<TableFolder.Read> planNames(ManifestRun part, Predicate<Split> visitor) throws IOException {
        TableFolder folder = folder();
        IcebergState state = state(folder, part);

        List<ManifestFile> manifests = state.dataManifests().subList(part.from(), part.to());
        DeleteFiles index = state.deletes(folder, manifests, deleteBytes);
        DeleteFiles.Reader deletes =
                index.new Reader(folder, deleteBytes / Runtime.getRuntime().availableProcessors());
        ReadAhead ahead = index.isEmpty() ? new ReadAhead(1, 0) : ReadAhead.forPath(folder.root());
        var text = new TableFileText();
        var wanted = new AtomicBoolean(true);
        ReadAhead.Sink<DataFile, DeleteFiles.Deletes> visit = (file, deleted) -> {
            String path = folder.pathOf(file.location());
            if (file.format() != FileFormat.PARQUET) {
                throw TableFaults.unsupported(
                        path, "it is " + file.format() + "; have an engine rewrite it as Parquet");
            }
            StoredFile named = TableFolder.named(path, file.fileSizeInBytes());
            wanted.set(wanted.get() && visitor.test(text.toSplit(named, state.describe(path, file, deleted))));
        };
        for (ManifestFile manifest : manifests) {
            new ManifestReading(folder, state.specs())
                    .dataFiles(manifest, files -> ahead.forEach(files, index::ownBytes, deletes::of, visit));
        }
        return Set.copyOf(Sets.union(folder.reads(), state.reads()));
    }

    @Override
    public Set<StoredFile> supportingFiles(Snapshot<ManifestRun> snapshot) throws IOException {
        Set<StoredFile> files = new LinkedHashSet<>(snapshot.metadata());
        if (!snapshot.parts().isEmpty()) {
            TableFolder folder = folder();
            IcebergState state = state(folder, snapshot.parts().getFirst());
            List<StoredFile> manifests = new ArrayList<>();
            for (ManifestFile manifest : state.manifests()) {
                manifests.add(TableFolder.named(folder.pathOf(manifest.path()), manifest.length()));
            }
            files.addAll(folder.locate(manifests));
            Set<String> deletes = new HashSet<>();
            for (ManifestFile manifest : state.deleteManifests()) {
                for (DeleteFile file : new ManifestReading(folder, state.specs()).deleteFiles(manifest)) {
                    deletes.add(folder.pathOf(file.location()));
                }
            }
            // One that applies to no data file may be gone. Planning refuses the absence of any other.
            files.addAll(folder.find(deletes).values());
        }
        return files;
    }

    @Override
    public void requireOwnFiles(Snapshot<?> snapshot) throws IOException {
        IcebergState.read(projection, folder(), snapshot.metadata().getFirst()).requireOwnFiles();
    }

    @Override
    public UnaryOperator<byte[]> transform(TableField field, String name) {
        return IcebergValues.transform(field, name);
    }

    private synchronized IcebergState state(TableFolder folder, ManifestRun part) throws IOException {
        if (last == null
                || !last.metadata().equals(part.metadata())
                || !part.manifestList().equals(last.manifestList())) {
            last = IcebergState.read(projection, folder, part.metadata());
        }
        if (!part.manifestList().equals(last.manifestList())) {
            throw new FileChangedException(part.manifestList().path());
        }
        return last;
    }
}
