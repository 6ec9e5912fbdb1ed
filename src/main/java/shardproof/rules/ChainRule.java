package shardproof.rules;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.row.Column;

/**
 * Whether a source may go that may be the archive of a {@link Clearance}. Its files would hold the only copy of those
 * rows, so each of their columns must be compared here as it was there.
 *
 * @param job the job whose source is to go
 * @param source the settings under which that source was read
 * @param settled see {@link #isSettled}
 */
public record ChainRule(Job job, SideSettings source, Clearance earlier, boolean settled) {
    public ChainRule(Job job, SideSettings source, Clearance earlier) {
        this(job, source, earlier, false);
    }

    /** What the stores and manifests show of the source and the earlier archive. */
    public enum Finding {
        /** The two folders overlap, or the source has the bytes of one of that archive's files. */
        SAME,
        /** That archive's manifest is lost. */
        MANIFEST_LOST,
        /** Some of its files are damaged or have left its folder, so they may have been rewritten into this source. */
        VANISHED,
        ELSEWHERE
    }

    /**
     * Whether a forgotten job's archive may be missing without stopping this source, as that of a trial is. It may if this
     * job has one of its two folders, or if a job of that name has been verified anew with those columns.
     *
     * @param path the source's pattern
     * @param namesakes the clearances of the job that has that name now
     */
    public static boolean isSettled(Job job, @Nullable String path, Clearance earlier, List<Clearance> namesakes) {
        return earlier.kind().grounds() == Clearance.Grounds.FORGOTTEN
                && (hasExport(earlier, path)
                        || hasArchive(earlier, Locations.topFolder(job.archivePath()))
                        || namesakes.stream()
                                .anyMatch(anew -> anew.kind()
                                        .terms()
                                        .columns()
                                        .containsAll(earlier.kind().terms().columns())));
    }

    /** Whether the answer depends on the {@link Finding}. It does not for a faithful copy, or for another table. */
    public boolean needsFinding() {
        return sharesColumn(job, source, earlier) && lostColumn() != null;
    }

    /**
     * The source files that are no archive, even if they were copied there byte for byte: those that the earlier job has
     * compared with it on the same terms. Under other terms, that job may have taken its own archive for a source.
     *
     * @param all the clearances of that job
     * @return the ids of their spans
     */
    public Set<String> knownSources(List<Clearance> all) {
        return all.stream()
                .filter(other -> other.kind().terms().equals(earlier.kind().terms()))
                .flatMap(other -> other.pages().stream())
                .map(page -> page.span().id())
                .collect(Collectors.toSet());
    }

    /** Whether the answer depends on the earlier archive being whole. */
    public boolean needsListing(boolean sharesFile) {
        return sharesFile || heedsDoubts();
    }

    /**
     * Judges a source in another folder than the earlier archive's.
     *
     * @param path the source's pattern
     * @param sharesFile whether it has the bytes of one of that archive's files
     * @param archiveWhole whether that archive's folder still has each file in which the earlier rows were last seen
     */
    public Finding finding(@Nullable String path, boolean sharesFile, boolean archiveWhole) {
        boolean sameExport = hasExport(earlier, path);
        if (sharesFile) {
            // The archive was copied from these files, and is still there.
            return sameExport && archiveWhole ? Finding.ELSEWHERE : Finding.SAME;
        }
        // A job whose columns were edited has both of its sides written anew.
        boolean redone = sameExport && job.name().equals(earlier.job().name());
        return archiveWhole || redone ? Finding.ELSEWHERE : Finding.VANISHED;
    }

    /** Null if the source may go. */
    public @Nullable Refusal refusal(Finding finding) {
        if (!needsFinding() || finding == Finding.ELSEWHERE || (finding != Finding.SAME && !heedsDoubts())) {
            return null;
        }
        return refusal(finding, lostColumn());
    }

