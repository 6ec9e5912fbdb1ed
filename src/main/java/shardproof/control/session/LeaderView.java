package shardproof.control.session;

import static java.util.Objects.requireNonNull;
import static shardproof.control.session.Environment.TICKS_PER_SECOND;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import shardproof.job.Layout;
import shardproof.rules.ViewRule;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.task.Result;
import shardproof.task.Signs;
import shardproof.task.Task;
import shardproof.worker.Sight;
import shardproof.workstore.ReadAhead;

/**
 * What the leader itself sees of a job's input. It need not see any of it, and any part may hang. Used only on the
 * leader's loop.
 */
final class LeaderView {
    /** How long the leader may look at a place that it has never seen before it is taken to have no way there. */
    private static final int WALLED_TICKS = 15 * TICKS_PER_SECOND;

    /** How long the leader's own work may stand still, since no other node takes it over. */
    private static final int HUNG_TICKS = 60 * TICKS_PER_SECOND;

    private static final int MOST_QUESTIONS_AT_ONCE = 16;

    final Store store;

    private final Session session;
    private final String archive;
    private final Set<String> roots;
    private final Sight sight;
    private final Turns turns;

    /** By {@link #place}, when the look that is under way began. A mount may hang, so there is one at most. */
    private final Map<String, Long> lookingSince = new HashMap<>();

    /** The top folders of which its last look had a view. */
    private final Set<String> inView = new HashSet<>();

    /** The top folders that have failed its last look, or have hung since. */
    private final Set<String> failing = new HashSet<>();

    private List<String> lacking = List.of();

    interface Question<T> {
        T answer(Runnable onProgress) throws IOException;
    }

    LeaderView(Session session) {
        this.session = session;
        Layout layout = new Layout(session.job);
        archive = layout.archiveRoot();
        roots = Set.copyOf(layout.roots());
        store = session.environment.store().withProfiles(session.job.profiles());
        sight = new Sight(store, layout.roots());
        turns = new Turns(MOST_QUESTIONS_AT_ONCE, session.environment.loop());
    }

    /** Returns a step for each tick, which gives the look the leader's answer once every place has one. */
    Runnable answering(Look look) {
        Map<String, List<String>> signs = Multimaps.asMap(Multimaps.index(look.task.signs(), this::place));
        Map<String, Result.Seen> answers = new HashMap<>();
        Runnable report = () -> {
            if (look.needsLeader() && answers.size() == signs.size()) {
                look.addLeader(Sight.merge(answers.values()));
            }
        };
        return () -> {
            signs.forEach((place, own) -> {
                if (!look.needsLeader() || answers.containsKey(place)) {
                    return;
                }
                Long since = lookingSince.get(place);
                if (since == null) {
                    var _ = look(place, own).thenAccept(seen -> {
                        answers.put(place, seen);
                        report.run();
                    });
                } else if (session.alarms.ticks() - since > WALLED_TICKS
                        && own.stream().noneMatch(session.scheduler.seenByLeader()::contains)) {
                    answers.put(
                            place,
                            new Result.Seen(
                                    Set.of(),
                                    Set.of(),
                                    Maps.toMap(own, sign -> sign + ": does not answer the leader")));
                }
            });
            report.run();
        };
    }

    /** Notes the folders, such as mounts, in which only workers see files. */
    void lacks(List<String> folders) {
        lacking = folders;
    }

    /** Whether the leader should be able to confirm what a worker says of this top folder, even if it cannot just now. */
    boolean isExpected(String root) {
        return (inView.contains(root)
                        || (failing.contains(root)
                                && session.scheduler.seenByLeader().contains(root)))
                && lacking.stream().noneMatch(folder -> folder.startsWith(root));
    }

    /** The result is empty if the leader has no view of the whole top folder, or fails. */
    <T> CompletableFuture<Optional<T>> ask(String root, Question<T> question) {
        return turns.take(() -> {
            if (session.ended() || failing.contains(root) || !isExpected(root)) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            AtomicBoolean moved = new AtomicBoolean();
            CompletableFuture<Optional<T>> answer =
                    TaskFailures.ignore(onOwnThread(() -> Optional.of(answer(question, moved))), Optional.empty());
            return whileMoving(root, answer, moved);
        });
    }

    private static <T> T answer(Question<T> question, AtomicBoolean moved) throws IOException {
        try {
            return question.answer(() -> moved.set(true));
        } catch (UncheckedIOException e) {
            throw requireNonNull(e.getCause());
        }
    }

    private <T> CompletableFuture<Optional<T>> whileMoving(
            String root, CompletableFuture<Optional<T>> answer, AtomicBoolean moved) {
        return CompletableFuture.anyOf(answer, session.alarms.after(HUNG_TICKS)).thenCompose(either -> {
            if (answer.isDone()) {
                return answer;
            }
            if (moved.getAndSet(false)) {
                return whileMoving(root, answer, moved);
            }
            failing.add(root);
            return CompletableFuture.completedFuture(Optional.empty());
        });
    }

    private CompletableFuture<Result.Seen> look(String place, List<String> signs) {
        lookingSince.put(place, session.alarms.ticks());
        return onOwnThread(() -> sight.look(new Task.Look(signs)))
                .whenComplete((seen, failure) -> lookingSince.remove(place))
                .thenApply(seen -> {
                    signs.stream().filter(roots::contains).forEach(root -> note(root, seen));
                    return seen;
                });
    }

    private void note(String root, Result.Seen seen) {
        inView.remove(root);
        failing.remove(root);
        if (ViewRule.hasView(seen, root)) {
            inView.add(root);
            session.scheduler.seenByLeader().add(root);
        } else if (seen.failed().containsKey(root)) {
            failing.add(root);
        }
    }

    /** The archive, a bucket of sources, or the local sources. The leader may reach one of them and not another. */
    private String place(String sign) {
        String path = Signs.path(sign);
        if (path.startsWith(archive)) {
            return archive;
        }
        return Stores.isRemote(path) ? path.substring(0, path.indexOf('/', path.indexOf("//") + 2)) : "";
    }

    /** A virtual thread in a hung mount or a long listing would hold one of the few carriers that also serve requests. */
    private <T> CompletableFuture<T> onOwnThread(Session.Access<T> access) {
        return session.offLoop(() -> {
            if (!Thread.currentThread().isVirtual()) {
                return access.run();
            }
            FutureTask<T> task = new FutureTask<>(access::run);
            Thread.ofPlatform().daemon().name("leader-view").start(task);
            return ReadAhead.await(task);
        });
    }
}
