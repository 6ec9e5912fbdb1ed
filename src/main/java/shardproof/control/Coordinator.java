package shardproof.control;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.api.Caller;
import shardproof.api.Checkpoint;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.Service;
import shardproof.api.UnavailableException;
import shardproof.certificate.SigningKey;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.control.custody.erase.ArchiveTurns;
import shardproof.control.custody.erase.Erasing;
import shardproof.control.custody.export.JobExport;
import shardproof.control.custody.export.Transfers;
import shardproof.control.custody.release.Statements;
import shardproof.control.runtime.Alarms;
import shardproof.control.runtime.Environment;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.Precedence;
import shardproof.control.runtime.Precedence.Rival;
import shardproof.control.schedule.Scheduler;
import shardproof.control.service.HeapBudget;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.ledger.Command;
import shardproof.ledger.Deployment;
import shardproof.ledger.HashChain;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.log.Log;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Obligation;
import shardproof.task.Chunk;
import shardproof.task.JobContext;
import shardproof.task.Report;
import shardproof.workstore.EvidenceStore;

/**
 * The leader, for one term of leadership: it answers requests, and drives the runs that the ledger holds. It keeps no
 * durable state: the next leader finds all that it needs in the ledger and the stores.
 */
public final class Coordinator implements Service {

    private final Environment environment;
    private final Ledger ledger;
    private final Log log;
    private final Scheduler scheduler;
    private final EvidenceStore evidence;
    private final Intake intake;
    private final StoreLatencies latencies = new StoreLatencies();
    private final Alarms alarms = new Alarms();
    private final Precedence precedence = new Precedence(alarms);
    private final Audits audits;
    private final Drivers drivers;
    private final CompletableFuture<?> readable;
    private final CompletableFuture<Void> ready;
    private volatile Views.Live live = Views.Live.NOTHING;

    /** Runs that an earlier leader left are carried on if {@code resume} is set, and else ended. */
    public Coordinator(Environment environment, Ledger ledger, Log log, boolean resume) {
        this.environment = environment;
        this.ledger = ledger;
        this.log = log;
        scheduler = new Scheduler(environment.loop(), resume);
        scheduler.requireAdmission();
        evidence = new EvidenceStore(environment.store(), environment.workFolder());
        intake = new Intake(environment, ledger, log, evidence, alarms);
        drivers = new Drivers(ledger, precedence, state -> new Session(state, environment, ledger, log, scheduler));
        audits = new Audits(environment, ledger, intake, alarms, job -> drivers.current(job).session);
        readable = current(() -> found().thenCompose(founded -> discardParts())
                .thenCompose(discarded -> alignTimeline())
                .thenRun(() -> {
                    if (resume && !ledger.jobNames().isEmpty()) {
                        scheduler.awaitEarlierConnections();
                    }
                })
                .thenRun(() -> intake.removals().resume(resume))
                .thenCompose(resumed -> resume ? Futures.done() : dropLeftovers()));
        // Taking up a large job keeps the loop busy for a while, and reads do not wait for that.
        ready = readable.thenRunAsync(() -> ledger.jobNames().forEach(drivers::current), environment.loop());
    }

    @Override
    public <R> CompletableFuture<R> handle(Caller caller, Request<R> request) {
        return (request instanceof Request.Read ? readable : ready)
                .thenCompose(started -> route(caller, request, null))
                .thenApply(request.replyType()::cast);
    }

    /** To be called on the loop, {@link Environment#TICKS_PER_SECOND} times a second. */
    public void tick() {
        scheduler.tick();
        alarms.tick();
        audits.tick();
        live = new Views.Live(
                drivers.tick(), scheduler.workers(), precedence.notices(), latencies.tick(), scheduler.fleet());
    }

