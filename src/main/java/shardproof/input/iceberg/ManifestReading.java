package shardproof.input.iceberg;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.transforms.UnknownTransform;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.NaNUtil;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.input.InputException;
import shardproof.input.table.TableFaults;
import shardproof.input.table.TableFolder;
import shardproof.store.StoredFile;

/**
 * Reads the live files of manifests, and holds each manifest to what the manifest list says of it. The library accepts a
 * manifest that is cut short, and the deleted rows of a cut one would come back.
 */
record ManifestReading(TableFolder folder, Map<Integer, PartitionSpec> specs) {
    /** A whole manifest's parsed entries would not fit a core's cache. */
    private static final int BATCH_FILES = 128;

    /** A manifest's counts are tested after its last batch, so nothing holds until the reading has ended. */
    interface Batches<F> {
        void accept(List<F> files) throws IOException;
    }

    void dataFiles(ManifestFile manifest, Batches<DataFile> sink) throws IOException {
        read(manifest, io -> ManifestFiles.read(manifest, io, specs), sink);
    }

    List<DeleteFile> deleteFiles(ManifestFile manifest) throws IOException {
        List<DeleteFile> files = new ArrayList<>();
        read(manifest, io -> ManifestFiles.readDeleteManifest(manifest, io, specs), files::addAll);
        return files;
    }

    /** Null where a list of version 1 does not say. */
    static @Nullable Long liveFiles(ManifestFile manifest) {
        return sum(manifest.addedFilesCount(), manifest.existingFilesCount());
    }

    static @Nullable Long liveRows(ManifestFile manifest) {
        return sum(manifest.addedRowsCount(), manifest.existingRowsCount());
    }

    private static @Nullable Long sum(@Nullable Number added, @Nullable Number existing) {
        return added == null || existing == null ? null : added.longValue() + existing.longValue();
    }

    private <F extends ContentFile<F>> void read(
            ManifestFile manifest, Function<FileIO, ManifestReader<F>> open, Batches<F> sink) throws IOException {
        String path = folder.pathOf(manifest.path());
        PartitionSpec spec = specs.get(manifest.partitionSpecId());
        if (spec == null) {
            throw TableFaults.damaged(path, "the table lacks its partition spec");
        }
        for (PartitionField field : spec.fields()) {
            if (field.transform() instanceof UnknownTransform) {
                throw TableFaults.unsupported(
                        path,
                        "it is partitioned by the unknown transform "
                                + FileFault.quote(field.transform().toString()));
            }
        }
        StoredFile stored = folder.require(path, manifest.length());

        if (manifest.keyMetadata() != null) {
            throw TableFaults.unsupported(path, "it is encrypted");
        }
        var fetched = new FetchedFile(folder, stored);
        long count = 0;
        long rows = 0;
        try (ManifestReader<F> reader = fetched.parse(open::apply)) {
            Iterator<List<F>> batches = fetched.parse(_ -> Iterators.partition(reader.iterator(), BATCH_FILES));
            while (fetched.parse(_ -> batches.hasNext())) {
                List<F> files = fetched.parse(_ -> {
                    List<F> batch = batches.next();
                    requireSummaries(path, manifest, spec, batch);
                    return batch;
                });
                if (files.stream().anyMatch(file -> file.keyMetadata() != null)) {
                    throw TableFaults.unsupported(path, "it names an encrypted file");
                }
                count += files.size();
                rows += files.stream().mapToLong(ContentFile::recordCount).sum();
                sink.accept(files);
            }
        }
        requireCount(path, "files", count, liveFiles(manifest));
        requireCount(path, "rows", rows, liveRows(manifest));
    }

    private static void requireCount(String path, String what, long found, @Nullable Long listed)
            throws InputException {
        if (listed != null && listed != found) {
            throw TableFaults.damaged(path, "it has " + found + " " + what + ", and the manifest list says " + listed);
        }
    }

    /** Engines skip a whole manifest by the list's summary of its partitions. */
    private static void requireSummaries(
            String path, ManifestFile manifest, PartitionSpec spec, List<? extends ContentFile<?>> files)
            throws InputException {
        List<ManifestFile.PartitionFieldSummary> summaries = manifest.partitions();
        List<Types.NestedField> fields = spec.partitionType().fields();
        for (int index = 0; summaries != null && index < fields.size(); index++) {
            Type type = fields.get(index).type();
            // No query can name a partition whose column has been dropped.
            if (spec.schema().findField(spec.fields().get(index).sourceId()) == null) {
                continue;
            }
            ManifestFile.PartitionFieldSummary summary = summaries.get(index);
            Comparator<Object> order = Comparators.forType(type.asPrimitiveType());
            Object lower = bound(type, summary.lowerBound());
            Object upper = bound(type, summary.upperBound());
            for (ContentFile<?> file : files) {
                Object value = file.partition().get(index, type.typeId().javaClass());
                boolean covered;
                if (value == null) {
                    covered = summary.containsNull();
                } else if (NaNUtil.isNaN(value)) {
                    covered = !Boolean.FALSE.equals(summary.containsNaN());
                } else {
                    covered = lower != null
                            && upper != null
                            && order.compare(lower, value) <= 0
                            && order.compare(value, upper) <= 0;
                }
                if (!covered) {
                    throw InputException.at(
                            Code.READ_BACK,
                            path,
                            "the manifest list's summary omits the partition of " + file.location()
                                    + ", so query engines skip that file. Have an engine rewrite the manifests");
                }
            }
        }
    }

    private static @Nullable Object bound(Type type, @Nullable ByteBuffer bytes) {
        return bytes == null ? null : Conversions.fromByteBuffer(type, bytes);
    }
}
