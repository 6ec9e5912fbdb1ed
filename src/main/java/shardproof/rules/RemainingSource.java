package shardproof.rules;

import shardproof.common.Code;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.AdviceRule;

/**
 * The source of a released shard, of whose released files some are gone or overwritten, or may be. What is left of it
 * is no export of the shard unless it has at least the released number of rows, or is a top-up.
 *
 * @param owedRows the fewest rows that can hold the release, after any erasures
 * @param rows those that the source has now, later ones included
 * @param filesGone false if every released path is known to be still there
 * @param overwritten false if it is known that no released path has other content
 * @param losses what became of the released files, in words
 */
public record RemainingSource(
        int shard,
        long releasedRows,
        long owedRows,
        long rows,
        boolean filesGone,
        boolean overwritten,
        String losses,
        String advice) {
    /** For released files of which nothing was erased. */
    public RemainingSource(int shard, long releasedRows, long rows, boolean filesGone, String losses) {
        this(shard, releasedRows, releasedRows, rows, filesGone, !filesGone, losses, AdviceRule.RESTORE_THE_SOURCE);
    }

    public RemainingSource noting(String finding) {
        return new RemainingSource(
                shard, releasedRows, owedRows, rows, filesGone, overwritten, losses + "; " + finding, advice);
    }

    /** Whether the shard is refused whatever the archive holds. */
    boolean lacksRows() {
        return rows < releasedRows;
    }

    /** Turns a ruling into a refusal where a list of keys would mislead. It never makes a shard pass. */
    Judge.Ruling review(Judge.Ruling ruling, Decision.Offences offences, long archiveRows) {
        String finding;
        if (lacksRows()) {
            finding =
                    "its source now holds " + rows + " rows in all, fewer than the " + releasedRows + " rows released";
        } else if (ruling.verdict() == Verdict.MISMATCH && filesGone && (offences.truncated() || !offences.exact())) {
            finding = "its source differs from the archive in more keys than can be listed";
        } else {
            return ruling;
        }
        String danger = archiveRows >= owedRows
                ? ", so keep every row in the archive, which may hold the only copy of the released rows"
                : ", and the archive has LOST rows (it holds only " + archiveRows + " rows in all, but owes " + owedRows
                        + "), so keep every row on both sides, since each may be the only copy, and put back the archive files that were removed or rewritten";
        return new Judge.Ruling(
                Verdict.REFUSED,
                Code.RELEASED_ROWS_AT_RISK,
                "shard " + shard + " was released, and " + finding + " (" + losses + ")" + danger + ". " + advice);
    }
}
