package shardproof.input.iceberg;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.RowDelta;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.input.InputContract;
import shardproof.input.Inputs;
import shardproof.input.table.TableProjection;
import shardproof.job.Job;

/** Version 2 deletes rows with files of positions, and version 3 with vectors. No data file ever changes. */
@ParameterizedClass
@CsvSource({"2, 1000000", "3, 1000000", "2, 0", "3, 0"})
class IcebergInputTest extends InputContract<IcebergInput.ManifestRun> {
    private final Map<Long, Place> places = new HashMap<>();
    private final Map<String, DeleteFile> vectors = new HashMap<>();
    private final Map<String, Set<Long>> deleted = new HashMap<>();

    @Parameter(0)
    private int version;

    @Parameter(1)
    private long deleteBytes;

    @TempDir
    private Path folder;

    private IcebergFolder iceberg;

    private record Place(DataFile file, long position) {}

    @BeforeEach
    void create() {
        iceberg = new IcebergFolder(folder, version);
    }

    @Override
    protected Job job() {
        return Inputs.job(folder, "id int", "body string");
    }

    @Override
    protected IcebergInput input() {
        return new IcebergInput(TableProjection.of(job()), Inputs.LOCAL, null, 1, deleteBytes);
    }

    @Override
    protected void append(SortedMap<Long, String> rows) throws IOException {
        DataFile file = iceberg.append(iceberg.write(query(rows), IcebergFolder.IDS, rows.size()));
        rows.keySet().forEach(id -> places.put(id, new Place(file, id - rows.firstKey())));
    }

    @Override
    protected void delete(long id) throws IOException {
        Place place = places.get(id);
        if (version == 2) {
            iceberg.delete(iceberg.positions(place.file, List.of(place.position)));
            return;
        }
        Set<Long> positions = deleted.computeIfAbsent(place.file.location(), _ -> new TreeSet<>());
        positions.add(place.position);
        DeleteFile vector = iceberg.vector(place.file, positions).build();
        RowDelta commit = iceberg.table
                .newRowDelta()
                .validateFromSnapshot(iceberg.table.currentSnapshot().snapshotId())
                .addDeletes(vector);
        DeleteFile former = vectors.put(place.file.location(), vector);
        (former == null ? commit : commit.removeDeletes(former)).commit();
    }

    @Override
    protected void update(long id, String body) throws IOException {
        delete(id);
        append(new TreeMap<>(Map.of(id, body)));
    }
}
