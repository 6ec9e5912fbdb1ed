package shardproof.format;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.common.ReadWarning;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.QueryEngine;
import shardproof.job.SideSettings;
import shardproof.store.Stores;

/**
 * Something in one column of an archive file that misleads an engine.
 *
 * @param column empty if it concerns the whole file or table
 */
public record Flaw(String column, Misreading misreading) implements Comparable<Flaw> {
    private static final Comparator<Flaw> ORDER =
            Comparator.comparing(Flaw::misreading).thenComparing(Flaw::column);

    /** The warnings of a file: those of its rows, and what its path adds in an archive. */
    public static Set<Flaw> withPath(Set<Flaw> ofRows, String path, FileRole.Data role, Job job) {
        Set<Flaw> all = new TreeSet<>(ofRows);
        SideSettings archive = job.archiveSettings();
        if (role.owner() == FileRole.ARCHIVE
                && archive.table() == null
                && !Stores.isRemote(path)
                && path.indexOf(':', path.lastIndexOf('/')) >= 0) {
            new Flaw("", Misreading.COLON_IN_NAME).weigh(archive.readers(), false, all);
        }
        return all;
    }

    /** One for each kind of these flaws of an archive. */
    public static List<ReadWarning> warnings(Collection<Flaw> flaws, SideSettings archive) {
        Map<Misreading, List<Flaw>> byKind = flaws.stream()
                .distinct()
                .sorted()
                .collect(Collectors.groupingBy(Flaw::misreading, TreeMap::new, Collectors.toList()));
        List<QueryEngine> readers = archive.readers();
        return byKind.entrySet().stream()
                .map(kind -> kind.getKey()
                        .warning(
                                readers,
                                kind.getValue().stream()
                                        .map(Flaw::column)
                                        .filter(column -> !column.isEmpty())
                                        .limit(ReadWarning.MOST_COLUMNS)
                                        .toList()))
                .toList();
    }

    /** Returns the fault if this refuses a table's data file. Anything else that misleads a reader is added to {@code warnings}. */
    public @Nullable FileFault weigh(List<QueryEngine> readers, boolean inTable, Set<Flaw> warnings) {
        if (inTable && misreading.endangersTables()) {
            return misreading.fault(readers, column, "");
        }
        if (misreading.misleads(readers)) {
            warnings.add(this);
        }
        return null;
    }

    @Override
    public int compareTo(Flaw other) {
        return ORDER.compare(this, other);
    }
}
