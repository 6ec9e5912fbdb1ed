package shardproof.control;

import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.certificate.BadEvidenceException;
import shardproof.common.BadInputException;
import shardproof.common.Sha256;
import shardproof.control.release.MapEdits;
import shardproof.control.service.EvidenceRemoval;
import shardproof.control.service.JobExport;
import shardproof.control.service.ScratchRemoval;
import shardproof.control.session.Alarms;
import shardproof.control.session.Environment;
import shardproof.control.session.Futures;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.ledger.Command;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.ledger.Run;
import shardproof.log.Log;
import shardproof.scan.RowScanner;
import shardproof.task.JobContext;
import shardproof.workstore.EvidenceStore;

/** Brings jobs into the ledger and out of it. All that a client hands in is checked before it is committed. */
record Intake(Environment environment, Ledger ledger, Log log, EvidenceStore evidence, Alarms alarms) {
    /** Time for workers to hear that a removed job's tasks are dropped, so that they write no more scratch. */
    private static final int DROP_TICKS = 3 * Environment.TICKS_PER_SECOND;

    /** Records the job, and returns the number of its run. */
    CompletableFuture<Long> submit(String caller, Request.Verify request) {
        Job job = request.job();
        Views.requireShards(job, request.shards());
        Run run = new Run(request.shards(), request.afresh(), request.release(), environment.stamp(caller));
        JobState kept = ledger.find(job.name());
        if (kept != null && kept.temporary()) {
            throw new BadInputException("the name " + job.name() + " is in use by an audit");
        }
        return admit(job, request.map())
                .thenCompose(admitted -> offLoop(() -> MapEdits.moves(kept, job, request.map(), evidence)))
                .thenCompose(moves -> {
                    String hashKey =
                            Base64.getEncoder().encodeToString(environment.randomBytes(RowScanner.HASH_KEY_BYTES));
                    return append(new Command.Submit(new JobContext(environment.randomId(), job, hashKey), run, moves));
                });
    }

    /** The export's own id is not used: an id names a folder of the work store that will be emptied. */
    CompletableFuture<Reply.Imported> restore(String caller, byte[] secret) {
        return offLoop(() -> verified(secret)).thenCompose(export -> {
            Job job = export.job();
            JobState before = ledger.find(job.name());
            var context = new JobContext(
                    environment.randomId(),
                    job,
                    export.context().hashKey(),
                    export.context().slots());
            return admit(job, export.map())
                    .thenCompose(admitted ->
                            append(new Command.Restore(context, export.releases(), false, environment.stamp(caller))))
                    .thenCompose(restored -> before == null ? Futures.done() : deleteScratch(before))
                    .thenApply(done -> new Reply.Imported(
                            job, List.copyOf(export.releases().keySet())));
        });
    }

    CompletableFuture<Void> remove(String job) {
        JobState before = ledger.state(job);
        var manifests = new EvidenceRemoval(environment, ledger, log, before);
        return append(new Command.Remove(job))
                .thenCompose(removed -> deleteScratch(before))
                .thenCompose(deleted -> manifests.run());
    }

    /** Checks a job against this deployment, and stores its map. */
    CompletableFuture<?> admit(Job job, byte @Nullable [] map) {
        new Layout(job).requireApart(environment.workFolder());
        return offLoop(() -> {
            if (map != null && !Sha256.hex(map).equals(job.mapSha256())) {
                throw new BadInputException("the shard map is not the one that the job names");
            }
            return map == null ? new Reply.Done() : keepEvidence(map);
        });
    }

    Reply.Done keepEvidence(byte[] content) {
        try {
            evidence.put(content);
            return new Reply.Done();
        } catch (IOException e) {
            throw new UnavailableException(String.valueOf(e.getMessage()));
        }
    }

    CompletableFuture<Long> append(Command command) {
        return environment.onLoop(log.append(Ledger.encode(command))).thenApply(Ledger::decodeReply);
    }

    private static JobExport verified(byte[] secret) {
        try {
            JobExport export = JobExport.parse(secret).withOrigins(_ -> null);
            export.verify(null);
            return export;
        } catch (BadEvidenceException e) {
            throw new BadInputException("the export is refused: " + e.getMessage());
        }
    }

    /** Deletes a job's scratch if the ledger no longer has that job. No later job gets its id. */
    private CompletableFuture<Void> deleteScratch(JobState gone) {
        JobState now = ledger.find(gone.job().name());
        if (now != null && now.context().id().equals(gone.context().id())) {
            return Futures.done();
        }
        return (gone.runs().isEmpty() ? Futures.done() : alarms.after(DROP_TICKS))
                .thenCompose(quiet -> offLoop(() -> ScratchRemoval.run(
                        environment.store(),
                        environment.workFolder(),
                        gone.context().id())))
                .thenRun(() -> {});
    }

    private <T> CompletableFuture<T> offLoop(Supplier<T> step) {
        return environment.onLoop(CompletableFuture.supplyAsync(step, environment.readers()));
    }
}
