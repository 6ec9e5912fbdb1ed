package shardproof.control.tasks;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.TaskFailedException;
import shardproof.job.Job;
import shardproof.scan.RowScanner;
import shardproof.task.Result;
import shardproof.task.ScanResult;

/** Turns the faulty files that scans have met into refusals. */
public final class ScanRefusals {
    private ScanRefusals() {}

    /** The scans, unless any of them met a faulty file. */
    public static List<ScanResult.Scanned> requireSound(Job job, List<ScanResult.ScanOutcome> outcomes) {
        List<ScanResult.Partial> partial = outcomes.stream()
                .filter(ScanResult.Partial.class::isInstance)
                .map(ScanResult.Partial.class::cast)
                .toList();
        if (!partial.isEmpty()) {
            List<Refusal> faults = refusals(job, partial);
            throw new TaskFailedException(new Result.Refused(faults, faults.getFirst()));
        }
        return outcomes.stream().map(ScanResult.Scanned.class::cast).toList();
    }

    /** The faults of some scans, with each value that the shard map lacks named once. */
    public static List<Refusal> refusals(Job job, List<ScanResult.Partial> scans) {
        Map<String, ScanResult.Unmapped> unmapped = new TreeMap<>();
        List<Refusal> faults = new ArrayList<>();
        for (ScanResult.Partial scan : scans) {
            faults.addAll(scan.faults());
            scan.unmapped().forEach(each -> unmapped.merge(each.value(), each, ScanResult.Unmapped::plus));
        }
        unmapped.values()
                .forEach(each -> faults.add(Refusal.at(
                        Code.UNMAPPED_VALUE,
                        each.file(),
                        "%s, which %s on this side"
                                .formatted(
                                        RowScanner.noEntryFor(job, each.value()),
                                        each.rows() == 1 ? "1 row holds" : each.rows() + " rows hold"))));
        return faults;
    }
}
