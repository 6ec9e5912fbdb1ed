package shardproof.rules.custody;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.ActRecord;
import shardproof.certificate.BadEvidenceException;
import shardproof.common.Sha256;

/**
 * The waivers that hold. Each gives up only what it names, and only for its own verdicts. A withdrawal of a verdict's
 * obligation ends its waivers, since the files that it uncovers may become the home of rows that they never meant.
 */
public final class Waivers {
    /** By the SHA-256 of a certificate's statement. */
    private final ImmutableListMultimap<String, Given> byVerdict;

    private final List<Given> all = new ArrayList<>();

    /**
     * @param ids the obligations that it names
     * @param risks the {@link Risk#name}s in its statement. Earlier versions recorded none.
     */
    private record Given(String reason, Set<String> ids, Supplier<List<String>> risks) {
        Given(Act act) {
            this(act.reason(), Set.copyOf(act.obligations()), Suppliers.memoize(() -> risksIn(act)));
        }

        boolean answers(Risk.Kind kind, String subject) {
            return risks.get().isEmpty()
                    ? kind == Risk.Kind.LAST_COPY || kind == Risk.Kind.ACCEPTED_LOSS
                    : risks.get().contains(kind.nameFor(subject));
        }
    }

    /** {@code acts} are oldest first. */
    Waivers(List<Act> acts, Function<String, @Nullable Obligation> byId) {
        ListMultimap<String, Given> waived = ArrayListMultimap.create();
        for (Act act : acts) {
            if (act.type() == Act.Type.WAIVE) {
                var given = new Given(act);
                all.add(given);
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
                .anyMatch(each -> each.ids().contains(owed.id()) && each.answers(kind, subject.apply(owed)));
    }

    /** Whether the waivers for this certificate's verdict name the risk, and each of its obligations. */
    public boolean cover(String certificate, Risk risk) {
        return givenFor(certificate).stream().anyMatch(each -> each.answers(risk.kind(), risk.subject()))
                && risk.obligations().stream().allMatch(namedFor(certificate, risk.kind(), _ -> risk.subject()));
    }

    /** The kinds of risk for which this reason has ever been given. */
    List<Risk.Kind> kindsWaivedFor(String reason) {
        List<String> names = all.stream()
                .filter(each -> each.reason().equals(reason))
                .flatMap(each -> each.risks().get().stream())
                .toList();
        return Stream.of(Risk.Kind.values())
                .filter(kind -> names.stream().anyMatch(kind::has))
                .toList();
    }

    private List<Given> givenFor(String certificate) {
        return byVerdict.isEmpty() ? List.of() : byVerdict.get(Sha256.hex(certificate));
    }

    private static List<String> risksIn(Act act) {
        try {
            return ActRecord.parse(act.statement()).risks();
        } catch (BadEvidenceException e) {
            throw new IllegalStateException("an act in the ledger cannot be read", e);
        }
    }
}
