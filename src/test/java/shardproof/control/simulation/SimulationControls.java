package shardproof.control.simulation;

import com.google.common.base.Throwables;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.control.Coordinator;
import shardproof.control.runtime.Environment;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.Procedures;
import shardproof.log.NotLeaderException;
import shardproof.task.Assignment;

/** The control nodes, each with a real {@link Coordinator}, and the network that leads to them. */
final class SimulationControls {
    static final int MOST_LATE_MILLIS = 8000;

    private static final int TICK_MILLIS = 1000 / Environment.TICKS_PER_SECOND;
    private static final int TIMEOUT_MILLIS = 2000;
    private static final int CHECK_TIMEOUT_MILLIS = 20_000;

    /** One message in this many is lost, one late and one repeated; 0 for none. */
    int unreliability;

    private final SimulationEvents events;
    private final SimulationLog log;
    private final SimulationStore store;
    private final Consumer<Assignment> assigned;
    private final List<Node> nodes = new ArrayList<>();

    private final List<Procedures> procedures = new ArrayList<>();

    private record Node(SimulationEvents.Actor actor, SimulationLog.Spell spell, Coordinator coordinator) {}

    /** {@code assigned} is told each task that the rightful leader hands out. */
    SimulationControls(
            SimulationEvents events, SimulationLog log, SimulationStore store, Consumer<Assignment> assigned) {
        this.events = events;
        this.log = log;
        this.store = store;
        this.assigned = assigned;
    }

    /** The old leader runs on for {@code lingerMillis}, and those who have not heard of the new one still call it. */
    void elect(long lingerMillis) {
        if (!nodes.isEmpty()) {
            Node old = nodes.getLast();
            events.after(lingerMillis, () -> {
                old.actor().dead = true;
                nodes.remove(old);
            });
        }
        SimulationEvents.Actor actor = events.new Actor();
        SimulationLog.Spell spell = log.elect(actor);
        Executor loop = actor.thread(events.any(List.of(0, 3, 30)));
        // Each node's clock is off by up to a minute.
        long skewMillis = events.below(60_000);
        Environment environment = new Environment(
                loop,
                step -> actor.after(events.below(events.oneIn(10) ? 300 : 5), step),
                () -> Instant.ofEpochMilli(events.nowMillis() + skewMillis),
                events.split(),
                store,
                SimulationWorkStore.WORK,
                events.oneIn(3) ? 30 : 0);
        Node node = new Node(actor, spell, new Coordinator(environment, spell.ledger, spell, true));
        nodes.add(node);
        procedures.add(environment.procedures());
        tick(node, loop);
    }

    /** Frees the threads of all leaders, once the seed has ended. */
    void end() {
        procedures.forEach(Procedures::abandon);
    }

    void pauseLeader(long millis) {
        nodes.getLast().actor().pause(millis);
    }

    /** Calls back exactly once, unless the caller dies. After a failure the request may still arrive. */
    <R> void call(
            SimulationEvents.Actor from, String caller, Request<R> request, Consumer<R> replied, Runnable failed) {
        boolean[] over = {false};
        Consumer<@Nullable R> end = reply -> {
            if (!over[0]) {
                over[0] = true;
                if (reply == null) {
                    failed.run();
                } else {
                    replied.accept(reply);
                }
            }
        };
        from.after(request instanceof Request.Check ? CHECK_TIMEOUT_MILLIS : TIMEOUT_MILLIS, () -> end.accept(null));
        do {
            Node node = events.any(nodes);
            send(node.actor(), () -> handle(node, caller, request, reply -> send(from, () -> end.accept(reply))));
        } while (unlucky("message repeated"));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A violation is thrown again after the step.
    private <R> void handle(Node node, String caller, Request<R> request, Consumer<@Nullable R> answer) {
        node.coordinator().handle(caller, request).whenComplete((reply, failure) -> {
            if (failure != null) {
                Throwable cause = Futures.cause(failure);
                events.require(
                        cause instanceof NotLeaderException
                                || cause instanceof UnavailableException
                                || cause instanceof BadInputException,
                        "nothing breaks off",
                        "%s",
                        Throwables.getStackTraceAsString(cause));
            }
            if (reply instanceof Reply.Assigned tasks && node.spell().leads()) {
                tasks.tasks().forEach(assigned);
            }
            answer.accept(reply);
        });
    }

    private void send(SimulationEvents.Actor to, Runnable arrival) {
        if (!unlucky("message lost")) {
            to.after(events.below(unlucky("message late") ? MOST_LATE_MILLIS : 10), arrival);
        }
    }

    private boolean unlucky(String how) {
        boolean unlucky = unreliability > 0 && events.oneIn(unreliability);
        if (unlucky) {
            events.note(how, "");
        }
        return unlucky;
    }

    private void tick(Node node, Executor loop) {
        node.actor()
                .after(
                        TICK_MILLIS,
                        () -> loop.execute(() -> {
                            node.coordinator().tick();
                            tick(node, loop);
                        }));
    }
}
