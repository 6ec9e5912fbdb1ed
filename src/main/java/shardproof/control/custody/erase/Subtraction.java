package shardproof.control.custody.erase;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.rules.custody.ClosedLists;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Proofs;
import shardproof.task.ErasedList;
import shardproof.task.SelectedSums;

/** What one erasure takes from the obligations of all jobs, as it is gathered job by job. */
final class Subtraction {
    final List<Heir> remainders = new ArrayList<>();
    final Map<String, String> tallies = new TreeMap<>();

    /** The ids of the records that an acceptance outdates. */
    final Set<String> outdated = new TreeSet<>();

    /** The lists from which an acceptance takes rows that are back. */
    final List<ClosedLists.Replacement> relisted = new ArrayList<>();

    /** See {@link Erasure#request}. */
    String request = "";

    /** The rows that it has listed so far. */
    @Nullable
    ErasedList list;

    /** The ids of the open erasures with which it shares a row that one of the two redacts. */
    final Set<String> clashing = new TreeSet<>();

    /** The ids of the open erasures that lack one of its rows. */
    final Set<String> exceeded = new TreeSet<>();

    /** How many rows it has yet to change in the files of each job. */
    final List<SelectedCount.Part> left = new ArrayList<>();

    /** The ids of the obligations that owe less. */
    final Set<String> obligations = new LinkedHashSet<>();

    /** The names of the jobs whose rows were found in the archive. */
    final Set<String> sharers = new LinkedHashSet<>();

    final List<Refusal> refusals = new ArrayList<>();

    /** What each job has counted. */
    final List<SelectedCount.Part> counts = new ArrayList<>();

    /** The ids of the obligations that have been found. None is reduced in two archives. */
    final Set<String> found = new HashSet<>();

    /** The id of an open erasure that has this very selection. */
    @Nullable
    String alike;

    /** Those of the {@link #obligations} that may have lost rows, under {@code --gone}. */
    final Set<String> losing = new TreeSet<>();

    /** The shards from which rows may have gone that no list has, under {@code --gone}. */
    final Set<Integer> unlisted = new TreeSet<>();

    /** {@link Fence#obligations} from before the first job was looked at. */
    long fence = Long.MAX_VALUE;

    /** The names of the jobs in whose archives it looks. */
    final List<String> jobs = new ArrayList<>();

    /** Whether its entry has been handed to the log. */
    boolean submitted;

    final boolean dryRun;

    Subtraction(boolean dryRun) {
        this.dryRun = dryRun;
    }

    boolean isToBeRecorded() {
        return !dryRun && refusals.isEmpty() && clashing.isEmpty();
    }

    /** Notes the open obligations for which one of these new remainders stands in. */
    void reduce(Custody custody, List<Heir> added, Predicate<Heir> counted) {
        remainders.addAll(added);
        Set<String> ids = added.stream().filter(counted).map(Heir::id).collect(Collectors.toSet());
        Set<String> reduced = custody.after(Proofs.ofHeirs(added)).forebears(heir -> ids.contains(heir.id()));
        custody.open().stream().map(Obligation::id).filter(reduced::contains).forEach(obligations::add);
    }

    /** Refuses to change these shards while an open erasure in one of them lacks its list. */
    void requireLists(ScannedArchive scanned, Collection<Integer> shards, SelectedSums pending) {
        List<String> lost = shards.stream()
                .flatMap(shard -> scanned.open().lostIn(scanned.job().job(), shard, pending.lost()).stream())
                .distinct()
                .toList();
        if (!lost.isEmpty()) {
            refusals.add(ErasureRule.withoutList(Code.ERASURE_OPEN, lost));
        }
    }

    /** The id of the open erasure that has the same selection, and each of its rows. */
    @Nullable
    String repeated() {
        return exceeded.stream().anyMatch(id -> id.equals(alike)) ? null : alike;
    }

    /** Names the rows of its remainders, without the late rows that are only admitted beside those. */
    Set<String> owedRows() {
        return remainders.stream()
                .filter(heir -> heir.remainder() != null)
                .map(Heir::rowsId)
                .collect(Collectors.toSet());
    }
}
