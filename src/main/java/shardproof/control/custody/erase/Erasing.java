package shardproof.control.custody.erase;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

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
import java.util.function.Supplier;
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
import shardproof.control.runtime.Futures;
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
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.UnlistedRows;
import shardproof.task.ErasedList;
import shardproof.task.Result;
import shardproof.task.StoredSelector;

/**
 * Serves {@code erase}. Each job that shares the archive looks for its own obligations, since only its scans know which
 * files have changed. One entry then records the remainders of all. Used only on the leader's loop.
 */
public record Erasing(
        Environment environment, Ledger ledger, ArchiveTurns turns, Alarms alarms, Precedence precedence) {
    /** An erasure starts again if a file changes, a work object is lost or an obligation arrives under it. */
    private static final int MAX_ATTEMPTS = 8;

    private static final int SWEEP_TICKS = 10 * Environment.TICKS_PER_SECOND;

    /** Records the erasure under this id. The request's job must be kept. */
    public CompletableFuture<Reply.Acted> erase(Caller caller, Request.Erase request, String id) {
        Precedence.Ticket ticket = precedence.ticket(caller.left());
        return attempt(caller, request, id, ticket, 1).whenComplete((_, _) -> ticket.end());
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
    public CompletableFuture<List<String>> catchUp(Caller caller, String withdrawal) {
        List<String> warnings = new ArrayList<>();
        return Futures.inTurn(
                        ledger.states().stream()
                                .filter(job -> !job.temporary()
                                        && !job.custody().erasures().isEmpty()
                                        && job.custody().act(withdrawal) != null)
                                .map(job -> job.job().name())
                                .toList(),
                        job -> upkeep(job, caller, 1).exceptionally(_ -> {
                            warnings.add(
                                    "The archive of the job " + job
                                            + " could not be read. Audit that job before you carry out its other open erasures.");
                            return null;
                        }))
                .thenApply(done -> warnings);
    }

    private CompletableFuture<Void> upkeep(String job, Caller caller, int attempt) {
        CompletableFuture<Void> look = look(job, caller, true, (_, _) -> Futures.done());
        return look.exceptionallyCompose(failure ->
                attempt < MAX_ATTEMPTS && answerTo(failure).isEmpty() ? upkeep(job, caller, attempt + 1) : look);
    }

    private CompletableFuture<Reply.Acted> attempt(
            Caller caller, Request.Erase request, String id, Precedence.Ticket ticket, int attempt) {

        return new EarlierActs(environment, ledger)
                .answer(id, request.job().name())
                .thenCompose(earlier -> earlier.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> attemptAnew(caller, request, id, ticket, attempt)));
    }

    private CompletableFuture<Reply.Acted> attemptAnew(
            Caller caller, Request.Erase request, String id, Precedence.Ticket ticket, int attempt) {
        Refusal otherJob = refusalOfJobFile(request);
        if (otherJob != null) {
            return completedFuture(Reply.Acted.refused(otherJob));
        }
        if (attempt > MAX_ATTEMPTS) {
            throw new UnavailableException(
                    "the archive or its obligations keep changing, so nothing is recorded; pause its writers, and try again");
        }
        var log = new ErasureLog(turns.session(request.job().name()));
        var total = new Subtraction(request.dryRun());
        String folder = ErasureLog.newFolder(environment);
        ErasureJobs jobs = request.gone() ? null : ErasureJobs.of(ledger, request, environment.randomId());
        Refusal refusal = refusalOf(request, jobs);
        if (refusal != null) {
            return completedFuture(Reply.Acted.refused(refusal));
        }
        total.jobs.addAll(jobs == null ? List.of(request.job().name()) : jobs.names());
        CompletableFuture<Optional<Reply.Acted>> answer = (jobs == null
                        ? accept(caller, request, total)
                        : announce(caller, jobs, id, folder, total))
                .thenCompose(done -> record(caller, request, id, total))
                .exceptionally(Erasing::answerTo);
        return answer.handle((_, _) -> true)
                .thenCompose(ended -> sweep(log, folder))
                .thenCompose(swept -> answer)
                .thenCompose(acted -> acted.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> {
                            boolean hasPrecedence = total.submitted && ticket.overtaken();
                            return attempt(caller, request, id, ticket, hasPrecedence ? attempt : attempt + 1);
                        }));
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

    private CompletableFuture<Void> accept(Caller caller, Request.Erase request, Subtraction total) {
        Selection selection = request.selection();
        return look(request.job().name(), caller, !request.dryRun(), (scanned, look) -> {
            total.fence = scanned.fence();
            List<String> tenants = selection == null ? List.of() : Lists.transform(selection.lines(), List::getFirst);
            CompletableFuture<?> relisted = request.dryRun()
                    ? Futures.done()
                    : new RowLists(scanned).accepting(request.shards(), tenants).thenAccept(total.relisted::addAll);
            return relisted.thenCompose(done -> Acceptance.of(scanned, total)).thenCompose(acceptance -> {
                if (selection == null) {
                    return acceptance
                            .ofShards(request.shards())
                            .thenCompose(taken -> look.confirm(scanned, acceptance::areShardsBorneOutBy));
                }
                return acceptance
                        .ofTenants(tenants)
                        .thenCompose(taken ->
                                look.confirm(scanned, later -> acceptance.areTenantsBorneOutBy(later, tenants)));
            });
        });
    }

    private CompletableFuture<Void> announce(
            Caller caller, ErasureJobs named, String id, String folder, Subtraction total) {
        List<String> jobs = named.names();
        Session session = turns.session(jobs.getFirst());
        Selector selector = named.selector();
        String key = session.state().context().hashKey();
        // Closing an erasure moves the fence, so all jobs do that before any subtracts.
        return Futures.inTurn(
                        total.dryRun || jobs.size() == 1 ? List.of() : jobs,
                        job -> ledger.hasOpenErasures()
                                ? ifUnreadable(look(job, caller, true, (_, _) -> Futures.done()), Futures::done)
                                : Futures.done())
                .thenCompose(
                        tidied -> session.offLoop(() -> selector.selection().fingerprint(key)))
                .thenAccept(fingerprint -> total.request = fingerprint)
                .thenCompose(hashed -> new ErasureLog(session).stage(id, folder, selector))
                .thenCompose(stored -> subtract(named, caller, !total.dryRun && jobs.size() == 1, scanned -> {
                    total.fence = Math.min(total.fence, scanned.fence());
                    return new Announcement(scanned, selector, stored, key, total);
                }));
    }

    /** The first job also reads for the obligations of a job that cannot read their common files. */
    private CompletableFuture<Void> subtract(
            ErasureJobs jobs, Caller caller, boolean upkeep, Function<ScannedArchive, Announcement> announce) {
        String first = jobs.names().getFirst();
        return Futures.inTurn(jobs.all().stream().filter(job -> !isVacated(job)).toList(), job -> {
            String name = job.job().name();
            Step step = (scanned, look) -> {
                Announcement each = announce.apply(scanned);
                return each.examine()
                        .thenCompose(examined -> each.subtractOwn(ledger.state(name)))
                        .thenCompose(done -> each.subtractGuests())
                        .thenCompose(done -> look.confirm(scanned, each::isBorneOutBy))
                        .thenCompose(done -> each.list());
            };
            CompletableFuture<Void> own = look(name, caller, upkeep, step);
            return name.equals(first) || !jobs.firstReadsFor(job)
                    ? own
                    : ifUnreadable(own, () -> look(first, caller, false, step));
        });
    }

    private static CompletableFuture<Void> ifUnreadable(
            CompletableFuture<Void> look, Supplier<CompletableFuture<Void>> instead) {
        return look.exceptionallyCompose(failure -> answerTo(failure).isPresent() ? instead.get() : look);
    }

    /** Empty if the jobs or their obligations have changed meanwhile, or a repeat of the request has been recorded. */
    private CompletableFuture<Optional<Reply.Acted>> record(
            Caller caller, Request.Erase request, String id, Subtraction total) {
        if (ledger.knowsAct(id)
                || (!request.gone()
                        && !ErasureJobs.of(ledger, request, "").names().equals(total.jobs))) {
            return completedFuture(Optional.empty());
        }
        Act repeated = repeatedBy(total);
        String job = request.job().name();
        Session session = turns.session(job);
        if (repeated != null && !hasSameJobs(repeated, request, total)) {
            return completedFuture(Optional.of(Reply.Acted.refused(ErasureRule.otherJobs(repeated.id()))));
        }
        if (repeated != null) {
            return new ErasureLog(session)
                    .noteAnswer(id)
                    .thenApply(noted -> Optional.of(Statements.sign(Statements.signingKey(ledger), repeated)));
        }
        if (ledger.answerTo(id) != null) {
            return completedFuture(Optional.of(EarlierActs.ANSWERED));
        }
        total.clashing.stream()
                .filter(open -> !request.dryRun() || !open.equals(total.repeated()))
                .forEach(open -> total.refusals.add(ErasureRule.sharingRedactedRows(open)));
        if (!total.refusals.isEmpty()) {
            return completedFuture(Optional.of(Reply.Acted.refused(total.refusals.getFirst())));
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
            return completedFuture(Optional.of(new Reply.Acted(null, null, Statements.record(act), null)));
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
                act,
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
                stamp);
        var evidence = new EvidenceRemoval(environment, ledger, session.log, session.state());
        return new ErasureLog(session)
                .subtract(command, total.tallies)
                .thenCompose(recorded -> recorded
                        ? evidence.note()
                                .thenCompose(noted -> new ActShelf(session).tidy())
                                .thenCompose(tidied -> new ErasureLog(session).sweepForgotten())
                                // A repeat of the request may have come first, and then this entry has changed nothing.
                                .thenApply(tidied -> Optional.of(Statements.sign(
                                                Statements.signingKey(ledger),
                                                requireNonNullElse(ledger.findAct(id), act))
                                        .warning(warnings)))
                        : completedFuture(Optional.empty()));
    }

    private interface Step {
        CompletableFuture<Void> take(ScannedArchive scanned, ArchiveLook look);
    }

    /** Lists a job's archive, reads what has changed, and shows it to {@code step}, after the erasures' upkeep if that is wanted. */
    private CompletableFuture<Void> look(String job, Caller caller, boolean upkeep, Step step) {
        return turns.take(job, (session, detector) -> {
            var housekeeping = new Housekeeping(session);
            // The results of a shard whose source is still to be released are needed for its repairs.
            List<Integer> owners = Stream.concat(
                            session.job.shards().stream()
                                    .filter(shard ->
                                            session.state().shard(shard).sourceIsReleased()),
                            Stream.of(FileRole.ARCHIVE))
                    .toList();
            var look = new ArchiveLook(session, detector, housekeeping, caller.name());
            return look.list()
                    .thenCompose(listing -> look.scan(listing, owners))
                    .thenCompose(
                            scanned -> scanned.watch((upkeep ? new ErasureUpkeep(scanned, look).run() : Futures.done())
                                    .thenCompose(done -> scanned.withAllErasures())
                                    .thenCompose(now -> step.take(now, look))))
                    .thenCompose(done -> detector.betweenListings(housekeeping::clear));
        });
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
