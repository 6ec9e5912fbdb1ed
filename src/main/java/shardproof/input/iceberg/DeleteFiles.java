package shardproof.input.iceberg;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ContentFileUtil;
import org.apache.iceberg.util.NaNUtil;
import org.apache.iceberg.util.PartitionMap;
import org.apache.iceberg.util.PartitionSet;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import shardproof.format.Misreading;
import shardproof.format.RowReader;
import shardproof.format.TableBinding;
import shardproof.format.TableField;
import shardproof.input.InputException;
import shardproof.input.table.DeletedRows;
import shardproof.input.table.MetadataRows;
import shardproof.input.table.TableFaults;
import shardproof.input.table.TableFolder;
import shardproof.job.TableSettings;
import shardproof.row.ColumnType;
import shardproof.store.StoredFile;

/** A snapshot's delete files, and the specification's rules for which of them apply to a data file. */
final class DeleteFiles {
    private static final TableField PATH = field(MetadataColumns.DELETE_FILE_PATH, ColumnType.STRING);
    private static final TableField POSITION = field(MetadataColumns.DELETE_FILE_POS, ColumnType.INT);
    private static final TableBinding POSITIONS =
            new TableBinding(TableSettings.Format.ICEBERG, TableBinding.Match.IDS, List.of(PATH, POSITION));

    /** About what the index takes for each delete file. */
    static final int ENTRY_BYTES = 1000;

    private final ListMultimap<String, DeleteFile> byDataFile = ArrayListMultimap.create();
    private final PartitionMap<List<DeleteFile>> byPartition;

    /** Equality deletes without a partition, which apply to every one. */
    private final List<DeleteFile> global = new ArrayList<>();

    private final Map<Integer, PartitionSpec> specs;
    private final PuffinFiles puffins;

    /** A data file's deleted rows, and any reason for which an engine would delete others. */
    record Deletes(RoaringBitmap positions, @Nullable Misreading misreading) {}

    /** The data files for which deletes will be sought. */
    record Targets(Set<String> locations, PartitionSet partitions) {}

    /** Leaves out the deletes of all but the {@code targets}, unless that is null. */
    DeleteFiles(
            TableFolder folder,
            Map<Integer, PartitionSpec> specs,
            List<ManifestFile> deleteManifests,
            @Nullable Targets targets)
            throws IOException {
        this.specs = specs;
        byPartition = PartitionMap.create(specs);
        Predicate<String> wanted =
                location -> targets == null || targets.locations().contains(location);
        puffins = new PuffinFiles(wanted);
        for (ManifestFile manifest : deleteManifests) {
            List<DeleteFile> files = new ManifestReading(folder, specs).deleteFiles(manifest);
            puffins.add(folder, files.stream().filter(ContentFileUtil::isDV).toList());
            for (DeleteFile file : files) {
                if (file.dataSequenceNumber() == null) {
                    throw TableFaults.damaged(manifest.path(), "a delete file has no sequence number");
                }
                var _ = folder.pathOf(file.location());
                String target = ContentFileUtil.referencedDataFileLocation(file);
                if (target != null) {
                    if (wanted.test(target)) {
                        byDataFile.put(target, file.copyWithoutStats());
                    }
                } else if (isEquality(file)
                        && Objects.requireNonNull(specs.get(file.specId())).isUnpartitioned()) {
                    global.add(file.copyWithoutStats());
                } else if (targets == null || targets.partitions().contains(file.specId(), file.partition())) {
                    byPartition
                            .computeIfAbsent(file.specId(), file.partition(), ArrayList::new)
                            .add(file.copyWithoutStats());
                }
            }
        }
    }

    boolean isEmpty() {
        return byDataFile.isEmpty() && byPartition.isEmpty() && global.isEmpty();
    }

    /** The stored bytes of the deletes that serve only this data file. */
    long ownBytes(DataFile data) {
        return byDataFile.get(data.location()).stream()
                .mapToLong(file -> Objects.requireNonNullElse(file.contentSizeInBytes(), file.fileSizeInBytes()))
                .sum();
    }

