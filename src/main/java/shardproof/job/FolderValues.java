package shardproof.job;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.row.Column;

/** Finds the folders {@code name=value} of an archive path from which query engines would take one of the job's columns. */
final class FolderValues {
    private static final byte[] NO_VALUE = new byte[0];

    private final Map<String, Column> byName = new HashMap<>();

    /** Engines match names in any letter case. */
    private final Map<String, Column> byLowerCaseName = new HashMap<>();

    /** The folders that the pattern binds, each by the number of slashes before it. */
    private final Set<Integer> bound;

    FolderValues(Job job, PathPattern pattern) {
        job.columns().forEach(column -> add(column.name(), column));
        job.columns().forEach(column -> add(job.archiveSettings().nameInFiles(column.name()), column));
        bound = pattern.boundFolders(this::column);
    }

    private void add(String name, Column column) {
        byName.put(name, column);
        byLowerCaseName.put(name.toLowerCase(Locale.ROOT), column);
    }

    private @Nullable Column column(String spelt) {
        String decoded = FolderText.percentDecode(spelt);
        String name = decoded == null ? spelt : decoded;
        Column exact = byName.get(name);
        return exact != null ? exact : byLowerCaseName.get(name.toLowerCase(Locale.ROOT));
    }

    /** {@link FileRole.Data#folderValues}. Folders above the top folder count, since DuckDB reads the whole path. */
    Map<String, byte[]> of(String path) {
        Map<String, byte[]> values = Map.of();
        int start = 0;
        int depth = 0;
        for (int end = path.indexOf('/'); end >= 0; start = end + 1, end = path.indexOf('/', start), depth++) {
            int equals = path.indexOf('=', start, end);
            Column column = equals < 0 || bound.contains(depth) ? null : column(path.substring(start, equals));
            if (column != null) {
                byte[] value = FolderText.asEnginesRead(column.type(), path.substring(equals + 1, end));
                values = values.isEmpty() ? new HashMap<>() : values;
                values.merge(
                        column.name(),
                        value == null ? NO_VALUE : value,
                        (first, second) -> Arrays.equals(first, second) ? first : NO_VALUE);
            }
        }
        return values;
    }
}
