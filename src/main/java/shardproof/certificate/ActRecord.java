package shardproof.certificate;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator's decision that reduces what the archive owes.
 *
 * @param by the credential that asked
 * @param at in ISO 8601
 * @param act {@code withdraw}, {@code retire}, {@code erase} or {@code waive}
 * @param obligations the ids of those that it ends, or that a waiver puts at risk
 * @param columns their columns, or those of them that a waiver gives up
 * @param rows how many rows they owe, or an erasure selects
 * @param keptUntil for a retirement that ends no obligation, the day until which their rows are still owed
 * @param exact false if {@code rows} is only a lower bound, and otherwise null. Counts show how many rows fewer an archive
 *     has, but not those that were altered, or replaced by late ones.
 * @param unproved those of the obligations that may have lost rows when {@code erase --gone} accepted them
 * @param jobs those in whose archives an erasure has looked for its rows
 * @param risks the names of those that a waiver answers
 */
public record ActRecord(
        String id,
        String job,
        String by,
        String at,
        String act,
        String reason,
        List<String> obligations,
        List<String> columns,
        long rows,
        @Nullable LocalDate keptUntil,
        @Nullable Boolean exact,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unproved,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> jobs,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> risks) {
    private static final Statement<ActRecord> STATEMENT = new Statement<>("act", ActRecord.class);

    public ActRecord {
        obligations = List.copyOf(obligations);
        columns = List.copyOf(columns);
        unproved = List.copyOf(requireNonNullElse(unproved, List.of()));
        jobs = List.copyOf(requireNonNullElse(jobs, List.of()));
        risks = List.copyOf(requireNonNullElse(risks, List.of()));
    }

    /** As the record of an erasure in these jobs, whose rows may be only a lower bound. */
    public ActRecord erasing(List<String> named, boolean counted) {
        return new ActRecord(
                id,
                job,
                by,
                at,
                act,
                reason,
                obligations,
                columns,
                rows,
                keptUntil,
                counted ? null : false,
                unproved,
                named,
                risks);
    }

    public ActRecord withKeptUntil(LocalDate day) {
        return new ActRecord(
                id, job, by, at, act, reason, obligations, columns, rows, day, exact, unproved, jobs, risks);
    }

    /** As the record of an {@code erase --gone} that has found a difference. */
    public ActRecord accepting(List<String> losing) {
        return new ActRecord(
                id, job, by, at, act, reason, obligations, columns, rows, keptUntil, false, losing, jobs, risks);
    }

    /** As the record of a waiver of these risks. */
    public ActRecord waiving(List<String> names) {
        return new ActRecord(
                id, job, by, at, act, reason, obligations, columns, rows, keptUntil, exact, unproved, jobs, names);
    }

    /** The text that is signed. */
    public String statement() {
        return STATEMENT.write(job, id, this);
    }

    public static boolean isAct(String statement) {
        return STATEMENT.describes(statement);
    }

    public static ActRecord parse(String statement) throws BadEvidenceException {
        return STATEMENT.read(statement);
    }
}
