package shardproof.control.tasks;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import shardproof.control.schedule.WorkerChoice;
import shardproof.job.SideSettings;
import shardproof.rules.StoreRule;
import shardproof.task.Result;
import shardproof.task.Task;

/**
 * Has another worker repeat a look at a folder. One name can lead to two stores, and no answer shows which has given it, so
 * nothing that permits a deletion rests on one worker's view. A second look that nobody takes fails as unavailable.
 *
 * @param isNeeded see {@link StoreRule#needsTwoWorkers(StoreRule.Side, SideSettings)}
 */
public record SecondLook(Session session, String folder, boolean isNeeded) {
    /** At a shard's source or the archive. */
    public static SecondLook at(Session session, int owner) {
        StoreRule rule = ruleOf(session);
        return new SecondLook(
                session, rule.side(owner).folder(), !session.environment.oneProcess() && rule.needsTwoWorkers(owner));
    }

    /** At any job's folder. */
    public static SecondLook at(Session session, StoreRule.Side side, SideSettings settings) {
        return new SecondLook(
                session,
                side.folder(),
                !session.environment.oneProcess() && ruleOf(session).needsTwoWorkers(side, settings));
    }

    /** The same for a step that permits no deletion. */
    public SecondLook waived() {
        return new SecondLook(session, folder, false);
    }

    /** For the task that repeats what {@code first} has seen. */
    public WorkerChoice after(WorkerChoice.Finisher first) {
        return WorkerChoice.otherThan(first, StoreRule.ofOneWorker(folder, first.name()));
    }

    /** Runs a task, and again if its result {@code permits} anything. {@code both} then says what the two results show. */
    public <R extends Result> CompletableFuture<R> run(Task<R> task, Predicate<R> permits, BinaryOperator<R> both) {
        if (!isNeeded) {
            return session.run(task);
        }
        WorkerChoice choice = WorkerChoice.avoiding(Set.of());
        return session.tasks
                .run(task, choice)
                .thenCompose(first -> permits.test(first)
                        ? session.tasks.run(task, after(choice.finisher())).thenApply(next -> both.apply(first, next))
                        : completedFuture(first));
    }

    private static StoreRule ruleOf(Session session) {
        return new StoreRule(session.job, session.places::of);
    }
}
