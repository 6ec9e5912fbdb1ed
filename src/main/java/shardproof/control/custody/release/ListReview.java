package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.ledger.VerdictCommand;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.AdviceRule;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Scopes;

/**
 * Voids the standing lists of keys whose advice no longer holds. A list may have been safe only because owed rows lay in
 * another archive, which can go, or move into this one, while none of the list's own files changes. Or it may keep
 * rows for an obligation that an act has ended since.
 *
 * @param before the job as it was when its run began
 */
public record ListReview(Session session, JobState before, String caller) {
    /** Voids those of the shards' lists that have stood since before the run, and completes with whether there were any. */
    public CompletableFuture<Boolean> voidOwn(List<Integer> shards) {
        JobState now = session.state();
        List<Custody> custodies = session.ledger.custodies();
        List<Integer> ended = shards.stream()
                .filter(shard -> AdviceRule.namesEnded(now.shard(shard), custodies))
                .toList();
        return invalidate(now, ended, "the obligation for which it kept rows has ended")
                .thenCompose(done -> voidUnsafe(shards))
                .thenApply(voided -> voided || !ended.isEmpty());
    }

    private CompletableFuture<Boolean> voidUnsafe(List<Integer> shards) {
        JobState now = session.state();
        List<Integer> standing = shards.stream()
                .filter(shard -> mayLackAdvice(now, shard)
                        && now.shard(shard).generation() == before.shard(shard).generation())
                .filter(shard -> before.shard(shard).verdict() == Verdict.MISMATCH)
                .toList();
        if (standing.isEmpty()) {
            return completedFuture(false);
        }
        String archive = now.home(null).folder();
        Owing owing = new Owing(session.ledger);
        // The job's own rows at this archive were judged by the source, whose change would have voided the list.
        List<Obligation> near = owing.open().keySet().stream()
                .filter(owed -> !(owed.job().equals(session.job.name())
                        && owed.home().folder().equals(archive)))
                .filter(owed -> standing.stream().anyMatch(shard -> !Scopes.areDisjoint(session.job, shard, owed)))
                .toList();
        return owing.provedApart(session, near, List.of(archive), _ -> true).thenCompose(proved -> {
            List<Obligation> unsafe =
                    near.stream().filter(owed -> !proved.contains(owed.id())).toList();
            return StaleLists.ofSourcesAt(session, owing.open().keySet(), now, standing)
                    .thenCompose(ofSources -> {
                        List<Integer> stale = Stream.concat(
                                        ofSources.stream(), concerned(now, standing, unsafe).stream())
                                .distinct()
                                .toList();
                        return invalidate(now, stale, "rows that an archive owes are no longer proved elsewhere")
                                .thenApply(done -> !stale.isEmpty());
                    });
        });
    }

    /** Voids other jobs' lists for this archive, if the run has found owed rows in it that they did not know of. */
    public CompletableFuture<?> voidOthers() {
        JobState now = session.state();
        Home archive = now.home(null);
        List<Obligation> here = now.custody().open().stream()
                .filter(owed -> owed.home().folder().equals(archive.folder()))
                .toList();
        List<Obligation> moved =
                here.stream().filter(owed -> !wasAt(owed, archive.folder())).toList();
        return Futures.each(session.ledger.others(session.job.name()), other -> {
            List<Integer> stale = other.job().shards().stream()
                    .filter(shard -> StaleLists.listsArchiveRows(other.shard(shard)))
                    // A run that a new leader has taken up does not know what moved. A list without advice is stale in
                    // any case.
                    .filter(shard -> !concerned(other, List.of(shard), mayLackAdvice(other, shard) ? here : moved)
                            .isEmpty())
                    .toList();
            String cause = "the job " + session.job.name() + " has found rows that it owes on one of these sides";
            return (stale.isEmpty()
                            ? Futures.done()
                            : Owing.overlapping(session, archive.folder(), List.of(List.of(other.home(null))))
                                    .thenCompose(
                                            folders -> invalidate(other, folders.isEmpty() ? List.of() : stale, cause)))
                    .thenCompose(done -> StaleLists.ofSourcesAt(
                            session, here, other, other.job().shards()))
                    .thenCompose(ofSources -> invalidate(other, ofSources, cause));
        });
    }

    private boolean wasAt(Obligation owed, String folder) {
        Obligation then = before.custody().find(owed.id());
        return then == null || then.home().folder().equals(folder);
    }

    private static boolean mayLackAdvice(JobState job, int shard) {
        return StaleLists.listsArchiveRows(job.shard(shard))
                && !requireNonNull(job.shard(shard).decision()).keepsRows();
    }

    private static List<Integer> concerned(JobState job, List<Integer> shards, List<Obligation> obligations) {
        return shards.stream()
                .filter(shard -> obligations.stream().anyMatch(owed -> !Scopes.areDisjoint(job.job(), shard, owed)))
                .toList();
    }

    private CompletableFuture<Void> invalidate(JobState job, List<Integer> shards, String cause) {
        return shards.isEmpty()
                ? Futures.done()
                : session.commit(new VerdictCommand.Invalidate(
                        job.job().name(), shards, cause, session.environment.stamp(caller)));
    }
}
