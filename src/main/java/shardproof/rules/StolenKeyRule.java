package shardproof.rules;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;

/** What a job may still do once others know its hash key, and so could craft rows with equal digests. */
public final class StolenKeyRule {
    private StolenKeyRule() {}

    /** A shard without a release can go on under a new key. */
    public static @Nullable Refusal ofVerdict(boolean keyStolen, ShardState shard) {
        return keyStolen && shard.release() == null
                ? new Refusal(
                        Code.KEY_STOLEN,
                        "the job's hash key was stolen. Verify this shard with a copy of the job file that has another name")
                : null;
    }

    /** A VERIFIED shard has a release, whose digest no other key can prove, so only an operator can vouch for its later rows. */
    public static @Nullable Refusal ofGate(boolean keyStolen, ShardState shard) {
        return keyStolen
                        && !shard.hasReleasedRows(
                                requireNonNull(shard.standing()).source())
                ? new Refusal(
                        Code.KEY_STOLEN,
                        "these rows were compared under a stolen hash key. Add --waive REASON only if the thief cannot have written to the source or the archive")
                : null;
    }
}
