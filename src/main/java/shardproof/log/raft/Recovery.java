package shardproof.log.raft;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedSet;
import java.util.Set;

/**
 * An operator's consent to go on without a majority's disks.
 *
 * @param lost the control nodes whose logs the operator gives up, whatever they may hold
 */
public record Recovery(String reason, Set<String> lost) {
    public Recovery {
        checkArgument(!reason.isBlank(), "a recovery needs a reason");
        lost = ImmutableSortedSet.copyOf(lost);
    }
}
