package shardproof.control.custody.erase;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static shardproof.control.runtime.Procedures.await;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Caller;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.control.custody.release.Statements;
import shardproof.control.listing.Housekeeping;
import shardproof.control.listing.LiveArchive;
import shardproof.control.runtime.Alarms;
import shardproof.control.runtime.Environment;
import shardproof.control.runtime.Precedence;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.service.EvidenceRemoval;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Selection;
import shardproof.job.Selector;
import shardproof.ledger.Command;
import shardproof.ledger.ErasureCommand;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.rules.AuditTerms;
import shardproof.rules.Judge;
import shardproof.rules.PlaceRule;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.ActRule;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.FormerWithdrawals;
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.UnlistedRows;
import shardproof.task.ErasedList;
import shardproof.task.Result;
import shardproof.task.StoredSelector;

/**
 * Serves {@code erase}. Each job that shares the archive looks for its own obligations, since only its scans know which
 * files have changed. One entry then records the remainders of all. Used only by a procedure.
 */
public record Erasing(
        Environment environment, Ledger ledger, ArchiveTurns turns, Alarms alarms, Precedence precedence) {
    /** An erasure starts again if a file changes, a work object is lost or an obligation arrives under it. */
    private static final int MAX_ATTEMPTS = 8;

    private static final int SWEEP_TICKS = 10 * Environment.TICKS_PER_SECOND;

    /** Records the erasure under this id. The request's job must be kept. */
    public Reply.Acted erase(Caller caller, Request.Erase request, String id) {
        Precedence.Ticket ticket = precedence.ticket(caller.left());
        try {
            int failures = 0;
            while (true) {
                Optional<Reply.Acted> known = knownAnswer(request, id);
                if (known.isPresent()) {
                    return known.get();
                }
                if (failures == MAX_ATTEMPTS) {
                    throw new UnavailableException(
                            "the archive or its obligations keep changing, so nothing is recorded; pause its writers, and try again");
                }
                var total = new Subtraction(request.dryRun());
                Optional<Reply.Acted> answer = attempt(caller, request, id, total);
                if (answer.isPresent()) {
                    return answer.get();
                }
                boolean hasPrecedence = total.submitted && ticket.overtaken();
                failures += hasPrecedence ? 0 : 1;
            }
        } finally {
            ticket.end();
        }
    }

    private Optional<Reply.Acted> knownAnswer(Request.Erase request, String id) {
        return await(new EarlierActs(environment, ledger)
                        .answer(id, request.job().name()))
                .or(() -> Optional.ofNullable(refusalOfJobFile(request)).map(Reply.Acted::refused));
    }

    private @Nullable Refusal refusalOfJobFile(Request.Erase request) {
        JobState kept = ledger.state(request.job().name());
        return AuditTerms.answers(kept.job(), request.job(), List.of())
                ? new PlaceRule(kept.job(), kept.pins())
                        .refusal(Map.of("the client", request.places()), PlaceRule.Folder::isArchive)
                : new Refusal(
                        Code.OTHER_JOB,
                        kept.job().archivePath().equals(request.job().archivePath())
                                ? "the job file has other terms than the job that was verified; verify with it first"
                                : "the job's archive is " + kept.job().archivePath()
                                        + ", and a copy or a backup needs no act."
                                        + " Only if the archive has moved for good, verify with this job file first, which makes its path the job's archive");
    }

    /** Makes again the remainders of other open erasures that a withdrawal has dropped. It warns of each job for which that fails. */
    public List<String> catchUp(Caller caller, String withdrawal) {
        List<String> jobs = ledger.states().stream()
                .filter(job -> !job.temporary()
                        && !job.custody().erasures().isEmpty()
                        && job.custody().act(withdrawal) != null)
                .map(job -> job.job().name())
                .toList();
        List<String> warnings = new ArrayList<>();
        for (String job : jobs) {
            try {
                upkeep(job, caller);
            } catch (RuntimeException _) {
                warnings.add("The archive of the job " + job
                        + " could not be read. Audit that job before you carry out its other open erasures.");
            }
        }
        return warnings;
    }

    private void upkeep(String job, Caller caller) {
        for (int attempt = 1; ; attempt++) {
            try {
                look(job, caller, true, Step.NONE);
                return;
            } catch (TaskFailedException failure) {
                if (attempt == MAX_ATTEMPTS || answerTo(failure).isPresent()) {
                    throw failure;
                }
            }
        }
    }

    /** Empty if another attempt may do better. */
    private Optional<Reply.Acted> attempt(Caller caller, Request.Erase request, String id, Subtraction total) {
        var log = new ErasureLog(turns.session(request.job().name()));
        String folder = ErasureLog.newFolder(environment);
        ErasureJobs jobs = request.gone() ? null : ErasureJobs.of(ledger, request, environment.randomId());
        Refusal refusal = refusalOf(request, jobs);
        if (refusal != null) {
            return Optional.of(Reply.Acted.refused(refusal));
        }
        total.jobs.addAll(jobs == null ? List.of(request.job().name()) : jobs.names());
        Optional<Reply.Acted> answer;
        try {
            if (jobs == null) {
                accept(caller, request, total);
            } else {
                announce(caller, jobs, id, folder, total);
            }
            answer = record(caller, request, id, total);
        } catch (RuntimeException failure) {
            await(sweep(log, folder));
            return answerTo(failure);
        }
        await(sweep(log, folder));
        return answer;
    }

    /** Deletes the selected values. It completes after the first try, but keeps trying. */
    private CompletableFuture<Void> sweep(ErasureLog log, String folder) {
        return log.sweep(folder).thenRun(() -> {
            if (ledger.unswept().containsKey(folder)) {
                var _ = alarms.after(SWEEP_TICKS).thenCompose(due -> sweep(log, folder));
            }
        });
    }

    /** Why no archive need be looked at. {@code jobs} is null under {@code --gone}. */
    private @Nullable Refusal refusalOf(Request.Erase request, @Nullable ErasureJobs jobs) {
        JobState own = ledger.state(request.job().name());
        if (isVacated(own)) {
            return ErasureRule.moved(own.custody().open().getLast());
        }
        if (jobs == null) {
            return null;
        }
        if (request.jobs().isEmpty() && !jobs.similar().isEmpty()) {
            return ErasureRule.unnamed(own.job().name(), jobs.similar());
        }
        return jobs.missed(ledger.custodies()).map(ErasureRule::moved).orElse(null);
    }

    private boolean isVacated(JobState job) {
        return MoveRule.isVacated(job.job(), job.custody(), ledger.custodies());
    }

    /** Empty if another attempt may do better. */
    private static Optional<Reply.Acted> answerTo(Throwable failure) {
        if (!(TaskFailedException.of(failure) instanceof Result.Refused refused) || LiveArchive.fileVanished(refused)) {
            return Optional.empty();
        }
        Refusal refusal = Judge.summary(refused.refusals());
        if (refusal.code().isOutage()) {
            throw new UnavailableException(refusal.reason());
        }
        return Optional.of(Reply.Acted.refused(refusal));
    }

    private void accept(Caller caller, Request.Erase request, Subtraction total) {
        Selection selection = request.selection();
        look(request.job().name(), caller, !request.dryRun(), (scanned, look) -> {
            total.fence = scanned.fence();
            List<String> tenants = selection == null ? List.of() : Lists.transform(selection.lines(), List::getFirst);
            if (!request.dryRun()) {
                total.relisted.addAll(await(new RowLists(scanned).accepting(request.shards(), tenants)));
            }
            Acceptance acceptance = await(Acceptance.of(scanned, total));
            if (selection == null) {
                await(acceptance.ofShards(request.shards()));
                look.confirm(scanned, acceptance::areShardsBorneOutBy);
            } else {
                await(acceptance.ofTenants(tenants));
                look.confirm(scanned, later -> acceptance.areTenantsBorneOutBy(later, tenants));
            }
        });
    }

    private void announce(Caller caller, ErasureJobs named, String id, String folder, Subtraction total) {
        List<String> jobs = named.names();
        Session session = turns.session(jobs.getFirst());
        Selector selector = named.selector();
        String key = session.state().context().hashKey();
        // Closing an erasure moves the fence, so all jobs do that before any subtracts.
        for (String job : jobs) {
            if (!total.dryRun && jobs.size() > 1 && ledger.hasOpenErasures()) {
                var _ = lookIfReadable(job, caller, true, Step.NONE);
            }
        }
        total.request = await(session.offLoop(() -> selector.selection().fingerprint(key)));
        StoredSelector stored = await(new ErasureLog(session).stage(id, folder, selector));
        subtract(named, caller, !total.dryRun && jobs.size() == 1, scanned -> {
            total.fence = Math.min(total.fence, scanned.fence());
            return new Announcement(scanned, selector, stored, key, total);
        });
    }

    /** The first job also reads for the obligations of a job that cannot read their common files. */
    private void subtract(
            ErasureJobs jobs, Caller caller, boolean upkeep, Function<ScannedArchive, Announcement> announce) {
        String first = jobs.names().getFirst();
        for (JobState job : jobs.all().stream().filter(each -> !isVacated(each)).toList()) {
            String name = job.job().name();
            Step step = (scanned, look) -> {
                Announcement each = announce.apply(scanned);
                each.examine();
                each.subtractOwn(ledger.state(name));
                each.subtractGuests();
                look.confirm(scanned, each::isBorneOutBy);
                each.list();
            };
            if (name.equals(first) || !jobs.firstReadsFor(job)) {
                look(name, caller, upkeep, step);
            } else if (!lookIfReadable(name, caller, upkeep, step)) {
                look(first, caller, false, step);
            }
        }
    }

    /** Returns false if the job is refused for what its archive holds. */
    private boolean lookIfReadable(String job, Caller caller, boolean upkeep, Step step) {
        try {
            look(job, caller, upkeep, step);
            return true;
        } catch (TaskFailedException failure) {
            if (answerTo(failure).isEmpty()) {
                throw failure;
            }
            return false;
        }
    }

    /** Empty if the jobs or their obligations have changed meanwhile, or a repeat of the request has been recorded. */
    private Optional<Reply.Acted> record(Caller caller, Request.Erase request, String id, Subtraction total) {
        if (ledger.knowsAct(id)
                || (!request.gone()
                        && !ErasureJobs.of(ledger, request, "").names().equals(total.jobs))) {
            return Optional.empty();
        }
        Act repeated = repeatedBy(total);
        String job = request.job().name();
        Session session = turns.session(job);
        if (repeated != null && !hasSameJobs(repeated, request, total)) {
            return Optional.of(Reply.Acted.refused(ErasureRule.otherJobs(repeated.id())));
        }
        if (repeated != null) {
            await(new ErasureLog(session).noteAnswer(id));
            return Optional.of(Statements.sign(Statements.signingKey(ledger), repeated));
        }
        if (ledger.answerTo(id) != null) {
            return Optional.of(EarlierActs.ANSWERED);
        }
        total.clashing.stream()
                .filter(open -> !request.dryRun() || !open.equals(total.repeated()))
                .forEach(open -> total.refusals.add(ErasureRule.sharingRedactedRows(open)));
        if (!total.refusals.isEmpty()) {
            return Optional.of(Reply.Acted.refused(total.refusals.getFirst()));
        }
        Command.Stamp stamp = environment.stamp(caller.name());

        SelectedCount count = SelectedCount.of(total.counts);
        Act counted = ActRule.act(
                new ActRule.Decree(id, Act.Type.ERASE, job, stamp.by(), stamp.at(), request.reason()),
                List.copyOf(total.obligations),
                request.selection() == null ? List.of() : request.selection().named(),
                count.rows(),
                List.of());
        ActRecord stated = Statements.record(counted).erasing(total.jobs, count.exact());
        Act act = counted.stating(
                request.gone() && !total.obligations.isEmpty() ? stated.accepting(List.copyOf(total.losing)) : stated);
        if (request.dryRun()) {
            return Optional.of(new Reply.Acted(null, null, Statements.record(act), null));
        }
        caller.requireWaiting();
        total.submitted = true;
        List<String> warnings = new ArrayList<>(
                request.gone() ? new EarlierActs(environment, ledger).warningsOf(Statements.record(act)) : List.of());
        if (!total.unlisted.isEmpty()) {
            warnings.add(UnlistedRows.warning(id, total.unlisted));
        }
        ErasedList list = total.list;
        var command = new ErasureCommand.Subtract(
                total.fence,
                ledger.custodies().stream().anyMatch(FormerWithdrawals::areIn) ? act.asSparing() : act,
                list == null
                        ? null
                        : Erasure.announced(
                                StoredSelector.ofList(id, list),
                                job,
                                session.state().home(null),
                                !requireNonNull(request.selection()).set().isEmpty(),
                                total.request),
                List.copyOf(Sets.union(Set.of(job), total.sharers)),
                total.remainders,
                total.outdated,
                Set.of(),
                total.relisted,
                total.unlisted.isEmpty()
                        ? null
                        : StoredSelector.unlisted(id, session.state().job(), total.unlisted),
                stamp,
                request.gone() ? AcceptedHomes.of(session, total.remainders) : null);
        var evidence = new EvidenceRemoval(environment, ledger, session.log, session.state());
        var log = new ErasureLog(session);
        if (!await(log.subtract(command, total.tallies))) {
            return Optional.empty();
        }
        await(evidence.note());
        await(new ActShelf(session).tidy());
        await(log.sweepForgotten());
        // A repeat of the request may have come first, and then this entry has changed nothing.
        Act recorded = requireNonNullElse(ledger.findAct(id), act);
        return Optional.of(
                Statements.sign(Statements.signingKey(ledger), recorded).warning(warnings));
    }

    private interface Step {
        Step NONE = (_, _) -> {};

        void take(ScannedArchive scanned, ArchiveLook look);
    }

    /** Lists a job's archive, reads what has changed, and shows it to {@code step}, after the erasures' upkeep if that is wanted. */
    private void look(String job, Caller caller, boolean upkeep, Step step) {
        await(turns.take(
                job,
                (session, detector) -> environment.procedures().run(() -> {
                    var housekeeping = new Housekeeping(session);
                    // The results of a shard whose source is still to be released are needed for its repairs.
                    List<Integer> owners = Stream.concat(
                                    session.job.shards().stream()
                                            .filter(shard ->
                                                    session.state().shard(shard).sourceIsReleased()),
                                    Stream.of(FileRole.ARCHIVE))
                            .toList();
                    var look = new ArchiveLook(session, detector, housekeeping, caller.name());
                    ScannedArchive scanned = look.scan(look.list(), owners);
                    scanned.watch(() -> {
                        if (upkeep) {
                            new ErasureUpkeep(scanned, look).run();
                        }
                        step.take(await(scanned.withAllErasures()), look);
                        return true;
                    });
                    await(detector.betweenListings(housekeeping::clear));
                })));
    }

    /** The act of an open erasure that has the same selection. A twin of it would outlive its withdrawal. */
    private @Nullable Act repeatedBy(Subtraction total) {
        String id = total.repeated();
        return id == null || total.dryRun || !ErasureRule.isOpenForAll(id, ledger.custodies())
                ? null
                : ledger.findAct(id);
    }

    /** Whether a repeat neither adds a job with rows to the erasure, nor leaves one of its jobs out on purpose. */
    private boolean hasSameJobs(Act open, Request.Erase request, Subtraction total) {
        Predicate<JobState> keeps = job -> job.custody().erasure(open.id()) != null;
        return kept(total.sharers).allMatch(keeps)
                && (request.jobs().isEmpty()
                        || kept(Statements.record(open).jobs())
                                .filter(keeps)
                                .allMatch(job -> total.jobs.contains(job.job().name()) || isVacated(job)));
    }

    private Stream<JobState> kept(Collection<String> jobs) {
        return jobs.stream().flatMap(job -> Stream.ofNullable(ledger.find(job)));
    }
}
