package shardproof.rules.custody;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.rules.Bindings;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.rules.Trail;

/**
 * Finds a source that has gone without an obligation. The ledger may have been rolled back to before its release, and
 * then this is the only sign that the archive owes its rows.
 */
public final class VanishedSourceRule {
    private VanishedSourceRule() {}

    /** What an audit's listing shows of a source. */
    public enum Listed {
        NOT_AT_ALL,
        EMPTY,
        /** It is not known to have every file of the shard's last VERIFIED. */
        IN_PART,
        WHOLE
    }

    /**
     * A source that {@link #mustBeSeen}, as a bundle names it.
     *
     * @param manifest that of its last VERIFIED, if that {@link #hadRows}
     */
    public record Watched(int shard, @Nullable String manifest) {}

    /**
     * Whether an audit of all shards has to see the shard's source.
     *
     * @param obligations all that the shard has had. An open one is tested itself.
     * @param mostFiles the most data files that a listing has shown in the source
     */
    public static boolean mustBeSeen(List<Obligation> obligations, ShardState state, long mostFiles) {
        ShardState.Verified verified = state.verified();
        boolean answeredSince = answeredFor(obligations).size() > (verified == null ? 0 : verified.earlierEndings());
        return obligations.stream().noneMatch(Obligation::isOpen)
                && !answeredSince
                && (hadRows(state) || mostFiles > 0);
    }

    /** For a new VERIFIED on these rows: see {@link ShardState.Verified#earlierEndings}. */
    public static int earlierEndings(List<Obligation> obligations, Digest rows) {
        return (int) answeredFor(obligations).stream()
                .filter(each -> !rows.equals(each.digest()))
                .count();
    }

    /** Retired ones and withdrawn placeholder obligations. To withdraw any other says that the source stays. */
    private static List<Obligation> answeredFor(List<Obligation> obligations) {
        return obligations.stream()
                .filter(each -> each.state() == Obligation.State.RETIRED
                        || (each.state() == Obligation.State.WITHDRAWN && each.digest() == null))
                .toList();
    }

    /** Whether the shard was once VERIFIED with rows, or may have been. */
    public static boolean hadRows(ShardState state) {
        ShardState.Verified verified = state.verified();
        return verified != null && (verified.rows() == null || verified.rows().count() > 0);
    }

    /**
     * Whether another job's release of the same shard is of this job's source, and holds the same archive to the same rows.
     * It accounts for the source if it also has every file that was VERIFIED here, is {@link #notOutgrown}, and has as many data
     * files as any listing has shown here.
     */
    public static boolean isOfSameSource(Job own, int shard, Job other, Release release) {
        String path = own.sources().get(shard).path();
        return path != null
                && path.equals(release.source().export().path())
                && own.archivePath().equals(other.archivePath())
                && Objects.equals(own.range(), other.range())
                && Bindings.ofPlacing(own).equals(Bindings.ofPlacing(other));
    }

    /**
     * The releases of those jobs whose last one had every file that was listed here afterwards. A further file may have gone
     * under a release that the ledger has lost.
     *
     * @param byJob oldest first
     */
    public static List<Release> notOutgrown(List<List<Release>> byJob, Trail trail) {
        return byJob.stream()
                .filter(releases ->
                        !trail.outgrown().contains(releases.getLast().basis().manifest()))
                .flatMap(List::stream)
                .toList();
    }

    /** For a source that {@link #mustBeSeen}; null if it is in place. */
    public static @Nullable Refusal refusal(Listed listed) {
        String cause = switch (listed) {
            case NOT_AT_ALL ->
                "the audit could not list its source, which may be gone. Restore the access to the source, and audit again";
            case EMPTY ->
                "files of its source are gone. Verify the shard, unless they were released: then the ledger has been"
                        + " rolled back, so restore a newer bundle";
            case IN_PART ->
                "its source is not known to have every file that was VERIFIED, so the archive may hold rows that no"
                        + " audit covers. Verify the shard";
            case WHOLE -> null;
        };
        return cause == null ? null : new Refusal(Code.UNACCOUNTED, "the shard has no obligation here, and " + cause);
    }
}
