package shardproof.rules.custody;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;

/**
 * An operator's decision that the archive owes less.
 *
 * @param obligations the ids of those that it concerns. A withdrawal may name open erasures instead.
 * @param verdicts for a waiver, the SHA-256 of each certificate's statement for which it holds
 * @param statement what the service signs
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
        String statement) {

    public Act {
        Objects.requireNonNull(id);
        Objects.requireNonNull(type);
        obligations = List.copyOf(obligations);
        verdicts = List.copyOf(Objects.requireNonNullElse(verdicts, List.of()));
    }

    /** What the operator has decided. */
    public enum Type {
        /** Nothing was or will be deleted on these certificates or checks. */
        WITHDRAW,
        /** The rows need not survive, though their sources may be gone. */
        RETIRE,
        /** What the job does not compare is given up. */
        WAIVE,
        /** Some rows will be deleted or redacted, or have been. */
        ERASE
    }
}
