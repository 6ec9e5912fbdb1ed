package shardproof.job;

import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The database's own row counts: CSV with the header {@code shard,rows}. */
public final class CountsFile {
    private CountsFile() {}

    /** The rows of each shard that the file lists. */
    public static Map<Integer, Long> load(Path file, int shardCount) {
        Map<Integer, Long> counts = new TreeMap<>();
        Map<Integer, Long> lines = new HashMap<>();
        CsvFile.readPairs(file, "shard", false, "rows", Job.MAX_SHARDS, (shardText, rows, line) -> {
            int shard = (int) TextFile.number("shard", shardText, 0, shardCount - 1);
            Long earlier = lines.put(shard, line);
            JobRules.require(earlier == null, "shard %d is already counted on line %d", shard, earlier);
            counts.put(shard, TextFile.number("rows", rows, 0, Long.MAX_VALUE));
        });
        return Collections.unmodifiableMap(counts);
    }
}
