package shardproof.job;

import com.google.common.collect.Lists;
import java.io.File;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import shardproof.store.Listing;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.workstore.ReadAhead;

/**
 * Looks above a top folder, with a few short listings for each level, because a job's path may start inside a table or
 * an export. A folder that may not be listed shows nothing, since permissions often end at the job's own prefix. That is
 * enough for a verdict, but not for a deletion, which asks {@link #closedFolder} first.
 */
public final class Surroundings {
    /** Nearly every file in a log's folder gives the format away, so the first few suffice. */
    private static final int LOG_FILES = 100;

    /** RDS writes {@code export/database/table/batch/}. */
    private static final int RDS_LEVELS = 3;

    private static final int MAX_REPORTS = 10_000;
    private static final int MAX_TEMPORARY_FILES = 50_000;

    private final Store store;
    private final Listing listing;
    private final String topFolder;

    /** From the nearest up to the bucket or the file system's root. */
    private final List<String> ancestors = new ArrayList<>();

    /** The folders that the store has refused to list. */
    private final NavigableSet<String> closed = new ConcurrentSkipListSet<>();

    private interface Look<T> {
        Stream<T> in(String folder, String name) throws IOException;
    }

    /** {@code profiles} is by top folder, as {@link Job#profiles} gives it. */
    public Surroundings(Store store, Map<String, String> profiles, String topFolder) {
        this.topFolder = topFolder;
        String folder = ListingCheck.parentOf(topFolder);
        for (; !folder.isEmpty() && !folder.equals(PathPattern.S3); folder = ListingCheck.parentOf(folder)) {
            ancestors.add(folder);
        }
        // The folders above have no profile of their own, but lie in the same account and store as the top folder.
        Map<String, String> above = new HashMap<>();
        profiles.forEach((top, profile) -> {
            if (topFolder.startsWith(top)) {
                ancestors.forEach(ancestor -> above.put(ancestor, profile));
            }
        });
        this.store = store.withProfiles(above);
        listing = this.store.listing();
    }

    /** The store through which the files that were found can be read. */
    Store store() {
        return store;
    }

    /** For each {@link TableFormat} that the top folder lies in, a file that shows it. */
    public List<String> tableFiles() throws IOException {
        return atOnce(
                ancestors,
                TableFormat.LOG_FOLDERS,
                (ancestor, log) -> list(ancestor + log, PathRange.ALL, LOG_FILES).stream()
                        .map(StoredFile::path)
                        .filter(path -> {
                            TableFormat table = TableFormat.of(path);
                            return table != null && table.folder().equals(ancestor);
                        })
                        .limit(1));
    }

    /**
     * A folder above that may not be listed, and that could hide a table's log or the mark of an unfinished export.
     *
     * @param source whether the top folder is a source's
     */
    public Optional<String> closedFolder(boolean source) throws IOException {
        var _ = tableFiles();
        if (source) {
            // RDS exports to S3. A local folder that may be entered but not read, such as a home, is ordinary.
            var _ = Stores.isRemote(topFolder) ? rdsReports() : null;
            var _ = stagingFolders(true);
        }
        return closed.stream().findFirst();
    }

    /** The reports of an RDS export that the top folder lies in. */
    List<StoredFile> rdsReports() throws IOException {
        return atOnce(
                ancestors.subList(0, Math.min(RDS_LEVELS, ancestors.size())),
                List.of(RdsReport.OF_EXPORT, RdsReport.OF_TABLES),
                (ancestor, prefix) -> reportsIn(ancestor, prefix).stream());
    }

    /** Those of the reports in one folder whose names start with {@code prefix}. */
    List<StoredFile> reportsIn(String folder, String prefix) throws IOException {
        return list(folder, new PathRange(folder + prefix, folder + prefix + "~"), MAX_REPORTS).stream()
                .filter(file -> file.regular() && RdsReport.isOne(file.path()))
                .filter(file -> Layout.folderOf(file.path()).equals(folder))
                .toList();
    }