    /** Reads the deleted positions for one part, on any threads. A delete file that serves a whole partition is read once, if its positions fit the budget. */
    final class Reader {
        private final TableFolder folder;

        private final Cache<String, Map<String, RoaringBitmap>> shared;
        private final Set<String> unreadable = new HashSet<>();

        Reader(TableFolder folder, long budgetBytes) {
            shared = CacheBuilder.newBuilder()
                    .concurrencyLevel(1)
                    .maximumWeight(budgetBytes)
                    .<String, Map<String, RoaringBitmap>>weigher((_, positions) -> Ints.saturatedCast(Math.min(
                            budgetBytes,
                            positions.values().stream()
                                    .mapToLong(rows -> ENTRY_BYTES + rows.getLongSizeInBytes())
                                    .sum())))
                    .build();
            this.folder = folder;
        }

        Deletes of(DataFile data) throws IOException {
            if (isEmpty() && puffins.abandoned(data.location()).isEmpty()) {
                return new Deletes(new RoaringBitmap(), null);
            }
            RoaringBitmap deleted = deleted(data);
            return new Deletes(deleted, misreading(data, deleted));
        }

        /** pyiceberg finds deletes by a partition's equality, and applies all that a delete file says of a path. */
        private @Nullable Misreading misreading(DataFile data, RoaringBitmap deleted) throws IOException {
            for (DeleteFile file : byDataFile.get(data.location())) {
                if (puffins.isDamaged(folder.pathOf(file.location()))) {
                    return Misreading.DAMAGED_PUFFIN;
                }
            }
            for (PuffinFiles.Vector vector : puffins.abandoned(data.location())) {
                if (!deleted.contains(vector.read(folder))) {
                    return Misreading.OUTDATED_DELETES;
                }
            }
            for (DeleteFile file : ofPartition(data)) {
                if (!isEquality(file) && !applies(file, data) && !deleted.contains(outdatedPositions(file, data))) {
                    return Misreading.OUTDATED_DELETES;
                }
            }
            StructLike partition = data.partition();
            boolean hasNaN = IntStream.range(0, partition.size())
                    .anyMatch(index -> NaNUtil.isNaN(partition.get(index, Object.class)));
            return hasNaN && !deleted.isEmpty() ? Misreading.DELETES_BESIDE_NAN : null;
        }

        /** A delete file that serves no data file may be gone or damaged. Planning refuses any other that is. */
        private synchronized RoaringBitmap outdatedPositions(DeleteFile file, DataFile data) throws IOException {
            try {
                return unreadable.contains(file.location())
                        ? new RoaringBitmap()
                        : sharedPositions(file).getOrDefault(data.location(), new RoaringBitmap());
            } catch (InputException _) {
                unreadable.add(file.location());
                return new RoaringBitmap();
            }
        }

        private List<DeleteFile> ofPartition(DataFile data) {
            return Objects.requireNonNullElse(byPartition.get(data.specId(), data.partition()), List.of());
        }

        private RoaringBitmap deleted(DataFile data) throws IOException {
            RoaringBitmap deleted = new RoaringBitmap();
            if (data.dataSequenceNumber() == null) {
                throw TableFaults.damaged(data.location(), "the table gives it no sequence number");
            }
            List<DeleteFile> ofPartition = ofPartition(data);
            for (DeleteFile file : Iterables.concat(global, ofPartition)) {
                if (isEquality(file) && file.dataSequenceNumber() > data.dataSequenceNumber()) {
                    throw TableFaults.unsupported(
                            file.location(), "it deletes rows by their values; have an engine compact the table");
                }
            }
            List<DeleteFile> own = byDataFile.get(data.location());
            for (DeleteFile file : own) {
                requireSamePartition(file, data);
            }
            List<DeleteFile> vectors =
                    own.stream().filter(ContentFileUtil::isDV).toList();
            if (!vectors.isEmpty()) {
                // A vector holds all earlier deletes of its file.
                return vector(vectors, data);
            }
            for (DeleteFile file : own) {
                if (applies(file, data)) {
                    deleted.or(ownPositions(file, data));
                }
            }
            for (DeleteFile file : ofPartition) {
                if (applies(file, data)) {
                    deleted.or(sharedPositions(file).getOrDefault(data.location(), new RoaringBitmap()));
                }
            }
            return deleted;
        }

