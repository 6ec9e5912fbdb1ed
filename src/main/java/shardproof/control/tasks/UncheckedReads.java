package shardproof.control.tasks;

import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.task.ScanResult;
import shardproof.task.Task;

/**
 * The reads of one job that have yet to be held against other jobs' archives. A run may end before it has done that. So two
 * counters reach the ledger with the scans, and show any gate whether the job keeps scans that it must compare for itself.
 */
public final class UncheckedReads {
    private static final String KEPT = "scansKept";
    private static final String CHECKED = "scansCrossChecked";

    private final Ledger ledger;
    private final String job;
    private final KeptResults results;

    /** A scan's page, or the list of a chunk that failed. */
    private final Set<Task.Files> waiting = new LinkedHashSet<>();

    private final Set<String> checkedPages = new HashSet<>();
    private long kept;
    private long checked;
    private int underWay;

    /** Whether the ledger may have unchecked scans that are not {@link #waiting}. */
    private boolean behind;

    /** The reads that one check compares, which include those of the first {@code upTo} scans that the job has kept. */
    public record Batch(List<Task.Files> reads, long upTo) {}

    UncheckedReads(Ledger ledger, KeptResults results, JobState state) {
        this.ledger = ledger;
        this.results = results;
        job = state.job().name();
        kept = state.counters().getOrDefault(KEPT, 0L);
        checked = state.counters().getOrDefault(CHECKED, 0L);
        behind = kept > checked;
    }

    public static boolean anyIn(JobState job) {
        return job.counters().getOrDefault(KEPT, 0L) > job.counters().getOrDefault(CHECKED, 0L);
    }

    /** A job's counters without these two, which are of no use to an operator. */
    public static Map<String, Long> shown(Map<String, Long> counters) {
        return Maps.filterKeys(counters, name -> !name.equals(KEPT) && !name.equals(CHECKED));
    }

    /** All that a job has kept of its reads, on either side. */
    public static List<Task.Files> keptBy(Ledger ledger, String job) {
        return ledger.results(job).values().stream()
                .filter(kept -> kept.result() instanceof ScanResult.ScanOutcome)
                .map(kept -> filesOf(((ScanResult.ScanOutcome) kept.result()).scan()))
                .toList();
    }

    /** Takes the reads since the last call. The caller must say how their check has {@link #ended}. */
    public Batch take() {
        if (behind) {
            keptBy(ledger, job).stream()
                    .filter(files -> !checkedPages.contains(files.page()))
                    .forEach(waiting::add);
            behind = false;
        }
        var batch = new Batch(List.copyOf(waiting), kept);
        waiting.clear();
        underWay++;
        return batch;
    }

    public void ended(Batch batch, boolean allCompared) {
        underWay--;
        behind |= !allCompared;
        if (allCompared) {
            batch.reads().stream()
                    .map(Task.Files::page)
                    .filter(Objects::nonNull)
                    .forEach(checkedPages::add);
        }
        if (!behind && underWay == 0 && batch.upTo() > checked) {
            results.count(CHECKED, batch.upTo() - checked);
            checked = batch.upTo();
        }
    }

    /** Comes before the scan is kept, so that the ledger never has it uncounted. */
    void countScan() {
        kept++;
        results.count(KEPT, 1);
    }

    void add(ScanResult.Scanned scan) {
        if (!isChecked(scan)) {
            waiting.add(filesOf(scan));
        }
    }

    void addFailed(Task.Files listed) {
        waiting.add(listed);
    }

    boolean isChecked(ScanResult.Scanned scan) {
        return checkedPages.contains(scan.page());
    }

    void setChecked(ScanResult.Scanned scan, boolean isChecked) {
        if (isChecked) {
            checkedPages.add(scan.page());
        } else {
            checkedPages.remove(scan.page());
        }
    }

    void unload() {
        waiting.clear();
        checkedPages.clear();
        behind = kept > checked;
    }

    private static Task.Files filesOf(ScanResult.Scanned scan) {
        return new Task.Files(scan.chunk(), scan.page(), null);
    }
}
