package shardproof.control.simulation;

import static shardproof.control.simulation.SimulationFiles.JOB;
import static shardproof.control.simulation.SimulationPromises.ENDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.job.Job;
import shardproof.reconcile.Verdict;

/** The clients. They do not wait for each other, keep every certificate, and delete what is released. */
final class SimulationOperators {
    private static final int PATIENCE_MILLIS = 300_000;

    private final SimulationEvents events;
    private final SimulationControls controls;
    private final SimulationFiles files;
    private final SimulationPromises promises;
    private final SimulationEvents.Actor actor;
    private final List<Request.Claim> certificates = new ArrayList<>();
    private final List<Integer> allShards;
    private Job job;

    SimulationOperators(
            SimulationEvents events, SimulationControls controls, SimulationFiles files, SimulationPromises promises) {
        this.events = events;
        this.controls = controls;
        this.files = files;
        this.promises = promises;
        actor = events.new Actor();
        allShards = IntStream.range(0, files.shards).boxed().toList();
        job = files.job();
    }

    void verify(boolean afresh, boolean release) {
        List<Integer> shards = events.oneIn(3) ? List.of(events.any(allShards)) : allShards;
        ask(new Request.Verify(job, null, shards, afresh, release), (caller, started) -> {});
    }

    void cancel() {
        ask(new Request.Cancel(JOB), (caller, done) -> {});
    }

    void read() {
        status(status -> {});
    }

    /** Fetches a certificate, or presents one: perhaps an old one, or another shard's. */
    void check(boolean release) {
        int shard = events.any(allShards);
        Request.Claim claim = new Request.Claim(shard, null, null);
        if (!certificates.isEmpty() && !events.oneIn(3)) {
            claim = events.oneIn(2) ? certificates.getLast() : events.any(certificates);
            claim = events.oneIn(10) ? new Request.Claim(shard, claim.certificate(), null) : claim;
        }
        check(new Request.Check(events.oneIn(2) ? job : null, List.of(claim), release), outcome -> {
            if (outcome.refusal() == null) {
                certificates.add(
                        new Request.Claim(outcome.shard(), outcome.signed().certificate(), null));
            }
        });
    }

    /** Deletes a released source, a file at a time, and perhaps not all of it. */
    void deleteReleased() {
        SimulationPromises.Covered released = promises.released(events.any(allShards));
        status(status -> {
            if (released != null && status.shards().get(released.shard()).released() != null) {
                released.source().stream()
                        .filter(file -> !events.oneIn(4))
                        .forEach(file -> actor.after(events.below(2000), () -> files.delete(file)));
            }
        });
    }

    void editJob() {
        List<Job.Source> sources = new ArrayList<>(job.sources());
        int shard = events.any(allShards);
        int cap = job.offenderCap();
        switch (events.below(4)) {
            case 0 -> cap = events.below(3);
            case 1 -> sources.set(shard, SimulationFiles.source("snapshot-" + events.below(2), null));
            case 2 -> sources.set(shard, SimulationFiles.source(null, files.soundRows(shard) + events.below(4) / 3));
            default -> sources = files.job().sources();
        }
        job = files.job(sources, cap);
        verify(false, false);
    }

    /** Drops the replies and deletions that are still to come. */
    void leave() {
        actor.dead = true;
    }

    /** With no fault left, one run must give every shard the right verdict, and each certificate must pass. */
    void conclude() {
        actor.dead = false;
        Reply.Started started =
                await(end -> ask(new Request.Verify(job, null, allShards, false, false), (_, run) -> end.accept(run)));
        long endMillis = events.nowMillis() + PATIENCE_MILLIS;
        JobStatus status;
        do {
            events.runFor(1000);
            status = await(this::status);
            events.require(events.nowMillis() < endMillis, ENDS, "the run stays at %s", status.progress());
        } while (status.finishedRun() < started.run());
        promises.ended(job, status);

        for (int shard : allShards) {
            Request.Check request = new Request.Check(job, List.of(new Request.Claim(shard, null, null)), false);
            Reply.Outcome outcome = await(end -> check(request, end));
            boolean verified = status.shards().get(shard).verdict() == Verdict.VERIFIED;
            events.require(
                    (outcome.refusal() == null) == verified || promises.beyondRepair(shard), ENDS, "%s", outcome);
        }
    }

    private void status(Consumer<JobStatus> then) {
        ask(new Request.Status(JOB, null, null, true), (caller, status) -> {
            promises.read(caller, status);
            then.accept(status);
        });
    }

    private void check(Request.Check request, Consumer<Reply.Outcome> then) {
        ask(request, (caller, reply) -> {
            promises.checked(caller, request, reply);
            then.accept(reply.outcomes().getFirst());
        });
    }

    private <R> void ask(Request<R> request, BiConsumer<String, R> then) {
        String caller = promises.asked(request);
        events.note("asked " + request.getClass().getSimpleName(), caller);
        controls.call(actor, caller, request, reply -> then.accept(caller, reply), () -> {});
    }

    private <R> R await(Consumer<Consumer<R>> start) {
        List<R> replies = new ArrayList<>();
        start.accept(replies::add);
        events.require(events.runUntil(() -> !replies.isEmpty(), PATIENCE_MILLIS), ENDS, "no reply came");
        return Objects.requireNonNull(replies.getFirst());
    }
}
