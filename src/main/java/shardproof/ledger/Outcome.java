package shardproof.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.common.Json;

/**
 * What the ledger tells the sender of a command.
 *
 * @param number the run that the command asked for, or how many shards it took effect on
 * @param shards those on which a command about several took effect
 * @param refusal why the command was refused, in words for an operator
 */
public record Outcome(
        Effect effect,
        long number,
        List<Integer> shards,
        @Nullable String refusal) {
    static final Outcome APPLIED = numbered(0);
    static final Outcome UNMET = new Outcome(Effect.UNMET, 0, List.of(), null);
    public static final Outcome STALE = new Outcome(Effect.STALE, 0, List.of(), null);

    /** How much of a command took effect. */
    public enum Effect {
        APPLIED,
        /** Its condition did not hold, at least for some of its shards. */
        UNMET,
        /** It is about a job that is gone, or about a revision that has ended, and changed nothing. */
        STALE,
        REFUSED
    }

    static Outcome numbered(long number) {
        return new Outcome(Effect.APPLIED, number, List.of(), null);
    }

    static Outcome of(List<Integer> shards, int asked) {
        return new Outcome(shards.size() == asked ? Effect.APPLIED : Effect.UNMET, shards.size(), shards, null);
    }

    static Outcome refused(@Nullable String why) {
        return new Outcome(Effect.REFUSED, 0, List.of(), why);
    }

    /**
     * Reads a reply of {@link Ledger#apply}.
     *
     * @throws BadInputException if the command was refused
     */
    public static Outcome decode(byte[] reply) {
        Outcome outcome = Json.parse(reply, Outcome.class);
        if (outcome.effect == Effect.REFUSED) {
            throw new BadInputException(String.valueOf(outcome.refusal));
        }
        return outcome;
    }

    /** Whether all of the command took effect. */
    public boolean applied() {
        return effect == Effect.APPLIED;
    }
}
