package shardproof.worker.scan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.ReadWarning;
import shardproof.common.Refusal;
import shardproof.format.Flaw;
import shardproof.job.ShardSet;
import shardproof.store.StoredFile;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.worker.runtime.RefusalException;

/** What is wrong with the files of one scan. A scan goes on past bad files, so that all of them are reported. */
final class ScanFaults {
    /** After this many failed reads, the task's other files are not tried. */
    private static final int MAX_UNREADABLE = 64;

    private static final int MAX_DEFERRED_FAULTS = 10;
    private static final int MAX_UNMAPPED_VALUES = 10_000;

    final ScanFindings findings;

    private final List<Refusal> faults = new ArrayList<>();
    private final Map<String, ScanResult.Unmapped> unmapped = new TreeMap<>();
    private @Nullable Refusal finding;
    private int unreadable;

    ScanFaults(ScanFindings findings) {
        this.findings = findings;
    }

    /** A fault that does not lie in the file says nothing of its content, and refuses the task. */
    void note(Refusal fault, boolean liesInFile) {
        faults.add(fault);
        findings.tell(fault);
        finding = finding == null && liesInFile ? fault : finding;
        if (!liesInFile && ++unreadable == MAX_UNREADABLE) {
            requireAllRead();
        }
    }

    /** Takes a file's number of rows for each value that the shard map lacks. */
    void noteUnmapped(StoredFile file, Map<String, Long> rowsByValue) {
        rowsByValue.forEach((value, rows) -> {
            if (unmapped.size() < MAX_UNMAPPED_VALUES || unmapped.containsKey(value)) {
                unmapped.merge(value, new ScanResult.Unmapped(value, rows, file.path()), ScanResult.Unmapped::plus);
            }
        });
    }

    void requireAllRead() {
        if (unreadable > 0) {
            throw new RefusalException(new Result.Refused(List.copyOf(faults), finding));
        }
    }

    ScanResult.ScanOutcome outcome(ScanResult.Scanned scanned) {
        return faults.isEmpty() && unmapped.isEmpty()
                ? scanned
                : new ScanResult.Partial(scanned, faults, List.copyOf(unmapped.values()));
    }

    /**
     * The first few deferred faults, each later one that concerns a shard which those leave out, and the first of each code,
     * since the codes decide whether keys may be listed.
     */
    static List<ScanResult.Deferred> deferred(List<ScannedFile> all, int shardCount) {
        List<ScanResult.Deferred> chosen = new ArrayList<>();
        BitSet covered = new BitSet();
        Set<Code> codes = EnumSet.noneOf(Code.class);
        for (ScannedFile file : all) {
            Refusal fault = file.record().deferredFault();
            if (fault != null) {
                List<Integer> shards =
                        fault.code() == Code.READ_BACK ? file.record().shards() : null;
                int before = covered.cardinality();
                if (shards == null) {
                    covered.set(0, shardCount + 1);
                } else {
                    shards.forEach(covered::set);
                }
                if (codes.add(fault.code()) || chosen.size() < MAX_DEFERRED_FAULTS || covered.cardinality() > before) {
                    chosen.add(new ScanResult.Deferred(fault, shards));
                }
            }
        }
        return chosen;
    }

    /** Each flaw with the shards whose rows it concerns. A shard gets only so many columns for each kind of flaw. */
    static List<ScanResult.Warned> warnings(List<ScannedFile> all) {
        Map<Flaw, BitSet> shardsByFlaw = new TreeMap<>();
        for (ScannedFile file : all) {
            for (Flaw flaw : file.record().warnings()) {
                file.record().shards().forEach(shardsByFlaw.computeIfAbsent(flaw, _ -> new BitSet())::set);
            }
        }
        Multiset<List<?>> named = HashMultiset.create();
        List<ScanResult.Warned> warnings = new ArrayList<>();
        shardsByFlaw.forEach((flaw, shards) -> {
            List<Integer> kept = new ArrayList<>();
            shards.stream().forEach(shard -> {
                if (named.add(List.of(flaw.misreading(), shard), 1) < ReadWarning.MOST_COLUMNS) {
                    kept.add(shard);
                }
            });
            if (!kept.isEmpty()) {
                warnings.add(new ScanResult.Warned(flaw, ShardSet.format(kept)));
            }
        });
        return warnings;
    }
}
