package shardproof.control.custody.release;

import java.util.BitSet;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import shardproof.control.runtime.Environment;
import shardproof.rules.custody.Clearance;
import shardproof.rules.custody.Obligation;

/** What the steps of one gate have shown in favour of its shards, for the {@link Clearance}. */
final class Dossier {
    private final LongSupplier ticks;
    private final Set<Clearance.Test> ended = EnumSet.noneOf(Clearance.Test.class);
    private final Map<String, Clearance.Grounds> grounds = new HashMap<>();

    private int listings;
    private long listingTicks;
    private long listedAt;
    private boolean listingIsCurrent;

    Dossier(LongSupplier ticks) {
        this.ticks = ticks;
    }

    /** Runs a test, which counts once it has ended without a failure. */
    CompletableFuture<Void> test(Clearance.Test test, Supplier<CompletableFuture<?>> step) {
        ended.remove(test);
        return step.get().thenRun(() -> ended.add(test));
    }

    /** For a test that has nothing to wait for, or has waited itself. */
    void ended(Clearance.Test test) {
        ended.add(test);
    }

    <T> CompletableFuture<T> list(Supplier<CompletableFuture<T>> listing) {
        long began = ticks.getAsLong();
        return listing.get().thenApply(listed -> {
            ended.add(Clearance.Test.LISTING);
            listings++;
            listedAt = ticks.getAsLong();
            listingTicks = listedAt - began;
            listingIsCurrent = true;
            return listed;
        });
    }

    /**
     * Marks a step that asks a store, and so outdates the listing before it. Gates that keep overtaking each other would list without
     * end, so a repeated listing stands until such steps have taken longer than it did itself.
     */
    <T> CompletableFuture<T> askingStores(CompletableFuture<T> step) {
        return step.whenComplete((_, _) -> listingIsCurrent &=
                listings > 1 && ticks.getAsLong() - listedAt <= Math.max(listingTicks, Environment.TICKS_PER_SECOND));
    }

    boolean listingIsCurrent() {
        return listingIsCurrent;
    }

    /** Drops the grounds of obligations that are tested again. */
    void forget(Collection<Obligation> obligations) {
        obligations.forEach(owed -> grounds.remove(owed.id()));
    }

    /** Notes that these obligations are safe from these shards, on one of the grounds. */
    void note(Collection<Obligation> obligations, Function<Clearance.Grounds, BitSet> ground, BitSet shards) {
        for (Obligation owed : obligations) {
            ground.apply(grounds.computeIfAbsent(owed.id(), _ -> new Clearance.Grounds()))
                    .or(shards);
        }
    }

    Clearance clearance() {
        return new Clearance(ended, listingIsCurrent, grounds);
    }
}
