package shardproof.control.custody.release;

import static shardproof.control.runtime.Procedures.await;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.api.Caller;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.certificate.SigningKey;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.common.Sha256;
import shardproof.control.database.TableRead;
import shardproof.control.listing.ChangeDetector;
import shardproof.control.listing.LocalSources;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.tasks.Session;
import shardproof.job.Locations;
import shardproof.job.SubmittedJob;
import shardproof.ledger.JobState;
import shardproof.manifest.Manifest;
import shardproof.rules.Bindings;
import shardproof.rules.ReleaseRule;
import shardproof.rules.ShardState;
import shardproof.rules.custody.Clearance.Test;
import shardproof.store.Place;
import shardproof.task.Result;

/**
 * The gate, and the only path to a certificate or a release. Its steps gather the facts for the {@link ReleaseRule}. What
 * is slow comes before the listing, so that the answer follows the listing as closely as it can. The last word is the
 * {@link shardproof.rules.custody.Clearance}'s.
 */
public final class ReleaseCheck {
    /** A check starts again if a work object is lost under it. */
    private static final int MAX_ATTEMPTS = 4;

    private final Session session;
    private final ChangeDetector detector;
    private final Request.Check request;
    private final String caller;
    private final SigningKey key;
    private final Patience patience;
    private final int attempt;

    private final Candidates candidates;
    private final Dossier dossier;
    private final ManifestStep manifests;
    private final StorageStep storage;
    private final DeletableStep deletable;
    private final DatabaseStep databases;
    private final CustodyStep custody;

    /** A claim is judged up to three times, and checking thousands of signatures takes seconds. */
    private final Map<List<?>, Optional<Refusal>> presented = new ConcurrentHashMap<>();

    private ReleaseCheck(
            Session session,
            ChangeDetector detector,
            Request.Check request,
            String caller,
            Patience patience,
            int attempt) {
        this.session = session;
        this.detector = detector;
        this.request = request;
        this.caller = caller;
        this.patience = patience;
        this.attempt = attempt;
        key = Statements.signingKey(session.ledger);
        candidates = new Candidates(session, request, caller);
        dossier = candidates.dossier;
        manifests = new ManifestStep(candidates);
        storage = new StorageStep(candidates);
        deletable = new DeletableStep(candidates);
        databases = new DatabaseStep(candidates, patience, detector.surveys);
        custody = new CustodyStep(
                candidates,
                patience,
                databases,
                () -> CompletableFuture.allOf(
                        dossier.test(Test.STORAGE, storage::inspect),
                        dossier.test(Test.TWINS, new TwinStep(candidates)::inspect)));
    }

    /** A check for a run, which no caller has to wait for. */
    public static CompletableFuture<Reply.Checked> run(
            Session session, ChangeDetector detector, Request.Check request, String caller) {
        return run(session, detector, request, Caller.staying(caller));
    }

    public static CompletableFuture<Reply.Checked> run(
            Session session, ChangeDetector detector, Request.Check request, Caller caller) {
        if (request.release() && request.certificateOnly()) {
            throw new BadInputException("a check cannot both release and only fetch certificates");
        }
        if (request.sql() != null && !request.release()) {
            throw new BadInputException("only a release writes a script");
        }
        if (request.waive() != null) {
            Request.Ending.checkReason(request.waive());
        } else if (!request.risks().isEmpty()) {
            throw new BadInputException("a risk is named only with a waiver and its reason");
        }
        if (request.job() != null) {
            SubmittedJob.check(request.job());
        }
        Patience patience = new Patience(session, caller);
        return patience.watch(session.environment
                .procedures()
                .call(new ReleaseCheck(session, detector, request, caller.name(), patience, 1)::run));
    }

    private Reply.Checked run() {
        try {
            return check();
        } catch (TaskFailedException failure) {
            if (failure.trouble() instanceof Result.Lost && attempt < MAX_ATTEMPTS) {
                patience.require();
                return new ReleaseCheck(session, detector, request, caller, patience, attempt + 1).run();
            }
            if (failure.trouble() instanceof Result.Refused refused && refused.found() != null) {
                candidates.objectToAll(refused.found());
                return await(outcomes());
            }
            throw new UnavailableException("the stores cannot be read: " + failure.getMessage());
        } finally {
            if (patience.callerHasLeft()) {
                databases.abandon();
            }
        }
    }

