package shardproof.rules.custody;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Locations;
import shardproof.rules.StoreRule;

/**
 * A release covers files by their paths, and moves the rows that were owed there. So a source must not have the path of any home in
 * another store, or its release would turn that home's audits away from an archive that nobody has released.
 */
public final class NamesakeRule {
    private NamesakeRule() {}

    /** The open obligations that {@link #refusal} needs. A job has thousands with one home. */
    public static List<Obligation> oneForEachHome(List<Custody> custodies) {
        Map<StoreRule.Side, Obligation> first = new LinkedHashMap<>();
        custodies.stream()
                .flatMap(custody -> custody.open().stream())
                .filter(owed -> !owed.isBlank())
                .forEach(owed -> first.putIfAbsent(owed.home().side(), owed));
        return List.copyOf(first.values());
    }

    /** Null if the source is no such namesake, or its place is not known yet. */
    public static @Nullable Refusal refusal(StoreRule.Side source, Collection<Obligation> open) {
        return open.stream()
                .filter(owed -> Locations.overlap(source.folder(), owed.home().folder())
                        && Overlap.of(source, owed.home().side()) == Overlap.APART)
                .findFirst()
                .map(owed -> new Refusal(
                        Code.PLACE_DIFFERS,
                        ("the source %s has the path of %s, where the job %s owes rows, and one path cannot name two stores."
                                        + " Give both names under the source's `at` if they are one store, verify that job with --moved if its"
                                        + " archive has moved here, or else reach this source under another path")
                                .formatted(source, owed.home().side(), owed.job()),
                        source.folder()))
                .orElse(null);
    }
}
