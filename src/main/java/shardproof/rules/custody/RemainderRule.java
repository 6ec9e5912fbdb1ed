package shardproof.rules.custody;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.reconcile.Digest;

/**
 * What becomes of a job's successor digests when an erasure ends. The ledger runs this in replay, so a change of any result needs a
 * new format.
 */
final class RemainderRule {
    private RemainderRule() {}

    /**
     * A verdict may hold both a remainder and what the erasure leaves of that, which are the same rows. It lets go of the first, since
     * pruning would hand it on to that one's parent, whose erased rows it would then seem to have.
     */
    static List<Heir> beforeClosing(Custody custody, String erasure) {
        return custody.heirs().stream()
                .map(heir -> heir.remainder() != null
                        ? heir
                        : heir.standingFor(Sets.filter(heir.of(), id -> !holdsTwice(custody, heir, id, erasure))))
                .toList();
    }

    private static boolean holdsTwice(Custody custody, Heir verdict, String id, String erasure) {
        if (!(custody.provable(id) instanceof Heir held) || held.remainder() == null || restsOn(held, erasure)) {
            return false;
        }
        Set<String> both = Sets.union(Remainder.of(held).erasures(), Set.of(erasure));
        List<Heir> left = custody.heirsOf(held).stream()
                .filter(heir -> heir.remainder() != null)
                .toList();
        return !left.isEmpty()
                && left.stream()
                        .allMatch(heir -> heir.hasRowsOf(held)
                                && Remainder.of(heir).erasures().equals(both)
                                && verdict.of().contains(heir.id()));
    }

    static List<Heir> afterClosing(Custody custody, Erasure erasure) {
        return custody.heirs().stream()
                .map(heir -> restsOn(heir, erasure.id())
                        ? heir.following(formerOf(custody, heir, erasure))
                                .with(Remainder.of(heir).closing(erasure.id()))
                        : heir)
                .toList();
    }

    /** What was owed until now, where the shard may gain rows. An erasure that closed before format 10 has outdated nothing. */
    private static List<Digest> formerOf(Custody custody, Heir heir, Erasure erasure) {
        Remainder resting = Remainder.of(heir);
        Digest taken = resting.takenBy(resting.erasures());
        return taken == null
                        || erasure.outdates().isEmpty()
                        || custody.isReleased(heir.shard())
                        || taken.equals(resting.takenBy(Sets.difference(resting.erasures(), Set.of(erasure.id()))))
                ? List.of()
                : List.of(heir.digest().plus(taken));
    }

    /**
     * No successor digest that rests on a withdrawn erasure stands in any more. A remainder that other erasures have made too gets a
     * successor with the withdrawn rows added back, since their rows may be gone by now.
     */
    static List<Heir> afterWithdrawing(Custody custody, String erasure) {
        Map<String, Set<String>> replaced = new HashMap<>();
        Map<String, Provable> kept = new LinkedHashMap<>();
        custody.obligations().forEach(each -> kept.put(each.id(), each));
        List<Heir> heirs = new ArrayList<>();
        for (Heir heir : custody.heirs()) {
            Heir next = heir.standingFor(Sets.difference(heir.of(), replaced.keySet()));
            if (restsOn(heir, erasure)) {
                Set<String> parents = heir.of().stream()
                        .flatMap(id -> replaced.getOrDefault(id, Set.of(id)).stream())
                        .collect(Collectors.toSet());
                next = successor(heir, erasure, parents, kept, custody);
                replaced.put(heir.id(), next == null ? parents : Set.of(next.id()));
            }
            if (next != null) {
                heirs.add(next);
                kept.putIfAbsent(next.id(), next);
            }
        }
        return reached(custody, heirs);
    }

    /** The remainders that an acceptance has outdated lack rows that may be owed again, so they go, with the verdicts that rest on them. */
    static List<Heir> afterAccepting(Custody custody, Set<String> outdated) {
        return reached(
                custody,
                custody.heirs().stream()
                        .filter(heir -> heir.remainder() == null || !outdated.contains(heir.id()))
                        .toList());
    }

