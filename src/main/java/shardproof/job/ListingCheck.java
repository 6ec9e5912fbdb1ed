package shardproof.job;

import static shardproof.job.FileRole.ARCHIVE;
import static shardproof.job.ListingFindings.SHARED;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.ListingFindings.Folder;
import shardproof.store.BlindSpot;
import shardproof.store.FileChangedException;
import shardproof.store.Listing;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.StoreAccessException;
import shardproof.store.StoredFile;
import shardproof.workstore.ReadAhead;

/**
 * Holds one range of a listing to the rules that reach beyond a single file: no side may be a table of Iceberg, Delta or
 * Hudi, and no export may show that it never finished. {@code skip} lifts none of them. {@link ListingRefusals} adds up
 * the ranges.
 */
public final class ListingCheck {
    /** A name with an extension, a marker's, or one that Hadoop, Flink, Hive, Trino, Redshift, Snowflake or BigQuery makes up. */
    private static final Pattern FILES_NAME = Pattern.compile(
            "\\.[A-Za-z]|^[_.]|_\\$folder\\$$|^(?:part-|bucket_\\d{5}|\\d{6}_\\d|\\d{8}_\\d{6}_\\d{5}_|data(?:_\\d+){3})|\\d{4}_part_\\d|0{6}\\d{6}$");

    private static final String HOLDS_NUL =
            "its name holds a NUL, which a list of files to delete would show as the names of two others; rename it";
    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

    private final Layout layout;
    private final Store store;
    private final ListingRefusals found = new ListingRefusals();
    private final List<StoredFile> reports = new ArrayList<>();
    private final Set<String> exportRoots = new HashSet<>();
    private final Set<String> sourceFolders = new HashSet<>();

    /** The files that betray a table, by the table's folder. A log can hold millions, so only the first is kept. */
    private final TreeMap<String, String> tables = new TreeMap<>();

    /** The {@link Staging} folders. */
    private final Set<String> unfinished = new HashSet<>();

    private @Nullable String first;
    private String last = "";

    /** The last folder that was noted as filled. Further files in it tell nothing new. */
    private String filled = "";

    /** The folder that was visited last, until something shows up in it. */
    private @Nullable String entered;

    private final List<String> emptyFolders = new ArrayList<>();

    public ListingCheck(Layout layout, Store store) {
        this.layout = layout;
        this.store = store;
    }

    /** Takes the range's files in the store's order, in which all that lie in one folder come together. It does no I/O. */
    public void visit(StoredFile file) {
        String path = file.path();
        leaveFolder(path);
        reach(path);
        noteTable(path);
        if (path.startsWith(layout.archiveRoot())) {
            return;
        }
        String asFolder = path.endsWith(Layout.HADOOP_MARKER)
                ? path.substring(0, path.length() - Layout.HADOOP_MARKER.length()) + "/"
                : path;
        noteStaging(asFolder);
        if (!file.regular()) {
            refuseShards(layout.shardsOf(file), Refusal.at(Code.NOT_A_REGULAR_FILE, path, file.irregularity()));
        } else if (path.indexOf('\0') >= 0 && layout.classify(file) instanceof FileRole.Data) {
            refuseShards(layout.shardsOf(file), Refusal.at(Code.NOT_A_REGULAR_FILE, path, HOLDS_NUL));
        } else if (RdsReport.isOne(path)) {
            reports.add(file);
        } else if (asFolder.endsWith("/")) {
            entered = asFolder;
        } else {
            noteFolder(path);
        }
    }

    /** Takes a folder that the listing has entered, which may hold no file. */
    public void visitFolder(String folder) {
        if (!folder.startsWith(layout.archiveRoot())) {
            noteStaging(folder);
            leaveFolder(folder);
            entered = folder;
        }
    }

    private void leaveFolder(String next) {
        if (entered != null && !next.startsWith(entered)) {
            emptyFolders.add(entered);
            reach(entered);
        }
        entered = null;
    }

    private void reach(String path) {
        first = first == null ? path : first;
        last = path;
    }

    private void noteEmptyBatches(String topFolder) throws IOException {
        for (String folder : emptyFolders) {
            BitSet shards = layout.sourceFolders().holdingBatches(folder);
            if (!shards.isEmpty()
                    && Splitter.on('/')
                            .splitToStream(folder.substring(topFolder.length()))
                            .noneMatch(Layout::isHidden)
                    && mayBeBatch(shards.nextSetBit(0), folder)
                    && !goesOnInAnotherRange(folder)) {
                noteBatches(folder, shards, false, false);
            }
        }
    }

    private boolean goesOnInAnotherRange(String folder) throws IOException {
        List<StoredFile> files = new ArrayList<>();
        if (last.startsWith(folder) || !PathRange.precedes(Objects.requireNonNull(first), folder)) {
            store.listing().visit(folder, PathRange.ALL, file -> file.path().equals(folder) || !files.add(file));
        }
        return !files.isEmpty();
    }

