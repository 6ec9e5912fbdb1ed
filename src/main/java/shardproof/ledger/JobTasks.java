package shardproof.ledger;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import shardproof.common.Sha256;
import shardproof.common.Spilled;
import shardproof.rules.Release;
import shardproof.rules.ShardState;

/** A job's finished work: its task boundaries, its results, and the fingerprints of its released files. */
final class JobTasks {
    TaskLog work;
    final Map<String, FingerprintPart> rosters;
    final Map<String, Long> counters;

    JobTasks(JobLedger.Stored stored) {
        work = new TaskLog(new TaskLog.StoredWork(stored.chunks(), stored.results(), stored.work()));
        rosters = new HashMap<>(Objects.requireNonNullElse(stored.rosters(), Map.of()));
        counters = new TreeMap<>(stored.state().counters());
    }

    void countEntry() {
        count("ledgerEntries", 1);
    }

    void apply(TaskCommand any, int shardCount) {
        switch (any) {
            case TaskCommand.Plan _, TaskCommand.Forget _ -> work.apply(any);
            case TaskCommand.RecordResults command -> {
                work.apply(command);
                command.counts().forEach(this::count);
            }
            case TaskCommand.StoreFingerprints command -> {
                Objects.checkIndex(command.shard(), shardCount);
                store(command);
            }
        }
    }

    private void count(String name, long more) {
        counters.merge(name, more, Long::sum);
    }

    void forgetResults() {
        Lists.partition(work.read(all -> List.copyOf(all.results.keySet())), FinishedWork.COMMAND_ITEMS)
                .forEach(some -> work.apply(new TaskCommand.Forget("", some, List.of())));
    }

    private void store(TaskCommand.StoreFingerprints command) {
        rosters.computeIfAbsent(
                command.id(),
                _ -> new FingerprintPart(
                        command.shard(), command.files(), Sha256.hex(command.part()), Spilled.of(command.part())));
    }

    /** Drops the fingerprints of the sources that are gone, or that a listing no longer finds and no release covers. */
    void dropFingerprints(Set<Integer> emptied, Verdicts shards) {
        rosters.values().removeIf(part -> emptied.contains(part.shard()) || !isNeeded(part, shards.get(part.shard())));
    }

    private static boolean isNeeded(FingerprintPart part, ShardState state) {
        Release release = state.release();
        return part.files().equals(state.sourceFiles())
                || (release != null && part.files().equals(release.source().files()));
    }
}
