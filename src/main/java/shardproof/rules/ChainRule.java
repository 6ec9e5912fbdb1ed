package shardproof.rules;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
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
     * job has one of its two folders, or if the operator has put {@link Marks#trial} into any job's snapshot label.
     * Nothing else tells a deleted trial from an archive that was moved and rewritten.
     *
     * @param path the source's pattern
     * @param jobs all that the ledger keeps
     */
    public static boolean isSettled(Job job, @Nullable String path, Clearance earlier, List<Job> jobs) {
        if (earlier.kind().grounds() != Clearance.Grounds.FORGOTTEN) {
            return false;
        }
        String mark = Marks.trial(earlier);
        return hasExport(earlier, path)
                || hasArchive(earlier, Locations.topFolder(job.archivePath()))
                || jobs.stream().anyMatch(each -> Marks.isIn(each, mark));
    }

    /** Whether the answer depends on the {@link Finding}. It does not for a faithful copy, or for another table. */
    public boolean needsFinding() {
        EarlierColumns columns = columns();
        return columns.sharesAny() && lostColumn(columns) != null;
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
        if (sharesFile) {
            // The archive was copied from these files, and is still there.
            return hasExport(earlier, path) && archiveWhole ? Finding.ELSEWHERE : Finding.SAME;
        }
        return archiveWhole || isRedone(path) ? Finding.ELSEWHERE : Finding.VANISHED;
    }

    /** A job whose columns were edited has both of its sides written anew. */
    boolean isRedone(@Nullable String path) {
        return hasExport(earlier, path) && job.name().equals(earlier.job().name());
    }

    /** Null if the source may go. */
    public @Nullable Refusal refusal(Finding finding) {
        if (!needsFinding() || finding == Finding.ELSEWHERE || (finding != Finding.SAME && !heedsDoubts())) {
            return null;
        }
        EarlierColumns columns = columns();
        Refusal refusal = refusal(finding, lostColumn(columns));
        return finding == Finding.SAME || columns.couldRead()
                ? refusal
                : new Refusal(
                        refusal.code(),
                        refusal.reason()
                                + ". Or, if none of the source's uncompared columns came from an archive, under any name, "
                                + Marks.advice(Marks.uncompared(job, source)));
    }

    Refusal refusal(Finding finding, @Nullable String column) {
        String doubt = finding == Finding.VANISHED
                ? "whose archive files have changed, failed a read or left their folder"
                : "whose manifest is lost";
        String cure = earlier.kind().grounds() == Clearance.Grounds.FORGOTTEN
                ? ". If that was only a trial, " + Marks.advice(Marks.trial(earlier))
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
        return new EarlierColumns(job, side, earlier).sharesAny();
    }

    /** Whether a side of {@code job} has a name for each column that the earlier archive's files must have. */
    public static boolean couldRead(Job job, SideSettings side, Clearance earlier) {
        return new EarlierColumns(job, side, earlier).couldRead();
    }

    /** The first earlier column whose values could end with this source. */
    private @Nullable String lostColumn(EarlierColumns columns) {
        boolean couldRead = columns.couldRead();
        List<String> unexplained = columns.unexplained();
        for (Column column : columns.all()) {
            List<Column> here = columns.comparing(column);
            boolean retyped = here.stream().anyMatch(own -> !own.typeText().equals(column.typeText()));
            boolean unread = couldRead && columns.isInFolders(column) && columns.isNeverRequired(column);
            boolean mayBeRenamed = here.isEmpty() && !unexplained.isEmpty();
            if (columns.isLeftOut(column) || retyped || unread || mayBeRenamed) {
                return columns.namesInArchive(column).getLast();
            }
        }
        return earlier.kind().exact() || unexplained.isEmpty() ? null : unexplained.getFirst();
    }

    private static boolean hasExport(Clearance earlier, @Nullable String path) {
        return earlier.sources().stream().anyMatch(each -> Objects.equals(each.path(), path));
    }

    static boolean hasArchive(Clearance earlier, String folder) {
        return earlier.archivePaths().stream()
                .anyMatch(archive -> Locations.overlap(folder, Locations.topFolder(archive)));
    }

    /** Whether the job's range is known to have none of the earlier rows. */
    boolean isOtherRange() {
        return earlier.kind().exact()
                && EarlierRows.disjoint(job, earlier.kind().terms().range());
    }

    /**
     * Where nothing is known, only a job that could read that archive's files is stopped. That it could if they had a column
     * renamed is true of many similar tables, so the operator may deny it.
     */
    private boolean heedsDoubts() {
        EarlierColumns columns = columns();
        return !settled
                && (columns.couldRead()
                        || (columns.couldReadRenamed()
                                && !isOtherRange()
                                && !Marks.isIn(job, Marks.uncompared(job, source))));
    }

    EarlierColumns columns() {
        return new EarlierColumns(job, source, earlier);
    }
}