    /**
     * Why the source may not go unless the earlier archive is whole; null if it may anyhow. The reader shows only that no
     * <i>file</i> has a column which this job lacks. An archive that was partitioned anew can have it in its folders' names.
     *
     * @param path the source's pattern
     */
    public @Nullable Refusal ifRewritten(@Nullable String path) {
        Clearance.Grounds grounds = earlier.kind().grounds();
        boolean elsewhere = grounds != Clearance.Grounds.VERDICT
                && fitsArchive()
                && !hasExport(earlier, path)
                && !hasArchive(earlier, Locations.topFolder(job.archivePath()));
        return path == null || settled || !sharesColumn(job, source, earlier) || !(isInPlace(path) || elsewhere)
                ? null
                : certainColumns(earlier)
                        .filter(column -> isNeverRequired(comparing(column)))
                        .flatMap(column -> Stream.ofNullable(ifInFolders(column, path)))
                        .findFirst()
                        .orElse(null);
    }

    /**
     * An archive that was erased or has expired is never whole again. So outside its folder, only a source is stopped whose
     * folders are named after the column, or are passed over by a wildcard, which the operator can do without.
     */
    private @Nullable Refusal ifInFolders(Column column, String path) {
        Refusal refusal = refusal(Finding.VANISHED, column.name());
        // Hive and Athena write a folder's name in lower case.
        boolean named = namesInArchive(earlier, column).stream()
                .anyMatch(name -> path.toLowerCase(Locale.ROOT).contains("/" + name.toLowerCase(Locale.ROOT) + "=")
                        || source.uncompared().stream()
                                .anyMatch(left -> left.equalsIgnoreCase(name) || left.equalsIgnoreCase(name + "=")));
        if (named || isInPlace(path)) {
            return refusal;
        }
        return path.contains("{*}")
                ? new Refusal(
                        refusal.code(),
                        refusal.reason() + ". Or, if no folder that {*} matches is a value of that column, give the"
                                + " source's paths without {*}")
                : null;
    }

    /** Whether a source's pattern leads into the earlier archive's folder. Then a lost manifest leaves that doubt too. */
    public boolean isInPlace(@Nullable String path) {
        return path != null && hasArchive(earlier, Locations.topFolder(path));
    }

    private Refusal refusal(Finding finding, @Nullable String column) {
        String doubt = finding == Finding.VANISHED
                ? "whose archive files have changed, failed a read or left their folder"
                : "whose manifest is lost";
        String cure = earlier.kind().grounds() == Clearance.Grounds.FORGOTTEN
                ? ". If that was only a trial, verify a job of that name and those columns again, on any files, and keep it"
                : ". If that archive is another, verify the job "
                        + earlier.job().name() + " on its present path";
        return new Refusal(
                Code.RELEASED_ROWS_AT_RISK,
                "the source " + (finding == Finding.SAME ? "holds" : "may hold") + " the archive of rows that "
                        + earlier.deed() + (finding == Finding.SAME ? "" : ", and " + doubt) + ". Their column "
                        + column + " is not compared here as it was there; keep these files, or compare it"
                        + (finding == Finding.SAME ? "" : cure));
    }

    /** Whether one file could be read both on a side of {@code job} and as a file of the earlier archive. */
    public static boolean sharesColumn(Job job, SideSettings side, Clearance earlier) {
        Set<String> known = knownNames(job.columns(), side);
        return earlier.kind().terms().columns().stream()
                .anyMatch(column -> !Collections.disjoint(known, namesInArchive(earlier, column)));
    }

    /** The names that a side's files may have for their columns. The reader refuses a file with any other. */
    static Set<String> knownNames(List<Column> columns, SideSettings side) {
        return Stream.concat(
                        columns.stream().map(column -> side.nameInFiles(column.name())), side.uncompared().stream())
                .collect(Collectors.toSet());
    }

    /** The columns that every file of a clearance had, or else the names of its folders. */
    static Stream<Column> certainColumns(Clearance earlier) {
        Terms terms = earlier.kind().terms();
        return terms.columns().stream()
                .filter(column -> earlier.kind().exact()
                        ? !terms.optional().contains(column.name())
                        : terms.key().contains(column.name()));
    }

    private static List<String> namesInArchive(Clearance earlier, Column column) {
        return List.of(
                earlier.kind().terms().archiveSettings().nameInFiles(column.name()),
                earlier.job().archiveSettings().nameInFiles(column.name()));
    }

