package shardproof.control.verify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.control.session.Futures;
import shardproof.control.session.Session;
import shardproof.control.session.TaskFailedException;
import shardproof.control.session.TaskFailures;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.Rereading;
import shardproof.task.Result;
import shardproof.task.Task;

/**
 * Reads the released source files that are still there, for {@link Rereading} to hold against their release. The scans
 * are kept ones, unless the reader has changed or a worker was revoked. They also restore lost manifest pages.
 */
record ReleasedFiles(ScanStage sides, int shard, Decision.Source released) {
    /**
     * What the files show.
     *
     * @param whole whether every released page has been made again
     * @param contradiction why the released digest cannot be taken for these files
     * @param doubt why some of them could not be read, so that they may yet contradict it
     */
    record Reading(
            boolean whole,
            @Nullable Refusal contradiction,
            @Nullable Refusal doubt) {}

    CompletableFuture<Reading> read(CompletableFuture<ScanStage.Archive> archive) {
        Session session = sides.session();
        List<Task.Files> left = sides.listing().chunks().get(shard);
        boolean allThere = !left.isEmpty() && sides.listing().digest(shard).equals(released.files());
        return Futures.each(left, files -> scan(session, files)).thenCompose(outcomes -> {
            var scans = new ScanStage.Scans(outcomes.stream()
                    .map(Outcome::scan)
                    .filter(Objects::nonNull)
                    .toList());
            Refusal fault = first(outcomes, Outcome::fault);
            boolean allRead = allThere && scans.all().size() == left.size();
            return otherContent(scans)
                    .thenCombine(
                            allRead ? digest(archive) : completedFuture(Optional.<Digest>empty()),
                            (changed, rows) -> new Reading(
                                    scans.pages().equals(released.pages()),
                                    new Rereading(fault, changed, rows.orElse(null))
                                            .contradiction(
                                                    released,
                                                    session.job.sources().get(shard)),
                                    first(outcomes, Outcome::doubt)));
        });
    }

    /** A chunk that was not scanned has a fault in its files, or else could not be read. */
    private record Outcome(
            Result.@Nullable Scanned scan,
            @Nullable Refusal fault,
            @Nullable Refusal doubt) {
        static Outcome of(Result.Refused refused) {
            if (refused.found() != null) {
                return new Outcome(null, refused.found(), null);
            }
            Refusal unread = refused.refusals().getFirst();
            String reason = "no more released files are printed until they can be read again: " + unread.reason();
            return new Outcome(null, null, new Refusal(unread.code(), reason));
        }
    }

    private static @Nullable Refusal first(List<Outcome> outcomes, Function<Outcome, @Nullable Refusal> part) {
        return outcomes.stream().map(part).filter(Objects::nonNull).findFirst().orElse(null);
    }

    private CompletableFuture<Outcome> scan(Session session, Task.Files files) {
        CompletableFuture<Outcome> outcome = session.scan(files).thenApply(scan -> new Outcome(scan, null, null));
        return outcome.exceptionallyCompose(failure -> TaskFailedException.of(failure) instanceof Result.Refused refused
                ? completedFuture(Outcome.of(refused))
                : sides.failures().watch(outcome));
    }

    /** Names none if the released pages are lost, which stops every deletion by itself. */
    private CompletableFuture<List<String>> otherContent(ScanStage.Scans scans) {
        if (released.pages().containsAll(scans.pages())) {
            return completedFuture(List.of());
        }
        var diff = new Task.Diff(null, released.pages(), scans.written(), shard, Task.Diff.Scope.EACH_KIND);
        return TaskFailures.ignore(sides.session().run(diff).thenApply(Result.Differences::overwrites), List.of());
    }

    private CompletableFuture<Optional<Digest>> digest(CompletableFuture<ScanStage.Archive> archive) {
        return sides.source(shard)
                .thenCompose(source -> archive.thenCompose(read -> sides.compare(shard, source, read)))
                .thenApply(comparison -> Optional.of(comparison.source()));
    }
}
