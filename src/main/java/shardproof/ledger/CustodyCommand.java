package shardproof.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.rules.Release;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.AuditReport;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Proofs;

/**
 * The commands that change what archives owe. Each holds what the leader has decided, and replay tests only that the
 * decision is not stale. So a rule can be mended without a new format.
 */
public sealed interface CustodyCommand extends Command
        permits CustodyCommand.Owe,
                CustodyCommand.Prove,
                CustodyCommand.End,
                CustodyCommand.RecordAudit,
                ErasureCommand {
    /**
     * Records that sources have passed the gate, and replies with the shards for which it now has that record. It records
     * nothing if the ledger's fence is no longer {@code fence}.
     *
     * @param waiver like {@code moved} and {@code voids}, it counts only if a shard is recorded
     * @param moved about the obligations of any job
     * @param voids the verdicts whose lists of keys were made without regard to these obligations
     * @param cautions the ids of the jobs whose extra keys may be those of these obligations, in a copy of the archive
     * @param keeps the ids of the jobs whose lists are to keep every archive row, since a copy could not be ruled out
     */
    @JsonTypeName("Owe")
    record Owe(
            String job,
            List<Grant> shards,
            Fence fence,
            Stamp stamp,
            @Nullable Act waiver,
            Proofs moved,
            List<Listed> voids,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> cautions,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> keeps)
            implements CustodyCommand, OfCustody {
        public Owe {
            cautions = List.copyOf(Objects.requireNonNullElse(cautions, List.of()));
            keeps = List.copyOf(Objects.requireNonNullElse(keeps, List.of()));
        }

        public Owe(
                String job,
                List<Grant> shards,
                Fence fence,
                Stamp stamp,
                @Nullable Act waiver,
                Proofs moved,
                List<Listed> voids) {
            this(job, shards, fence, stamp, waiver, moved, voids, List.of(), List.of());
        }
    }

    /**
     * One shard's passage through the gate. It counts only while the verdict of that generation stands.
     *
     * @param receipt the statement of a release's receipt; null for a certificate or a check
     * @param replaces the receipt that the certificate has already, if this one is to take its place
     * @param reading what a release is to record of its source; absent before format 12
     */
    record Grant(
            Obligation obligation,
            long generation,
            @Nullable String receipt,
            @Nullable String replaces,
            Release.@Nullable Reading reading) {
        public Grant(Obligation obligation, long generation, @Nullable String receipt, @Nullable String replaces) {
            this(obligation, generation, receipt, replaces, null);
        }
    }

    /** Records what a look at the job's archive has shown. It is stale if the job has another revision by now. */
    @JsonTypeName("Prove")
    record Prove(String job, String revision, Proofs proofs) implements CustodyCommand, OfCustody {}

    /**
     * Withdraws or retires obligations, also those of a forgotten job. It changes nothing unless the act can end them all.
     *
     * @param voids the verdicts that rested on them
     * @param obligations if the act may only be recorded as long as no gate has passed, the {@link Fence#obligations} that its rule saw
     */
    @JsonTypeName("End")
    record End(Act act, List<Listed> voids, @Nullable Long obligations) implements CustodyCommand {
        public End(Act act, List<Listed> voids) {
            this(act, voids, null);
        }
    }

    /**
     * Records an audit that has ended, once for each id.
     *
     * @param readAs the audit's job file, if it has the kept job's archive and a column that files may lack
     */
    @JsonTypeName("RecordAudit")
    record RecordAudit(
            String job,
            AuditReport report,
            Proofs proofs,
            @Nullable Job readAs) implements CustodyCommand, OfCustody {}
}
