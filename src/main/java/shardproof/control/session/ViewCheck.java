package shardproof.control.session;

import static shardproof.control.session.Environment.TICKS_PER_SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.job.Layout;
import shardproof.rules.ViewRule;
import shardproof.rules.ViewRule.Views;
import shardproof.task.Assignment;
import shardproof.task.Result;
import shardproof.task.Task;
import shardproof.worker.Sight;

/**
 * Has every worker and the leader look at a job's input, and admits to the job's tasks only the workers that the {@link
 * ViewRule} believes. That is done for each new worker, and before each listing, since a mount or an endpoint can fail at any time.
 */
public final class ViewCheck {
    /** One look finds the mounts, and the rule needs three more if the views differ. */
    private static final int MOST_LOOKS = 4;

    /** How long a node may lag behind the first answers, so that one hung mount stops nobody else. */
    private static final int PATIENCE_TICKS = 5 * TICKS_PER_SECOND;

    private final Session session;
    private final String job;
    private final List<String> roots;
    private final Sight sight;
    private Set<String> blind = Set.of();
    private CompletableFuture<Void> underWay = Futures.done();
    private CompletableFuture<?> leaderLooking = Futures.done();

    public ViewCheck(Session session) {
        this.session = session;
        job = session.job.name();
        roots = new Layout(session.job).roots();
        sight = new Sight(session.environment.store().withProfiles(session.job.profiles()), roots);
        if (!session.environment.oneProcess()) {
            session.scheduler.requireAdmission();
        }
    }

    public CompletableFuture<Void> beforeListing() {
        return session.environment.oneProcess() ? Futures.done() : run();
    }

    /** Compares the views again, as after a refused listing. It completes with whether that has cost a worker its place. */
    public CompletableFuture<Boolean> excludesAnother() {
        if (session.environment.oneProcess()) {
            return CompletableFuture.completedFuture(false);
        }
        Set<String> before = blind;
        return run().thenApply(compared -> !before.containsAll(blind));
    }

    public void tick() {
        if (underWay.isDone() && session.scheduler.hasTasks(job) && session.scheduler.hasStrangers(job)) {
            var _ = run();
        }
    }

    private CompletableFuture<Void> run() {
        if (underWay.isDone()) {
            underWay = compare(roots, new ArrayList<>());
        }
        return underWay;
    }

    private CompletableFuture<Void> compare(List<String> signs, List<Views> looks) {
        return look(signs).thenCompose(views -> {
            looks.add(views);
            if (session.ended()) {
                throw new CancellationException();
            }
            if (views.workers().isEmpty()) {
                return Futures.done();
            }
            if (views.agree()) {
                admit(views, Map.of());
            } else if (looks.size() == MOST_LOOKS) {
                Views judged = looks.get(2);
                admit(judged, ViewRule.blind(looks.get(1), judged, views));
            } else {
                return compare(views.signs(), looks);
            }
            return Futures.done();
        });
    }

    private void admit(Views views, Map<String, String> causes) {
        blind = causes.keySet();
        session.scheduler.admit(job, views.workers().keySet(), causes);
    }

    private CompletableFuture<Views> look(List<String> signs) {
        if (session.ended()) {
            return CompletableFuture.failedFuture(new CancellationException());
        }
        Task.Look task = new Task.Look(signs);
        Map<String, CompletableFuture<Result>> asked = session.scheduler.askEach(
                job, () -> new Assignment(session.environment.randomId(), job, session.revision, task, false));
        if (asked.isEmpty()) {
            return CompletableFuture.completedFuture(new Views(signs, Map.of(), null));
        }
        Answers answers = new Answers(signs);
        List<CompletableFuture<?>> all = new ArrayList<>();
        asked.forEach((worker, answer) ->
                all.add(TaskFailures.succeeds(answer.thenAccept(seen -> answers.add(worker, (Result.Seen) seen)))));
        CompletableFuture<?> workersEnded = Futures.each(all, each -> each.thenRun(() -> {}));
        if (leaderLooking.isDone()) {
            leaderLooking = session.offLoop(() -> sight.look(task)).thenAccept(answers::addLeader);
        }
        CompletableFuture<?> leader = leaderLooking;
        return CompletableFuture.anyOf(
                        workersEnded.thenCompose(
                                ended -> answers.workers.isEmpty() ? Futures.done() : leader.thenRun(() -> {})),
                        answers.enough.thenCompose(enough -> session.alarms.after(PATIENCE_TICKS)))
                .thenApply(ended -> new Views(signs, new TreeMap<>(answers.workers), answers.leader));
    }

    /** The answers to one look, as they come in. */
    private static final class Answers {
        final Map<String, Result.Seen> workers = new TreeMap<>();
        final CompletableFuture<Void> enough = new CompletableFuture<>();
        Result.@Nullable Seen leader;

        private final List<String> signs;

        Answers(List<String> signs) {
            this.signs = signs;
        }

        void add(String worker, Result.Seen seen) {
            workers.put(worker, seen);
            // One worker's word that it sees nothing is no reason to stop waiting for the others.
            if (workers.size() > 1
                    || leader != null
                    || signs.stream()
                            .allMatch(sign ->
                                    seen.found().contains(sign) || seen.failed().containsKey(sign))) {
                enough.complete(null);
            }
        }

        void addLeader(Result.Seen seen) {
            leader = seen;
            if (!workers.isEmpty()) {
                enough.complete(null);
            }
        }
    }
}
