package shardproof.control.listing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;

/**
 * One listing of an archive by the timer. One job, the <i>writer</i>, asks the store and has the files written to its scratch,
 * where the other jobs' listings read them. Such a listing can void a verdict, but no verdict and no gate rests on it.
 */
public final class SharedListing {
    private final Session writer;
    private final ListingTask.SharedRuns where;
    private final List<ListingResult.SortedRun> runs = new ArrayList<>();

    /** How many listings each reader had made before the writer's began. */
    private final Map<ChangeDetector, Long> readers = new HashMap<>();

    private @Nullable TablePlan files;

    /** Takes readers that are not listing now. */
    public SharedListing(Session writer, List<ChangeDetector> readers) {
        this.writer = writer;
        where = new ListingTask.SharedRuns(writer.state().context().id(), writer.environment.randomId());
        readers.forEach(reader -> this.readers.put(reader, reader.listings()));
        writer.leases.hold(where.prefix());
    }

    /** Whether the two jobs' listings of their archives would show the same files. */
    public static boolean serves(Session one, Session other) {
        return !one.places.of(FileRole.ARCHIVE).isEmpty() && archiveOf(one).equals(archiveOf(other));
    }

    /** Deletes what was written. */
    public CompletableFuture<?> close() {
        writer.leases.end(where.prefix());
        return Housekeeping.sweep(writer, where.prefix(), List.of());
    }

    /** A table's logical files also depend on how the job binds its columns. */
    private static List<?> archiveOf(Session session) {
        Job job = session.job;
        SideSettings side = job.archiveSettings();
        return Arrays.asList(
                Locations.topFolder(job.archivePath()),
                session.places.of(FileRole.ARCHIVE),
                side.profile(),
                side.table() == null
                        ? null
                        : List.of(side.ofReading(), job.columns(), job.optional(), job.key(), job.range() == null));
    }

    boolean isWrittenBy(Session session) {
        return writer.equals(session);
    }

    /** Null if the reader must ask the store. One that has listed meanwhile may know of later files, which these would void. */
    @Nullable
    TablePlan filesFor(ChangeDetector reader) {
        return Objects.equals(readers.get(reader), reader.listings()) ? files : null;
    }

    ListingTask.ListFiles mark(ListingTask.ListFiles task) {
        return task.folder().equals(Locations.topFolder(writer.job.archivePath())) ? task.sharing(where) : task;
    }

    void beginWriting() {
        runs.clear();
    }

    ListingResult.Listed add(ListingResult.Listed range) {
        runs.addAll(range.shared());
        return range;
    }

    /** The store's signs of hidden files are not written down, so each job has to see those for itself. */
    void endWriting(ListingSnapshot listing) {
        boolean whole = runs.stream().mapToLong(ListingResult.SortedRun::files).sum()
                >= listing.digest(FileRole.ARCHIVE).count();
        files = !whole || listing.refusals().containsKey(FileRole.ARCHIVE)
                ? null
                : new TablePlan(listing.tableSnapshot(), new RunIndex(runs));
    }
}
