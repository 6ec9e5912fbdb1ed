package shardproof.control;

import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;
import shardproof.api.Caller;
import shardproof.api.Request;
import shardproof.api.Service;
import shardproof.control.runtime.Environment;
import shardproof.control.runtime.Followers;
import shardproof.control.runtime.Procedures;
import shardproof.ledger.Ledger;
import shardproof.log.Log;
import shardproof.log.NotLeaderException;
import shardproof.store.Store;

/** A {@link Coordinator} on real threads and a real clock, for one term of leadership. */
public final class ControlService implements Service, AutoCloseable {
    private static final long TICK_MILLIS = 1000 / Environment.TICKS_PER_SECOND;
    private static final int STORE_THREADS = 32;

    /** A virtual thread would wait for a carrier behind the readers, and the loop with it. */
    private final ExecutorService stacks = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("procedure").factory());

    private final Procedures procedures = new Procedures(stacks);
    private final ScheduledThreadPoolExecutor loop =
            new ScheduledThreadPoolExecutor(
                    1,
                    Thread.ofPlatform().daemon().name("coordinator").factory(),
                    new ThreadPoolExecutor.DiscardPolicy()) {
                @Override
                protected void terminated() {
                    procedures.abandon();
                    stacks.shutdown();
                }
            };
    private final Set<CompletableFuture<?>> unanswered = ConcurrentHashMap.newKeySet();
    private final Coordinator coordinator;

    ControlService(Ledger ledger, Log log, Store store, String workFolder, Duration relistEvery, boolean cluster) {
        this(ledger, log, store, workFolder, relistEvery, cluster, Followers.NONE);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Ticks go on until the loop is shut down.
    private ControlService(
            Ledger ledger,
            Log log,
            Store store,
            String workFolder,
            Duration relistEvery,
            boolean cluster,
            Followers followers) {
        Environment environment = new Environment(
                loop,
                procedures,
                Thread::startVirtualThread,
                STORE_THREADS,
                InstantSource.system(),
                new SecureRandom(),
                store,
                workFolder.endsWith("/") ? workFolder : workFolder + "/",
                Math.ceilDiv(relistEvery.toMillis(), TICK_MILLIS),
                !cluster,
                followers);
        coordinator = new Coordinator(environment, ledger, log, cluster);
        loop.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Starts leading. The stores of each job with a verdict are listed after {@code relistEvery}, unless it is zero. */
    public static ControlService start(Ledger ledger, Log log, Store store, String workFolder, Duration relistEvery) {
        return new ControlService(ledger, log, store, workFolder, relistEvery, true);
    }

    /** The same for one of several control nodes. */
    public static ControlService start(
            Ledger ledger, Log log, Store store, String workFolder, Duration relistEvery, Followers followers) {
        return new ControlService(ledger, log, store, workFolder, relistEvery, true, followers);
    }

    @Override
    @SuppressWarnings("UndefinedEquals") // Futures are told apart by identity.
    public <R> CompletableFuture<R> handle(Caller caller, Request<R> request) {
        CompletableFuture<R> reply = coordinator.handle(caller, request);
        unanswered.add(reply);
        if (loop.isShutdown()) {
            close();
        }
        return reply.whenComplete((value, failure) -> unanswered.remove(reply));
    }

    @Override
    public void close() {
        loop.shutdownNow();
        unanswered.forEach(
                reply -> reply.completeExceptionally(new NotLeaderException("this node has stopped leading")));
    }

    private void tick() {
        try {
            coordinator.tick();
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(ControlService.class).error("A tick broke off", e);
        } catch (Error e) {
            // The executor would swallow it and never tick again, which leaves a leader that hangs.
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
        }
    }
}
