package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.job.Layout;
import shardproof.ledger.JobState;
import shardproof.rules.PlaceRule;
import shardproof.rules.custody.Obligation;
import shardproof.task.ProbeTask;

/** Confirms that the files which obligations cover are gone. Their job's last listing may have met a disk that was away. */
final class DeletedSources {
    private final Session session;
    private final Map<ProbeTask.FindSourceFile, CompletableFuture<Boolean>> empty = new HashMap<>();

    DeletedSources(Session session) {
        this.session = session;
    }

    /** Those of which a file may be left. */
    CompletableFuture<List<Obligation>> withFilesLeft(List<Obligation> covering) {
        return Futures.each(
                        covering,
                        owed -> isGone(owed).thenApply(gone -> Optional.of(owed).filter(_ -> !gone)))
                .thenApply(left -> left.stream().flatMap(Optional::stream).toList());
    }

    /** A folder that these workers cannot list may still be served by another machine. */
    private CompletableFuture<Boolean> isGone(Obligation owed) {
        JobState owner = session.ledger.find(owed.job());
        if (owner == null || !CoveredTwins.isDeleted(owner, owed)) {
            return CompletableFuture.completedFuture(false);
        }
        String folder = folderOf(requireNonNull(owed.cover()));
        return empty.computeIfAbsent(
                new ProbeTask.FindSourceFile(
                        owner.job(), owed.shard(), folder, new PlaceRule(owner.job(), owner.pins()).of(owed.shard())),
                task -> TaskFailures.ignore(
                        session.run(task).thenApply(found -> found.names().isEmpty()), false));
    }

    /** The deepest that holds all covered files. */
    private static String folderOf(Obligation.Cover cover) {
        return Layout.folderOf(requireNonNull(cover.pages()).stream()
                .flatMap(page -> Stream.of(page.span().first(), page.span().last()))
                .reduce(Strings::commonPrefix)
                .orElseThrow());
    }
}