    /** The first earlier column whose values could end with this source. */
    private @Nullable String lostColumn() {
        Set<String> inFolders = couldReadArchive() ? folderColumns(earlier) : Set.of();
        List<String> unexplained = unexplained();
        for (Column column : earlier.kind().terms().columns()) {
            List<String> names = namesInArchive(earlier, column);
            List<Column> here = comparing(column);
            boolean leftOut = !Collections.disjoint(names, source.uncompared());
            boolean retyped = here.stream().anyMatch(own -> !own.typeText().equals(column.typeText()));
            boolean unread = inFolders.contains(column.name()) && isNeverRequired(here);
            boolean mayBeRenamed = here.isEmpty() && !unexplained.isEmpty();
            if (leftOut || retyped || unread || mayBeRenamed) {
                return names.getLast();
            }
        }
        return earlier.kind().exact() || unexplained.isEmpty() ? null : unexplained.getFirst();
    }

    /** This job's columns that would read an earlier one. One in folders has the folders' name, or else a job's own. */
    private List<Column> comparing(Column column) {
        List<String> names = namesInArchive(earlier, column);
        boolean inFolders = folderColumns(earlier).contains(column.name());
        return job.columns().stream()
                .filter(own -> names.contains(source.nameInFiles(own.name()))
                        || (!readsArchiveColumn(own)
                                && (readsFolder(own, column)
                                        || (inFolders && own.name().equals(column.name())))))
                .toList();
    }

    /** Whether the earlier archive has a column in folders {@code name=value} whose name is that of {@code own}. */
    private boolean readsFolder(Column own, Column column) {
        Pattern folder = Pattern.compile(
                Pattern.quote("/" + source.nameInFiles(own.name()) + "={" + Locations.placeholder(column.name()))
                        + "(:\\d+)?}/");
        return earlier.archivePaths().stream().anyMatch(folder.asPredicate());
    }

    /** Files that lack an optional column read as NULL, whatever their folders say. */
    private boolean isNeverRequired(List<Column> own) {
        return job.optional().containsAll(Column.names(own));
    }

    private boolean readsArchiveColumn(Column own) {
        return earlier.kind().terms().columns().stream()
                .anyMatch(column -> namesInArchive(earlier, column).contains(source.nameInFiles(own.name())));
    }

    /** Whether the earlier archive has every column that this source must have. */
    private boolean fitsArchive() {
        return job.columns().stream()
                .allMatch(own -> job.optional().contains(own.name())
                        || earlier.kind().terms().columns().stream()
                                .anyMatch(column -> comparing(column).contains(own)));
    }

    private static boolean hasExport(Clearance earlier, @Nullable String path) {
        return earlier.sources().stream().anyMatch(each -> Objects.equals(each.path(), path));
    }

    private static boolean hasArchive(Clearance earlier, String folder) {
        return earlier.archivePaths().stream()
                .anyMatch(archive -> Locations.overlap(folder, Locations.topFolder(archive)));
    }

    /** The columns that are left uncompared here, and were not in the earlier archive. */
    private List<String> unexplained() {
        return source.uncompared().stream()
                .filter(name ->
                        !earlier.kind().terms().archiveSettings().uncompared().contains(name)
                                && !earlier.job().archiveSettings().uncompared().contains(name))
                .toList();
    }

    /** Where nothing is known, only a job that could read that archive's files is stopped. */
    private boolean heedsDoubts() {
        return !settled && couldReadArchive();
    }

    private boolean couldReadArchive() {
        return couldRead(job, source, earlier);
    }

    /** Whether a side of {@code job} has a name for each column that the earlier archive's files must have. */
    public static boolean couldRead(Job job, SideSettings side, Clearance earlier) {
        Set<String> known = knownNames(job.columns(), side);
        Set<String> inFolders = folderColumns(earlier);
        return certainColumns(earlier)
                .allMatch(column -> inFolders.contains(column.name())
                        || !Collections.disjoint(known, namesInArchive(earlier, column)));
    }

    private static Set<String> folderColumns(Clearance earlier) {
        Terms terms = earlier.kind().terms();
        Set<String> names = new HashSet<>(Locations.columnsInFolders(terms.archivePath(), terms.columns()));
        names.addAll(Locations.columnsInFolders(
                earlier.job().archivePath(), earlier.job().columns()));
        return names;
    }
}