    private void noteStaging(String path) {
        for (int slash = path.indexOf('/'); slash >= 0; slash = path.indexOf('/', slash + 1)) {
            if (Staging.startsAt(path, slash + 1)) {
                unfinished.add(path.substring(0, path.indexOf('/', slash + 1) + 1));
            }
        }
    }

    private void noteTable(String path) {
        TableFormat table = TableFormat.of(path);
        if (table != null) {
            tables.putIfAbsent(table.folder(), path);
        }
    }

    private void noteFolder(String path) {
        boolean marker = path.endsWith(Layout.SUCCESS);
        if (!marker && path.lastIndexOf('/') == filled.length() - 1 && path.startsWith(filled)) {
            return;
        }
        String folder = Layout.folderOf(path);
        filled = marker ? filled : folder;
        BitSet shards = layout.sourceFolders().holding(folder);
        if (shards.cardinality() > 1) {
            refuseShards(shards, Refusal.at(Code.PATH_UNMATCHED, folder, Layout.ambiguity(shards)));
        }
        if (shards.cardinality() == 1) {
            sourceFolders.add(folder);
            if (marker || mayBeBatch(shards.nextSetBit(0), folder)) {
                noteBatches(folder, shards, marker, !marker);
            }
        } else if (shards.isEmpty() && marker) {
            BitSet below = layout.sourceFolders().holdingBatches(folder);
            if (!below.isEmpty()) {
                noteBatches(folder, below, true, false);
            }
        }
    }

    private void noteBatches(String folder, BitSet shards, boolean marked, boolean holdsRows) {
        int owner = shards.cardinality() == 1 ? shards.nextSetBit(0) : SHARED;
        List<Integer> own = shards.stream().boxed().toList();
        found.note(folder, owner, new Folder(own, marked, holdsRows));
        for (String above = parentOf(folder); !found.knows(above, owner); above = parentOf(above)) {
            BitSet below = layout.sourceFolders().holdingBatches(above);
            if (!below.intersects(shards)) {
                break;
            }
            if (below.cardinality() > 1 && !found.knows(above, SHARED)) {
                found.note(above, SHARED, new Folder(below.stream().boxed().toList(), false, false));
            }
            found.note(above, owner, new Folder(own, false, false));
        }
    }

    /** A skipped folder, such as one of logs, is no batch unless it is numbered like one. */
    private boolean mayBeBatch(int shard, String folder) {
        return !layout.skips(shard, folder)
                || DIGIT.matchesAllOf(folder.substring(parentOf(folder).length(), folder.length() - 1));
    }

    /**
     * Refuses the sides in which the store may have kept files from the listing.
     *
     * @param shown the paths of all the files in {@code range}
     */
    public void findBlindSpots(Listing listing, String topFolder, PathRange range, List<String> shown)
            throws IOException {
        PathPattern archive = PathPattern.archive(layout.job());
        for (BlindSpot spot : listing.blindSpots(
                topFolder,
                range,
                shown,
                folder -> !readersOf(folder, archive).isEmpty(),
                folder -> !folder.startsWith(archive.root()) && isNamedLikeAFolder(folder))) {
            Refusal refusal = Refusal.at(Code.PATH_HIDDEN, spot.folder(), spot.cause());
            readersOf(spot.folder(), archive).forEach(owner -> found.refuse(owner, refusal));
        }
    }

    private static boolean isNamedLikeAFolder(String folder) {
        int end = folder.length() - 1;
        return !FILES_NAME
                .matcher(folder.substring(folder.lastIndexOf('/', end - 1) + 1, end))
                .find();
    }

    /**
     * The shards, or else the archive, whose rows could be lost in a folder. A shard's count of rows would show
     * that, and no query engine reads a hidden folder of the archive.
     */
    private List<Integer> readersOf(String folder, PathPattern archive) {
        if (!folder.startsWith(archive.root())) {
            return layout.sourceFolders().overlapping(folder).stream()
                    .filter(shard -> !layout.skips(shard, folder)
                            && layout.job().sources().get(shard).rows() == null)
                    .boxed()
                    .toList();
        }
        boolean read = folder.indexOf("/.", archive.root().length() - 1) < 0
                && !layout.skips(ARCHIVE, folder)
                && !archive.matchOrAbove(folder).isEmpty();
        return read ? List.of(ARCHIVE) : List.of();
    }

    /**
     * Reads what the range's files alone do not tell.
     *
     * @param topFolder the folder that is being listed
     * @param lookAbove whether to look at the folders above it too, which one range of each listing must do
     */
    public ListingFindings finish(String topFolder, boolean lookAbove) throws IOException {
        boolean archive = topFolder.startsWith(layout.archiveRoot());
        if (lookAbove) {
            lookAbove(topFolder, archive);
        }
        tables.values().forEach(path -> refuseTable(path, archive));
        findEmptyTemporaryFolders(topFolder);
        leaveFolder("");
        noteEmptyBatches(topFolder);
        for (String staging : unfinished) {
            refuseShards(layout.sourceFolders().overlapping(parentOf(staging)), ListingRefusals.staging(staging));
        }
        for (StoredFile report : reports) {
            read(report, store);
        }
        return found.findings(folder -> last.startsWith(folder) || (first != null && first.startsWith(folder)));
    }

