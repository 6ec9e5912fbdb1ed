package shardproof.control.simulation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.control.simulation.SimulationFiles.Row;
import shardproof.control.simulation.SimulationFiles.Version;
import shardproof.reconcile.Offender.Kind;
import shardproof.reconcile.Verdict;

/** The right answer for a shard, worked out from the rows themselves and with none of the verifier's logic. */
record SimulationAnswer(Verdict verdict, long sourceRows, long archiveRows, Map<Map<String, String>, Kind> offenders) {
    /** {@code counted} is the job file's count of the source's rows, if it has one. */
    static SimulationAnswer of(
            int shard, int shards, List<Version> sourceFiles, List<Version> archiveFiles, @Nullable Long counted) {
        ListMultimap<Map<String, String>, String> source = ArrayListMultimap.create();
        ListMultimap<Map<String, String>, String> archive = ArrayListMultimap.create();
        Set<Map<String, String>> misplaced = new HashSet<>();
        boolean refused = sourceFiles.isEmpty();
        for (Version file : sourceFiles) {
            refused |= file.rows == null;
            for (Row row : SimulationFiles.rowsOf(file)) {
                source.put(key(row), row.text());
                if (row.workspace() % shards != shard) {
                    misplaced.add(key(row));
                }
            }
        }
        for (Version file : archiveFiles) {
            refused |= file.rows == null;
            for (Row row : SimulationFiles.rowsOf(file)) {
                if (row.workspace() % shards == shard) {
                    archive.put(key(row), row.text());
                    if (row.workspace() != file.place.folder()) {
                        misplaced.add(key(row));
                    }
                }
            }
        }
        if (refused || (counted != null && counted != source.size())) {
            return new SimulationAnswer(Verdict.REFUSED, 0, 0, Map.of());
        }

        Map<Map<String, String>, Kind> offenders = new HashMap<>();
        for (Map<String, String> key : Sets.union(source.keySet(), archive.keySet())) {
            if (misplaced.contains(key)) {
                offenders.put(key, Kind.MISPLACED);
            } else if (source.get(key).size() > 1 || archive.get(key).size() > 1) {
                offenders.put(key, Kind.DUPLICATE);
            } else if (!archive.containsKey(key)) {
                offenders.put(key, Kind.MISSING);
            } else if (!source.containsKey(key)) {
                offenders.put(key, Kind.EXTRA);
            } else if (!source.get(key).equals(archive.get(key))) {
                offenders.put(key, Kind.ALTERED);
            }
        }
        Verdict verdict = offenders.isEmpty() ? Verdict.VERIFIED : Verdict.MISMATCH;
        return new SimulationAnswer(verdict, source.size(), archive.size(), offenders);
    }

    private static Map<String, String> key(Row row) {
        return Map.of("workspace", Long.toString(row.workspace()), "id", Long.toString(row.id()));
    }
}
