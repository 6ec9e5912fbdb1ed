package shardproof.control.simulation;

import static shardproof.control.simulation.SimulationWorkStore.EVIDENCE;
import static shardproof.control.simulation.SimulationWorkStore.SCRATCH;
import static shardproof.control.simulation.SimulationWorkStore.WORK;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.ledger.Command;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.ledger.ListingCommand;
import shardproof.ledger.TaskCommand;
import shardproof.ledger.VerdictCommand;
import shardproof.rules.Decision;
import shardproof.store.ExpiredCredentialsException;
import shardproof.store.StoreAccessException;
import shardproof.store.StoreDownException;

/**
 * One seed's run of the real ledger, coordinator, scheduler and tasks: a time of faults, a calm, and a last
 * verification. Each seed turns on its own half of the faults, since all of them at once let little be decided. Under a
 * negative seed the files {@linkplain SimulationScale look large}.
 */
final class Simulation {
    static final int MOST_FAULT_MILLIS = 10_000;

    /** From this seed on, sound shards are released and deleted, and only the leader and the work store fail. */
    static final long FIRST_DELETING_SEED = 1_000_000_000;

    /** From this seed to that one, workers are also spot machines, and the input has outages that no run may end of. */
    static final long FIRST_FLEET_SEED = 500_000_000;

    private static final String OUTAGE = "an outage of the input";
    private static final int LONG_OUTAGE_MILLIS = 700_000;
    private static final int FAULTY_MILLIS = 30_000;
    private static final int PATIENCE_MILLIS = 300_000;

    private final SimulationEvents events;
    private final SimulationScale scale;
    private final SimulationStore store = new SimulationStore();
    private final SimulationWorkStore work;
    private final SimulationFiles files;
    private final SimulationPromises promises;
    private final SimulationLog log;
    private final SimulationControls controls;
    private final SimulationOperators operators;
    private final List<SimulationWorker> workers = new ArrayList<>();
    private final boolean deleting;
    private final boolean fleet;
    private @Nullable StoreAccessException outage;
    private boolean faulty = true;
    private boolean changeOnAccess;
    private SimulationStore.@Nullable Access failingAccess;

    /** {@code trace} is a hash of all that happened. */
    record Outcome(String trace, Map<String, Long> counts) {}

    /** Defects planted around the coordinator, to show that the invariants notice them. */
    enum Bug {
        NONE,
        NO_BARRIER,
        ELECTION_LOSES_ENTRIES,
        NO_GENERATION_CHECK,
        CHANGES_NOT_RECORDED,
        LATER_CHANGES_NOT_RECORDED,
        STALE_LISTINGS,
        RESULTS_FORGOTTEN,
        ROSTERS_FORGOTTEN;

        byte[] alter(Command any, Ledger ledger, byte[] entry) {
            return switch (any) {
                case VerdictCommand.Decide decide
                when this == NO_GENERATION_CHECK ->
                    Ledger.encode(new VerdictCommand.Decide(
                            decide.job(),
                            decide.decisions().stream()
                                    .map(decision -> current(decision, ledger.state(decide.job())))
                                    .toList(),
                            decide.stamp(),
                            null,
                            decide.obligations(),
                            decide.proofs()));
                case ListingCommand.Observe observe
                when this == CHANGES_NOT_RECORDED
                        || (this == LATER_CHANGES_NOT_RECORDED
                                && !ledger.state(observe.job()).standing().isEmpty()) ->
                    Ledger.encode(new TaskCommand.Plan(observe.job(), List.of(), List.of()));
                case TaskCommand.Plan plan
                when this == RESULTS_FORGOTTEN ->
                    Ledger.encode(new TaskCommand.Forget(
                            plan.job(), List.copyOf(ledger.results(plan.job()).keySet()), List.of()));
                case ListingCommand.Observe observe
                when this == ROSTERS_FORGOTTEN ->
                    Ledger.encode(new ListingCommand.Observe(
                            observe.job(),
                            observe.revision(),
                            observe.archive(),
                            observe.sources(),
                            observe.dataFiles(),
                            observe.causes(),
                            released(ledger.state(observe.job())),
                            observe.live(),
                            observe.strays(),
                            observe.stamp(),
                            observe.shards(),
                            observe.left(),
                            observe.outgrown()));
                default -> entry;
            };
        }

