package shardproof.job;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;
import shardproof.common.AtomicFiles;
import shardproof.common.BadInputException;
import shardproof.row.ColumnType;
import shardproof.row.Values;

/** A job's shard map, to which several threads add entries. None is ever dropped, since a released source may be gone. */
public final class MapDraft {
    private final Job job;
    private final ColumnType type;
    private final Map<String, Integer> shardsByValue = new ConcurrentHashMap<>();

    private MapDraft(Job job) {
        this.job = job;
        type = job.typeOf(job.shardColumn());
    }

    /** Begins with the entries of the job file's map, which need not exist. */
    public static MapDraft of(Path jobFile) {
        JobFile file = JobFile.load(jobFile, MapDraft::loadIfPresent);
        var draft = new MapDraft(file.job());
        byte[] map = Objects.requireNonNull(file.map());
        if (map.length > 0) {
            for (var entry = new MapCursor(map, draft.type, draft.job.shardCount()); entry.advance(); ) {
                draft.shardsByValue.put(draft.literal(Arrays.copyOf(entry.value, entry.length)), (int) entry.shard);
            }
        }
        return draft;
    }

    public Job job() {
        return job;
    }

    public int size() {
        return shardsByValue.size();
    }

    /** Adds an encoded value unless it has an entry, and returns the shard that it has now. */
    public int add(byte[] value, int shard) {
        if (value.length > MapFile.MAX_VALUE_BYTES) {
            throw MapFile.tooLong();
        }
        int known = shardsByValue.computeIfAbsent(literal(value), _ -> shard);
        JobRules.require(size() <= MapFile.MAX_ENTRIES, "a map holds at most %d values", MapFile.MAX_ENTRIES);
        return known;
    }

    public String text(byte[] value) {
        return Values.text(type, value);
    }

    private String literal(byte[] value) {
        return Values.literal(type, value)
                .orElseThrow(() -> new BadInputException(
                        "the value '" + text(value) + "' is not UTF-8, so no map can hold it; use another shard rule"));
    }

    /** Throws a {@code BadInputException} if the file exists, and is no map. A mistyped name could be a file of the archive. */
    public static void requireReplaceable(Path file) throws IOException {
        if (Files.exists(file) && Files.size(file) > 0) {
            try {
                CsvFile.readPairs(file, "value", false, "shard", MapFile.MAX_ENTRIES, (_, _, _) -> {});
            } catch (BadInputException e) {
                throw new BadInputException(file + ": exists, and is no shard map; give --out another name");
            }
        }
    }

    /** Replaces the file in one step. Equal maps give equal files. */
    public void write(Path file) throws IOException {
        CSVFormat format = CSVFormat.DEFAULT
                .builder()
                .setRecordSeparator('\n')
                .setQuoteMode(Values.isText(type) ? QuoteMode.NON_NUMERIC : QuoteMode.MINIMAL)
                .get();
        String[] values = shardsByValue.keySet().toArray(String[]::new);
        Arrays.sort(values, Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
        AtomicFiles.replace(file, draft -> {
            try (CSVPrinter out = format.print(Files.newBufferedWriter(draft))) {
                out.printRecord("value", "shard");
                for (String value : values) {
                    out.printRecord(value, shardsByValue.get(value));
                }
            }
        });
    }

    private static byte[] loadIfPresent(ShardSection shards) {
        Setting section = shards.section();
        if (section == null) {
            throw new BadInputException(
                    "the job has one shard and no map; add 'shards' with 'rule: map' and 'map: FILE' to use one");
        }
        Setting rule = section.get("rule");
        if (!rule.word().equals("map")) {
            throw rule.fault("the rule " + rule.word() + " has no map; write 'rule: map' and 'map: FILE' to use one");
        }
        return Files.notExists(section.get("map").sibling()) ? new byte[0] : Objects.requireNonNull(shards.loadMap());
    }
}
