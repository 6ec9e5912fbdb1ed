package shardproof.input.iceberg;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.puffin.BlobMetadata;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinReader;
import org.apache.iceberg.puffin.StandardBlobTypes;
import org.roaringbitmap.RoaringBitmap;
import shardproof.input.table.DeletedRows;
import shardproof.input.table.TableFolder;
import shardproof.store.StoredFile;
import shardproof.workstore.ReadAhead;

/**
 * What the footers of a snapshot's Puffin files say. Spark finds a deletion vector by its manifest's entry. pyiceberg goes by the
 * footer, and applies every vector in it, even one that the table has given up.
 */
final class PuffinFiles {
    private static final byte[] MAGIC = "PFA1".getBytes(US_ASCII);

    private final Predicate<String> wanted;
    private final Set<String> damaged = new HashSet<>();
    private final ListMultimap<String, Vector> abandonedByDataFile = ArrayListMultimap.create();

    /** A vector's place in a Puffin file. */
    record Vector(StoredFile file, String dataFile, long offset, long length, long rows) {
        RoaringBitmap read(TableFolder folder) throws IOException {
            return DeletedRows.ofFramedVector(file.path(), folder.read(file, offset, length), rows);
        }
    }

    /** Keeps the abandoned vectors of the {@code wanted} data files. */
    PuffinFiles(Predicate<String> wanted) {
        this.wanted = wanted;
    }

    /**
     * Reads the files of one manifest's live vectors. A vector that another manifest names counts as abandoned too, which
     * costs one more read of it.
     */
    void add(TableFolder folder, List<DeleteFile> vectors) throws IOException {
        ListMultimap<String, DeleteFile> entries = ArrayListMultimap.create();
        for (DeleteFile vector : vectors) {
            entries.put(folder.pathOf(vector.location()), vector);
        }
        // A file that serves no data file may be gone. Planning refuses the absence of any other.
        List<StoredFile> files = folder.find(entries.keySet()).values().stream()
                .filter(StoredFile::regular)
                .toList();
        ReadAhead.forPath(folder.root()).forEach(files, StoredFile::size, folder::read, (file, bytes) -> {
            Optional<List<Vector>> abandoned = abandonedIn(file, bytes, entries.get(file.path()));
            if (abandoned.isEmpty()) {
                damaged.add(file.path());
            }
            abandoned.orElse(List.of()).stream()
                    .filter(vector -> wanted.test(vector.dataFile))
                    .forEach(vector -> abandonedByDataFile.put(vector.dataFile, vector));
        });
    }

    /** Whether the file cannot be read by its footer, or that contradicts the manifests. */
    boolean isDamaged(String path) {
        return damaged.contains(path);
    }

    /** The vectors of this data file that a footer names, and no manifest. */
    List<Vector> abandoned(String dataFile) {
        return abandonedByDataFile.get(dataFile);
    }

    /** Empty for a damaged file. Its bytes are at hand, so no failure here is an outage. */
    private static Optional<List<Vector>> abandonedIn(StoredFile file, byte[] bytes, List<DeleteFile> live) {
        try (PuffinReader reader =
                Puffin.read(new InMemoryInputFile(file.path(), bytes)).build()) {
            Set<Vector> vectors = new HashSet<>();
            boolean sound = Arrays.equals(bytes, 0, MAGIC.length, MAGIC, 0, MAGIC.length);
            for (BlobMetadata blob : reader.fileMetadata().blobs()) {
                String dataFile = blob.properties().getOrDefault("referenced-data-file", "");
                long rows = Long.parseLong(blob.properties().getOrDefault("cardinality", ""));
                sound &= blob.type().equals(StandardBlobTypes.DV_V1) && !dataFile.isEmpty();
                vectors.add(new Vector(file, dataFile, blob.offset(), blob.length(), rows));
            }
            for (DeleteFile entry : live) {
                sound &= vectors.remove(new Vector(
                        file,
                        entry.referencedDataFile(),
                        entry.contentOffset(),
                        entry.contentSizeInBytes(),
                        entry.recordCount()));
            }
            for (Vector vector : vectors) {
                int from = Math.toIntExact(vector.offset);
                byte[] framed = Arrays.copyOfRange(bytes, from, (int) Math.min(bytes.length, from + vector.length));
                var _ = DeletedRows.ofFramedVector(file.path(), framed, vector.rows);
            }
            return sound ? Optional.of(new ArrayList<>(vectors)) : Optional.empty();
        } catch (IOException | RuntimeException _) {
            return Optional.empty();
        }
    }
}