        /** A shard whose roster is dropped any earlier is hardly ever released, and so has nothing to lose. */
        private static Set<Integer> released(JobState state) {
            return state.job().shards().stream()
                    .filter(shard -> state.shard(shard).release() != null)
                    .collect(Collectors.toCollection(TreeSet::new));
        }

        private static Decision current(Decision old, JobState state) {
            long generation = state.shard(old.shard()).generation();
            return new Decision(
                    old.shard(),
                    generation,
                    old.verdict(),
                    old.code(),
                    old.reason(),
                    old.basis(),
                    old.offences(),
                    old.statement(),
                    old.reader());
        }
    }

    private Simulation(long seed, Bug bug, Consumer<String> listener) {
        events = new SimulationEvents(seed, listener);
        deleting = seed >= FIRST_DELETING_SEED;
        fleet = seed >= FIRST_FLEET_SEED && !deleting;
        scale = seed < 0 || (fleet && seed % 2 == 0) ? SimulationScale.large(events) : SimulationScale.TRUE_SIZE;
        work = new SimulationWorkStore(events, store);
        files = new SimulationFiles(events, store, 1 + events.below(3));
        promises = new SimulationPromises(events, files, work);
        log = new SimulationLog(events, bug, (command, state) -> {
            promises.committed(command, state);
            if (fleet) {
                requireNoEndByOutage(command);
            }
        });
        controls = new SimulationControls(events, log, store, promises::assigned);
        operators = new SimulationOperators(events, controls, files, promises);
        store.hook = this::onAccess;
        store.staleListings = bug == Bug.STALE_LISTINGS;
    }

    /** Throws an {@link AssertionError} that names the first invariant to break. */
    static Outcome run(long seed, Bug bug, Consumer<String> listener) {
        Simulation simulation = new Simulation(seed, bug, listener);
        return simulation.play(simulation::run);
    }

    /** Goes on past every other violation, and leaves out the calm, in which a planted bug may let no run end. */
    static Outcome runFaultsEnforcing(String invariant, long seed, Bug bug) {
        Simulation simulation = new Simulation(seed, bug, line -> {});
        simulation.events.enforced = invariant::equals;
        return simulation.play(() -> {
            simulation.runFaults();
            return new Outcome(simulation.events.trace(), simulation.events.counts);
        });
    }

    /** A virtual thread hands over to the leader's procedures without waiting for the operating system. */
    private Outcome play(Supplier<Outcome> steps) {
        Supplier<Outcome> whole = () -> {
            try {
                return steps.get();
            } finally {
                workers.forEach(SimulationWorker::kill);
                controls.end();
            }
        };
        var played = new FutureTask<>(whole::get);
        Thread.startVirtualThread(played);
        try {
            return Uninterruptibles.getUninterruptibly(played);
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw new IllegalStateException(e);
        }
    }

    private void runFaults() {
        controls.elect(0);
        for (int count = events.below(3); count >= 0; count--) {
            workers.add(newWorker());
        }
        for (int count = deleting ? 0 : events.below(3); count > 0; count--) {
            var _ = files.change();
        }
        operators.verify(false, false);
        startOperators();
        if (deleting) {
            startFaultsOfDeletions();
        } else {
            startFaults();
        }
        if (fleet) {
            startFaultsOfFleets();
        }
        events.runFor(FAULTY_MILLIS);
    }

    private SimulationWorker newWorker() {
        var worker = new SimulationWorker(events, controls, store, scale);
        worker.leastParts = fleet ? events.any(List.of(1, 2, 100)) : 1;
        return worker;
    }

