package shardproof.control;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.api.Caller;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.common.Refusal;
import shardproof.common.Sha256;
import shardproof.control.custody.proof.MapEdits;
import shardproof.control.custody.release.ArchiveMove;
import shardproof.control.runtime.Alarms;
import shardproof.control.runtime.Appender;
import shardproof.control.runtime.Environment;
import shardproof.control.service.HeapBudget;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.job.SubmittedJob;
import shardproof.ledger.Command;
import shardproof.ledger.Entry;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.ledger.Outcome;
import shardproof.ledger.Run;
import shardproof.log.Log;
import shardproof.rules.PlaceRule;
import shardproof.rules.StoreRule;
import shardproof.rules.custody.NamesakeRule;
import shardproof.rules.custody.Obligation;
import shardproof.scan.RowScanner;
import shardproof.store.Place;
import shardproof.task.JobContext;
import shardproof.workstore.EvidenceStore;

/** Brings jobs into the ledger and out of it. All that a client hands in is checked before it is committed. */
record Intake(
        Environment environment,
        Ledger ledger,
        Log log,
        EvidenceStore evidence,
        Alarms alarms,
        AtomicLong pendingBytes) {
    Intake(Environment environment, Ledger ledger, Log log, EvidenceStore evidence, Alarms alarms) {
        this(environment, ledger, log, evidence, alarms, new AtomicLong());
    }

    /** Records the job, and returns the number of its run. */
    CompletableFuture<Long> submit(
            Caller caller, Request.Verify request, @Nullable String name, Function<String, Session> sessions) {
        Outcome earlier = ledger.answerTo(name);
        if (earlier != null) {
            return CompletableFuture.completedFuture(earlier.number());
        }
        Job job = request.job();
        SubmittedJob.check(job);
        Views.requireShards(job, request.shards());
        Run run = new Run(request.shards(), request.afresh(), request.release(), environment.stamp(caller.name()))
                .withClientPlaces(Maps.transformValues(request.places(), Place::name));
        JobState kept = ledger.find(job.name());
        if (kept != null && kept.temporary()) {
            throw new BadInputException("the name " + job.name() + " is in use by an audit");
        }
        if (kept == null) {
            requireNoNamesake(job, request.places());
        }
        String refusal = new HeapBudget(ledger).refusal(job, pendingBytes.get());
        if (refusal != null) {
            throw new BadInputException(refusal);
        }
        return holdingRoomFor(
                job,
                () -> admit(job, request.map())
                        .thenCompose(admitted -> request.moved() || ledger.find(job.name()) == null
                                ? CompletableFuture.completedFuture(admitted)
                                : ArchiveMove.requireVacated(sessions.apply(job.name()), job, request.places())
                                        .thenApply(vacated -> admitted))
                        .thenCompose(admitted -> offLoop(() -> MapEdits.moves(kept, job, request.map(), evidence)))
                        .thenCompose(moves -> {
                            String hashKey = Base64.getEncoder()
                                    .encodeToString(environment.randomBytes(RowScanner.HASH_KEY_BYTES));
                            return appendFor(
                                    caller,
                                    new Command.Submit(
                                            new JobContext(environment.randomId(), job, hashKey), run, moves),
                                    name);
                        }));
    }

    /** The gate refuses it too, but only after all has been read. */
    private void requireNoNamesake(Job job, Map<String, Place> client) {
        List<Obligation> open = NamesakeRule.oneForEachHome(ledger.custodies());
        for (PlaceRule.Folder folder : new PlaceRule(job, Maps.transformValues(client, Place::name)).folders()) {
            Refusal refusal = folder.isArchive()
                    ? null
                    : NamesakeRule.refusal(new StoreRule.Side(folder.path(), folder.places()), open);
            if (refusal != null) {
                throw new BadInputException(refusal.reason());
            }
        }
    }

    /** Counts the job's memory as taken until the ledger has it, so that jobs which come at once cannot share the last room. */
    <T> CompletableFuture<T> holdingRoomFor(Job job, Supplier<CompletableFuture<T>> commit) {
        long bytes = Math.max(0, new HeapBudget(ledger).growth(job));
        CompletableFuture<T> committed = commit.get();
        pendingBytes.addAndGet(bytes);
        return committed.whenComplete((_, _) -> pendingBytes.addAndGet(-bytes));
    }

    CompletableFuture<Void> remove(String job) {
        return removals().remove(job, null, null);
    }

    Removals removals() {
        return new Removals(environment, ledger, log, alarms);
    }

    /** Checks a job against this deployment, and stores its map. */
    CompletableFuture<?> admit(Job job, byte @Nullable [] map) {
        new Layout(job).requireApart(environment.workFolder());
        String refusal =
                environment.oneProcess() ? null : new HeapBudget(ledger).ceilingRefusal(job, pendingBytes.get());
        if (refusal != null) {
            throw new BadInputException(refusal);
        }
        return offLoop(() -> {
            if (map != null && !Sha256.hex(map).equals(job.mapSha256())) {
                throw new BadInputException("the shard map is not the one that the job names");
            }
            return map == null ? new Reply.Done() : keepEvidence(map);
        });
    }

    private Reply.Done keepEvidence(byte[] content) {
        try {
            evidence.put(content);
            return new Reply.Done();
        } catch (IOException e) {
            throw new UnavailableException(String.valueOf(e.getMessage()));
        }
    }

    CompletableFuture<Long> append(Command command) {
        return append(command, null);
    }

    /** Storing a map can take long, and what a caller has given up meanwhile is not recorded. */
    CompletableFuture<Long> appendFor(Caller caller, Command command, @Nullable String name) {
        caller.requireWaiting();
        return append(command, name);
    }

    /** Commits the command unless a request of that {@code name} has taken effect, and returns its number. */
    CompletableFuture<Long> append(Command command, @Nullable String name) {
        return new Appender(environment, log)
                .append(Entry.of(command).answering(name))
                .thenApply(Outcome::number);
    }

    <T> CompletableFuture<T> offLoop(Supplier<T> step) {
        return environment.onLoop(CompletableFuture.supplyAsync(step, environment.readers()));
    }
}
