package shardproof.ledger;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Amendments;
import shardproof.rules.custody.ClosedLists;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Doubt;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Obligation;
import shardproof.task.StoredSelector;

/** The commands about erasures and tallies. They span jobs, since several can share an archive. */
public sealed interface ErasureCommand extends CustodyCommand {
    /** Records a folder of scratch that is about to get a selector. It is deleted once {@code erase} has ended. */
    @JsonTypeName("StageSelector")
    record StageSelector(String folder) implements ErasureCommand {
        /** No job has this name, so none's removal sweeps a selector that is about to be used. */
        public static final String OWNER = "a selector";
    }

    /**
     * Adds remainders. It records nothing if {@link Fence#obligations} is no longer {@code obligations}.
     *
     * @param act null if the remainders follow from erasures that are open already
     * @param opened null if no row is left to erase
     * @param jobs the names of those that keep the act and the erasure, besides any that gets a remainder
     * @param outdated the ids of the records that an acceptance outdates
     * @param again only before format 12: the ids of the open erasures that this one announces again
     * @param relisted for an acceptance of erased rows that have come back, the first job's lists without them
     * @param unlisted for an acceptance that may give rows up, what the first job keeps in the place of their list
     * @param homes for an acceptance, the homes that follow the job's archive with it; absent before format 13
     */
    @JsonTypeName("Subtract")
    record Subtract(
            long obligations,
            @Nullable Act act,
            @Nullable Erasure opened,
            List<String> jobs,
            List<Heir> remainders,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> outdated,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> again,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ClosedLists.Replacement> relisted,
            @Nullable StoredSelector unlisted,
            Stamp stamp,
            CustodyCommand.@Nullable Prove homes)
            implements ErasureCommand {
        public Subtract {
            outdated = requireNonNullElse(outdated, Set.of());
            again = requireNonNullElse(again, Set.of());
            relisted = requireNonNullElse(relisted, List.of());
        }
    }

    /**
     * Notes, by id, whether these jobs have finished their open erasures.
     *
     * @param outdates by finished erasure, the ids of the records that are outdated once it closes
     * @param verified for another job than the one that has looked, the generation of each shard that was VERIFIED before the look.
     *     The note is dropped if there is a further one. It is null for the job itself, and before format 13.
     */
    @JsonTypeName("FinishErasures")
    record FinishErasures(
            List<String> jobs,
            Map<String, Boolean> finished,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Set<String>> outdates,
            @Nullable Map<Integer, Long> verified)
            implements ErasureCommand {
        public FinishErasures {
            outdates = requireNonNullElse(outdates, Map.of());
        }

        /** The generation of each VERIFIED shard. */
        public static Map<Integer, Long> verifiedIn(JobState job) {
            return job.job().shards().stream()
                    .filter(shard -> job.shard(shard).verdict() == Verdict.VERIFIED)
                    .collect(Collectors.toMap(
                            shard -> shard, shard -> job.shard(shard).generation()));
        }

        /** What it makes of the copy that one of its jobs keeps. */
        public Erasure applyTo(Erasure copy) {
            Boolean now = finished.get(copy.id());
            return now == null ? copy : copy.withFinished(now, outdates.getOrDefault(copy.id(), Set.of()));
        }
    }

    /**
     * Closes those of these erasures that are open, and since format 13 only those that every job has marked as finished.
     *
     * @param spared only in format 8: the names of the jobs for which they stay open
     * @param keepsVerdicts whether {@link Custody#beforeClosing} applies. Earlier entries lack it.
     */
    @JsonTypeName("CloseErasures")
    record CloseErasures(
            List<String> ids,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> spared,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepsVerdicts)
            implements ErasureCommand {
        public CloseErasures {
            spared = List.copyOf(requireNonNullElse(spared, List.of()));
        }

        Custody applyTo(Custody custody, String id) {
            return (keepsVerdicts ? custody.beforeClosing(id) : custody).closing(id);
        }
    }

    /** Gives one job's copy of an erasure from before format 12 its list. */
    @JsonTypeName("ListErasure")
    record ListErasure(String job, StoredSelector list, String request) implements ErasureCommand {
        Erasure applyTo(Erasure copy) {
            return copy.id().equals(list.erasure()) && copy.selector().list() == null
                    ? copy.withList(list, request)
                    : copy;
        }
    }

    /** Puts one list in the place of many, so that daily erasures do not fill the ledger. */
    @JsonTypeName("FoldLists")
    record FoldLists(String job, ClosedLists.Replacement lists) implements ErasureCommand {}

    /** Names tallies in the evidence, by {@link Provable#rowsId}. A job keeps those of its own records. */
    @JsonTypeName("KeepTallies")
    record KeepTallies(Map<String, String> tallies) implements ErasureCommand {}

    /**
     * Takes the acts of closed erasures out of a job's custody, since a volume in the evidence has them now.
     *
     * @param earlier the volumes that this one names
     */
    @JsonTypeName("ShelveActs")
    record ShelveActs(String job, Set<String> ids, Set<String> earlier, String volume) implements ErasureCommand {}

    /** Records, by obligation, what is in doubt among the acts that 0.7.0 has shelved. */
    @JsonTypeName("KeepDoubts")
    record KeepDoubts(Map<String, List<Doubt>> doubts) implements ErasureCommand {
        Obligation applyTo(Obligation owed) {
            List<Doubt> own = doubts.get(owed.id());
            return own == null ? owed : owed.amendedBy(Amendments.ofVolumes(own));
        }
    }
}
