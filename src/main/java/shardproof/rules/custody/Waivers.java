package shardproof.rules.custody;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.ActRecord;
import shardproof.common.Sha256;

/**
 * The waivers that hold. Each gives up only what it names, and only for its own verdicts. A withdrawal of a verdict's
 * obligation ends its waivers, since the files that it uncovers may become the home of rows that they never meant.
 */
public final class Waivers {
    /** By the SHA-256 of a certificate's statement. */
    private final ImmutableListMultimap<String, Given> byVerdict;

    /**
     * @param ids the obligations that it names
     * @param byRisk the same by the {@link Risk#name}s in its statement
     */
    private record Given(Set<String> ids, Supplier<Function<String, @Nullable Set<String>>> byRisk) {
        Given(Act act) {
            this(Set.copyOf(act.obligations()), Suppliers.memoize(() -> byRisk(act.record())));
        }

        /** Null for a risk that it does not answer. */
        @Nullable
        Set<String> idsFor(Risk.Kind kind, String subject) {
            return byRisk.get().apply(kind.nameFor(subject));
        }

        /**
         * Releases up to 0.9.0 had one list of obligations for all risks. It is exact for risks of one kind, whose subjects share no
         * obligation, and says nothing otherwise. Up to 0.8.0 a waiver named no risk, and there were only two kinds.
         */
        private static Function<String, @Nullable Set<String>> byRisk(ActRecord record) {
            if (!record.obligationsByRisk().isEmpty()) {
                return Map.copyOf(Maps.transformValues(record.obligationsByRisk(), Set::copyOf))::get;
            }
            Set<String> ids = Set.copyOf(record.obligations());
            if (record.risks().isEmpty()) {
                return name -> Risk.Kind.LAST_COPY.has(name) || Risk.Kind.ACCEPTED_LOSS.has(name) ? ids : null;
            }
            boolean exact = Stream.of(Risk.Kind.values())
                            .filter(kind -> kind != Risk.Kind.STOLEN_KEY)
                            .filter(kind -> record.risks().stream().anyMatch(kind::has))
                            .count()
                    <= 1;
            return name -> exact && record.risks().contains(name) ? ids : null;
        }
    }

    /** {@code acts} are oldest first. */
    Waivers(List<Act> acts, Function<String, @Nullable Obligation> byId) {
        ListMultimap<String, Given> waived = ArrayListMultimap.create();
        for (Act act : acts) {
            if (act.type() == Act.Type.WAIVE) {
                var given = new Given(act);

                act.verdicts().forEach(verdict -> waived.put(verdict, given));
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
        return !givenFor(certificate).isEmpty();
    }

    /** Accepts the ids of the obligations that a waiver for this certificate's verdict names, for whichever risk. */
    public Predicate<String> namedFor(String certificate) {
        List<Given> given = givenFor(certificate);
        return id -> given.stream().anyMatch(each -> each.ids().contains(id));
    }

    /** Accepts those that it names for a risk of this kind, whose {@link Risk#subject} the function gives. */
    public Predicate<Obligation> namedFor(String certificate, Risk.Kind kind, Function<Obligation, String> subject) {
        List<Given> given = givenFor(certificate);
        return owed -> given.stream()
                .map(each -> each.idsFor(kind, subject.apply(owed)))
                .anyMatch(ids -> ids != null && ids.contains(owed.id()));
    }

    /** Whether the waivers for this certificate's verdict name the risk, and each of its obligations. */
    public boolean cover(String certificate, Risk risk) {
        return givenFor(certificate).stream().anyMatch(each -> each.idsFor(risk.kind(), risk.subject()) != null)
                && risk.obligations().stream().allMatch(namedFor(certificate, risk.kind(), _ -> risk.subject()));
    }

    private List<Given> givenFor(String certificate) {
        return byVerdict.isEmpty() ? List.of() : byVerdict.get(Sha256.hex(certificate));
    }
}