    /** {@code name} is that under which the ledger remembers the request, if its sender gave it one. */
    private CompletableFuture<?> route(Caller caller, Request<?> any, @Nullable String name) {
        return switch (any) {
            case Request.Named<?> named -> route(caller, named.request(), nameOf(caller, named));
            case Request.ManifestNode request -> manifestNode(request);
            case Request.Checkpoints request ->
                read(() -> views().read(request)).thenCompose(compared -> heed(caller, request, compared));
            case Request.Read<?> request -> read(() -> views().read(request));
            case Request.Export request -> read(() -> export(request.name()));
            case Request.Context request -> read(() -> context(request.name()));
            case Request.Verify request -> {
                Supplier<CompletableFuture<Reply.Started>> start = () -> verify(caller, request, name);
                yield (request.afresh() ? giveWay(Rival.auditsOf(request.job().name())) : Futures.done())
                        .thenCompose(turn -> request.release() ? oblige(caller, start) : change(caller, start));
            }
            case Request.Audit request ->
                giveWay(Rival.auditsOf(request.job().name()))
                        .thenCompose(turn -> change(caller, () -> procedure(() -> audit(caller, request))));
            case Request.Import request ->
                change(caller, () -> procedure(() -> new Imports(intake).restore(caller, request, name)));
            case Request.Transfer<?> request ->
                read(() -> new Transfers(environment.store(), environment.workFolder(), ledger).answer(request));
            case Request.Forget request -> change(caller, () -> forget(caller, request.name(), name));
            case Request.Ending request -> change(caller, () -> end(caller, request, name));
            case Request.Erase request -> oblige(caller, () -> erase(caller, request, name));
            case Request.Cancel request -> change(caller, () -> cancel(caller.name(), request.name(), name));
            case Request.Check request -> oblige(caller, () -> check(caller, request));
            case Request.OfFullList<?> request -> change(caller, () -> fullList(caller, request));
            case Request.OfMembers<?> _ -> throw new BadInputException("only a cluster has control nodes");
            case Request.Poll request -> onLoop(() -> poll(request));
            case Request.Finish request -> onLoop(() -> finish(request));
            case Request.Finding request -> onLoop(() -> finding(request));
            case Request.Reading request ->
                onLoop(() -> {
                    scheduler.reading(request.task(), request.path());
                    return CompletableFuture.completedFuture(new Reply.Done());
                });
        };
    }

    /** The caller is told that verify rebuilds a lost node, so no job's next run may pass over it. */
    private CompletableFuture<?> manifestNode(Request.ManifestNode request) {
        return read(() -> views().read(request))
                .exceptionallyCompose(failure -> onLoop(() -> {
                    drivers.noteLostEvidence();
                    return CompletableFuture.failedFuture(failure);
                }));
    }

    /** A key that comes with another body must not get the first one's answer. A body can be a whole export, so it is streamed. */
    private static String nameOf(Caller caller, Request.Named<?> named) {
        Hasher body = Hashing.sha256().newHasher();
        Json.MAPPER.writeValue(Funnels.asOutputStream(body), named.request());
        return Json.sha256(
                caller.name(),
                named.name(),
                named.request().getClass().getSimpleName(),
                body.hash().toString());
    }

    /** Records what an operator's checkpoints show to be lost. */
    private CompletableFuture<Checkpoint.Compared> heed(
            Caller caller, Request.Checkpoints request, Checkpoint.Compared compared) {
        if (!caller.operator()) {
            return CompletableFuture.completedFuture(compared.rolledBack() ? compared.unrecorded() : compared);
        }
        if (compared.rolledBack()) {
            return recordRollback(caller, request);
        }
        if (ledger.isRestored()
                || compared.seen().stream()
                        .limit(request.seen().size())
                        .allMatch(own -> own.jobs().isEmpty())) {
            return CompletableFuture.completedFuture(compared);
        }
        var doubt =
                new Command.DoubtHistory("a client has seen an earlier ledger here", environment.stamp(caller.name()));
        return current(() -> intake.append(doubt)).thenApply(recorded -> views().read(request));
    }

