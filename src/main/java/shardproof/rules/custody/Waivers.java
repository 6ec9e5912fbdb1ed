package shardproof.rules.custody;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;

/**
 * The waivers that hold. Each gives up only what it names, and only for its own verdicts. A withdrawal of a verdict's
 * obligation ends its waivers, since the files that it uncovers may become the home of rows that they never meant.
 */
public final class Waivers {
    /** By the SHA-256 of a certificate's statement, the ids that each of its waivers names. */
    private final ImmutableListMultimap<String, Set<String>> byVerdict;

    /** {@code acts} are oldest first. */
    Waivers(List<Act> acts, Function<String, @Nullable Obligation> byId) {
        ListMultimap<String, Set<String>> waived = ArrayListMultimap.create();
        for (Act act : acts) {
            if (act.type() == Act.Type.WAIVE) {
                Set<String> named = Set.copyOf(act.obligations());
                act.verdicts().forEach(verdict -> waived.put(verdict, named));
            } else if (act.type() == Act.Type.WITHDRAW && !waived.isEmpty()) {
                act.obligations().stream()
                        .flatMap(id -> Optional.ofNullable(byId.apply(id)).map(Obligation::certificate).stream())
                        .forEach(certificate -> waived.removeAll(Sha256.hex(certificate)));
            }
        }
        byVerdict = ImmutableListMultimap.copyOf(waived);
    }

    /** Whether the verdict of this certificate has a waiver, be it one that names nothing. */
    public boolean anyFor(String certificate) {
        return byVerdict.containsKey(Sha256.hex(certificate));
    }

    /** Accepts the ids of the obligations that a waiver for this certificate's verdict names. */
    public Predicate<String> namedFor(String certificate) {
        List<Set<String>> named = byVerdict.isEmpty() ? List.of() : byVerdict.get(Sha256.hex(certificate));
        return id -> named.stream().anyMatch(ids -> ids.contains(id));
    }
}
