package shardproof.control;

import static shardproof.control.Environment.TICKS_PER_SECOND;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.certificate.SigningKey;
import shardproof.ledger.Bindings;
import shardproof.ledger.Command;
import shardproof.ledger.Decision;
import shardproof.ledger.JobState;
import shardproof.ledger.ShardState;
import shardproof.manifest.Manifest;
import shardproof.reconcile.Verdict;
import shardproof.task.Result;

/** The gate before a deletion: lists the stores, and then lets pass only certificates of verdicts that still stand. */
final class Gate {
    private static final String IF_FILES_ARE_GONE = ", unless released files are gone. In that case copy the files of"
            + " manifest/, as `manifest --out` or a bundle saved them, into the work store's evidence/. Or, once verify"
            + " exits with 0, finish the deletion from the list that release printed";

    private final Session session;
    private final Request.Check request;
    private final String caller;
    private final JobState before;
    private final SigningKey key;

    /** A claim, and whether the manifest that stood when it was made is whole. */
    private record Inspected(Request.Claim claim, boolean intact) {}

    Gate(Session session, Request.Check request, String caller) {
        this.session = session;
        this.request = request;
        this.caller = caller;
        before = session.state();
        key = Statements.signingKey(session.ledger);
    }

    static Reply.Outcome refuse(Request.Claim claim, String refusal) {
        return new Reply.Outcome(claim.shard(), refusal, null, new Reply.Signed(null, null));
    }

    CompletableFuture<Reply.Checked> run(Watch watch) {
        Evidence evidence = new Evidence(session);
        // The listing comes last, so that the answer follows it as closely as it can.
        return Futures.each(request.claims(), claim -> inspect(claim, evidence))
                .thenCompose(claims -> unlessStoreIsDown(watch.look(List.of(), caller), 1)
                        .exceptionally(failure -> {
                            TroubleException.of(failure);
                            throw new UnavailableException("the stores cannot be listed: "
                                    + Futures.cause(failure).getMessage());
                        })
                        .thenCompose(look -> release(look.state(), claims))
                        .thenApplyAsync(released -> outcomes(claims), session.environment.readers()));
    }

    /** A run waits for a store to come back, but here a caller holds a request open. */
    private CompletableFuture<Look> unlessStoreIsDown(CompletableFuture<Look> look, long second) {
        return CompletableFuture.anyOf(look, session.alarms.after(TICKS_PER_SECOND))
                .thenCompose(either -> {
                    if (look.isDone()) {
                        return look;
                    }
                    String outage = session.scheduler.listingOutage(session.job.name(), second * TICKS_PER_SECOND);
                    if (outage != null) {
                        throw new TroubleException(new Result.Refused(List.of(outage)));
                    }
                    return unlessStoreIsDown(look, second + 1);
                });
    }

    private CompletableFuture<Inspected> inspect(Request.Claim claim, Evidence evidence) {
        Decision.Basis basis = isShard(claim) ? before.shard(claim.shard()).standing() : null;
        return basis == null
                ? CompletableFuture.completedFuture(new Inspected(claim, false))
                : evidence.ready(claim.shard(), before.shard(claim.shard()), request.release())
                        .thenApply(intact -> new Inspected(claim, intact));
    }

    private CompletableFuture<Void> release(JobState state, List<Inspected> claims) {
        Command.Stamp stamp = session.environment.stamp(caller);
        List<Command.Receipted> shards = claims.stream()
                .filter(inspected -> request.release() && refusal(inspected, state) == null)
                .map(Inspected::claim)
                .map(claim ->
                        Statements.receipt(session, claim.shard(), state.shard(claim.shard()), claim.liveRows(), stamp))
                .toList();
        return session.commit(shards, part -> new Command.Release(session.job.name(), part, stamp));
    }

    private Reply.Checked outcomes(List<Inspected> claims) {
        JobState now = session.state();
        return new Reply.Checked(
                claims.stream().map(inspected -> outcome(inspected, now)).toList());
    }

    private Reply.Outcome outcome(Inspected inspected, JobState now) {
        Request.Claim claim = inspected.claim();
        String refusal = refusal(inspected, now);
        if (refusal != null) {
            return refuse(claim, refusal);
        }
        ShardState state = now.shard(claim.shard());
        if (request.release() && state.receipt() == null) {
            return refuse(claim, "the release was not recorded; try again");
        }
        String manifest =
                Manifest.PREFIX + Objects.requireNonNull(state.standing()).manifest();
        return new Reply.Outcome(
                claim.shard(), null, manifest, Statements.sign(key, state.statement(), state.receipt()));
    }

    private @Nullable String refusal(Inspected inspected, JobState now) {
        Request.Claim claim = inspected.claim();
        int shard = claim.shard();
        if (!isShard(claim)) {
            return "the job has no shard " + shard;
        }
        ShardState state = now.shard(shard);
        String presented = claim.certificate() == null ? null : certificateRefusal(claim.certificate(), shard, state);
        if (presented != null) {
            return presented;
        }
        if (request.job() != null && !Bindings.agree(request.job(), session.job, shard)) {
            return Views.OTHER_JOB;
        }
        Decision.Basis basis = state.standing();
        if (basis == null || state.verdict() != Verdict.VERIFIED) {
            return notVerified(shard, state);
        }
        if (!Objects.equals(state.statement(), before.shard(shard).statement())) {
            return "the verdict is newer than this request; try again";
        }
        if (!inspected.intact()) {
            return "the work store has lost or damaged the manifest; verify rebuilds it"
                    + (state.hasReleased(basis.source()) ? IF_FILES_ARE_GONE : "");
        }
        if (now.doubt() != null) {
            return "the archive could not be read again; verify tries anew: " + now.doubt();
        }
        long exported = basis.source().rows().count();
        return claim.liveRows() == null || claim.liveRows() == exported
                ? null
                : "the database has " + claim.liveRows() + " rows, but the export has " + exported;
    }

    /** A certificate passes only if its statement is, byte for byte, that of the verdict that stands. */
    private @Nullable String certificateRefusal(String envelope, int shard, ShardState state) {
        try {
            String statement = Envelope.open(envelope, key.publicKeyPem());
            Certificate certificate = Certificate.parse(statement);
            if (!certificate.job().equals(session.job.name())) {
                return "the certificate is for the job " + certificate.job();
            }
            if (certificate.shard() != shard) {
                return "the certificate is for shard " + certificate.shard();
            }
            if (statement.equals(state.statement())) {
                return null;
            }
            return "the certificate is void: "
                    + (state.verdict() == Verdict.VERIFIED ? "the shard has a newer one" : notVerified(shard, state));
        } catch (BadEvidenceException e) {
            return "the certificate is not genuine: " + e.getMessage();
        }
    }

    private boolean isShard(Request.Claim claim) {
        return claim.shard() >= 0 && claim.shard() < session.job.shardCount();
    }

    private static String notVerified(int shard, ShardState state) {
        String reason = Views.reason(state);
        return "shard " + shard + " is " + state.verdict() + (reason == null ? "" : ": " + reason);
    }
}
