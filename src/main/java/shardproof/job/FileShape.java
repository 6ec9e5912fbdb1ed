package shardproof.job;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Whether a source file's path could hold a column that its job does not read.
 *
 * @param unreadFolders how many of its folders are neither spelt out in the pattern nor compared as a column
 * @param lacking optional columns that neither the file nor a folder's name is known to give a value
 */
public record FileShape(String path, int unreadFolders, List<String> lacking) {
    public FileShape {
        lacking = List.copyOf(lacking);
    }

    /** Gives the shapes of an export's files by their paths alone, as if they held none of the {@code optional} columns. */
    public static Function<String, FileShape> byPath(Job job, Job.Source export, List<String> optional) {
        var folders =
                new FolderValues(job, export.settings(), PathPattern.source(Objects.requireNonNull(export.path())));
        return path -> new FileShape(path, folders.countUnread(path), optional)
                .with(folders.ofSource(path, 0).pathValues().keySet());
    }

    /** The same for a file that has these columns. */
    public FileShape with(Collection<String> columns) {
        return new FileShape(
                path,
                unreadFolders,
                lacking.stream().filter(column -> !columns.contains(column)).toList());
    }
}
