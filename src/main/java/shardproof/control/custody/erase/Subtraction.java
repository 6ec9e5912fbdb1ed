package shardproof.control.custody.erase;

import com.google.common.collect.Sets;
import java.util.ArrayList;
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
import shardproof.common.Refusal;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.Proofs;
import shardproof.rules.custody.Provable;

/** What one erasure takes from the obligations of all jobs, as it is gathered job by job. */
final class Subtraction {
    final List<Heir> remainders = new ArrayList<>();
    final Map<String, String> tallies = new TreeMap<>();

    /** The ids of the records that an acceptance outdates. */
    final Set<String> outdated = new TreeSet<>();

    /** The ids of the open erasures whose selectors are lost. */
    final Set<String> lost = new TreeSet<>();

    /** The ids of the open erasures whose lost selectors this one replaces. */
    final Set<String> again = new TreeSet<>();

    /** The ids of the open deletions that may select one of its rows. */
    final Set<String> overlapping = new TreeSet<>();

    /** The ids of the open redactions of which it deletes every row, in the job that is being examined. */
    final Set<String> covered = new TreeSet<>();

    /** The ids of the open erasures in the shards from which selected rows have gone. */
    final Set<String> begun = new TreeSet<>();

    /** How many rows it has yet to change in the files of each job. */
    final List<SelectedCount.Part> left = new ArrayList<>();

    /** How many owed rows of each job it changes. */
    final List<SelectedCount.Part> owed = new ArrayList<>();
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
    String repeated;

    /** Those of the {@link #obligations} that may have lost rows, under {@code --gone}. */
    final Set<String> losing = new TreeSet<>();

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
        return !dryRun && refusals.isEmpty();
    }

    /** Notes the open obligations for which one of these new remainders stands in. */
    void reduce(Custody custody, List<Heir> added, Predicate<Heir> counted) {
        remainders.addAll(added);
        Set<String> ids = added.stream().filter(counted).map(Heir::id).collect(Collectors.toSet());
        Set<String> reduced = custody.after(Proofs.ofHeirs(added)).forebears(heir -> ids.contains(heir.id()));
        custody.open().stream().map(Obligation::id).filter(reduced::contains).forEach(obligations::add);
    }

    /** Refuses to change rows from which an erasure without its selector has yet to take some, if that can be repeated and withdrawn. */
    void refuseOvertaking(ScannedArchive scanned, Custody custody, Provable changed) {
        OpenErasures open = OpenErasures.of(custody);
        open.all().stream()
                .filter(erasure -> erasure.checkByte() != null)
                .map(Erasure::id)
                .filter(id -> lost.contains(id) && open.concerns(id, changed.shard()) && !open.isLeftBy(changed, id))
                .filter(id ->
                        ErasureRule.isOpenForAll(id, scanned.session().ledger.custodies()))
                .forEach(id -> refusals.add(ErasureRule.withoutValues(id)));
    }

    /** Names the rows of its remainders, without the late rows that are only admitted beside those. */
    Set<String> owedRows() {
        return remainders.stream()
                .filter(heir -> heir.remainder() != null)
                .map(Heir::rowsId)
                .collect(Collectors.toSet());
    }

    /** See {@link Erasure#waitsFor}. */
    Set<String> waitsFor() {
        return Sets.intersection(overlapping, begun);
    }

    /** Whether it selects rows whose going no digest would show. */
    boolean hasUnowedRows() {
        // The owed rows are among those that are left, so exact counts that agree mean the same rows.
        SelectedCount all = SelectedCount.of(left);
        return !all.exact() || SelectedCount.of(owed).rows() < all.rows();
    }
}
