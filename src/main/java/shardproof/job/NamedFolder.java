package shardproof.job;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;

/**
 * A folder {@code name=value} in a file's path, which query engines read as a column.
 *
 * @param depth the number of slashes before it
 * @param name percent-decoded
 * @param text the value as the path spells it
 */
public record NamedFolder(int depth, String name, String text) {
    /** Folders above the top folder count, since DuckDB reads the whole path. */
    public static List<NamedFolder> in(String path) {
        List<NamedFolder> folders = new ArrayList<>();
        int start = 0;
        int depth = 0;
        for (int end = path.indexOf('/'); end >= 0; start = end + 1, end = path.indexOf('/', start), depth++) {
            int equals = path.indexOf('=', start, end);
            if (equals > start) {
                folders.add(new NamedFolder(
                        depth, decoded(path.substring(start, equals)), path.substring(equals + 1, end)));
            }
        }
        return folders;
    }

    static String decoded(String name) {
        return requireNonNullElse(FolderText.percentDecode(name), name);
    }
}