    /**
     * The {@link Staging} folders above that belong to the export of the top folder. Any other may be an unrelated
     * job's, which must not refuse every job on the machine.
     *
     * @param ofOneShard whether the top folder is a shard's own, so that one job writes it and those beside it
     */
    List<String> stagingFolders(boolean ofOneShard) throws IOException {
        List<String> ofOneJob = new ArrayList<>();
        String folder = topFolder;
        for (String ancestor : ancestors) {
            boolean isPartition = folder.indexOf('=', ancestor.length()) >= 0;
            if (!isPartition && !(ofOneShard && ofOneJob.isEmpty())) {
                break;
            }
            ofOneJob.add(ancestor);
            folder = ancestor;
        }
        List<String> names = Stream.concat(Stream.of(Staging.TEMPORARY), Staging.PREFIXES.stream())
                .toList();
        return atOnce(ancestors, names, (ancestor, name) -> {
            if (!name.equals(Staging.TEMPORARY)) {
                return ofOneJob.contains(ancestor) ? firstFolder(ancestor, name) : Stream.empty();
            }
            String temporary = ancestor + name;
            boolean unfinished = ofOneJob.contains(ancestor)
                    ? !list(temporary, PathRange.ALL, 1).isEmpty() || ListingCheck.isLocalFolder(temporary)
                    : holdsFolder(temporary, topFolder.substring(ancestor.length() - 1));
            return unfinished ? Stream.of(temporary) : Stream.empty();
        });
    }

    /** A local folder that may be entered but not read is ordinary, and shows no names. */
    private Stream<String> firstFolder(String parent, String prefix) throws IOException {
        if (!Stores.isRemote(parent) && !new File(parent).canRead()) {
            return Stream.empty();
        }
        List<String> paths = new ArrayList<>();
        list(parent, new PathRange(parent + prefix, parent + prefix + "~"), 1, paths::add)
                .forEach(file -> paths.add(file.path().replace(Layout.HADOOP_MARKER, "/")));
        return paths.stream()
                .filter(path -> Staging.startsAt(path, parent.length()))
                .map(path -> path.substring(0, path.indexOf('/', parent.length()) + 1));
    }

    /** Each task of Spark or Hadoop repeats the output's folders below its own. A cut list rules nothing out. */
    private boolean holdsFolder(String temporary, String relative) throws IOException {
        List<StoredFile> files = list(temporary, PathRange.ALL, MAX_TEMPORARY_FILES);
        return files.size() == MAX_TEMPORARY_FILES
                || files.stream().anyMatch(file -> file.path().indexOf(relative, temporary.length() - 1) >= 0);
    }

    /** Looks for each name in each folder. Every listing of the job waits for this, so remote looks overlap. */
    private <T> List<T> atOnce(List<String> folders, List<String> names, Look<T> look) throws IOException {
        List<T> found = new ArrayList<>();
        ReadAhead.forPath(topFolder)
                .forEach(
                        Lists.cartesianProduct(folders, names),
                        _ -> 0,
                        pair -> look.in(pair.getFirst(), pair.getLast()),
                        (_, some) -> some.forEach(found::add));
        return found;
    }

    private List<StoredFile> list(String folder, PathRange range, int most) throws IOException {
        return list(folder, range, most, _ -> {});
    }

    private List<StoredFile> list(String folder, PathRange range, int most, Consumer<String> entered)
            throws IOException {
        List<StoredFile> files = new ArrayList<>();
        try {
            listing.visitWithFolders(folder, range, file -> files.add(file) && files.size() < most, entered);
        } catch (IOException e) {
            if (!Stores.isOffLimits(e)) {
                throw e;
            }
            if (e.getCause() instanceof AccessDeniedException) {
                closed.add(folder);
            }
        }
        return files;
    }
}
