package shardproof.control.session;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.schedule.Placement;
import shardproof.task.Result;

/**
 * Has another worker repeat a task that found a listed file gone or changed. That voids verdicts, and it is also all that
 * a worker sees whose endpoint has turned to another store since it was admitted. Two workers are also asked when the archive expires.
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
        return first.exceptionally(TaskFailedException::of).thenCompose(result -> {
            if (missesAFile(result)) {
                return views.compare()
                        .thenCompose(compared -> views.suspects(placement.finisher())
                                ? run(submit)
                                : again(submit, placement.finisher(), first));
            }
            return result instanceof Result.Expiries expiries
                    ? again(submit, placement.finisher(), first)
                            .thenApply(second -> earliest(expiries, (Result.Expiries) second))
                    : first;
        });
    }

    /** Ends as {@code first} did if there is no other worker. */
    private CompletableFuture<Result> again(
            Function<Placement, CompletableFuture<Result>> submit, String worker, CompletableFuture<Result> first) {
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

    /** A replica can have the same files, and none of the rules that will delete the original's. */
    private static Result earliest(Result.Expiries first, Result.Expiries second) {
        if (second.absent() != null) {
            throw new TaskFailedException(Result.Refused.of(new Refusal(
                    Code.STORE_UNAVAILABLE,
                    second.absent() + ": one worker finds this file, and another does not; check their endpoints")));
        }
        Map<Integer, Result.Expiring> both = new TreeMap<>(first.first());
        second.first()
                .forEach((shard, file) ->
                        both.merge(shard, file, BinaryOperator.minBy(Comparator.comparing(Result.Expiring::at))));
        return new Result.Expiries(both, null);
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