    /** A run waits for these questions twice with its cores idle, so a remote store is asked all of them at once. */
    private void lookAbove(String topFolder, boolean archive) throws IOException {
        Surroundings around = new Surroundings(store, layout.job().profiles(), topFolder);
        if (archive) {
            around.tableFiles().forEach(this::noteTable);
            return;
        }
        boolean ofOneShard = !layout.sourceFolders().holding(topFolder).isEmpty();
        List<String> tableFiles = new ArrayList<>();
        List<StoredFile> reportsAbove = new ArrayList<>();
        List<String> staging = new ArrayList<>();
        List<ReadAhead.Fetch<Surroundings, Boolean>> questions = List.of(
                above -> tableFiles.addAll(above.tableFiles()),
                above -> reportsAbove.addAll(above.rdsReports()),
                above -> staging.addAll(above.stagingFolders(ofOneShard)));
        ReadAhead.forPath(topFolder).forEach(questions, _ -> 0, question -> question.apply(around), (_, _) -> {});
        tableFiles.forEach(this::noteTable);
        for (StoredFile report : reportsAbove) {
            read(report, around.store());
        }
        unfinished.addAll(staging);
    }

    private void refuseTable(String path, boolean archive) {
        TableFormat table = Objects.requireNonNull(TableFormat.of(path));
        Refusal refusal = Refusal.at(Code.TABLE_FORMAT, path, table.cause());
        if (archive) {
            found.refuse(ARCHIVE, refusal);
        } else {
            refuseShards(layout.sourceFolders().overlapping(table.folder()), refusal);
        }
    }

    /** A sampled or shared listing shows no empty folder, but Spark leaves one when it dies between two tasks. */
    private void findEmptyTemporaryFolders(String topFolder) {
        Set<String> seen = new HashSet<>();
        for (String folder : sourceFolders) {
            for (String at = folder; at.startsWith(topFolder) && seen.add(at); at = parentOf(at)) {
                if (isLocalFolder(at + Staging.TEMPORARY)) {
                    unfinished.add(at + Staging.TEMPORARY);
                }
            }
        }
    }

    static boolean isLocalFolder(String folder) {
        try {
            return folder.startsWith("/") && Files.isDirectory(Path.of(folder), LinkOption.NOFOLLOW_LINKS);
        } catch (InvalidPathException e) {
            return false;
        }
    }

    private void read(StoredFile report, Store from) throws IOException {
        BitSet concerned = layout.sourceFolders().overlapping(Layout.folderOf(report.path()));
        if (concerned.isEmpty()) {
            return;
        }
        try {
            for (RdsReport.Unfinished part : RdsReport.read(report, from)) {
                BitSet shards = layout.sourceFolders().overlapping(part.folder());
                if (part.noStatus()) {
                    shards.stream()
                            .filter(this::isCountedEmpty)
                            .boxed()
                            .toList()
                            .forEach(shards::clear);
                }
                if (part.noStatus() && !shards.isEmpty()) {
                    RdsReport.completeWithin(part.folder(), Layout.folderOf(report.path()), from)
                            .forEach(table ->
                                    shards.andNot(layout.sourceFolders().overlapping(table)));
                }
                refuseShards(shards, Refusal.at(Code.EXPORT_UNFINISHED, report.path(), part.cause()));
            }
            if (exportRoots.add(Layout.folderOf(report.path()))) {
                refuseUnreported(Layout.folderOf(report.path()), from);
            }
        } catch (StoreAccessException e) {
            throw e;
        } catch (IOException e) {
            Code code = e instanceof FileChangedException ? Code.FILE_CHANGED : Code.FILE_UNREADABLE;
            refuseShards(concerned, new Refusal(code, String.valueOf(e.getMessage())));
        }
    }

    /** An export that broke off may have left reports on other tables only. */
    private void refuseUnreported(String root, Store from) throws IOException {
        BitSet shards = layout.sourceFolders().overlapping(root);
        RdsReport.reportedFolders(root, from)
                .forEach(folder -> shards.andNot(layout.sourceFolders().overlapping(folder)));
        shards.stream()
                .filter(shard -> !isCountedEmpty(shard))
                .forEach(shard -> found.refuse(
                        shard,
                        Refusal.at(
                                Code.EXPORT_UNFINISHED,
                                root,
                                "has RDS's reports, but none on the whole export or on this table")));
    }

    private boolean isCountedEmpty(int shard) {
        return Long.valueOf(0).equals(layout.job().sources().get(shard).rows());
    }

    private void refuseShards(BitSet shards, Refusal refusal) {
        shards.stream().forEach(shard -> found.refuse(shard, refusal));
    }

    /** The folder that holds this one; empty above the root. */
    static String parentOf(String folder) {
        return folder.substring(0, folder.lastIndexOf('/', folder.length() - 2) + 1);
    }
}
