package shardproof.control.schedule;

import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The workers that are set aside, because their own clock, credentials, network or disk failed them, or others have outvoted them. A worker is set
 * aside for one job, since each job has its own stores, and for a while only, since the fault may pass. It
 * must then be admitted anew.
 */
final class WorkerFaults {
    private static final int SET_ASIDE_TICKS = 30 * TICKS_PER_SECOND;

    /** Faulty hardware seldom recovers, and each task that it takes is wasted. */
    private static final int OUTVOTED_TICKS = 600 * TICKS_PER_SECOND;

    /** A store that fails now and then has sound workers outvoted, so only one in so many stays aside for long. */
    private static final int WORKERS_PER_OUTVOTED = 4;

    private final Table<String, KnownWorker, Fault> byJobAndWorker = HashBasedTable.create();
    private final Supplier<Stream<KnownWorker>> workers;
    private boolean admissionRequired;

    private record Fault(String cause, long until, boolean ofPlace) {}

    WorkerFaults(Supplier<Stream<KnownWorker>> workers) {
        this.workers = workers;
    }

    void setAside(KnownWorker worker, String job, String cause, long now) {
        setAside(worker, job, new Fault(cause, now + SET_ASIDE_TICKS, false));
    }

    void outvote(KnownWorker worker, String job, String cause, long now) {
        long others = byJobAndWorker.row(job).keySet().stream()
                .filter(other -> !other.equals(worker))
                .count();
        boolean spared = others * WORKERS_PER_OUTVOTED >= workers.get().count();
        setAside(worker, job, new Fault(cause, now + (spared ? SET_ASIDE_TICKS : OUTVOTED_TICKS), false));
    }

    private void setAside(KnownWorker worker, String job, Fault fault) {
        if (byJobAndWorker.put(job, worker, fault) == null) {
            LoggerFactory.getLogger(WorkerFaults.class)
                    .info("Worker {} is set aside for the job {}: {}", worker.poll.name(), job, fault.cause());
        }
    }

    /** Returns whether any worker may take more tasks than before. */
    boolean expire(long now) {
        byJobAndWorker
                .rowMap()
                .forEach((job, faults) -> faults.forEach((worker, fault) -> {
                    if (fault.until() <= now) {
                        worker.admitted.remove(job);
                    }
                }));
        return byJobAndWorker.values().removeIf(fault -> fault.until() <= now);
    }

    void requireAdmission() {
        admissionRequired = true;
    }

    boolean isAdmitted(KnownWorker worker, String job) {
        return !admissionRequired || worker.admitted.containsKey(job);
    }

    /** A worker that was set aside for its place alone returns at once. */
    void admit(KnownWorker worker, String job, String places) {
        Fault fault = byJobAndWorker.get(job, worker);
        if (worker.admitted.put(job, places) == null && fault != null && fault.ofPlace()) {
            byJobAndWorker.remove(job, worker);
        }
    }

    void exclude(KnownWorker worker, String job, String cause, long now) {
        worker.admitted.remove(job);
        setAside(worker, job, new Fault(cause, now + SET_ASIDE_TICKS, true));
    }

    boolean isExcluded(KnownWorker worker, String job) {
        Fault fault = byJobAndWorker.get(job, worker);
        return fault != null && fault.ofPlace();
    }

    private boolean isSetAside(KnownWorker worker, String job) {
        return byJobAndWorker.contains(job, worker);
    }

    void forget(KnownWorker worker) {
        byJobAndWorker.column(worker).clear();
    }

    /** If so, the fault is more likely the job's or the store's, and no other worker is left to try. */
    boolean affectsAll(String job) {
        return byJobAndWorker.row(job).size() >= workers.get().count();
    }

    boolean mayRun(KnownWorker worker, OpenTask task) {
        return mayRun(worker, task.job()) && task.choice.permits(worker);
    }

    boolean mayRun(KnownWorker worker, String job) {
        return isAdmitted(worker, job) && (!isSetAside(worker, job) || affectsAll(job));
    }

    @Nullable
    String cause(KnownWorker worker) {
        return byJobAndWorker.column(worker).values().stream()
                .map(Fault::cause)
                .findFirst()
                .orElse(null);
    }
}
