package shardproof.control.service;

import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.api.ShardStatus;
import shardproof.manifest.Manifest;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.ShardState;

/** Shows a shard's state as its status. */
public final class ShardViews {
    private ShardViews() {}

    /** How much of a shard's list a status may hold. */
    public record Limit(int offenders, long bytes) {}

    /** A shard's status, with no list of keys if {@code limit} is null. */
    public static ShardStatus of(int shard, ShardState state, @Nullable Limit limit) {
        return view(shard, state, state.verdict(), state.reason(), limit);
    }

    /** A shard that the caller's job file defines otherwise than the ledger does. */
    public static ShardStatus ofOtherJob(int shard, ShardState state) {
        return view(
                shard,
                state,
                Verdict.PENDING,
                "the job file, its map or its counts differ from those that were verified",
                null);
    }

    private static ShardStatus view(
            int shard, ShardState state, Verdict verdict, @Nullable String reason, @Nullable Limit limit) {
        Decision decision = verdict == Verdict.PENDING ? null : state.decision();
        Decision.Basis basis = decision == null ? null : decision.basis();
        Decision.Offences offences = decision == null ? null : decision.offences();
        List<Offender> listed =
                offences == null || limit == null ? null : offences.listed().read(limit.offenders(), limit.bytes());
        // A restored release covers the source until a listing shows otherwise.
        boolean released = state.sourceIsReleased() || (state.release() != null && state.sourceFiles() == null);
        return new ShardStatus(
                shard,
                verdict,
                basis == null ? null : basis.source().rows().count(),
                basis == null ? null : basis.archiveRows(),
                basis == null ? null : Manifest.PREFIX + basis.manifest(),
                offences == null
                        ? null
                        : offences.truncated()
                                || (listed != null
                                        && listed.size() < offences.listed().size()),
                listed,
                offences == null ? null : offences.totals(),
                offences == null ? null : offences.exact(),
                offences == null ? null : offences.totalsByColumn(),
                decision == null || verdict == Verdict.VOID ? null : decision.code(),
                reason,
                released ? true : null,
                state.releases().isEmpty() ? null : state.releases().size(),
                released ? state.dataFiles() : null,
                state.dataFiles(),
                decision != null && verdict == Verdict.VOID ? decision.verdict() : null,
                state.generation());
    }
}