    private Reply.Checked check() {
        patience.await(FormerActs.recallDoubts(session));
        compareDatabases();
        dossier.ended(Test.DATABASES);
        patience.await(session.checks.after(session.environment.procedures().run(this::beforeListing)));
        try {
            while (!listAndRecord()) {
                patience.await(session.checks.after(custody.catchUp()));
            }
        } finally {
            custody.end();
        }
        await(GateTallies.keep(session, candidates.shards()));
        await(databases.forgetSlices());
        return await(databases.endAlarms(await(outcomes())));
    }

    /** Returns false if the listing is outdated. */
    private boolean listAndRecord() {
        patience.require();
        ListingSnapshot listing = patience.await(dossier.list(new ListingStep(candidates, detector)::list));
        inspectFolder(listing);
        dossier.ended(Test.ARCHIVE_FOLDER);
        if (request.release()) {
            patience.await(deletable.find(
                    passing(listing.state()).stream().map(Request.Claim::shard).toList(), listing));
        }
        // What follows a record is finished even if the caller has left.
        return await(custody.record(listing, this::grantable));
    }

    /** This can take hours, so it comes before all other facts. No server is read for a claim that has failed already. */
    private void compareDatabases() {
        JobState state = candidates.before;
        List<Request.Claim> claims = request.claims().stream()
                .filter(claim -> candidates.shards().contains(claim.shard()) && databases.concerns(claim.shard()))
                .toList();
        if (!claims.isEmpty()) {
            patience.await(detector.admitWorkers());
            List<Integer> shards = await(session.offLoop(() -> claims.stream()
                    .filter(claim -> presented(claim, state) == null)
                    .map(Request.Claim::shard)
                    .distinct()
                    .toList()));
            patience.await(TableRead.forgetAbandonedSlices(session, shards));
            patience.await(databases.compare(shards));
        }
    }

    private void beforeListing() {
        patience.await(detector.admitWorkers());
        patience.await(manifests.replaceLostPages());
        patience.await(CompletableFuture.allOf(
                dossier.test(Test.MANIFESTS, manifests::inspect),
                custody.prepare(),
                dossier.test(Test.SOURCE_FILES, this::confirmSources),
                checkSignatures()));
        patience.await(custody.catchUp());
    }

    /** A signature takes a millisecond, so the loop is left to find the answers in {@link #presented}. */
    private CompletableFuture<?> checkSignatures() {
        List<Request.Claim> signed = request.claims().stream()
                .filter(claim -> claim.certificate() != null && candidates.isShard(claim.shard()))
                .toList();
        return signed.isEmpty()
                ? Futures.done()
                : session.offLoop(() -> signed.parallelStream()
                        .map(claim -> presented(claim, candidates.before))
                        .toList());
    }

    private CompletableFuture<?> confirmSources() {
        return Futures.each(
                request.certificateOnly() ? Set.<Integer>of() : candidates.shards(),
                shard -> candidates.objectIfFailed(
                        List.of(shard),
                        LocalSources.confirm(
                                session, shard, candidates.basis(shard).source(), caller)));
    }

    /** A lost page of the archive's scans starts the check again, without the scans that name it. */
    private void inspectFolder(ListingSnapshot listing) {
        if (candidates.shards().isEmpty()) {
            return;
        }
        try {
            patience.await(ArchiveFolder.objections(session, listing)).forEach(candidates::objectToAll);
        } catch (TaskFailedException failure) {
            if (failure.trouble() instanceof Result.Lost lost && attempt < MAX_ATTEMPTS) {
                await(session.forgetObjects(Set.copyOf(lost.names())));
                throw failure;
            }
            await(candidates.objectIfFailed(candidates.shards(), CompletableFuture.failedFuture(failure)));
        }
    }

    private List<Request.Claim> grantable() {
        JobState now = session.state();
        requireAnswer(now);
        return passing(now).stream().filter(this::isPrepared).toList();
    }

    private boolean isPrepared(Request.Claim claim) {
        return !request.release()
                || (deletable.pages(claim.shard()) != null
                        && (!databases.concerns(claim.shard()) || databases.table(claim.shard()) != null));
    }

