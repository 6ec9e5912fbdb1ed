package shardproof.cluster;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import shardproof.api.Caller;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.api.Service;
import shardproof.api.UnavailableException;
import shardproof.cluster.access.RevocationList;
import shardproof.control.ControlService;
import shardproof.control.runtime.Stakes;
import shardproof.ledger.Command;
import shardproof.ledger.Ledger;
import shardproof.log.Log;
import shardproof.log.NotLeaderException;

/**
 * A {@link ControlService} as a cluster runs it. The ledger learns each worker's credential before any of its results, a
 * reply waits until what it shows is settled in the log and a recovery is ruled out, and
 * nothing is appended after {@link #close}.
 */
final class LeaderService implements Service, AutoCloseable {
    private static final Executor IN_A_SECOND = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    private final Log log;
    private final RevocationList revoked;
    private final ControlService control;
    private final Map<String, CompletableFuture<?>> admittedWorkers = new ConcurrentHashMap<>();
    private final Ledger ledger;
    private boolean closed;

    LeaderService(Ledger ledger, Log log, RevocationList revoked, Function<Log, ControlService> start) {
        this.ledger = ledger;
        this.log = log;
        this.revoked = revoked;
        control = start.apply(new Log() {
            @Override
            public CompletableFuture<byte[]> append(byte[] entry) {
                return appendUnlessClosed(entry);
            }

            @Override
            public CompletableFuture<Void> barrier() {
                return log.barrier();
            }

            @Override
            public CompletableFuture<Void> confirm() {
                return log.confirm();
            }

            @Override
            public CompletableFuture<Optional<String>> ruleOutRecovery(Stake stake) {
                return log.ruleOutRecovery(stake);
            }
        });
    }

    @Override
    public <R> CompletableFuture<R> handle(Caller caller, Request<R> request) {
        if (revoked.contains(caller.name())) {
            // The caller was let in just before its revocation. It tries again, and is then refused by name.
            return CompletableFuture.failedFuture(new NotLeaderException("the credential has just been revoked"));
        }
        if (request.role() == Role.WORKER) {
            return admittedWorkers
                    .computeIfAbsent(caller.name(), this::admit)
                    .thenCompose(_ -> control.handle(caller, request));
        }
        var reply = new CompletableFuture<R>();
        if (!(request instanceof Request.Read)) {
            failOnStall(reply);
        }
        if (!reply.isDone()) {
            Log.Stake stake = Stakes.of(request);
            var _ = Stakes.requireNoRecovery(log, stake)
                    .thenCompose(_ -> control.handle(caller, request))
                    .thenCompose(value -> log.settled()
                            // The work may have taken longer than a recovery does.
                            .thenCompose(_ -> Stakes.requireNoRecovery(log, stake))
                            .thenApply(_ -> value))
                    .whenComplete((value, failure) -> {
                        var _ = failure == null ? reply.complete(value) : reply.completeExceptionally(failure);
                    });
        }
        return reply;
    }

    /** A stalled log may wait for hours, and an operator should hear why. */
    private void failOnStall(CompletableFuture<?> reply) {
        Optional<String> stall = log.stall();
        if (stall.isPresent()) {
            reply.completeExceptionally(new UnavailableException(
                    "the cluster answers only reads: " + stall.get() + ". Bring the node back, or mend the store."));
        } else if (!reply.isDone()) {
            IN_A_SECOND.execute(() -> failOnStall(reply));
        }
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        control.close();
    }

    private CompletableFuture<?> admit(String worker) {
        return ledger.isWorker(worker)
                ? CompletableFuture.completedFuture(null)
                : appendUnlessClosed(Ledger.encode(new Command.AdmitWorker(worker)));
    }

    private synchronized CompletableFuture<byte[]> appendUnlessClosed(byte[] entry) {
        return closed
                ? CompletableFuture.failedFuture(new NotLeaderException("this node has stopped leading"))
                : log.append(entry);
    }
}
