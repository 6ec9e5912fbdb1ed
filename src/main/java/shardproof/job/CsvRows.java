package shardproof.job;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.regex.Pattern;
import shardproof.store.Store;
import shardproof.store.StoredFile;

/** Tells from a file's start whether it may hold CSV rows of a job. */
final class CsvRows {
    private static final int HEAD_BYTES = 64 << 10;
    private static final Pattern QUOTED = Pattern.compile("\"[^\"]*+\"");
    private static final Pattern JSON = Pattern.compile("\\s*(\\[\\s*)?\\{\\s*\"");

    private CsvRows() {}

    /** A compressed file may, and so may one with a record of as many fields as each of the side's files needs. */
    static boolean mayLieIn(StoredFile file, Store store, Job job, int owner) throws IOException {
        CsvDialect csv = job.settingsOf(owner).csv();
        if (csv == null || file.size() == 0) {
            return false;
        }
        if (file.path().endsWith(".gz") || file.path().endsWith(".zst")) {
            return true;
        }
        byte[] bytes = new byte[(int) Math.min(file.size(), HEAD_BYTES)];
        store.read(file, 0, MemorySegment.ofArray(bytes));
        String head = new String(bytes, ISO_8859_1);
        if (JSON.matcher(head).lookingAt()) {
            return false;
        }
        long leastFields = job.columns().stream()
                .filter(column -> !job.mayLack(column.name()) && !maySupply(file, job, owner, column.name()))
                .count();
        CharMatcher delimiter = CharMatcher.anyOf(csv.delimiter());
        List<String> records = QUOTED.matcher(head).replaceAll("q").lines().toList();
        // The start may end within the first row, be it after a header or in a quoted field.
        boolean shownInPart = file.size() > HEAD_BYTES
                && (records.size() <= 2 || CharMatcher.is('"').countIn(head) % 2 == 1);
        return shownInPart || records.stream().anyMatch(line -> delimiter.countIn(line) + 1 >= leastFields);
    }

    private static boolean maySupply(StoredFile file, Job job, int owner, String column) {
        if (owner == FileRole.ARCHIVE) {
            return PathPattern.archive(job).columns().contains(column);
        }
        return (ShardScheme.originOf(job, owner) != null && column.equals(job.shardColumn()))
                || job.settingsOf(owner).namesInFiles(column).stream()
                        .anyMatch(name -> file.path().contains("/" + name + "="));
    }
}
