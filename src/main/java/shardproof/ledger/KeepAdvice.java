package shardproof.ledger;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.reconcile.Offender;
import shardproof.rules.Decision;
import shardproof.rules.MisplacedRule;
import shardproof.rules.custody.AdviceRule;

/** Why a job's lists of keys must say to keep rows, where no obligation tells. {@link JobState} explains the fields. Its texts are part of the ledger's format. */
final class KeepAdvice {
    /** Beyond this many, every extra key is to be kept. */
    private static final int MAX_MISPLACED_VALUES = 10_000;

    static final String MANY_MISPLACED = "many source rows have been reported as misplaced, and may have been purged";
    static final String KEEP_EXTRA_ROWS = "an extra row may be the only copy of one that was once VERIFIED, so keep it";
    static final String KEEP_ALTERED_ROWS =
            "an altered row in the archive may be the only copy of a released one, so keep it";

    static final String KEEP_LISTED_ROWS =
            "a listed row in the archive may be the only copy of a released one, so keep it";

    Set<String> misplacedValues;

    @Nullable
    String lostVerdicts;

    private final Verdicts shards;

    KeepAdvice(JobState state, Verdicts shards) {
        misplacedValues = state.misplacedValues();
        lostVerdicts = state.lostVerdicts();
        this.shards = shards;
    }

    void keepExtraRows(String why) {
        shards.advise(list -> list.listsExtraKeys() ? why + ": " + KEEP_EXTRA_ROWS : null, KEEP_EXTRA_ROWS);
    }

    /** A key is listed only once, so one that is duplicate or misplaced may be extra or altered too. */
    void keepOtherRows(String why) {
        Stream.of(Offender.Kind.ALTERED, Offender.Kind.DUPLICATE, Offender.Kind.MISPLACED)
                .forEach(kind -> shards.advise(kind, why, KEEP_LISTED_ROWS));
    }

    void noteRelease(String otherJob) {
        String why = "the job " + otherJob + " has released what may be the same table";
        keepExtraRows(why);
        shards.advise(Offender.Kind.ALTERED, why, KEEP_ALTERED_ROWS);
    }

    void notePossibleCopy(String otherJob) {
        String why = "the job " + otherJob
                + " has let a source go, and no manifest showed whether this archive is a copy of its own";
        keepExtraRows(why);
        keepOtherRows(why);
    }

    void noteErasure() {
        Stream.of(Offender.Kind.MISSING, Offender.Kind.ALTERED)
                .forEach(kind -> shards.advise(kind, "an erasure came after this list", AdviceRule.ERASED));
    }

    void noteMovedRows() {
        if (shards.wasAnyVerified()) {
            lostVerdicts = "the shard rule has changed since a shard was VERIFIED";
        }
    }

    void noteForgottenJob() {
        lostVerdicts = "a job that had compared what may be the same table has been forgotten";
    }

    /** Returns whether it was news. Values that are known already must touch no list. */
    boolean noteMisplaced(VerdictCommand.NoteMisplaced command, int version) {
        Set<String> all = Sets.union(misplacedValues, command.values());
        boolean news;
        if (all.size() > MAX_MISPLACED_VALUES) {
            news = !MANY_MISPLACED.equals(lostVerdicts);
            lostVerdicts = MANY_MISPLACED;
        } else {
            news = all.size() > misplacedValues.size();
            misplacedValues = ImmutableSortedSet.copyOf(all);
        }
        if (!news && version >= Entry.FENCED) {
            return false;
        }
        Map<Integer, VerdictCommand.Advised> lists = command.lists();
        if (lists == null) {
            shards.voidIf(
                    Decision::listsExtraKeys, "a source row was found in another shard's folder", command.stamp());
        } else if (all.size() > MAX_MISPLACED_VALUES) {
            keepExtraRows(MANY_MISPLACED);
        } else {
            shards.advise(list -> whyKeep(list, lists.get(list.shard())), MisplacedRule.KEEP_COPY);
        }
        return true;
    }

    private static @Nullable String whyKeep(Decision list, VerdictCommand.@Nullable Advised advised) {
        if (advised != null && advised.generation() == list.generation()) {
            return advised.whyKeep();
        }
        return list.listsExtraKeys()
                ? "source rows with some values of the shard column have lain in another shard's folder: "
                        + MisplacedRule.KEEP_COPY
                : null;
    }
}
