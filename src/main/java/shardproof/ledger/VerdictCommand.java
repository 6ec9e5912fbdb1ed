package shardproof.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.Trail;
import shardproof.rules.custody.Proofs;

/** Gives, confirms or voids a job's verdicts. */
public sealed interface VerdictCommand extends Command.OfJob {
    /**
     * Records each decision that its shard accepts.
     *
     * @param earlierRows what formats 3 to 5 had in place of {@code obligations}
     * @param obligations {@link Fence#obligations} from before the decisions were made. If it has risen since, those whose
     *     repair would remove or overwrite rows of the archive are dropped.
     * @param proofs by shard; each counts only if that shard's decision is recorded
     * @param erasures the ids of all that were open before the decisions were made. A VERIFIED may hold their rows, and is dropped
     *     if one has ended since. They are absent before format 13.
     */
    @JsonTypeName("Decide")
    record Decide(
            String job,
            List<Decision> decisions,
            Stamp stamp,
            @Nullable String earlierRows,
            @Nullable Long obligations,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Proofs> proofs,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> erasures)
            implements VerdictCommand {
        public Decide {
            erasures = Objects.requireNonNullElse(erasures, List.of());
            proofs = Objects.requireNonNullElse(proofs, Map.of());
        }

        public Decide(
                String job,
                List<Decision> decisions,
                Stamp stamp,
                @Nullable String earlierRows,
                @Nullable Long obligations,
                Map<Integer, Proofs> proofs) {
            this(job, decisions, stamp, earlierRows, obligations, proofs, List.of());
        }

        public Decide(String job, List<Decision> decisions, Stamp stamp) {
            this(job, decisions, stamp, null, null, Map.of());
        }
    }

    /**
     * Records that a reader has borne out the verdicts of these generations, given by shard.
     *
     * @param reader the sender's {@link Decision#READER}; absent before format 4
     * @param objection takes the place of the one that those verdicts name; absent before format 5, and if it stays
     */
    @JsonTypeName("Confirm")
    record Confirm(
            String job,
            Map<Integer, Long> generations,
            @Nullable Integer reader,
            Decision.@Nullable Objection objection)
            implements VerdictCommand {
        public Confirm(String job, Map<Integer, Long> generations, Decision.@Nullable Objection objection) {
            this(job, generations, Decision.READER, objection);
        }
    }

    /** Raises generations although the listing is the same, as when a file's content has changed by itself. */
    @JsonTypeName("Raise")
    record Invalidate(String job, List<Integer> shards, String cause, Stamp stamp) implements VerdictCommand {}

    /** Records whether the files of a shard's last release, read together, still give its digest {@code rows}. */
    @JsonTypeName("Reread")
    record Reread(String job, int shard, Digest rows, boolean borneOut) implements VerdictCommand {}

    /** Gives a reading to the last release of each shard that still has the given generation. */
    @JsonTypeName("ReadReleases")
    record ReadReleases(String job, List<ReadRelease> shards) implements VerdictCommand {}

    record ReadRelease(int shard, long generation, Release.Reading reading) {}

    /** Records that a gate has found the table of a shard's export {@code differing}, or equal if that is null. The verdict stands. */
    @JsonTypeName("NoteTable")
    record NoteTable(String job, int shard, Trail.@Nullable DifferingTable differing) implements VerdictCommand {}

    /**
     * Remembers the shard column's values of source rows that were reported as misplaced, and as archived.
     *
     * @param lists by shard, those with extra rows that the sender has held against the values. Any other such list says to
     *     keep its rows. An entry from before there was this field voids them all instead.
     */
    @JsonTypeName("Misplaced")
    record NoteMisplaced(
            String job,
            Set<String> values,
            Stamp stamp,
            @Nullable Map<Integer, Advised> lists) implements VerdictCommand {}

    /** {@code whyKeep} is null if no extra row of the list has one of the values. */
    record Advised(long generation, @Nullable String whyKeep) {}
}
