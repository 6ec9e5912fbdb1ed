package shardproof.rules.custody;

import com.google.common.base.Joiner;
import java.util.SortedSet;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.rules.ShardState;

/** Keeps an operator from giving up lost rows that the source still has, or rows of tenants that were not named. */
public final class GoneRule {

    private GoneRule() {}

    /** What the report of a lost release adds about the source. It asks no server, so a table may be empty by now. */
    public static String repairAdvice(Job.Source source, ShardState state) {
        boolean files = state.dataFiles() != null && state.dataFiles() > 0;
        return files || source.database() != null || hadTable(state)
                ? ". The source's " + (files && !source.readsDatabase() ? "remaining files" : "database table")
                        + " may still hold the lost rows, so stop deleting the source and restore them from it"
                : "";
    }

    /** Whether a release has compared a database's table, which the kept job need not name. */
    private static boolean hadTable(ShardState state) {
        return state.releases().stream().anyMatch(release -> !release.tables().isEmpty());
    }

    /** The next release would let that source go. */
    public static Refusal sourceRemains(int shard, String rest) {
        return new Refusal(
                Code.RELEASED_ROWS_AT_RISK,
                "the source of shard " + shard + " still has " + rest
                        + ", which may be the last copy of what the archive has lost. Restore the lost rows from it, or give them up with --despite-source");
    }

    /** {@code shards} are the obligation's own, and those that may have its tenants now. */
    public static Refusal spansShards(Obligation owed, SortedSet<Integer> shards) {
        return new Refusal(
                Code.TALLY_NEEDED,
                "the shard rule has changed since " + ObligationText.describe(owed)
                        + ", so its tenants may lie in several shards. If an audit has counted them, name them with --match,"
                        + " or else accept all of those shards with erase --gone --shards "
                        + (shards.getLast() - shards.getFirst() == shards.size() - 1
                                ? shards.getFirst() + "-" + shards.getLast()
                                : Joiner.on(',').join(shards)));
    }
}