    private void startFaultsOfFleets() {
        repeat(
                "worker leaves",
                2000,
                () -> workers.set(events.below(workers.size()), newWorker()).leave());
        perhaps("outage", 10_000, () -> during(MOST_FAULT_MILLIS / 2, down -> outage = down ? newOutage() : null));
    }

    private StoreAccessException newOutage() {
        return events.oneIn(2) ? new StoreDownException(OUTAGE) : new ExpiredCredentialsException(OUTAGE);
    }

    /** It lasts longer than anything but a run waits, and the leader dies in the middle of it. */
    private void runLongOutage() {
        outage = newOutage();
        operators.verify(true, false);
        events.runFor(LONG_OUTAGE_MILLIS / 20);
        boolean waited = !idle();
        controls.elect(0);
        events.runFor(LONG_OUTAGE_MILLIS);
        if (waited && !idle()) {
            events.note("run outlasted a long outage", "");
        }
        outage = null;
    }

    private void requireNoEndByOutage(Command command) {
        // A release must follow its request closely, so it does not wait.
        boolean ends = command instanceof VerdictCommand.Decide
                || (command instanceof Command.Finish && !command.toString().contains("no shard is released"));
        events.require(!ends || !command.toString().contains(OUTAGE), "an outage ends no run", "%s", command);
    }

    private Outcome run() {
        runFaults();

        faulty = false;
        controls.unreliability = 0;
        operators.leave();
        events.runFor(MOST_FAULT_MILLIS);
        // A slow worker's last task, and then a late copy of its report, may still be under way.
        events.runFor(MOST_FAULT_MILLIS + SimulationControls.MOST_LATE_MILLIS);
        if (fleet && events.oneIn(8)) {
            runLongOutage();
        }
        events.require(events.runUntil(this::idle, PATIENCE_MILLIS), SimulationPromises.ENDS, "a run never ends");
        operators.conclude();
        return new Outcome(events.trace(), events.counts);
    }

    private boolean idle() {
        JobState state = log.truth().find(SimulationFiles.JOB);
        return state == null || state.runs().isEmpty();
    }

    private void startOperators() {
        repeat("verify", 4000, () -> operators.verify(false, false));
        repeat("read", 700, operators::read);
        repeat("check", 2500, () -> operators.check(false));
        if (deleting || events.oneIn(2)) {
            repeat("release", 5000, () -> operators.check(true));
            repeat("delete", 5000, operators::deleteReleased);
            perhaps("export again", 15_000, () -> files.exportAgain(events.below(files.shards)));
            perhaps("export a released shard again", 4000, () -> ifReleased(files::exportAgain));
            perhaps("wipe after a release", 4000, () -> ifReleased(shard -> work.wipe(WORK)));
            perhaps("verify and release", 8000, () -> operators.verify(false, true));
        }
        perhaps("verify afresh", 15_000, () -> operators.verify(true, false));
        perhaps("edit job", 15_000, operators::editJob);
        perhaps("cancel", 10_000, operators::cancel);
    }

    private void startFaultsOfDeletions() {
        repeat("wipe after a release", 3000, () -> ifReleased(shard -> work.wipe(WORK)));
        repeat("snapshot", 5000, log::takeSnapshot);
        perhaps("leader dies", 8000, () -> controls.elect(0));
    }

