package shardproof.load;

import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import shardproof.api.JobStatus;
import shardproof.reconcile.Verdict;

/** What an operator who watches a run sees, and when. Times are seconds since the run was asked for. */
final class Timeline {
    private final PrintStream out;
    private final long startNanos = System.nanoTime();
    private String phase = "";
    private List<Object> shown = List.of();
    private double shownAt;
    private double printedAt;
    private double longestStill;
    private double listed;
    private long clean;
    private double lastClean;
    private double lastVerdict;
    private long decided;

    Timeline(PrintStream out) {
        this.out = out;
    }

    double now() {
        return at(System.nanoTime());
    }

    double at(long nanos) {
        return (double) (nanos - startNanos) / 1e9;
    }

    void say(String what) {
        printedAt = now();
        out.printf("%6.1f s  %s%n", printedAt, what);
    }

    void see(JobStatus status) {
        double now = now();
        long verified = status.shards().stream()
                .filter(shard -> shard.verdict() == Verdict.VERIFIED)
                .count();
        long verdicts = status.shards().stream()
                .filter(shard -> shard.verdict() != Verdict.PENDING)
                .count();
        lastClean = verified > clean ? now : lastClean;
        lastVerdict = verdicts > decided ? now : lastVerdict;
        clean = verified;
        decided = verdicts;
        JobStatus.Progress progress = status.progress();
        if (progress == null) {
            return;
        }
        // The rate and the estimate move with the clock alone, so they are no sign of progress.
        List<Object> next = List.of(
                progress.phase(),
                progress.files(),
                progress.totalFiles(),
                progress.tasks(),
                progress.activity(),
                verdicts);
        if (!next.equals(shown)) {
            if (now - shownAt > 2) {
                say("nothing had moved for %.1f s in the phase '%s'".formatted(now - shownAt, phase));
            }
            longestStill = Math.max(longestStill, now - shownAt);
            shown = next;
            shownAt = now;
        }
        listed = listed == 0 && progress.phase().equals("scanning") ? now : listed;

        if (!progress.phase().equals(phase) || now - printedAt > 20) {
            phase = progress.phase();
            say("%s; %,d of %,d files; %d verdicts"
                    .formatted(progress.phase(), progress.files(), progress.totalFiles(), verdicts));
        }
    }

    void report(double lastScan, Map<String, Number> figures) {
        figures.put("seconds to the end of the first listing", listed);
        figures.put("seconds to the last scan", lastScan);
        figures.put("seconds from there to the last clean verdict", lastClean - lastScan);
        figures.put("seconds to the last verdict", lastVerdict);
        figures.put("seconds to the run's end", now());
        figures.put("longest seconds without visible progress", longestStill);
    }
}
