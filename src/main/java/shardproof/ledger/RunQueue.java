package shardproof.ledger;

import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The runs of a job that have not ended, and how the last one did. */
final class RunQueue {
    final TreeMap<Long, Run> waiting;
    long auditedRun;
    long finishedRun;
    long notedRun;

    @Nullable
    String note;

    List<String> faults;

    RunQueue(JobState state) {
        waiting = new TreeMap<>(state.runs());
        auditedRun = state.auditedRun();
        finishedRun = state.finishedRun();
        notedRun = state.notedRun();
        note = state.note();
        faults = state.faults();
    }

    long lastRun() {
        return waiting.isEmpty() ? finishedRun : waiting.lastKey();
    }

    long add(Run run) {
        long number = lastRun() + 1;
        waiting.put(number, run);
        return number;
    }

    void finish(long run, @Nullable String why, List<String> found) {
        if (run > finishedRun) {
            finishedRun = run;
            waiting.headMap(run, true).clear();
            note = why;
            notedRun = why == null ? notedRun : run;
            faults = found;
        }
    }

    /** Has every run so far count as one that ended early. */
    void noteFinished(String why) {
        note = why;
        notedRun = finishedRun;
    }

    /**
     * Starts all audits that wait, and returns whether the whole archive must be read afresh for them. One that is under way
     * ends first, or audits on a short timer would restart each other for ever.
     */
    boolean startsAudit() {
        boolean due = waiting.headMap(auditedRun, true).values().stream().noneMatch(Run::afresh)
                && waiting.values().stream().anyMatch(Run::afresh);
        auditedRun = due ? lastRun() : auditedRun;
        return due && waiting.values().stream().anyMatch(Run::outdatesScans);
    }

    void withdrawReleases(Predicate<Run> which) {
        waiting.replaceAll((_, run) -> which.test(run) ? run.withoutRelease() : run);
    }
}