    /** Nothing is recorded for a caller who gets no answer. One table's outage is no reason to withhold the others'. */
    private void requireAnswer(JobState now) {
        patience.require();
        boolean othersPass = candidates.shards().stream().anyMatch(databases::hasFailed)
                && !passing(now).isEmpty();
        for (Request.Claim claim : request.claims()) {
            Refusal refusal = candidates.objections(claim.shard()).isEmpty() ? null : refusal(claim, now);
            if (refusal != null && refusal.code().isOutage() && !(othersPass && databases.hasFailed(claim.shard()))) {
                throw new UnavailableException(refusal.reason());
            }
        }
    }

    private List<Request.Claim> passing(JobState state) {
        return request.claims().stream()
                .filter(claim -> candidates.shards().contains(claim.shard()) && refusal(claim, state) == null)
                .toList();
    }

    private CompletableFuture<Reply.Checked> outcomes() {
        return session.offLoop(() -> {
            JobState now = session.state();
            List<Reply.Outcome> outcomes =
                    request.claims().stream().map(claim -> outcome(claim, now)).toList().parallelStream()
                            .map(Supplier::get)
                            .toList();
            return new Reply.Checked(outcomes, request.waive() == null ? List.of() : waivers(outcomes, now));
        });
    }

    private List<Reply.Acted> waivers(List<Reply.Outcome> outcomes, JobState now) {
        Set<String> passed = outcomes.stream()
                .filter(outcome -> outcome.refusal() == null)
                .map(outcome -> Sha256.hex(candidates.certificate(outcome.shard())))
                .collect(Collectors.toSet());
        return now.custody().acts().stream()
                .filter(act -> act.verdicts().stream().anyMatch(passed::contains))
                .map(act -> Statements.sign(key, act))
                .toList();
    }

    /** Decides at once, and leaves only the signatures to the supplier, which may run on any thread. */
    private Supplier<Reply.Outcome> outcome(Request.Claim claim, JobState now) {
        int shard = claim.shard();
        Refusal refusal = refusal(claim, now);
        if (refusal != null) {
            return () -> Reply.Outcome.refused(shard, refusal, Locations.sideOf(refusal.path(), session.job, shard));
        }
        if (!isPrepared(claim) || !custody.isRecorded(claim, now)) {
            return () ->
                    Reply.Outcome.refused(shard, new Refusal(Code.TRY_AGAIN, "the answer was not recorded; try again"));
        }
        ShardState state = now.shard(shard);
        String manifest = Manifest.PREFIX + candidates.basis(shard).manifest();
        List<String> pages = deletable.pages(shard);
        List<String> places = session.places.of(shard).stream().map(Place::name).toList();
        return () -> Reply.Outcome.passed(
                shard, manifest, Statements.sign(key, state.statement(), state.receipt()), pages, places);
    }

    private @Nullable Refusal refusal(Request.Claim claim, JobState now) {
        int shard = claim.shard();
        if (!candidates.isShard(shard)) {
            return new Refusal(Code.NO_SUCH_SHARD, "the job has no shard " + shard);
        }
        return ReleaseRule.refusal(new ReleaseRule.Facts(
                shard,
                now.shard(shard),
                presented(claim, now),
                candidates.before.shard(shard).statement(),
                manifests.isIntact(shard),
                now.doubt(),
                now.unread(),
                candidates.objections(shard),
                claim.liveRows(),
                storage.facts(shard)));
    }

    private @Nullable Refusal presented(Request.Claim claim, JobState job) {
        ShardState state = job.shard(claim.shard());
        return presented
                .computeIfAbsent(
                        List.of(claim, state.generation(), state.verdict()),
                        _ -> Optional.ofNullable(judgePresented(claim, state)))
                .orElse(null);
    }

    private @Nullable Refusal judgePresented(Request.Claim claim, ShardState state) {
        Refusal certificate = claim.certificate() == null
                ? null
                : ReleaseRule.certificateRefusal(
                        claim.certificate(), key.publicKeyPem(), session.job.name(), claim.shard(), state);
        return certificate == null
                        && request.job() != null
                        && !Bindings.agree(request.job(), session.job, claim.shard())
                ? new Refusal(
                        Code.OTHER_JOB, "the job file, its map or its counts differ from those that were verified")
                : certificate;
    }
}
