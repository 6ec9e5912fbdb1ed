package shardproof.cluster.http;

import java.util.UUID;

/** One attempt at a request, as its sender sees it. The node knows it by its id for as long as it works on it. */
public final class Exchange {
    final String id = UUID.randomUUID().toString();

    /** Written only by the thread that reads the reply. */
    volatile long receivedBytes;

    /** A node's answer to {@link Routes#EXCHANGE}. */
    record State(boolean held) {}
}