    private static List<Heir> reached(Custody custody, List<Heir> heirs) {
        Custody all = Custody.of(custody.obligations(), heirs);
        Set<Provable> reached = Set.copyOf(all.lineage(all.obligations()));
        return all.heirs().stream().filter(reached::contains).toList();
    }

    private static @Nullable Heir successor(
            Heir heir, String erasure, Set<String> parents, Map<String, Provable> kept, Custody custody) {
        Digest taken = Remainder.of(heir).taken().get(erasure);
        if (taken == null) {
            return null;
        }
        Heir next = Heir.remainder(
                        successorId(heir.id(), erasure),
                        heir,
                        heir.digest().plus(taken),
                        heir.home().withNode(null),
                        Remainder.of(heir).withdrawing(erasure))
                .standingFor(parents);
        return parents.stream()
                        .map(kept::get)
                        .allMatch(parent -> parent == null
                                || (parent.hasRowsOf(next)
                                        && !custody.isOutdated(parent)
                                        && !sharesMore(next, parent, custody)))
                ? null
                : next;
    }

    /**
     * An erasure whose rows all belong to another changes no digest, but only its remainder says that they stay erased if the other
     * is withdrawn. One without a list is from before ledger format 12, whose entries keep their effect.
     */
    private static boolean sharesMore(Heir remainder, Provable parent, Custody custody) {
        return Remainder.of(remainder).shared().stream()
                .flatMap(part -> part.erasures().stream())
                .filter(id -> !restsOn(parent, id))
                .map(custody::erasure)
                .anyMatch(open -> open != null && open.selector().list() != null);
    }

    static String successorId(String remainder, String withdrawn) {
        return Obligation.idOf(remainder, withdrawn);
    }

    /** Drops each remainder that has rows which a closed erasure took. Its successor digests pass to the records that it stood in for. */
    static List<Heir> withoutSuperseded(Custody custody) {
        Map<String, Set<String>> dropped = custody.heirs().stream()
                .filter(heir -> heir.remainder() != null && isSuperseded(custody, heir))
                .collect(Collectors.toMap(Heir::id, Heir::of));
        Traverser<String> upwards = Traverser.forGraph(id -> dropped.getOrDefault(id, Set.of()));
        return custody.heirs().stream()
                .filter(heir -> !dropped.containsKey(heir.id()))
                .map(heir -> heir.standingFor(
                        Sets.difference(ImmutableSet.copyOf(upwards.breadthFirst(heir.of())), dropped.keySet())))
                .toList();
    }

    /** A verdict rests on an open erasure only through its remainder, which must stay for as long. */
    private static boolean isSuperseded(Custody custody, Heir remainder) {
        Set<String> open = Remainder.of(remainder).erasures();
        List<Heir> heirs = custody.heirsOf(remainder);
        return heirs.stream()
                        .anyMatch(heir -> heir.remainder() != null
                                && open.containsAll(Remainder.of(heir).erasures()))
                && heirs.stream().allMatch(heir -> Remainder.of(heir).erasures().containsAll(open));
    }

    /** The tallies that are still needed. One that counts erased rows would name their tenants for ever. */
    static List<Custody.Counted> liveTallies(Custody custody, List<Custody.Counted> all) {
        Set<String> superseded = custody.forebears(Remainder::isFinal);
        Set<String> live = custody.lineage(custody.open()).stream()
                .filter(record -> !superseded.contains(record.id()) && !custody.isOutdated(record))
                .map(Provable::rowsId)
                .collect(Collectors.toSet());
        return all.stream().filter(each -> live.contains(each.rows())).toList();
    }

    static boolean restsOn(Provable record, String erasure) {
        return Remainder.of(record).erasures().contains(erasure);
    }
}
