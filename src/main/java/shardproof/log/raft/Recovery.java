package shardproof.log.raft;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An operator's consent to go on without a majority's disks.
 *
 * @param lost the control nodes whose logs the operator gives up, whatever they may hold, and any whole epoch
 *     that is given up, as {@code epoch:NUMBER}
 */
public record Recovery(String reason, Set<String> lost) {
    private static final String EPOCH = "epoch:";

    public Recovery {
        checkArgument(!reason.isBlank(), "a recovery needs a reason");
        lost = ImmutableSortedSet.copyOf(lost);
    }

    public List<String> lostNodes() {
        return lost.stream()
                .filter(name -> !name.matches(EPOCH + "(0|[1-9][0-9]{0,8})"))
                .toList();
    }

    public boolean givesUpEpoch(long number) {
        return lost.contains(EPOCH + number);
    }

    /** Null if it gives up none. */
    public @Nullable Long latestEpochGivenUp() {
        return lost.stream()
                .filter(name -> !lostNodes().contains(name))
                .map(name -> Long.valueOf(name.substring(EPOCH.length())))
                .max(Long::compare)
                .orElse(null);
    }
}
