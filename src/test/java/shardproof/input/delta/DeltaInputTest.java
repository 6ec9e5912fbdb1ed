package shardproof.input.delta;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import shardproof.input.InputContract;
import shardproof.input.Inputs;
import shardproof.job.Job;
import shardproof.job.QueryEngine;
import shardproof.job.TableSettings;
import tools.jackson.databind.node.ObjectNode;

/** Deletes rows with vectors, so that no data file ever changes, and writes a checkpoint after every third commit. */
class DeltaInputTest extends InputContract<DeltaInput.LogPiece> {
    private static final List<ObjectNode> TABLE =
            List.of(DeltaFolder.protocol("deletionVectors"), DeltaFolder.metadata(DeltaFolder.COLUMNS, "", ""));

    private static final int ROW_GROUP_ROWS = 2048;

    private final List<ObjectNode> adds = new ArrayList<>();
    private final Map<Long, Place> places = new HashMap<>();
    private DeltaFolder delta;
    private int commits;

    /** The rows of one file share its deleted positions. */
    private record Place(int file, long position, Set<Long> deleted) {}

    @BeforeEach
    void create(@TempDir Path folder) throws IOException {
        delta = new DeltaFolder(folder);
        delta.commit(TABLE.toArray(ObjectNode[]::new));
    }

    /** One case deletes a row of a file with several row groups, which delta-rs misreads. */
    @Override
    protected Job job() {
        Job job = Inputs.job(delta.folder, "id int", "body string");
        return places.size() > ROW_GROUP_ROWS
                ? Inputs.inTable(job, TableSettings.Format.DELTA, List.of(QueryEngine.DELTA_RS))
                : job;
    }

    @Override
    protected DeltaInput input() {
        return DeltaFolder.input(job());
    }

    @Override
    protected void append(SortedMap<Long, String> rows) throws IOException {
        Set<Long> deleted = new TreeSet<>();
        rows.keySet().forEach(id -> places.put(id, new Place(adds.size(), id - rows.firstKey(), deleted)));
        adds.add(delta.write(query(rows)));
        commit(adds.getLast());
    }

    @Override
    protected void delete(long id) throws IOException {
        Place place = places.get(id);
        place.deleted.add(place.position);
        ObjectNode former = adds.get(place.file);
        adds.set(place.file, delta.withVector(former, place.deleted));
        commit(adds.get(place.file), DeltaFolder.remove(former));
    }

    @Override
    protected void update(long id, String body) throws IOException {
        delete(id);
        append(new TreeMap<>(Map.of(id, body)));
    }

    private void commit(ObjectNode... actions) throws IOException {
        delta.commit(actions);
        if (++commits % 3 == 0) {
            List<ObjectNode> all = new ArrayList<>(TABLE);
            all.addAll(adds);
            delta.checkpoint(".checkpoint.parquet", all);
        }
    }
}
