package shardproof.control.tasks;

import static java.util.Comparator.comparing;
import static java.util.Comparator.reverseOrder;
import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.control.runtime.Environment;
import shardproof.job.FileRole;
import shardproof.ledger.FinishedWork;
import shardproof.ledger.JobState;
import shardproof.ledger.KeptResult;
import shardproof.ledger.Ledger;
import shardproof.ledger.Run;
import shardproof.rules.SkipRule;
import shardproof.store.Place;
import shardproof.task.Chunk;
import shardproof.task.ExtentStamp;
import shardproof.task.ScanResult;
import shardproof.task.ScanTask;

/**
 * Offers a chunk's scan the segments of any job's {@link Catalog} by which the {@link SkipRule} lets it skip files. It holds its
 * choice of catalogs for seconds.
 */
final class SkipOffers {
    /** Each scan keeps the extents of the files that it skipped too, so the latest few jobs know all that is known. */
    private static final int MOST_JOBS = 4;

    private static final int MOST_SCANS_A_JOB = 256;
    private static final int INDEX_TICKS = 10 * Environment.TICKS_PER_SECOND;

    private final Ledger ledger;
    private final JobState own;
    private @Nullable Index index;
    private int indexTicks;

    /** What one scan is told. */
    final class Offer {
        private final ExtentStamp stamp;
        private final List<Known> scans;

        private Offer(ExtentStamp stamp, List<Known> scans) {
            this.stamp = stamp;
            this.scans = scans;
        }

        ScanTask.Skipping skipping() {
            return new ScanTask.Skipping(
                    stamp, scans.stream().map(known -> known.entry().segment()).toList());
        }

        /** A task may wait for hours, and a finding in that time has not reached it. Nor has this offer, if an earlier leader sent it. */
        boolean stillCovers(ScanResult.Scanned result) {
            String doubts = result.extents() == null ? null : result.extents().doubts();
            return doubts == null
                    || (doubts.equals(stamp.doubts()) && scans.stream().allMatch(SkipOffers.this::isKept))
                    || doubts.equals(doubts());
        }
    }

    private record Known(Believed of, Catalog.Entry entry) {}

    /** {@code work} is held so that the ledger need not load it again for each look at a scan. */
    private record Believed(String job, Catalog catalog, FinishedWork work) {}

    private record Index(ExtentStamp stamp, List<Believed> byJob) {}

    /** {@code own} is the job as its session began. */
    SkipOffers(Ledger ledger, JobState own) {
        this.ledger = ledger;
        this.own = own;
    }

    /** Null if the chunk's scan neither skips files nor lets a later one do so. */
    @Nullable
    Offer offer(Chunk chunk, List<Place> archiveAt) {
        if (chunk.owner() != FileRole.ARCHIVE || own.job().range() == null || archiveAt.isEmpty()) {
            return null;
        }
        JobState now = requireNonNullElse(ledger.find(own.job().name()), own);
        List<Run> audits = now.readyRuns().values().stream().filter(Run::afresh).toList();
        String audit = commandOf(audits);
        if (index == null || !Objects.equals(index.stamp().audit(), audit)) {
            index = newIndex(archiveAt, audit);
            indexTicks = 0;
        }
        boolean skips = SkipRule.maySkip(index.stamp(), !audits.isEmpty(), now.doubt() != null);
        return new Offer(
                index.stamp(),
                index.byJob().stream()
                        .filter(_ -> skips)
                        .flatMap(job -> job.catalog().near(List.of(chunk.span())).stream()
                                .limit(MOST_SCANS_A_JOB)
                                .map(entry -> new Known(job, entry)))
                        .toList());
    }

    void tick() {
        if (++indexTicks >= INDEX_TICKS) {
            refresh();
        }
    }

    /** The next offer looks at the ledger anew. */
    void refresh() {
        index = null;
    }

    void refreshAfterFinding() {
        if (index != null && !doubts().equals(index.stamp().doubts())) {
            refresh();
        }
    }

    /** Null unless all of these runs belong to one audit command. */
    private static @Nullable String commandOf(List<Run> audits) {
        List<String> commands = audits.stream()
                .map(run -> run.audit() == null ? "" : run.audit().command())
                .distinct()
                .toList();
        return commands.size() == 1 && !commands.contains("") ? commands.getFirst() : null;
    }

    private Index newIndex(List<Place> archiveAt, @Nullable String audit) {
        String reading = SkipRule.readingOf(own.job(), archiveAt);
        var stamp = new ExtentStamp(since(own, reading), audit, doubts(), false);
        return new Index(
                stamp,
                ledger.states().stream()
                        .filter(other -> other.job().range() != null
                                && (audit != null || !other.temporary())
                                && SkipRule.readingOf(other.job(), archiveAt).equals(reading))
                        // A job that is running may not have got far.
                        .sorted(comparing((JobState other) -> !isOwn(other))
                                .thenComparing(other -> !other.runs().isEmpty())
                                .thenComparing(other -> requireNonNullElse(other.comparedAt(), ""), reverseOrder()))
                        .map(other -> scansOf(other, stamp, since(other, reading)))
                        .filter(other -> !other.catalog().entries().isEmpty())
                        .limit(MOST_JOBS)
                        .toList());
    }

    /** The job that made a finding keeps the outdated scan from which the failed one was to inherit. */
    private Believed scansOf(JobState job, ExtentStamp stamp, String reading) {
        String name = job.job().name();
        FinishedWork work = ledger.loadWork(name);
        Set<Chunk> listed = job.doubt() == null ? null : Set.copyOf(ledger.chunks(name));
        return new Believed(
                name,
                Catalog.of(ledger, job)
                        .filter(each -> each.whole()
                                && SkipRule.believes(stamp, each.scan(), reading)
                                && (listed == null
                                        || listed.contains(each.scan().chunk()))),
                work);
    }

    private boolean isOwn(JobState job) {
        return job.context().id().equals(own.context().id());
    }

    private boolean isKept(Known known) {
        KeptResult kept = ledger.result(known.of().job(), known.entry().id());
        return kept != null
                && kept.result() instanceof ScanResult.Scanned scan
                && scan.page().equals(known.entry().segment().page());
    }

    private static String since(JobState job, String reading) {
        return Json.sha256(reading, job.archiveReads(), job.readings());
    }

    /** Changes with every finding about any job's archive. */
    private String doubts() {
        return Json.sha256(ledger.states().stream()
                .filter(job -> job.doubts() > 0)
                .map(job -> job.context().id() + " " + job.doubts())
                .sorted()
                .toList());
    }
}
