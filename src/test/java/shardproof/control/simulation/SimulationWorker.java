package shardproof.control.simulation;

import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.manifest.Span;
import shardproof.task.Assignment;
import shardproof.task.JobContext;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.ScanTask;
import shardproof.task.Task;
import shardproof.worker.TaskRunner;
import shardproof.worker.runtime.TaskContext;

/** Speaks a worker's protocol in steps instead of threads, and runs its tasks with the real {@link TaskRunner}. */
final class SimulationWorker {
    private static final int HEARTBEAT_MILLIS = 500;
    private static final int RETRY_MILLIS = 200;
    private static final long HEAP_BYTES = 64 << 20;

    final SimulationEvents.Actor actor;

    /** How long a task may take to start, and again to be reported. */
    int mostTaskMillis = 40;

    /** Whether one of its next tasks hangs, as on a stuck disk, while the worker goes on polling. */
    boolean hangs;

    /** It cuts each scan into at least so many parts, whatever the leader asks for. */
    int leastParts = 1;

    final SimulationMount mount;

    private final SimulationEvents events;
    private final SimulationControls controls;
    private final SimulationStore store;
    private final SimulationScale scale;
    private final String id;
    private final int slots;
    private final Set<String> held = new LinkedHashSet<>();
    private List<String> dropped = List.of();
    private @Nullable TaskContext taskContext;
    private int executing;
    private long sequence;
    private boolean polling;

    /** How many more files it parses before it is told to leave; negative once it has been. */
    private int filesToNotice = Integer.MAX_VALUE;

    SimulationWorker(
            SimulationEvents events, SimulationControls controls, SimulationStore store, SimulationScale scale) {
        this.events = events;
        this.controls = controls;
        this.store = store;
        this.scale = scale;
        mount = new SimulationMount(store);
        actor = events.new Actor();
        id = "worker-" + events.moment();
        slots = 1 + events.below(3);
        poll();
    }

    void kill() {
        actor.dead = true;
        if (taskContext != null) {
            taskContext.clear();
        }
    }

    /** As on SIGTERM, which may come in the middle of a task. */
    void leave() {
        filesToNotice = events.below(3) - 1;
        actor.after(events.below(Simulation.MOST_FAULT_MILLIS / 2), this::kill);
    }

    private boolean isLeaving() {
        return filesToNotice < 0;
    }

    private void poll() {
        if (polling) {
            return;
        }
        polling = true;
        int wanted = isLeaving() ? 0 : Math.max(0, slots - executing);
        Request.Poll poll = new Request.Poll(
                id,
                id,
                JobContext.SOFTWARE,
                ++sequence,
                isLeaving() ? 0 : slots,
                wanted,
                List.copyOf(held),
                Map.of(),
                null);
        controls.call(actor, id, poll, this::take, () -> pollAfter(RETRY_MILLIS));
    }

    private void pollAfter(int millis) {
        polling = false;
        actor.after(millis, this::poll);
    }

    private void take(Reply.Assigned reply) {
        dropped = reply.dropped();
        for (Assignment assignment : reply.tasks()) {
            if (!isLeaving() && held.add(assignment.id())) {
                executing++;
                if (assignment.parts() != null && assignment.parts().from() != null) {
                    events.note("checkpoint handed on", id);
                }
                actor.after(events.below(mostTaskMillis), () -> prepare(assignment));
            }
        }
        pollAfter(executing < slots && !isLeaving() ? 0 : HEARTBEAT_MILLIS);
    }

    private void prepare(Assignment assignment) {
        if (taskContext != null && taskContext.revision().equals(assignment.revision())) {
            execute(assignment, taskContext);
            return;
        }
        Runnable stall = () -> finish(new Report(
                assignment.id(), assignment.job(), assignment.revision(), new Result.Stalled("no context"), 0, 0, 0));
        controls.call(
                actor,
                id,
                new Request.Context(assignment.job()),
                context -> {
                    if (!context.revision().equals(assignment.revision())) {
                        stall.run();
                        return;
                    }
                    if (taskContext != null) {
                        taskContext.clear();
                    }
                    taskContext = new TaskContext(context, mount.store, Path.of("unused"), 1, HEAP_BYTES);
                    taskContext.isLeaving = this::isLeaving;
                    execute(assignment, taskContext);
                },
                stall);
    }

