package shardproof.control.custody.proof;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import shardproof.ledger.JobState;
import shardproof.reconcile.Comparison;
import shardproof.rules.Terms;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Provable;
import shardproof.task.ProofSums;
import shardproof.task.ProofTask;

/** The digests that a round's scans have given some shards of the archive, under the job's own terms. */
final class ScannedSums {
    private final Terms terms;
    private final String hashKey;
    private final ProofTask.Pick pick;
    private final ProofSums sums;

    ScannedSums(JobState job, Readings readings, Map<Integer, Comparison> compared) {
        terms = job.terms();
        hashKey = job.context().hashKey();
        pick = new ProofTask.Pick(readings.scanned(terms, hashKey), null);
        sums = new ProofSums(
                Map.copyOf(Maps.transformValues(compared, Comparison::archive)),
                Set.copyOf(Maps.filterValues(compared, each -> each.misplacedRows() > 0)
                        .keySet()),
                List.of());
    }

    /** Whether the record's rows are exactly those of its shard. */
    boolean gives(Provable record) {
        return sums.rows().containsKey(record.shard())
                && !sums.misplaced().contains(record.shard())
                && ProofRule.gives(record, terms, hashKey, sums.rowsOf(record.shard()));
    }

    /** The shards in which a row contradicts its file's path. */
    Set<Integer> misplaced() {
        return sums.misplaced();
    }

    long count(int shard) {
        return sums.rowsOf(shard).count();
    }

    Map<ProofTask.Pick, ProofSums> sums() {
        return Map.of(pick, sums);
    }
}
