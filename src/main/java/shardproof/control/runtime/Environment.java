package shardproof.control.runtime;

import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import shardproof.ledger.Command;
import shardproof.store.Store;
import shardproof.workstore.EvidenceStore;

/**
 * All that a {@code Coordinator} takes from outside, so that a simulation can stand in for it.
 *
 * @param loop runs one thing at a time; all decisions are made on it
 * @param procedures runs straight-line code as a part of the loop
 * @param readers runs what may block or must not wait for the loop
 * @param storeThreads the most threads that one step of the readers may start for its requests
 * @param random makes keys
 * @param relistTicks the ticks between listings that nobody asked for, or 0
 * @param oneProcess whether the only worker and the only client run in this process
 */
public record Environment(
        Executor loop,
        Procedures procedures,
        Executor readers,
        int storeThreads,
        InstantSource clock,
        RandomGenerator random,
        Store store,
        String workFolder,
        long relistTicks,
        boolean oneProcess,
        Followers followers) {

    /** Time is counted in ticks, so a leader that was paused blames no worker for the silence. */
    public static final int TICKS_PER_SECOND = 10;

    private static final int ID_BYTES = 16;

    /** For a leader without followers, whose requests to the store come in a fixed order. */
    public Environment(
            Executor loop,
            Executor readers,
            InstantSource clock,
            RandomGenerator random,
            Store store,
            String workFolder,
            long relistTicks) {
        this(
                loop,
                new Procedures(Thread::startVirtualThread),
                readers,
                1,
                clock,
                random,
                store,
                workFolder,
                relistTicks,
                false,
                Followers.NONE);
    }

    /**
     * A future that ends as {@code future} does, but on the loop, even if it fails. The caller must be on the loop, or
     * what it chains to the result could run on the caller's thread.
     */
    public <T> CompletableFuture<T> onLoop(CompletableFuture<T> future) {
        return future.whenCompleteAsync((value, failure) -> {}, loop);
    }

    public EvidenceStore evidence() {
        return new EvidenceStore(store, workFolder);
    }

    public Command.Stamp stamp(String by) {
        return new Command.Stamp(
                by, clock.instant().truncatedTo(ChronoUnit.MILLIS).toString());
    }

    public byte[] randomBytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }

    public String randomId() {
        return HexFormat.of().formatHex(randomBytes(ID_BYTES));
    }
}