    /** The lost entries may have been voids or releases, just as after a recovery. */
    private CompletableFuture<Checkpoint.Compared> recordRollback(Caller caller, Request.Checkpoints request) {
        var recover = new Command.Recover("a client has seen a later ledger", environment.stamp(caller.name()));
        return current(() -> intake.append(recover)).thenApply(recorded -> {
            Checkpoint.Compared now = views().read(request);
            return new Checkpoint.Compared(now.current(), now.seen(), true);
        });
    }

    private CompletableFuture<?> found() {
        return ledger.deployment() != null
                ? Futures.done()
                : intake.append(new Command.Bootstrap(new Deployment(
                        environment.randomId(), SigningKey.generate().encoded())));
    }

    /** An earlier leader can append nothing more, so what it left unfinished stays so. */
    private CompletableFuture<?> discardParts() {
        return ledger.hasUnfinishedParts() ? intake.append(new Command.DiscardParts()) : Futures.done();
    }

    private CompletableFuture<?> alignTimeline() {
        Command alignment = environment.oneProcess() ? null : ledger.alignment();
        return alignment == null ? Futures.done() : intake.append(alignment);
    }

    /** Ends the runs of a command that was killed, and removes the copies that earlier commands made for audits. */
    private CompletableFuture<Void> dropLeftovers() {
        return Futures.inTurn(audits.copies(), intake::remove)
                .thenCompose(removed -> Futures.each(ledger.jobNames(), job -> endRuns(job, "interrupted")))
                .thenRun(() -> {});
    }

    private CompletableFuture<Reply.Started> verify(Caller caller, Request.Verify request, @Nullable String name) {
        return intake.submit(caller, request, name, drivers::session).thenApply(run -> {
            if (ledger.find(request.job().name()) != null) {
                drivers.current(request.job().name()).resume();
            }
            return new Reply.Started(run);
        });
    }

    private Reply.Auditing audit(Caller caller, Request.Audit request) {
        String rival = ledger.rivalArchive(request.job().name());
        if (rival != null && !request.detached()) {
            throw new UnavailableException("a restore has left open whether the job's archive is "
                    + ledger.state(request.job().name()).job().archivePath() + " or " + rival
                    + ". Give the right one as archive.path, and run verify");
        }
        Reply.Auditing audit = audits.start(caller, request);
        if (audit.run() != null) {
            drivers.current(audits.runner(audit.job().name())).resume();
        }
        return audit;
    }

    private CompletableFuture<Reply.Checked> check(Caller caller, Request.Check request) {
        if (request.claims().size() > Job.MAX_SHARDS) {
            throw new BadInputException("a check takes at most " + Job.MAX_SHARDS + " claims");
        }
        List<String> jobs = Views.jobNames(ledger);
        if (request.job() == null && jobs.size() > 1) {
            throw new BadInputException("more than one job is kept here, so --job is required");
        }
        String job = request.job() != null
                ? request.job().name()
                : jobs.stream().findFirst().orElse("");
        if (!jobs.contains(job)) {
            return CompletableFuture.completedFuture(new Reply.Checked(request.claims().stream()
                    .map(claim -> Reply.Outcome.refused(
                            claim.shard(), new Refusal(Code.NOT_VERIFIED, "the job has not been verified here")))
                    .toList()));
        }
        return repeatIfCancelled(
                caller, Set.of(job), drivers.current(job).check(caller, request), () -> check(caller, request));
    }

    private CompletableFuture<Reply.Acted> erase(Caller caller, Request.Erase request, @Nullable String name) {
        Set<String> jobs = new HashSet<>();
        return repeatIfCancelled(
                caller,
                jobs,
                procedure(() -> acts(drivers.turnsOf(caller, jobs::add)).erase(caller, request, name)),
                () -> erase(caller, request, name));
    }

