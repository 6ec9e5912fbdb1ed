package shardproof.control.operator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One step of {@link RandomOperatorMoves}. It means something in any state, so that any can be dropped from a failing sequence.
 *
 * @param whom chooses the tenant and then the job, or how far to go back
 * @param pick chooses among the variants
 */
record RandomOperatorMove(Verb verb, int whom, int pick) {
    private static final int STEPS = 12;
    private static final int PICKS = 120;

    /** Most fall on one shard of one job, so that acts meet. */
    private static final List<Integer> WHOM = List.of(0, 0, 0, 0, 2, 2, 2, 1, 3, 4, 4, 5, 6, 8, 10);

    /** Each has its weight. Those after {@link #LOOK} are each switched on for only some seeds. */
    enum Verb {
        START(0),
        ERASE(5),
        CARRY_OUT(2),
        LOOK(3),
        GATE(3),
        TOP_UP(6),
        WITHDRAW(4),
        LOSE(2),
        ACCEPT(6),
        MEND(5),
        PUT_BACK(3),
        COMPACT(2),
        ROLL_BACK(2),
        RESTORE_OLD(1),
        FORK(1),
        REPEAT(3),
        SHELVE(1),
        REWRITE(3),
        DEFAULT(2),
        LIFETIME(2),
        MIGRATE(3);

        private final int weight;

        Verb(int weight) {
            this.weight = weight;
        }
    }

    static List<RandomOperatorMove> draw(long seed) {
        var random = new SplittableRandom(seed);
        List<Verb> verbs = new ArrayList<>();
        for (Verb verb : Verb.values()) {
            if (verb.compareTo(Verb.LOOK) <= 0 || random.nextInt(verb.weight == 1 ? 8 : 2) == 0) {
                verbs.addAll(Collections.nCopies(verb.weight, verb));
            }
        }
        List<RandomOperatorMove> moves = new ArrayList<>();
        moves.add(new RandomOperatorMove(Verb.START, random.nextInt(8), random.nextInt(PICKS)));
        while (moves.size() <= STEPS) {
            moves.add(new RandomOperatorMove(
                    verbs.get(random.nextInt(verbs.size())),
                    WHOM.get(random.nextInt(WHOM.size())),
                    random.nextInt(PICKS)));
        }
        return moves;
    }

    static List<RandomOperatorMove> parse(String moves) {
        return RandomOperatorHunt.parse(
                moves, (verb, whom, pick) -> new RandomOperatorMove(Verb.valueOf(verb), whom, pick));
    }

    @Override
    public String toString() {
        return verb + " " + whom + " " + pick;
    }
}
