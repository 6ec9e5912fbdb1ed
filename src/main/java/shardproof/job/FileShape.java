package shardproof.job;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Whether a source file's path could hold a column that its job does not read.
 *
 * @param unreadFolders how many of its folders are neither spelt out in the pattern nor compared as a column. The
 *     batch of an RDS export does not count.
 * @param numbered whether the last of them has a name such as an export gives its batches
 * @param lacking optional columns that neither the file nor a folder's name is known to give a value
 */
public record FileShape(String path, int unreadFolders, boolean numbered, List<String> lacking) {
    private static final String BATCH = "/[1-9][0-9]?/";
    private static final Predicate<String> IN_BATCH =
            Pattern.compile(BATCH + "[^/]*$").asPredicate();

    /** A file of an RDS export. Spark writes these, and names each folder that holds a column {@code name=value}. */
    private static final Predicate<String> IN_RDS_BATCH =
            Pattern.compile(BATCH + "part-[0-9]+-[0-9a-f-]{36}[^/]*$").asPredicate();

    public FileShape {
        lacking = List.copyOf(lacking);
    }

    /** Gives the shapes of an export's files by their paths alone, as if they held none of the {@code optional} columns. */
    public static Function<String, FileShape> byPath(Job job, Job.Source export, List<String> optional) {
        PathPattern pattern = PathPattern.source(Objects.requireNonNull(export.path()));
        var folders = new FolderValues(job, export.settings(), pattern);
        return path -> {
            boolean numbered = pattern.endsAbove(path) && IN_BATCH.test(path);
            boolean fromRds = numbered && IN_RDS_BATCH.test(path);
            return new FileShape(path, folders.countUnread(path) - (fromRds ? 1 : 0), numbered && !fromRds, optional)
                    .with(folders.ofSource(path, 0).pathValues().keySet());
        };
    }

    /** The same for a file that has these columns. */
    public FileShape with(Collection<String> columns) {
        return new FileShape(
                path,
                unreadFolders,
                numbered,
                lacking.stream().filter(column -> !columns.contains(column)).toList());
    }
}
