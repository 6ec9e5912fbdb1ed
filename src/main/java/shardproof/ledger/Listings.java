package shardproof.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.InvalidationRule;
import shardproof.rules.ReleaseRule;
import shardproof.rules.ShardState;

/** What a job's last listing and reads have shown of its stores. {@link JobState} explains the fields. */
final class Listings {
    @Nullable
    Digest archiveFiles;

    @Nullable
    String comparedAt;

    @Nullable
    String unlisted;

    @Nullable
    String doubt;

    long doubts;

    @Nullable
    Refusal unread;

    boolean rowsCompared;
    Strays strays;

    Listings(JobState state) {
        archiveFiles = state.archiveFiles();
        comparedAt = state.comparedAt();
        unlisted = state.unlisted();
        doubt = state.doubt();
        doubts = state.doubts();
        unread = state.unread();
        rowsCompared = state.rowsCompared();
        strays = state.strays();
    }

    /** Records a listing, and raises the generation of each shard whose files differ. */
    void observe(ListingCommand.Observe command, Job job, Verdicts shards, int version) {
        boolean live = job.live();
        boolean archiveChanged = !command.archive().equals(archiveFiles);
        List<Digest> ownFiles = command.live() == null ? null : command.live().files();
        for (int shard = 0; shard < job.shardCount(); shard++) {
            ShardState state = shards.get(shard);
            Digest source = or(command.sourceOf(shard), state.sourceFiles());
            Long dataFiles = or(command.dataFilesOf(shard), state.dataFiles());
            String cause = switch (InvalidationRule.byListing(state, shard, source, archiveChanged, live, ownFiles)) {
                case NONE ->
                    version >= Entry.FENCED && InvalidationRule.byReturn(state, dataFiles)
                            ? "released files are back that an earlier listing lacked"
                            : null;
                case SOURCE -> command.causes().getOrDefault(shard, "the source's files changed");
                case ARCHIVE ->
                    command.causes().getOrDefault(live ? shard : FileRole.ARCHIVE, "the archive's files changed");
            };
            if (cause != null) {
                shards.raise(shard, cause, command.stamp());
            }
            shards.set(
                    shard,
                    shards.get(shard)
                            .withListing(
                                    source, ownFiles == null ? state.archiveFiles() : ownFiles.get(shard), dataFiles)
                            .withLeftFiles(
                                    command.sourceOf(shard) == null
                                            ? state.leftFiles()
                                            : command.left().get(shard)));
        }
        archiveFiles = command.archive();
        if (command.shards() == null) {
            comparedAt = command.stamp().at();
            unlisted = null;
        }
        if (command.live() != null) {
            unread = command.live().unread();
            rowsCompared = ownFiles != null;
        }
        if (command.sources() != null && command.shards() == null) {
            strays = command.strays();
        }
    }

    /** Whether the shard takes the decision. An unread file of a live archive leaves it only refusals. */
    boolean admits(Decision decision, ShardState state) {
        boolean stopped = unread != null && !(rowsCompared && state.sourceIsReleased());
        return state.accepts(decision) && !(stopped && decision.basis() != null);
    }

    /** Whether the shard is VERIFIED, and nothing that has been recorded since stops its deletion. */
    boolean permit(int shard, ShardState state) {
        return ReleaseRule.ledgerRefusal(shard, state, doubt, unread) == null;
    }

    private static <T> @Nullable T or(@Nullable T listed, @Nullable T otherwise) {
        return listed == null ? otherwise : listed;
    }
}
