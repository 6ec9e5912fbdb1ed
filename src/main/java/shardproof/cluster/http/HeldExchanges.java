package shardproof.cluster.http;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The exchanges that this node works on. Behind a load balancer, the question about one may reach any node. */
final class HeldExchanges {
    private static final int PEER_SECONDS = 3;

    private final Multiset<String> ids = ConcurrentHashMultiset.create();
    private final Supplier<ControlTransport> peers;

    HeldExchanges(Supplier<ControlTransport> peers) {
        this.peers = peers;
    }

    void add(String id) {
        ids.add(id);
    }

    void remove(String id) {
        ids.remove(id);
    }

    /** Whether this node holds the exchange, or one of the {@code others} says in time that it does. */
    boolean isHeld(String id, List<String> others) {
        if (ids.contains(id)) {
            return true;
        }
        List<Callable<Boolean>> questions = others.stream()
                .<Callable<Boolean>>map(server -> () -> peers.get().holdsItself(URI.create(server), id))
                .toList();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            return threads.invokeAll(questions, PEER_SECONDS, TimeUnit.SECONDS).stream()
                    .anyMatch(answer -> answer.state() == Future.State.SUCCESS && answer.resultNow());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        } finally {
            threads.shutdownNow();
        }
    }
}
