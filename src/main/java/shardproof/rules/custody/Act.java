package shardproof.rules.custody;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.ActRecord;
import shardproof.certificate.BadEvidenceException;

/**
 * An operator's decision that the archive owes less.
 *
 * @param obligations the ids of those that it concerns. A withdrawal may name open erasures instead.
 * @param verdicts for a waiver, the SHA-256 of each certificate's statement for which it holds
 * @param statement what the service signs
 * @param keptUntil for a retirement that ends no obligation, the day until which their rows are still owed
 * @param sparing for a withdrawal of erasures, whether it is known to have left all others in force. For an erasure, whether it is
 *     known to have been held against {@link FormerWithdrawals}, which only a ledger with those records.
 */
public record Act(
        String id,
        Type type,
        String job,
        String by,
        String at,
        String reason,
        List<String> obligations,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> verdicts,
        String statement,
        @Nullable LocalDate keptUntil,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean sparing) {

    public Act {
        Objects.requireNonNull(id);
        Objects.requireNonNull(type);
        obligations = List.copyOf(obligations);
        verdicts = List.copyOf(Objects.requireNonNullElse(verdicts, List.of()));
    }

    /** One that is not {@code sparing}. */
    public Act(
            String id,
            Type type,
            String job,
            String by,
            String at,
            String reason,
            List<String> obligations,
            List<String> verdicts,
            String statement,
            @Nullable LocalDate keptUntil) {
        this(id, type, job, by, at, reason, obligations, verdicts, statement, keptUntil, false);
    }

    /** What its statement says. */
    public ActRecord record() {
        try {
            return ActRecord.parse(statement);
        } catch (BadEvidenceException e) {
            throw new IllegalStateException("an act in the ledger cannot be read", e);
        }
    }

    public Act asSparing() {
        return new Act(id, type, job, by, at, reason, obligations, verdicts, statement, keptUntil, true);
    }

    /** The same act with the day and the statement of this record. */
    public Act stating(ActRecord record) {
        return new Act(
                id, type, job, by, at, reason, obligations, verdicts, record.statement(), record.keptUntil(), sparing);
    }

    /** What the operator has decided. */
    public enum Type {
        /** Nothing was or will be deleted on these certificates or checks. */
        WITHDRAW,
        /** The rows need not survive, at all or past a day, though their sources may be gone. */
        RETIRE,
        /** What the job does not compare is given up. */
        WAIVE,
        /** Some rows will be deleted or redacted, or have been. */
        ERASE
    }
}