    /** Such an act reads an archive only once it is recorded, and finishes that even if its caller has left. */
    private CompletableFuture<Reply.Acted> end(Caller caller, Request.Ending request, @Nullable String name) {
        return procedure(() ->
                acts(drivers.turnsOf(Caller.staying(caller.name()), _ -> {})).end(caller, request, name));
    }

    private Acts acts(ArchiveTurns turns) {
        return new Acts(
                environment,
                ledger,
                log,
                new Erasing(environment, ledger, turns, alarms, precedence),
                intake.removals());
    }

    private CompletableFuture<Object> fullList(Caller caller, Request.OfFullList<?> request) {
        JobState asked = Views.require(ledger, request.name());
        CompletableFuture<Object> answer = drivers.current(request.name())
                .fullLists()
                .answer(caller, request)
                .thenApply(Object.class::cast);
        return repeatIfCancelled(caller, Set.of(request.name()), answer, () -> {
            JobState now = ledger.find(request.name());
            if (now == null || !now.job().equals(asked.job()) || now.revision().equals(asked.revision())) {
                throw new UnavailableException(
                        "the job was edited or cancelled while its keys were listed; run this again");
            }
            return fullList(caller, request);
        });
    }

    private CompletableFuture<Reply.Acted> forget(Caller caller, String job, @Nullable String name) {
        String id = name == null ? environment.randomId() : Obligation.idOf(name);
        JobState state = ledger.find(job);
        CompletableFuture<Optional<Act>> withdrawal =
                state == null || state.temporary() || ledger.answerTo(name) != null
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : drivers.current(job).forgetting(caller).withdrawal(id);
        CompletableFuture<Reply.Acted> done = withdrawal
                .thenCompose(act -> intake.removals().remove(job, act.orElse(null), name))
                .thenApply(removed -> Optional.ofNullable(ledger.findAct(id))
                        .map(act -> Statements.sign(Statements.signingKey(ledger), act))
                        .orElseGet(() -> new Reply.Acted(null, null, null, null)));
        return repeatIfCancelled(caller, Set.of(job), done, () -> forget(caller, job, name));
    }

    private CompletableFuture<Reply.Done> cancel(String caller, String job, @Nullable String name) {
        if (ledger.answerTo(name) != null) {
            return CompletableFuture.completedFuture(new Reply.Done());
        }
        List<String> jobs = audits.withCopies(job);
        // A named request is recorded even if nothing runs, since an earlier attempt at it may still be on its way.
        if (name == null
                && jobs.stream().allMatch(each -> ledger.state(each).runs().isEmpty())) {
            jobs.forEach(drivers::replace);
            return CompletableFuture.completedFuture(new Reply.Done());
        }
        return intake.append(new Command.Cancel(jobs, "cancelled by " + caller), name)
                .thenApply(ended -> {
                    jobs.stream().filter(each -> ledger.find(each) != null).forEach(drivers::replace);
                    return new Reply.Done();
                });
    }

    private CompletableFuture<Long> endRuns(String job, String note) {
        JobState state = ledger.state(job);
        return state.runs().isEmpty()
                ? CompletableFuture.completedFuture(0L)
                : intake.append(new Command.Finish(job, state.runs().lastKey(), note, List.of()));
    }

    private Reply.Content export(String job) {
        // The chain is read first, so that it never stands for more than the bundle holds.
        HashChain chain = ledger.chain(job);
        JobState state = Views.require(ledger, job);
        String named = state.job().mapSha256();
        byte[] map = named == null ? null : views().nodeIfKept(named);
        String refusal = map == null || environment.oneProcess() ? null : HeapBudget.exportRefusal(map.length);
        if (refusal != null) {
            throw new BadInputException(job + " cannot be bundled: " + refusal);
        }
        return new Reply.Content(Json.bytes(JobExport.of(
                state,
                ledger.custodies().getLast(),
                chain,
                ledger.removedJobs(),
                map,
                Statements.deployment(ledger),
                environment.stamp("").at())));
    }

