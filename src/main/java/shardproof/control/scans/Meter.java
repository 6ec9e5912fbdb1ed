package shardproof.control.scans;

import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.api.Activity;
import shardproof.api.JobStatus;
import shardproof.api.WorkerActivity;
import shardproof.control.schedule.Effort;
import shardproof.task.Chunk;
import shardproof.task.ScanResult;

/** Measures a round's scans. What an earlier run finished counts as done, but not toward the rate. */
public final class Meter {
    private static final String LISTING = "listing";
    private static final String LISTING_AGAIN = "listing again";

    private String phase = LISTING;
    private String shownPhase = "";
    private Activity beforePhase = Activity.NONE;
    private @Nullable Activity atStart;
    private long listedFiles;
    private long listedBytes;
    private long shownFiles;
    private long totalFiles;
    private long totalBytes;
    private long files;
    private long bytes;
    private long rows;
    private long timedRows;
    private long timedEffort;
    private long ticks;
    private long phaseTicks;
    private long tasksBeforePhase;
    private long listingTicks;

    /** Whether the listing that ends a round is yet to come. */
    private boolean listsAgain = true;

    public void phase(String next) {
        phase = next;
    }

    public CompletableFuture<ScanResult.ScanOutcome> count(
            Chunk chunk, CompletableFuture<ScanResult.ScanOutcome> scan) {
        boolean timed = !scan.isDone();
        totalFiles += chunk.span().files();
        totalBytes += chunk.bytes();
        return scan.whenComplete((outcome, failure) -> {
            long found = outcome instanceof ScanResult.Scanned scanned ? scanned.rows() + scanned.outsideRows() : 0;
            files += chunk.span().files();
            bytes += chunk.bytes();
            rows += found;
            timedRows += timed ? found : 0;
            timedEffort += timed ? Effort.of(chunk.span().files(), chunk.bytes()) : 0;
        });
    }

    public JobStatus.Progress tick(
            @Nullable Listing pass, long tasks, int openTasks, WorkerActivity activity, @Nullable String stall) {
        atStart = atStart != null ? atStart : activity.total();
        if (pass != null) {
            listedFiles = pass.files();
            listedBytes = pass.bytes();
        }
        if (totalFiles == 0 && (pass != null || phase.equals(LISTING))) {
            listingTicks += stall == null ? 1 : 0;
            return new JobStatus.Progress(
                    LISTING,
                    0,
                    listedFiles,
                    0,
                    listedBytes,
                    0,
                    0,
                    tasks,
                    inPhase(LISTING, activity.total(), tasks),
                    null,
                    stall);
        }
        boolean scanning = files < totalFiles;
        ticks += scanning ? 1 : 0;
        double seconds = Math.max(1.0, (double) ticks) / TICKS_PER_SECOND;
        String now = scanning ? JobStatus.Progress.SCANNING : pass != null ? LISTING_AGAIN : phase;
        Activity ofPhase = inPhase(now, activity.total(), tasks);
        listsAgain = scanning || (listsAgain && pass == null);
        // A large job's scans each take minutes, so the files and rows of unfinished ones count too.
        shownFiles = scanning ? Math.min(totalFiles - 1, Math.max(shownFiles, files + activity.filesBegun())) : files;
        long shownRows =
                scanning ? Math.max(rows, activity.total().since(atStart).readRows()) : rows;
        long rate = Math.round((double) (scanning ? Math.max(timedRows, ofPhase.readRows()) : timedRows) / seconds);
        Long secondsLeft = null;
        if (scanning && timedEffort > 0) {
            double effortPerRow = timedRows == 0 ? 0 : (double) timedEffort / (double) timedRows;
            double unfinished = (double) Effort.of(totalFiles - files, totalBytes - bytes);
            // The rows include those of lost attempts, so they count only as far as running scans have opened files.
            double begun = Math.min(
                    (double) (shownRows - rows) * effortPerRow,
                    unfinished * Math.min(1, (double) activity.filesBegun() / (double) (totalFiles - files)));
            secondsLeft = Math.round((unfinished - begun) * seconds / ((double) timedEffort + begun));
        } else if (now.equals(LISTING_AGAIN) && phaseTicks < listingTicks) {
            secondsLeft = Math.ceilDiv(listingTicks - phaseTicks, TICKS_PER_SECOND);
        } else if (!scanning && openTasks > 0 && tasks > tasksBeforePhase) {
            // These phases plan their tasks a step at a time, so this is a lower bound.
            secondsLeft = Math.ceilDiv(openTasks * phaseTicks, (tasks - tasksBeforePhase) * TICKS_PER_SECOND);
        }
        if (secondsLeft != null && listsAgain) {
            secondsLeft += listingTicks / TICKS_PER_SECOND;
        }
        return new JobStatus.Progress(
                now, shownFiles, totalFiles, bytes, totalBytes, shownRows, rate, tasks, ofPhase, secondsLeft, stall);
    }

    private Activity inPhase(String now, Activity total, long tasks) {
        if (!now.equals(shownPhase)) {
            shownPhase = now;
            beforePhase = total;
            tasksBeforePhase = tasks;
            phaseTicks = 0;
        }
        phaseTicks++;
        return total.since(beforePhase);
    }

    /** What a listing that is under way has found so far. */
    public interface Listing {
        long files();

        long bytes();
    }
}
