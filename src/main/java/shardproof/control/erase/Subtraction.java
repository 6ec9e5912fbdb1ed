package shardproof.control.erase;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Proofs;

/** What one erasure takes from the obligations of all jobs, as it is gathered job by job. */
final class Subtraction {
    final List<Heir> remainders = new ArrayList<>();
    final Map<String, String> tallies = new TreeMap<>();
    /** The ids of the obligations that owe less. */
    final Set<String> obligations = new LinkedHashSet<>();

    /** The names of the jobs whose rows were found in the archive. */
    final Set<String> sharers = new LinkedHashSet<>();

    final List<Refusal> refusals = new ArrayList<>();
    long rows;

    /** Those of the {@link #obligations} that may have lost rows, under {@code --gone}. */
    final Set<String> losing = new TreeSet<>();
    /** Whether any selected row is not yet as the erasure leaves it. */
    boolean anyLeft;
    /** {@link Fence#obligations} from before the first job was looked at. */
    long fence = Long.MAX_VALUE;

    private final boolean dryRun;
    private final Map<Job, Long> selected = new HashMap<>();

    Subtraction(boolean dryRun) {
        this.dryRun = dryRun;
    }

    boolean isToBeRecorded() {
        return !dryRun && refusals.isEmpty();
    }

    /** Notes the open obligations for which one of these new remainders stands in. */
    void reduce(Custody custody, List<Heir> added, Predicate<Heir> counted) {
        remainders.addAll(added);
        Set<String> ids = added.stream().filter(counted).map(Heir::id).collect(Collectors.toSet());
        Set<String> reduced = custody.after(Proofs.ofHeirs(added)).forebears(heir -> ids.contains(heir.id()));
        custody.open().stream().map(Obligation::id).filter(reduced::contains).forEach(obligations::add);
    }

    boolean hasCounted(Job job) {
        return selected.keySet().stream().anyMatch(counted -> !Layout.seesOtherFiles(counted, job));
    }

    /** Takes the selected rows of one job's files, in place of the counts that those include. */
    void count(Job job, long found) {
        selected.keySet().removeIf(counted -> !Layout.seesOtherFiles(job, counted));
        selected.put(job, found);
        rows = selected.values().stream().mapToLong(Long::longValue).sum();
    }
}