    private Reply.Context context(String job) {
        JobState state = ledger.state(job);
        return new Reply.Context(state.context(), state.revision(), environment.workFolder());
    }

    private CompletableFuture<Reply.Assigned> poll(Request.Poll poll) {
        if (!poll.software().equals(JobContext.SOFTWARE)) {
            throw new BadInputException("this worker runs another version of shardproof than the leader");
        }
        latencies.report(poll.worker(), poll.latencies());
        return scheduler.poll(poll).thenApply(assigned -> assigned.in(environment.workFolder()));
    }

    private CompletableFuture<Reply.Done> finish(Request.Finish request) {
        for (Report report : request.reports()) {
            JobDriver driver = drivers.find(report.job(), report.revision());
            if (driver != null) {
                driver.session.account(report, scheduler.finish(request.worker(), report));
            }
        }
        return CompletableFuture.completedFuture(new Reply.Done());
    }

    private CompletableFuture<Reply.Done> finding(Request.Finding request) {
        if (ledger.find(request.job()) == null) {
            // The job has been forgotten since, but others may have the file in their archives.
            String path = Objects.requireNonNullElse(
                    request.finding().path(), request.chunk().span().first());
            List<String> concerned = ledger.others(request.job()).stream()
                    .map(JobState::job)
                    .filter(job -> path.startsWith(Locations.topFolder(job.archivePath())))
                    .map(Job::name)
                    .toList();
            return Futures.each(
                            concerned,
                            job -> finding(new Request.Finding(
                                    job, request.revision(), Chunk.ofFile(FileRole.ARCHIVE, path), request.finding())))
                    .thenApply(told -> new Reply.Done());
        }
        return drivers.current(request.job()).findings.report(request).thenApply(committed -> new Reply.Done());
    }

    private Views views() {
        return new Views(ledger, evidence, live);
    }

    /** Reads the ledger once it is known to be current, without waiting for the loop. */
    private <T> CompletableFuture<T> read(Supplier<T> view) {
        return log.confirm().thenApplyAsync(current -> view.get(), environment.readers());
    }

    /** A change that may add obligations, and so void the work of any job's commands. */
    private <T> CompletableFuture<T> oblige(Caller caller, Supplier<CompletableFuture<T>> step) {
        return giveWay(Rival.OBLIGING).thenCompose(turn -> change(caller, step));
    }

    private CompletableFuture<Void> giveWay(Rival request) {
        return onLoop(() -> precedence.giveWay(request));
    }

    /** A new revision of a job cancels its commands, which then begin again, ahead of that job's further audits. */
    private <T> CompletableFuture<T> repeatIfCancelled(
            Caller caller, Set<String> jobs, CompletableFuture<T> command, Supplier<CompletableFuture<T>> again) {
        return command.exceptionallyCompose(failure -> Futures.cause(failure) instanceof CancellationException
                ? onLoop(() -> {
                    Precedence.Ticket ticket = precedence.ticket(caller.left());
                    ticket.overtakenBy(jobs.stream().map(Rival::auditsOf).toList());
                    return environment.onLoop(change(caller, again)).whenComplete((_, _) -> ticket.end());
                })
                : CompletableFuture.failedFuture(failure));
    }

    /** The log may have kept a request waiting for hours, so it begins only if its caller still waits too. */
    private <T> CompletableFuture<T> change(Caller caller, Supplier<CompletableFuture<T>> step) {
        return current(() -> {
            caller.requireWaiting();
            return step.get();
        });
    }

    /** Goes on, on the loop, once the ledger is known to be current. */
    private <T> CompletableFuture<T> current(Supplier<CompletableFuture<T>> step) {
        return log.barrier().thenCompose(current -> onLoop(step));
    }

    private <T> CompletableFuture<T> procedure(Supplier<T> body) {
        return environment.procedures().call(body);
    }

    private <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> step) {
        return Futures.done().thenComposeAsync(now -> step.get(), environment.loop());
    }
}
