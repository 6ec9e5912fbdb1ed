package shardproof.input.iceberg;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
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
    List<DataFile> dataFiles(ManifestFile manifest) throws IOException {
        return files(manifest, io -> ManifestFiles.read(manifest, io, specs));
    }

    List<DeleteFile> deleteFiles(ManifestFile manifest) throws IOException {
        return files(manifest, io -> ManifestFiles.readDeleteManifest(manifest, io, specs));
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

    private <F extends ContentFile<F>> List<F> files(ManifestFile manifest, Function<FileIO, ManifestReader<F>> open)
            throws IOException {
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
        return new FetchedFile(folder, stored).parse(io -> {
            List<F> files;
            try (ManifestReader<F> reader = open.apply(io)) {
                files = Lists.newArrayList(reader);
            }
            requireCount(path, "files", files.size(), liveFiles(manifest));
            requireCount(
                    path,
                    "rows",
                    files.stream().mapToLong(ContentFile::recordCount).sum(),
                    liveRows(manifest));
            if (files.stream().anyMatch(file -> file.keyMetadata() != null)) {
                throw TableFaults.unsupported(path, "it names an encrypted file");
            }
            requireSummaries(path, manifest, spec, files);
            return files;
        });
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
                    throw new InputException(
                            Code.READ_BACK,
                            path + ": the manifest list's summary omits the partition of " + file.location()
                                    + ", so query engines skip that file. Have an engine rewrite the manifests");
                }
            }
        }
    }

    private static @Nullable Object bound(Type type, @Nullable ByteBuffer bytes) {
        return bytes == null ? null : Conversions.fromByteBuffer(type, bytes);
    }
}
