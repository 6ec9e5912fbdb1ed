package shardproof.control.session;

import static shardproof.control.session.Environment.TICKS_PER_SECOND;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.job.Layout;
import shardproof.rules.ViewRule;
import shardproof.rules.ViewRule.Views;
import shardproof.store.Store;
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

    /** How long tasks for certain workers may all stay unanswered before those workers must show that they still see. */
    private static final int WATCH_TICKS = 10 * TICKS_PER_SECOND;

    /** How long a leader that has never seen the input may look before it is taken to have no way there. */
    private static final int WALLED_TICKS = 15 * TICKS_PER_SECOND;

    private static final int MOST_DISPUTES_AT_ONCE = 32;
    private static final int MOST_KEPT_SIGNS = 16;

    private final Session session;
    private final String job;
    private final List<String> roots;
    private final Store store;
    private final Sight sight;
    private final Deque<Dispute> disputes = new ArrayDeque<>();
    private Set<String> blind = Set.of();

    /** Signs that have given a worker away. Without them, the next look would admit it again. */
    private List<String> telling = List.of();

    /** The workers that were not believed at the last comparison in which they took part. */
    private final Set<String> suspects = new HashSet<>();

    private long exclusions;
    private long leaderAskedAt;
    private Set<String> leaderFound = Set.of();
    private CompletableFuture<Believed> underWay = CompletableFuture.completedFuture(Believed.NOBODY);
    private CompletableFuture<?> leaderLooking = Futures.done();
    private @Nullable Look look;
    private int watched;
    private int quietTicks;

    /** The workers that have answered a comparison and passed it. */
    record Believed(Set<String> workers, boolean leaderAnswered) {
        static final Believed NOBODY = new Believed(Set.of(), false);
    }

    /** That the workers which a comparison has admitted are still believed. */
    public final class Trust {
        private final long exclusionsThen;

        private Trust(long exclusionsThen) {
            this.exclusionsThen = exclusionsThen;
        }

        /** Fails as {@link Result.Lost} if one of them has been set aside since, so that its answers are asked for again. */
        public void require() {
            if (exclusions != exclusionsThen) {
                throw new TaskFailedException(new Result.Lost(List.of()));
            }
        }
    }

    private record Dispute(List<String> signs, CompletableFuture<Believed> outcome) {}

    public ViewCheck(Session session) {
        this.session = session;
        job = session.job.name();
        roots = new Layout(session.job).roots();
        store = session.environment.store().withProfiles(session.job.profiles());
        sight = new Sight(store, roots);
        if (!session.environment.oneProcess()) {
            session.scheduler.requireAdmission();
        }
    }

    /** Compares the views as they are from now on. */
    public CompletableFuture<Trust> compare() {
        CompletableFuture<?> compared = session.environment.oneProcess()
                ? Futures.done()
                : underWay.handle((believed, failure) -> true).thenCompose(idle -> run());
        return compared.thenApply(done -> new Trust(exclusions));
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
        quietTicks = watched > 0 && underWay.isDone() ? quietTicks + 1 : 0;
        if (look != null) {
            askLeader();
        } else if (quietTicks > WATCH_TICKS
                || (underWay.isDone() && session.scheduler.hasTasks(job) && session.scheduler.hasStrangers(job))) {
            var _ = run();
        }
    }

    boolean suspects(String worker) {
        return suspects.contains(worker);
    }

    Store store() {
        return store;
    }

    /** Whether the leader saw a file in this top folder at the last look. */
    boolean leaderSees(String root) {
        return leaderFound.contains(root);
    }

    /** Compares the views of files that two nodes have listed differently. */
    CompletableFuture<Believed> settle(List<String> signs) {
        Dispute dispute = new Dispute(signs, new CompletableFuture<>());
        disputes.add(dispute);
        var _ = run();
        return dispute.outcome();
    }

    /** Waits for a task that no other worker can take over. If its worker hangs, a look sets that aside, which ends the task. */
    <T> CompletableFuture<T> watch(CompletableFuture<T> task) {
        watched++;
        return task.whenComplete((value, failure) -> {
            watched--;
            quietTicks = 0;
        });
    }

    private CompletableFuture<Believed> run() {
        if (!underWay.isDone()) {
            return underWay;
        }
        List<Dispute> taken = Stream.generate(disputes::remove)
                .limit(Math.min(disputes.size(), MOST_DISPUTES_AT_ONCE))
                .toList();
        Set<String> signs = new TreeSet<>(roots);
        signs.addAll(telling);
        taken.forEach(dispute -> signs.addAll(dispute.signs()));
        CompletableFuture<Believed> started = compare(List.copyOf(signs), new ArrayList<>());
        underWay = started;
        var _ = started.whenComplete((believed, failure) -> {
            for (Dispute dispute : taken) {
                var _ = failure == null
                        ? dispute.outcome().complete(believed)
                        : dispute.outcome().completeExceptionally(failure);
            }
            if (!disputes.isEmpty()) {
                var _ = run();
            }
        });
        return started;
    }

    private CompletableFuture<Believed> compare(List<String> signs, List<Views> looks) {
        return look(signs, session.alarms.ticks()).thenCompose(views -> {
            looks.add(views);
            if (session.ended()) {
                throw new CancellationException();
            }
            if (views.workers().isEmpty()) {
                return CompletableFuture.completedFuture(Believed.NOBODY);
            }
            if (views.agree()) {
                return CompletableFuture.completedFuture(admit(views, Map.of()));
            }
            if (looks.size() < MOST_LOOKS) {
                return compare(views.signs(), looks);
            }
            Views judged = looks.get(2);
            return CompletableFuture.completedFuture(admit(judged, ViewRule.blind(looks.get(1), judged, views)));
        });
    }

    private Believed admit(Views views, Map<String, String> causes) {
        blind = causes.keySet();
        telling = causes.isEmpty()
                ? List.of()
                : views.disputed().limit(MOST_KEPT_SIGNS).toList();
        suspects.removeAll(views.workers().keySet());
        suspects.addAll(blind);
        exclusions += session.scheduler.admit(job, views.workers().keySet(), causes);
        return new Believed(
                Sets.difference(views.workers().keySet(), blind),
                views.leader() != null && views.leader().failed().isEmpty());
    }

    /** The leader's mount may hang, so it has one look under way at most. */
    private void askLeader() {
        Look asking = look;
        if (asking == null || !asking.needsLeader()) {
            return;
        }
        if (leaderLooking.isDone()) {
            leaderAskedAt = session.alarms.ticks();
            leaderLooking = session.offLoop(() -> sight.look(asking.task)).thenAccept(seen -> {
                roots.stream()
                        .filter(root -> ViewRule.hasView(seen, root))
                        .forEach(session.scheduler.seenByLeader()::add);
                asking.addLeader(seen);
            });
        } else if (!leaderHasSeen() && session.alarms.ticks() - leaderAskedAt > WALLED_TICKS) {
            asking.addLeader(new Result.Seen(
                    Set.of(),
                    Set.of(),
                    Maps.toMap(asking.task.signs(), sign -> sign + ": does not answer the leader")));
        }
    }

    private boolean leaderHasSeen() {
        return roots.stream().anyMatch(session.scheduler.seenByLeader()::contains);
    }

    private CompletableFuture<Views> look(List<String> signs, long beganAt) {
        if (session.ended()) {
            return CompletableFuture.failedFuture(new CancellationException());
        }
        Look started = new Look(
                session,
                new Task.Look(signs),
                beganAt,
                (views, silent) -> ViewRule.isQuorum(views, silent, suspects, session.scheduler.seenByLeader()));
        look = started;
        started.start();
        askLeader();
        return started.ended().whenComplete((views, failure) -> look = null).thenCompose(views -> {
            if (views.isEmpty()) {
                return look(signs, beganAt);
            }
            Result.Seen leader = views.get().leader();
            leaderFound = leader == null ? Set.of() : leader.found();

            return CompletableFuture.completedFuture(views.get());
        });
    }
}
