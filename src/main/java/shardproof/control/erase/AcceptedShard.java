package shardproof.control.erase;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.control.proof.ErasedRows;
import shardproof.control.proof.ScannedArchive;
import shardproof.ledger.JobState;
import shardproof.reconcile.Digest;
import shardproof.reconcile.SourceKeys;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.TopUpRule;
import shardproof.task.SelectedSums;

/** What an acceptance learns beyond its remainder, where that has all rows of its shard. */
record AcceptedShard(ScannedArchive scanned, ErasedRows rows) {
    /** The remainder comes last, with the files that hold it, by which it can be picked once late rows arrive. */
    CompletableFuture<List<Heir>> recordsOf(Heir accepted) {
        JobState job = scanned.job();
        int shard = accepted.shard();
        if (shard >= job.job().shardCount()
                || !accepted.isReadAs(job.terms(), job.context().hashKey())) {
            return completedFuture(List.of(accepted));
        }
        return scanned.rowsOf(shard, SelectedSums.NONE)
                .thenCompose(stored -> !stored.equals(accepted.digest())
                        ? completedFuture(List.of(accepted))
                        : baseOf(accepted)
                                .thenCombine(
                                        scanned.sides().nodeOf(shard, scanned.archive()),
                                        (base, node) -> Stream.concat(
                                                        base.stream(),
                                                        Stream.of(accepted.with(job.home(node.sha256()))))
                                                .toList()));
    }

    /** The accepted rows without those of a top-up that waits for its release, and so needs a base again. */
    private CompletableFuture<Optional<Heir>> baseOf(Heir accepted) {
        Custody custody = scanned.open().custody();
        List<Obligation> open = custody.open(accepted.shard());
        Provable latest = Streams.findLast(custody.heirs().stream()
                        .filter(heir -> heir.shard() == accepted.shard() && TopUpRule.partsOf(heir) != null))
                .filter(heir ->
                        open.stream().noneMatch(owed -> owed.kind() == Obligation.Kind.RELEASE && owed.hasRowsOf(heir)))
                .orElse(null);
        SourceKeys keys = latest == null ? null : requireNonNull(latest.basis()).keys();
        if (latest == null || keys == null) {
            return completedFuture(Optional.empty());
        }
        Digest before = requireNonNull(TopUpRule.partsOf(latest)).base();
        Set<String> of = open.stream()
                .filter(owed -> custody.lineage(owed).stream().anyMatch(record -> before.equals(record.digest())))
                .map(Obligation::id)
                .filter(accepted.of()::contains)
                .collect(Collectors.toSet());
        return rows.withKeys(accepted, keys)
                .thenApply(late -> late.count() == 0 || of.isEmpty()
                        ? Optional.empty()
                        : Optional.of(new Heir(
                                scanned.session().environment.randomId(),
                                accepted.shard(),
                                accepted.terms(),
                                accepted.hashKey(),
                                accepted.digest().minus(late),
                                accepted.reader(),
                                accepted.home(),
                                null,
                                of,
                                accepted.remainder())));
    }
}
