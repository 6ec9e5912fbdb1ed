package shardproof.control.operator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * One thing that a {@link RandomOperator} does. A step means something in any state, so that any can be dropped from
 * a failing sequence.
 *
 * @param shard taken modulo the job's count
 * @param pick chooses among the action's variants, files or rows
 */
record RandomOperatorStep(Action action, int shard, int pick) {
    private static final int STEPS = 40;
    private static final int MOST_FIRST_EDITS = 3;
    private static final int SHARDS = 6;
    private static final int PICKS = 120;

    private static final Set<Action> TWO_JOBS =
            Set.of(Action.OTHER_JOB, Action.PAUSE, Action.RELEASE_TWO_JOBS, Action.DELETE_FROM_DATABASE, Action.ROT);
    private static final List<Action> FIRST_EDITS =
            List.of(Action.MAP, Action.RANGE, Action.LIVE, Action.NOTE_COLUMN, Action.MIRROR_SOURCE);
    private static final List<Action> SECOND_JOBS_EDITS = List.of(
            Action.SOURCE_PATH,
            Action.SOURCE_PATH,
            Action.ARCHIVE_PATH,
            Action.SWAP_SIDES,
            Action.MAP,
            Action.SHARD_COUNT,
            Action.RANGE,
            Action.KEY);

    /** Actions that reach the rarer rules only together. */
    private static final List<Set<Action>> THEMES = List.of(
            Set.of(),
            Set.of(Action.LATE_ROW, Action.ERASE_ROW, Action.DELETE_FROM_DATABASE, Action.COMPACT),
            Set.of(Action.BACK_UP, Action.ROLL_BACK, Action.ROT, Action.LATE_ROW),
            Set.of(Action.BUNDLE, Action.RESTORE, Action.LOSE_STATE, Action.AUDIT_BUNDLE, Action.LATE_ROW),
            Set.of(Action.WRONG_BYTES, Action.RANGE, Action.ARCHIVE_PATH, Action.COMPACT),
            TWO_JOBS,
            TWO_JOBS);

    /** Each has its weight. Those from {@link #FIRST_EDIT} on are each switched on for only some seeds. */
    enum Action {
        VERIFY(3),
        RELEASE(6),
        DELETE_PRINTED(4),
        FOLLOW_ADVICE(7),
        EXPORT(3),
        AUDIT(1),
        UNDO_EDIT(1),

        SOURCE_PATH(3),
        SHARD_PATH(3),
        ARCHIVE_PATH(3),
        MIRROR_SOURCE(3),
        SWAP_SIDES(3),
        MAP(4),
        SHARD_COUNT(3),
        KEY(2),
        NOTE_COLUMN(3),
        TEXT_COLUMN(2),
        COLUMN_NAMES(2),
        RANGE(3),
        LIVE(3),
        SKIP(2),
        OFFENDER_CAP(1),
        SNAPSHOT(2),

        SECOND_JOB(4),
        OTHER_JOB(4),
        EARLIER_JOB_FILE(3),
        FORGET(3),
        LATE_ROW(6),
        UPDATE_ROW(2),
        ERASE_ROW(2),
        MISPLACE_ROW(3),
        DELETE_FROM_DATABASE(4),
        DELETE_UNRELEASED(4),
        COMPACT(3),
        DAMAGE(5),
        WRONG_BYTES(5),
        ROT(3),
        BUNDLE(4),
        AUDIT_BUNDLE(3),
        RESTORE(3),
        LOSE_STATE(2),
        BACK_UP(4),
        ROLL_BACK(3),
        INTERRUPT(3),
        PAUSE(4),
        RELEASE_TWO_JOBS(2),
        LOSE_WORK_STORE(2),
        MIGRATE(3),
        CERTIFY(6),
        WITHDRAW(2),
        RETIRE(2),
        INSIST(4),
        GIVE_UP(2),
        CHAIN(3),
        TOP_UP(6),
        REPARTITION(2),
        MOVE_BY_CHAIN(2),
        ERASE(6),
        END_ERASURE(3),
        ACCEPT_GONE(2),
        TOP_UP_WHILE_ERASING(4),
        UNDO_ERASURES(3);

        /** From here on, only negative seeds draw an action. */
        static final Action FIRST_OF_CUSTODY = MIGRATE;

        static final Action FIRST_EDIT = SOURCE_PATH;
        static final Action LAST_EDIT = SNAPSHOT;

        private final int weight;

        Action(int weight) {
            this.weight = weight;
        }

        boolean isEdit() {
            return compareTo(FIRST_EDIT) >= 0 && compareTo(LAST_EDIT) <= 0;
        }
    }

    /**
     * With every action switched on, hardly a shard would be released. A negative seed draws the numbers of its
     * complement, and only it certifies, migrates and acts.
     */
    static List<RandomOperatorStep> draw(long seed) {
        SplittableRandom random = new SplittableRandom(seed < 0 ? ~seed : seed);
        List<Action> actions = new ArrayList<>();
        Set<Action> theme = THEMES.get(random.nextInt(THEMES.size()));
        int oneIn = (theme.isEmpty() ? 2 : 4) + random.nextInt(4);
        for (Action action : Action.values()) {
            if (action.compareTo(Action.FIRST_OF_CUSTODY) >= 0 && seed >= 0) {
                continue;
            }
            if (action.compareTo(Action.FIRST_EDIT) < 0
                    || theme.contains(action)
                    || (action.compareTo(Action.MIGRATE) > 0 && random.nextBoolean())
                    || random.nextInt(action.isEdit() ? oneIn + 1 : oneIn) == 0) {
                actions.addAll(Collections.nCopies(action.weight, action));
            }
        }
        List<List<Action>> choices =
                new ArrayList<>(Collections.nCopies(random.nextInt(MOST_FIRST_EDITS + 1), FIRST_EDITS));
        if (theme.equals(TWO_JOBS)) {
            choices.addAll(
                    List.of(List.of(Action.SECOND_JOB), List.of(Action.DELETE_FROM_DATABASE), SECOND_JOBS_EDITS));
        }
        choices.addAll(Collections.nCopies(STEPS - choices.size(), actions));
        return choices.stream()
                .map(some -> new RandomOperatorStep(
                        some.get(random.nextInt(some.size())), random.nextInt(SHARDS), random.nextInt(PICKS)))
                .toList();
    }

    static List<RandomOperatorStep> parse(String steps) {
        return RandomOperatorHunt.parse(
                steps, (action, shard, pick) -> new RandomOperatorStep(Action.valueOf(action), shard, pick));
    }

    @Override
    public String toString() {
        return action + " " + shard + " " + pick;
    }
}
