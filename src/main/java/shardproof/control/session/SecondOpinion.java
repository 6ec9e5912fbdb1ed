package shardproof.control.session;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.schedule.Placement;
import shardproof.task.Result;

/**
 * Has another worker repeat a task that found a listed file gone or changed. That voids verdicts, and it is also all that
 * a worker sees whose endpoint has turned to another store since it was admitted.
 */
public final class SecondOpinion {
    private final Session session;
    private final ViewCheck views;

    public SecondOpinion(Session session, ViewCheck views) {
        this.session = session;
        this.views = views;
    }

    CompletableFuture<Result> run(Function<Placement, CompletableFuture<Result>> submit) {
        Placement placement = Placement.anywhere();
        CompletableFuture<Result> first = submit.apply(placement);
        return first.exceptionally(TaskFailedException::of)
                .thenCompose(result -> !missesAFile(result)
                        ? first
                        : views.compare().thenCompose(compared -> again(submit, placement.finisher(), first)));
    }

    private CompletableFuture<Result> again(
            Function<Placement, CompletableFuture<Result>> submit, String worker, CompletableFuture<Result> first) {
        if (views.suspects(worker)) {
            return run(submit);
        }
        Placement other = Placement.notOn(worker);
        if (!session.scheduler.canPlace(session.job.name(), other)) {
            return first;
        }
        return views.watch(submit.apply(other))
                .exceptionallyCompose(failure -> TaskFailedException.of(failure) instanceof Result.Lost lost
                                && lost.names().isEmpty()
                        ? first
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean missesAFile(Result result) {
        return switch (result) {
            case Result.Refused refused -> anyChanged(refused.refusals());
            case Result.Partial partial -> anyChanged(partial.faults());
            case Result.Expiries expiries -> expiries.absent() != null;
            default -> false;
        };
    }

    private static boolean anyChanged(List<Refusal> faults) {
        return faults.stream().anyMatch(fault -> fault.code() == Code.FILE_CHANGED);
    }
}
