package shardproof.control.verify;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import shardproof.control.scans.ScanStage;
import shardproof.rules.Decision;
import shardproof.rules.Judge;
import shardproof.rules.custody.Proofs;

/** The points at which one round calls custody, in the order of the calls. */
public interface RoundHooks {
    /** Replaces the comparison of each judged shard that has released rows by one of its later rows. */
    void separateLaterRows(Map<Integer, CompletableFuture<ShardComparison>> compared, List<Integer> judged);

    /** Adds to each judged shard's comparison whether the archive holds the rows that it owes. */
    void proveOwedRows(Map<Integer, CompletableFuture<ShardComparison>> compared, List<Integer> judged);

    /**
     * A step that refuses a VERIFIED decision on too little evidence of the stores.
     *
     * @param compared all of which have ended
     */
    Function<Decision, CompletableFuture<Decision>> storeReview(
            Collection<CompletableFuture<ShardComparison>> compared);

    /** Withholds the advice to remove a mismatch's rows if they may be last copies. */
    CompletableFuture<Judge.Ruling> reviewAdvice(
            ShardComparison found, ScanStage.Scans archive, Judge.Ruling ruling, Decision.Offences offences);

    /** What to record with these decisions about owed rows, by shard. */
    Map<Integer, Proofs> proofsOf(List<Decision> decisions);

    /** Shows the archive to the audits, if there are any. */
    void audit();
}
