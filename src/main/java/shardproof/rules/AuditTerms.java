package shardproof.rules;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.job.FileReading;
import shardproof.job.FileRole;
import shardproof.job.Job;

/** How the job file that an audit is given relates to the kept job, and to its releases. */
public final class AuditTerms {
    private AuditTerms() {}

    /**
     * Whether a run of the kept job answers all that {@code asked} does. An older job file may say less than the kept
     * job, but whatever it says beyond that has to be read as it says.
     *
     * @param moves holds the move from the placing of {@code asked} to the kept job's, if that is known
     */
    public static boolean answers(Job kept, Job asked, List<Placing.Move> moves) {
        return FileReading.of(kept, FileRole.ARCHIVE).includes(FileReading.of(asked, FileRole.ARCHIVE))
                && Objects.equals(kept.keptUntil(), asked.keptUntil())
                && kept.key().equals(asked.key())
                && kept.keysRepeat() == asked.keysRepeat()
                && Objects.equals(kept.range(), asked.range())
                && Placing.of(asked).moveTo(kept, moves).movesNothing()
                && Set.copyOf(kept.columns()).containsAll(asked.columns())
                && kept.optional().containsAll(asked.optional());
    }

    /**
     * In what {@code asked} differs from a release, so that rows read as it says cannot be held against the released
     * digest; null if they can.
     *
     * @param moves from the placings of the kept job and of its releases to that of {@code asked}
     * @param recorded what the shard's released rows have been seen to hold in later columns
     */
    public static @Nullable String difference(
            int shard, Release release, Job kept, Job asked, List<Placing.Move> moves, List<Fill> recorded) {
        if (shard >= asked.shardCount()) {
            return "the number of shards";
        }
        String terms = EditRule.difference(release, asked);
        terms = terms != null
                ? terms
                : EditRule.otherReading(shard, release, kept, asked, EditRule.fills(kept, release, recorded));
        if (terms != null) {
            return terms;
        }
        // The kept placing gives every released row its shard, as does the release's own.
        Placing own = Objects.requireNonNullElse(release.placing(), Placing.of(kept));
        return Placing.of(kept).moveTo(asked, moves).losing().contains(shard)
                        && own.moveTo(asked, moves).losing().contains(shard)
                ? "the shard rule, count or map"
                : null;
    }
}
