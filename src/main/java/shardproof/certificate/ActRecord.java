package shardproof.certificate;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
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
 * @param obligationsByRisk the obligations that it gives up for each of those risks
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
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> risks,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> obligationsByRisk) {
    private static final Statement<ActRecord> STATEMENT = new Statement<>("act", ActRecord.class);

    public ActRecord {
        obligations = List.copyOf(obligations);
        columns = List.copyOf(columns);
        unproved = List.copyOf(requireNonNullElse(unproved, List.of()));
        jobs = List.copyOf(requireNonNullElse(jobs, List.of()));
        risks = List.copyOf(requireNonNullElse(risks, List.of()));
        obligationsByRisk =
                ImmutableSortedMap.copyOf(requireNonNullElse(obligationsByRisk, Map.<String, List<String>>of()));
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
                risks,
                obligationsByRisk);
    }

    public ActRecord withKeptUntil(LocalDate day) {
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
                day,
                exact,
                unproved,
                jobs,
                risks,
                obligationsByRisk);
    }

    /** As the record of an {@code erase --gone} that has found a difference. */
    public ActRecord accepting(List<String> losing) {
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
                false,
                losing,
                jobs,
                risks,
                obligationsByRisk);
    }

    /** As the record of a waiver that gives up these obligations, by the names of the risks. */
    public ActRecord waiving(Map<String, List<String>> byRisk) {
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
                exact,
                unproved,
                jobs,
                List.copyOf(byRisk.keySet()),
                byRisk);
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
