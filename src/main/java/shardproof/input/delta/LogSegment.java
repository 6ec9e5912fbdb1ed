package shardproof.input.delta;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.input.InputException;
import shardproof.input.table.TableFaults;
import shardproof.input.table.TableFolder;
import shardproof.store.PathRange;
import shardproof.store.StoredFile;

/**
 * The files of a log that make up one version: the newest whole checkpoint, and every commit after it.
 *
 * @param checkpointVersion or -1 if the commits start at 0
 * @param checkpointsDiffer whether that version has another whole checkpoint, with another number of parts
 * @param compactions those that sum up some of the commits
 * @param checksum the version's own {@code .crc} file, which not all writers leave
 */
record LogSegment(
        long version,
        long checkpointVersion,
        List<StoredFile> checkpoint,
        boolean checkpointsDiffer,
        List<StoredFile> commits,
        List<Compaction> compactions,
        @Nullable StoredFile checksum) {
    static final String FOLDER = "_delta_log/";

    private static final Pattern NAME = Pattern.compile(
            "0([0-9]{19})\\.(?:(?<commit>json)|(?<checksum>crc)|00(?<to>[0-9]{18})\\.compacted\\.json|checkpoint\\."
                    + "(?:parquet|[0-9]{10}\\.(?<parts>[0-9]{10})\\.parquet|(?<uuid>[^./]+\\.(?:json|parquet))))");

    /** A file that has the actions of the commits {@code from} to {@code to}, both included. */
    record Compaction(long from, long to, StoredFile file) {}

    /** Tells a version's checkpoints apart. Of several, Spark takes one named by a UUID, and then the one with most parts. */
    private record Kind(long version, String uuid, long parts) {
        static final Comparator<Kind> ORDER = Comparator.comparingLong(Kind::version)
                .thenComparing(Kind::uuid)
                .thenComparingLong(Kind::parts);
    }

    static LogSegment latest(TableFolder table) throws IOException {
        return upTo(table, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /** Finds a segment again, whatever has been committed or checkpointed since. */
    static LogSegment upTo(TableFolder table, long lastVersion, long lastCheckpoint) throws IOException {
        String folder = table.root() + FOLDER;
        Map<Long, StoredFile> commits = new TreeMap<>();
        Map<Long, StoredFile> checksums = new TreeMap<>();
        TreeMap<Kind, List<StoredFile>> checkpoints = new TreeMap<>(Kind.ORDER);
        List<Compaction> compactions = new ArrayList<>();
        long version = -1;
        for (StoredFile file : table.list(folder, new PathRange(null, folder + "1"))) {
            Matcher name = NAME.matcher(file.path().substring(folder.length()));
            Long own = name.matches() ? Longs.tryParse(name.group(1)) : null;
            if (own == null || own > lastVersion) {
                continue;
            }
            TableFolder.requireRegular(file);
            // A checksum or a checkpoint shows that its version was committed, even if the commit is gone.
            version = Math.max(version, own);
            if (name.group("commit") != null) {
                commits.put(own, file);
            } else if (name.group("checksum") != null) {
                checksums.put(own, file);
            } else if (name.group("to") != null) {
                compactions.add(new Compaction(own, Long.parseLong(name.group("to")), file));
            } else if (own <= lastCheckpoint && file.size() > 0) {
                String parts = name.group("parts");
                Kind kind = new Kind(
                        own, Strings.nullToEmpty(name.group("uuid")), parts == null ? 0 : Long.parseLong(parts));
                checkpoints.computeIfAbsent(kind, _ -> new ArrayList<>()).add(file);
            }
        }
        if (version < 0) {
            throw InputException.at(Code.ARCHIVE_ABSENT, folder, "it holds no commit of a Delta table");
        }
        checkpoints
                .entrySet()
                .removeIf(found ->
                        found.getValue().size() != Math.max(1, found.getKey().parts()));
        long start = checkpoints.isEmpty() ? -1 : checkpoints.lastKey().version();
        List<StoredFile> later = new ArrayList<>();
        for (long needed = Math.min(start + 1, version); needed <= version; needed++) {
            StoredFile commit = commits.get(needed);
            if (commit == null) {
                throw TableFaults.damaged(folder, "the commit of version " + needed + " is missing");
            }
            if (needed > start) {
                later.add(commit);
            }
        }
        long end = version;
        compactions.removeIf(
                compaction -> compaction.from <= start || compaction.to < compaction.from || compaction.to > end);
        List<StoredFile> newest =
                start < 0 ? List.of() : checkpoints.lastEntry().getValue();
        return new LogSegment(
                version,
                start,
                newest,
                checkpoints.entrySet().stream()
                        .anyMatch(other -> other.getKey().version() == start
                                && other.getValue().size() != newest.size()),
                later,
                compactions,
                checksums.get(version));
    }

    String digest() {
        return Json.sha256(checkpoint, commits, compactions);
    }
}
