package shardproof.rules.custody;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;
import shardproof.task.StoredSelector;

/**
 * An erasure that is open: its rows are no longer owed, but some may still be in the archive.
 *
 * @param job the one whose operator announced it
 * @param archive where it was announced
 * @param redacts false if its rows will be deleted
 * @param verifiedBefore by shard of the job that keeps this copy, the generation of a VERIFIED that did not need the erasure
 * @param finished whether the job that keeps this copy had nothing left to erase when it last looked
 */
public record Erasure(
        StoredSelector selector,
        String job,
        Home archive,
        boolean redacts,
        Map<Integer, Long> verifiedBefore,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean finished) {
    public Erasure {
        verifiedBefore = ImmutableSortedMap.copyOf(verifiedBefore);
    }

    public static Erasure announced(StoredSelector selector, String job, Home archive, boolean redacts) {
        return new Erasure(selector, job, archive, redacts, Map.of(), false);
    }

    /** That of its act. */
    public String id() {
        return selector.erasure();
    }

    /** The copy that a further job keeps. */
    public Erasure with(Map<Integer, Long> verified) {
        return new Erasure(selector, job, archive, redacts, verified, false);
    }

    Erasure withFinished(boolean now) {
        return new Erasure(selector, job, archive, redacts, verifiedBefore, now);
    }
}
