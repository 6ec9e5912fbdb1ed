package shardproof.control.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.ledger.Command;
import shardproof.ledger.Ledger;
import shardproof.log.Log;
import shardproof.log.NotLeaderException;

/** A replicated log that keeps the contract of {@link Log} and no more. Each leader has a ledger of its own. */
final class SimulationLog {
    private final SimulationEvents events;
    private final Simulation.Bug bug;
    private final BiConsumer<Command, Ledger> observer;
    private final List<byte[]> committed = new ArrayList<>();
    private final NavigableMap<Integer, byte[]> snapshots = new TreeMap<>();
    private final List<Spell> followers = new ArrayList<>();
    private Ledger truth = new Ledger();
    private @Nullable Spell leader;

    private record Entry(int version, Command command) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Append(byte[] entry, CompletableFuture<byte[]> reply) {}

    /** The observer gets each entry as it commits, with the ledger after it. */
    SimulationLog(SimulationEvents events, Simulation.Bug bug, BiConsumer<Command, Ledger> observer) {
        this.events = events;
        this.bug = bug;
        this.observer = observer;
    }

    /** A ledger that applies each entry in the step in which it commits. */
    Ledger truth() {
        return truth;
    }

    void takeSnapshot() {
        snapshots.put(committed.size(), snapshot(truth));
    }

    Spell elect(SimulationEvents.Actor node) {
        depose();
        if (bug == Simulation.Bug.ELECTION_LOSES_ENTRIES) {
            loseEntries();
        }
        Ledger ledger = rebuild();
        events.require(Arrays.equals(snapshot(ledger), snapshot(truth)), "replicas agree", "after a restore");
        leader = new Spell(node, ledger);
        return leader;
    }

    /** Some of the leader's entries commit without its learning so. It may go on to follow the next leader. */
    void depose() {
        Spell old = leader;
        leader = null;
        if (old == null) {
            return;
        }
        if (events.oneIn(2)) {
            followers.add(old);
        }
        int survivors = events.below(old.sent.size() + 1);
        for (Append append : old.sent) {
            if (survivors-- > 0) {
                events.note("unknown outcome", "committed");
                commit(append.entry());
            }
            old.refuse(append.reply());
        }
    }

    /** The loss of a majority: the last entries are gone, and a recovery entry follows the rest. */
    void recover() {
        depose();
        loseEntries();
        commit(Ledger.encode(new Command.Recover("simulated", new Command.Stamp("recovery", "then"))));
    }

    private void loseEntries() {
        int kept = Math.max(0, committed.size() - events.below(12));
        committed.subList(kept, committed.size()).clear();
        snapshots.tailMap(kept, false).clear();
        followers.clear();
        truth = rebuild();
    }

    private Ledger rebuild() {
        Ledger ledger = new Ledger();
        Map.Entry<Integer, byte[]> snapshot = snapshots.lastEntry();
        if (snapshot != null) {
            events.note("restored", snapshot.getKey());
            ledger.restore(new ByteArrayInputStream(snapshot.getValue()));
        }
        committed
                .subList(snapshot == null ? 0 : snapshot.getKey(), committed.size())
                .forEach(ledger::apply);
        return ledger;
    }

    private void commit(byte[] entry) {
        Command command = Json.parse(entry, Entry.class).command();
        committed.add(entry);
        truth.apply(entry);
        // The signing key is the one thing that the seed does not choose.
        events.note(
                "committed " + command.getClass().getSimpleName(),
                command instanceof Command.Bootstrap ? "" : new String(entry, UTF_8));
        observer.accept(command, truth);
        followers.removeIf(follower -> follower.node.dead);
        for (Spell follower : followers) {
            if (events.oneIn(20)) {
                byte[] snapshot = snapshot(truth);
                follower.applier.execute(() -> follower.ledger.restore(new ByteArrayInputStream(snapshot)));
            } else {
                follower.applier.execute(() -> follower.ledger.apply(entry));
            }
        }
    }

    private static byte[] snapshot(Ledger ledger) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ledger.snapshot(out);
        return out.toByteArray();
    }

    /** One spell of leadership. */
    final class Spell implements Log {
        final Ledger ledger;

        private final SimulationEvents.Actor node;
        private final Executor applier;
        private final Deque<Append> sent = new ArrayDeque<>();
        private final int mostDelayMillis = events.any(List.of(2, 20, 200));

        private Spell(SimulationEvents.Actor node, Ledger ledger) {
            this.node = node;
            this.ledger = ledger;
            applier = node.thread(mostDelayMillis);
        }

        boolean leads() {
            return equals(leader);
        }

        @Override
        public CompletableFuture<byte[]> append(byte[] entry) {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            if (leads()) {
                sent.add(new Append(bug.alter(Json.parse(entry, Entry.class).command(), truth, entry), reply));
                events.after(events.below(mostDelayMillis), this::commitNext);
            } else {
                refuse(reply);
            }
            return reply;
        }

        @Override
        public CompletableFuture<Void> barrier() {
            CompletableFuture<Void> reply = new CompletableFuture<>();
            events.after(events.below(mostDelayMillis), () -> {
                if (leads() || bug == Simulation.Bug.NO_BARRIER) {
                    applier.execute(() -> reply.complete(null));
                } else {
                    refuse(reply);
                }
            });
            return reply;
        }

        private void commitNext() {
            if (leads()) {
                Append append = sent.remove();
                commit(append.entry());
                applier.execute(() -> append.reply().complete(ledger.apply(append.entry())));
            }
        }

        private void refuse(CompletableFuture<?> reply) {
            applier.execute(() -> reply.completeExceptionally(new NotLeaderException("deposed")));
        }
    }
}