    private void startFaults() {
        controls.unreliability = events.any(List.of(0, 200, 40, 12));
        changeOnAccess = events.oneIn(3);
        if (events.oneIn(4)) {
            store.misread = file -> faulty && events.oneIn(6) ? files.misread(file) : null;
        }
        perhaps("change a file", 6000, this::changeFile);
        perhaps("input down", 20_000, () -> {
            SimulationStore.Access access = events.oneIn(2) ? SimulationStore.Access.LIST : SimulationStore.Access.READ;
            during(3000, down -> failingAccess = down ? access : null);
            if (events.oneIn(3)) {
                operators.verify(true, false);
            }
        });

        repeat("snapshot", 5000, log::takeSnapshot);
        perhaps("leader dies", 8000, () -> controls.elect(0));
        perhaps("leader cut off", 8000, () -> controls.elect(events.below(MOST_FAULT_MILLIS)));
        perhaps("leader paused", 12_000, () -> {
            controls.pauseLeader(events.below(MOST_FAULT_MILLIS / 2));
            if (events.oneIn(2)) {
                controls.elect(events.below(MOST_FAULT_MILLIS));
            }
        });
        perhaps("recovery", 30_000, () -> {
            log.recover();
            controls.elect(0);
        });

        perhaps("worker dies", 6000, () -> {
            int index = events.below(workers.size());
            workers.set(index, newWorker()).kill();
        });
        perhaps("worker paused", 8000, () -> events.any(workers).actor.pause(events.below(MOST_FAULT_MILLIS)));
        perhaps("task hangs", 3000, () -> events.any(workers).hangs = true);
        perhaps("worker slow", 10_000, () -> {
            SimulationWorker worker = events.any(workers);
            during(MOST_FAULT_MILLIS, slow -> worker.mostTaskMillis = slow ? MOST_FAULT_MILLIS / 2 : 40);
        });

        perhaps("mount lost", 10_000, () -> {
            SimulationMount mount = events.any(workers).mount;
            during(MOST_FAULT_MILLIS / 2, lost -> mount.lost = lost);
        });
        List<String> areas = events.oneIn(2) ? List.of(SCRATCH) : List.of(SCRATCH, EVIDENCE, WORK);
        perhaps("object lost", 2000, () -> work.lose(events.any(areas)));
        perhaps("object damaged", 2000, () -> work.damage(events.any(areas)));
        perhaps("work store wiped", 15_000, () -> work.wipe(events.any(areas)));
        perhaps("work store full", 15_000, () -> during(4000, full -> work.full = full));
    }

    /** Few shards are released at any moment, so what matters only then is aimed at them. */
    private void ifReleased(IntConsumer action) {
        int shard = events.below(files.shards);
        if (promises.released(shard) != null) {
            action.accept(shard);
        }
    }

    private void changeFile() {
        Runnable undo = files.change();
        if (!events.oneIn(4)) {
            events.after(events.below(events.any(List.of(200, 4000))), undo);
        }
    }

    private void onAccess(SimulationStore.Access access, String path) throws IOException {
        if (path.startsWith(WORK)) {
            work.on(access, path);
            if (access == SimulationStore.Access.DELETE && path.startsWith(SimulationWorkStore.EVIDENCE)) {
                promises.evidenceDeleted(path);
            } else if (access == SimulationStore.Access.DELETE) {
                promises.swept(SimulationWorkStore.name(path));
            }
            return;
        }
        events.require(
                access == SimulationStore.Access.LIST || access == SimulationStore.Access.READ,
                "input is only read",
                "%s",
                path);
        if (outage != null && !store.locating) {
            throw outage;
        }
        if (faulty && changeOnAccess && events.oneIn(access == SimulationStore.Access.READ ? 20 : 300)) {
            events.note("change during " + access, path);
            changeFile();
        }
        if (access == failingAccess && events.oneIn(4)) {
            throw new IOException(path + ": the store does not answer");
        }
    }

    private void during(int mostMillis, Consumer<Boolean> set) {
        set.accept(true);
        events.after(events.below(mostMillis), () -> set.accept(false));
    }

    private void perhaps(String what, int meanGapMillis, Runnable action) {
        if (events.oneIn(2)) {
            repeat(what, meanGapMillis * events.any(List.of(1, 1, 3)), action);
        }
    }

    private void repeat(String what, int meanGapMillis, Runnable action) {
        events.after(events.below(2 * meanGapMillis), () -> {
            if (faulty) {
                events.note(what, "");
                action.run();
                repeat(what, meanGapMillis, action);
            }
        });
    }
}