        private RoaringBitmap vector(List<DeleteFile> vectors, DataFile data) throws IOException {
            DeleteFile vector = vectors.getFirst();
            if (vectors.size() > 1
                    || !applies(vector, data)
                    || vector.contentOffset() == null
                    || vector.contentSizeInBytes() == null) {
                throw TableFaults.damaged(
                        data.location(),
                        "it has two deletion vectors, or one that is older than itself or has no place");
            }
            StoredFile file = require(vector);
            return DeletedRows.ofFramedVector(
                    file.path(),
                    folder.read(file, vector.contentOffset(), vector.contentSizeInBytes()),
                    vector.recordCount());
        }

        private RoaringBitmap ownPositions(DeleteFile file, DataFile data) throws IOException {
            Map<String, RoaringBitmap> positions = positions(file);
            RoaringBitmap own = positions.remove(data.location());
            if (!positions.isEmpty()) {
                throw TableFaults.damaged(file.location(), "it deletes rows of other files than the table says");
            }
            return own == null ? new RoaringBitmap() : own;
        }

        private synchronized Map<String, RoaringBitmap> sharedPositions(DeleteFile file) throws IOException {
            Map<String, RoaringBitmap> positions = shared.getIfPresent(file.location());
            if (positions == null) {
                positions = positions(file);
                shared.put(file.location(), positions);
            }
            return positions;
        }

        private Map<String, RoaringBitmap> positions(DeleteFile deletes) throws IOException {
            StoredFile file = require(deletes);
            String path = file.path();
            if (deletes.format() != FileFormat.PARQUET) {
                throw TableFaults.unsupported(
                        path, "it is " + deletes.format() + "; have an engine rewrite it as Parquet");
            }
            Map<String, RoaringBitmap> positions = new HashMap<>();
            long[] complete = {0};

            long rows = MetadataRows.read(path, folder.content(file), POSITIONS, RowReader.RowGroups.ALL, row -> {
                if (row.has(PATH.name()) && row.path(POSITION.name()).isNumber()) {
                    complete[0]++;
                    DeletedRows.add(
                            path,
                            positions.computeIfAbsent(row.path(PATH.name()).asString(), _ -> new RoaringBitmap()),
                            row.path(POSITION.name()).asLong());
                }
            });
            if (rows != deletes.recordCount() || complete[0] != rows) {
                throw TableFaults.damaged(
                        path,
                        "it has " + complete[0] + " positions in " + rows + " rows, and the table says "
                                + deletes.recordCount());
            }
            return positions;
        }

        private StoredFile require(DeleteFile deletes) throws IOException {
            return folder.require(folder.pathOf(deletes.location()), deletes.fileSizeInBytes());
        }
    }

    /** An engine that prunes by partitions would miss such a file's deletes, and another would not. */
    private void requireSamePartition(DeleteFile deletes, DataFile data) throws IOException {
        Types.StructType type = Objects.requireNonNull(specs.get(data.specId())).partitionType();
        if (deletes.specId() != data.specId()
                || Comparators.forType(type).compare(deletes.partition(), data.partition()) != 0) {
            throw TableFaults.damaged(
                    deletes.location(), "it lies in another partition than the file whose rows it deletes");
        }
    }

    private static boolean applies(DeleteFile deletes, DataFile data) {
        return !isEquality(deletes) && deletes.dataSequenceNumber() >= data.dataSequenceNumber();
    }

    private static boolean isEquality(ContentFile<?> file) {
        return file.content() == org.apache.iceberg.FileContent.EQUALITY_DELETES;
    }

    private static TableField field(Types.NestedField field, ColumnType type) {
        return new TableField(field.name(), field.fieldId(), List.of(), type, Long.SIZE, 0, null, List.of());
    }
}