    private void execute(Assignment assignment, TaskContext shop) {
        if (hangs && events.oneIn(4)) {
            hangs = false;
            actor.after(events.below(Simulation.MOST_FAULT_MILLIS), () -> execute(assignment, shop));
            return;
        }
        Task<?> task = scale.shrink(inSmallChunks(assignment.task()));
        Assignment.Parts parts = requireNonNullElse(assignment.parts(), Assignment.Parts.WHOLE);
        Assignment own = new Assignment(
                assignment.id(),
                assignment.job(),
                assignment.revision(),
                task,
                assignment.careful(),
                false,
                assignment.places(),
                null,
                new Assignment.Parts(Math.max(leastParts, parts.count()), parts.from()));
        store.locating = task instanceof ListingTask.Locate;
        Report report = scale.magnify(TaskRunner.run(own, shop, path -> {
            filesToNotice--;
            if (dropped.contains(assignment.id())) {
                throw new CancellationException("nobody waits for this task");
            }
        }));
        store.locating = false;
        Result result = report.result();
        events.note("task " + result.getClass().getSimpleName(), id + " " + assignment.id() + " " + name(assignment));
        noteParts(task, result);
        events.require(!(result instanceof Result.Crashed), "nothing breaks off", "%s", result);
        if (parts.from() != null && result instanceof ScanResult.Scanned) {
            events.note("scan ended from a checkpoint", id);
        }
        if (result instanceof ScanResult.Checkpoint checkpoint && !isLeaving()) {
            handIn(report, () -> {});
            actor.after(events.below(mostTaskMillis), () -> execute(assignment.after(checkpoint), shop));
        } else {
            actor.after(events.below(mostTaskMillis), () -> finish(report));
        }
    }

    private void finish(Report report) {
        executing--;
        handIn(report, () -> held.remove(report.id()));
        poll();
    }

    private void handIn(Report report, Runnable answered) {
        controls.call(
                actor,
                id,
                new Request.Finish(id, List.of(report)),
                done -> answered.run(),
                () -> actor.after(RETRY_MILLIS, () -> handIn(report, answered)));
    }

    private void noteParts(Task<?> task, Result result) {
        if (result instanceof ListingResult.Parts parts && parts.chunks().size() > 1) {
            boolean several = parts.chunks().stream()
                    .anyMatch(files -> files.chunk().span().files() > 1);
            events.note(several ? "chunk split into chunks" : "chunk split into files", id);
        }
        if (task instanceof ListingTask.Split && result instanceof Result.Trouble) {
            events.note("split in trouble", id);
        }
        if (task instanceof ScanTask.Scan scan && scan.base() != null && result instanceof ScanResult.Scanned) {
            events.note("scan inherited", id);
        }
    }

    /** Files this small would make one chunk a side, so the listing is told of chunks that begin at some of them. */
    private Task<?> inSmallChunks(Task<?> any) {
        if (!(any instanceof ListingTask.ListFiles task)) {
            return any;
        }
        // Only a chunk of several files can be cut into parts.
        int filesPerChunk = scale.equals(SimulationScale.TRUE_SIZE) ? 2 : 8;
        List<ListingTask.Known> known = new ArrayList<>(task.known());
        store.paths(task.folder()).stream()
                .filter(path -> events.oneIn(filesPerChunk))
                .forEach(path -> known.add(new ListingTask.Known(new Span("", 1, path, path), false)));
        return new ListingTask.ListFiles(
                task.pass(), task.folder(), task.range(), known, task.keep(), task.bytesSeen());
    }

    private static String name(Assignment assignment) {
        return assignment.task().getClass().getSimpleName();
    }
}
