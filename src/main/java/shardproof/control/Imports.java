package shardproof.control;

import static shardproof.control.runtime.Procedures.await;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Caller;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.certificate.ActRecord;
import shardproof.certificate.ActVolume;
import shardproof.certificate.BadEvidenceException;
import shardproof.common.BadInputException;
import shardproof.control.custody.export.JobExport;
import shardproof.control.custody.export.Transfers;
import shardproof.control.runtime.Appender;
import shardproof.control.service.HeapBudget;
import shardproof.job.Job;
import shardproof.job.ShardSet;
import shardproof.ledger.Command;
import shardproof.ledger.Entry;
import shardproof.ledger.ErasureCommand;
import shardproof.ledger.HashChain;
import shardproof.ledger.History;
import shardproof.ledger.JobState;
import shardproof.ledger.Outcome;
import shardproof.rules.custody.ActAdvice;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.FormerBundle;
import shardproof.rules.custody.RestoreRule;
import shardproof.task.JobContext;

/** Brings a bundle's job into the ledger. Used only by a procedure. */
record Imports(Intake intake) {
    /** {@code name} is that of the request, if its sender gave it one. */
    Reply.Imported restore(Caller caller, Request.Import request, @Nullable String name) {
        JobExport export = await(intake.offLoop(() -> verified(request.secret())));
        Job job = export.job();
        JobState before = intake.ledger().find(job.name());
        if (before != null
                && !before.custody().open().isEmpty()
                && export.holdsNothing()
                && intake.ledger().answerTo(name) == null) {
            throw new BadInputException("the export has no obligation, so it may not replace the job " + job.name());
        }
        Outcome outcome = await(intake.holdingRoomFor(
                job,
                () -> intake.environment().procedures().call(() -> {
                    await(intake.admit(job, export.map()));
                    if (before != null) {
                        recallShelvedActs(before);
                    }
                    Custody owed = await(intake.offLoop(() -> {
                        keepKeys(request.temporary() ? null : before);
                        return besideKept(export, owedBy(export, request.temporary()));
                    }));
                    return await(commit(caller, export, owed, request, name));
                })));
        await(intake.removals()
                .sweep(job.name(), before != null && !before.runs().isEmpty()));
        requireNoFork(outcome.shards());
        return new Reply.Imported(job, export.shards());
    }

    /** The export's own id is not used: an id names a folder of the work store that will be emptied. */
    private CompletableFuture<Outcome> commit(
            Caller caller, JobExport export, Custody owed, Request.Import request, @Nullable String name) {
        caller.requireWaiting();
        // An older bundle does not know of the theft.
        boolean stolen = Stream.concat(
                        Stream.of(export.context()),
                        intake.ledger().states().stream().map(JobState::context))
                .anyMatch(known -> known.keyStolen()
                        && known.hashKey().equals(export.context().hashKey()));
        var context = new JobContext(
                        intake.environment().randomId(),
                        export.job(),
                        export.context().hashKey(),
                        export.context().slots())
                .stolenIf(stolen || request.keyStolen());
        var command = new Command.Restore(
                context,
                export.releases(),
                request.temporary(),
                intake.environment().stamp(caller.name()),
                owed,
                request.temporary() ? null : export.forgotten(),
                request.temporary() ? null : chainOf(export, context.keyStolen()),
                request.temporary() ? null : export.removedJobs());
        return new Appender(intake.environment(), intake.log())
                .append(Entry.of(command).answering(name));
    }

    private static @Nullable HashChain chainOf(JobExport export, boolean keyStolen) {
        String maker = export.deployment();
        HashChain chain = maker == null ? export.chain() : export.chain().madeBy(maker);
        if (keyStolen && !export.context().keyStolen()) {
            return chain.withStolenKey(export.context().hashKey());
        }
        return chain.links().isEmpty() ? null : chain;
    }

    /** A lasting job gets placeholder obligations in place of the watched sources. */
    private Custody owedBy(JobExport export, boolean temporary) {
        Custody owed =
                temporary ? export.owedAsRestored() : export.owedAsRestored().watching(List.of());
        return owed.remembering(shelvedIds(owed));
    }

    private Custody besideKept(JobExport export, Custody owed) {
        JobState kept = intake.ledger().find(export.job().name());
        if (kept == null || !export.isFormer()) {
            return owed;
        }
        FormerBundle bundle = new FormerBundle(owed, kept.custody()).withoutNeedlessDoubts();
        long moves = kept.custody().stored().moves();
        return moves <= RestoreRule.UNDATED_MOVE
                        || History.isOfRestore(
                                intake.ledger().history(export.job().name()), moves)
                ? bundle.besideUndatedLedger()
                : bundle.bundled();
    }

    /** A job without a release gives way to the bundle's, and its scratch goes. Its obligations stay, and need their key indexes. */
    private void keepKeys(@Nullable JobState kept) {
        if (kept != null && kept.lastReleases().isEmpty()) {
            new Transfers(intake.environment().store(), intake.environment().workFolder(), intake.ledger())
                    .outlast(kept);
        }
    }

    /** Before format 10, only the volumes had the ids of shelved acts. */
    private void recallShelvedActs(JobState kept) {
        Custody custody = kept.custody();
        Set<String> ids = await(intake.offLoop(() -> shelvedIds(custody)));
        if (!custody.actIds().containsAll(ids)) {
            await(intake.append(new ErasureCommand.ShelveActs(
                    kept.job().name(), ids, Set.of(), custody.actVolumes().getLast())));
        }
    }

    private Set<String> shelvedIds(Custody custody) {
        try {
            return ImmutableSortedSet.copyOf(Lists.transform(
                    ActVolume.read(custody.actVolumes(), intake.evidence()::find)
                            .acts(),
                    ActRecord::id));
        } catch (IOException e) {
            throw new UnavailableException(String.valueOf(e.getMessage()));
        }
    }

    private static void requireNoFork(List<Integer> forked) {
        if (!forked.isEmpty()) {
            throw new BadInputException("the job is restored, but the bundle and this ledger each have an erasure or a"
                    + " withdrawal that the other lacks, so the shards " + ShardSet.format(forked)
                    + " have no digest of what both leave. Audit the job, or withdraw its open erasures. If an audit still fails, carry out every erasure that should stand, see with"
                    + " `audit --bundle` that no other tenant differs, and then run `" + ActAdvice.accept(forked)
                    + "`");
        }
    }

    private static JobExport verified(byte[] secret) {
        HeapBudget.requireRoomToRestore(secret.length);
        try {
            JobExport export = JobExport.parse(secret).withOrigins(_ -> null);
            export.verify(null);
            return export;
        } catch (BadEvidenceException e) {
            throw new BadInputException("the export is refused: " + e.getMessage());
        }
    }
}
