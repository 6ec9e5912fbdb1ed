package shardproof.rules.custody;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.rules.Release;

/**
 * Joins a bundle's custody with the ledger's. Obligations and acts always unite. Heirs do not, because one that an act has
 * removed on one side would come back from the other, and pass an archive that the act forbids. So a shard takes its successor digests
 * from the side that knows all erasures and withdrawals which concern it.
 *
 * <p>The ledger runs this in replay, so a change of any result needs a new format.
 */
public final class RestoreRule {
    /** Stands for the time of a move that a restore by 0.7.0 has brought without any event. */
    public static final long UNDATED_MOVE = 1;

    private RestoreRule() {}

    /**
     * What the job owes after the restore.
     *
     * @param forked the shards in which each side has an act that the other lacks
     */
    public record Joined(Custody custody, List<Integer> forked) {}

    public static Joined join(Custody kept, Custody bundled) {
        Custody given = withDistinctIds(withoutGenerations(bundled), kept);
        Custody own = endingErasuresAs(given, hasLaterHomes(given, kept) ? withHomesOf(given, kept) : kept);
        given = endingErasuresAs(kept, given);
        var ledger = new Side(own, given);
        var bundle = new Side(given, own);
        SortedSet<Integer> forked = new TreeSet<>();
        for (int shard : Sets.union(own.shards(), given.shards())) {
            boolean ledgerLeads = ledger.leads(shard);
            boolean bundleLeads = bundle.leads(shard);
            if (ledgerLeads && bundleLeads) {
                forked.add(shard);
                fork(ledger, bundle, shard);
            } else if (ledgerLeads) {
                bundle.follow(ledger, shard);
            } else if (bundleLeads) {
                ledger.follow(bundle, shard);
            } else if (bundled.erasures().isEmpty() && bundled.actIds().containsAll(kept.standingErasures())) {
                ledger.dropStaleRemainders(shard);
            }
        }
        Custody joined = ledger.rest().union(bundle.rest()).pruned();
        forked.removeIf(shard -> joined.open(shard).isEmpty());
        // An older bundle may have brought the same releases without their signatures.
        List<Release> signed = bundled.shelvedReleases().stream()
                .filter(release -> release.origin() != null && release.isSigned())
                .filter(release -> kept.shelvedReleases().stream()
                        .anyMatch(each -> Release.Origin.UNSIGNED.equals(each.origin())
                                && each.certificate().equals(release.certificate())))
                .toList();
        return new Joined(
                signed.isEmpty() ? joined : Custody.NONE.shelving(signed).union(joined), List.copyOf(forked));
    }

    /** Whether one side has its rows in other archives than the other, and has the later word on that. */
    public static boolean hasLaterHomes(Custody side, Custody other) {
        return (hasLeft(side, other) || (side.hasMovedSince(other) && !hasLeft(other, side)))
                && !archivesOf(side).equals(archivesOf(other));
    }

    /** The bundle's custody, with homes that are {@code later} than the ledger's or else no later, whatever the clocks said. */
    public static Custody ranked(Custody bundled, Custody kept, boolean later) {
        long moves = Math.max(kept.stored().moves(), UNDATED_MOVE) + 1;
        return new Custody(bundled.stored().withMoves(later ? moves : 0));
    }

    /** The homes that are not the archives with which their rows were compared. */
    public static Stream<Home> movedHomes(Custody side) {
        return side.open().stream()
                .filter(owed -> !owed.home().path().equals(owed.terms().archivePath()))
                .map(Obligation::home);
    }

    private static boolean hasLeft(Custody undated, Custody other) {
        return undated.stored().moves() == UNDATED_MOVE
                && movedHomes(other).findAny().isEmpty();
    }

    private static Set<Home> archivesOf(Custody side) {
        return side.open().stream().map(owed -> owed.home().withNode(null)).collect(Collectors.toSet());
    }

    /** Whether the act withdraws an erasure that this custody has closed instead. */
    public static boolean withdrawsClosedErasure(Act act, Custody custody) {
        return act.type() == Act.Type.WITHDRAW
                && custody.act(act.id()) == null
                && act.obligations().stream()
                        .filter(custody.actIds()::contains)
                        .anyMatch(id -> custody.hasClosed(id) && !custody.hasWithdrawn(id));
    }

    /** Nothing tells a closed erasure's remainders from others, so its shards owe all their rows until the job's own bundle comes. */
    public static Custody reopening(Custody custody, Act withdrawal) {
        var side = new Side(custody, custody);
        for (int shard : custody.shards()) {
            if (withdrawal.obligations().stream()
                    .anyMatch(id -> custody.hasClosed(id) && concerns(custody, id, shard))) {
                side.dropWithProofs(heirs(custody, shard).filter(heir -> heir.remainder() != null), shard);
                side.outdated.removeAll(idsOf(records(custody, shard)));
            }
        }
        return side.rest().after(withdrawal).pruned();
    }

    public static boolean withdrawsOpenErasure(Act act, Custody custody) {
        return act.type() == Act.Type.WITHDRAW
                && custody.erasures().stream().map(Erasure::id).anyMatch(act.obligations()::contains);
    }

    /** A side whose own erasures are all open may still withdraw them, and the other side's rows are then the right ones. */
    private static void fork(Side ledger, Side bundle, int shard) {
        if (!ledger.mayTakeBack(shard) && !bundle.mayTakeBack(shard)) {
            ledger.giveUp(shard);
            bundle.giveUp(shard);
        } else if (!bundle.mayTakeBack(shard)) {
            ledger.follow(bundle, shard);
        } else if (!ledger.mayTakeBack(shard)) {
            bundle.follow(ledger, shard);
        }
    }

    /** A generation of the bundle's ledger names another verdict here, which a withdrawal must not spare. */
    private static Custody withoutGenerations(Custody given) {
        return given.replacingErasures(each -> each.with(Map.of()).withFinished(each.finished(), each.outdates()));
    }

    private static Custody withHomesOf(Custody later, Custody side) {
        return withHomes(
                side,
                record ->
                        requireNonNullElse(later.provable(record.id()), record).home());
    }

    private static Custody withHomes(Custody side, Function<Provable, Home> home) {
        return new Custody(side.stored()
                .with(
                        Lists.transform(
                                side.obligations(), each -> each.with(home.apply(each), each.tables(), each.state())),
                        Lists.transform(side.heirs(), heir -> heir.with(home.apply(heir)))));
    }

    /** Until format 10, a successor digest's id came from its generation, which a ledger that has gone back gives to other rows. */
    private static Custody withDistinctIds(Custody given, Custody kept) {
        Map<String, String> names = new HashMap<>();
        for (Heir heir : given.heirs()) {
            if (kept.provable(heir.id()) instanceof Heir namesake && !namesake.hasRowsOf(heir)) {
                names.put(heir.id(), Obligation.idOf(heir.id(), heir.rowsId()));
            }
        }
        return given.renaming(id -> names.getOrDefault(id, id));
    }

    /** Ends those of a side's open erasures that the other has withdrawn or closed. */
    private static Custody endingErasuresAs(Custody other, Custody side) {
        Custody ended = side;
        for (Act act : other.acts()) {
            ended = withdrawsOpenErasure(act, ended) ? ended.after(act) : ended;
        }
        for (Erasure erasure : ended.erasures()) {
            ended = other.hasClosed(erasure.id()) ? closingUnseen(ended, erasure.id(), other) : ended;
        }
        return ended;
    }

    /** The side that closed the erasure has examined only its own records, so the others may still have the erased rows. */
    private static Custody closingUnseen(Custody side, String erasure, Custody closer) {
        List<Heir> remainders = side.heirs().stream()
                .filter(heir -> RemainderRule.restsOn(heir, erasure))
                .toList();
        Set<String> unseen = idsOf(remainders.stream()
                .map(Heir::shard)
                .distinct()
                .flatMap(shard -> records(side, shard))
                .filter(record -> closer.provable(record.id()) == null));
        return side.outdating(Sets.difference(unseen, idsOf(side.lineage(remainders).stream())))
                .closing(erasure);
    }

    /** One of the two custodies, and what it gives up. */
    private static final class Side {
        private final Custody custody;
        private final Custody other;

        /** The ids of the erasures that stand here, and of which the other side does not know. */
        private final Set<String> further;

        /** The ids of the erasures that are withdrawn here, and which the other side has closed instead. */
        private final Set<String> undone;

        private final Set<String> dropped = new HashSet<>();
        private final Set<String> outdated;
        private final Map<String, Home> homes = new HashMap<>();

        Side(Custody custody, Custody other) {
            this.custody = custody;
            this.other = other;
            outdated = new HashSet<>(custody.stored().outdated());
            further =
                    Sets.difference(custody.standingErasures(), other.actIds()).immutableCopy();
            undone = ImmutableSet.copyOf(Sets.filter(other.standingErasures(), custody::hasWithdrawn));
        }

        /** Whether this side has an act that concerns the shard, and that the other lacks. */
        boolean leads(int shard) {
            if (further.stream().anyMatch(id -> concerns(custody, id, shard))) {
                return true;
            }
            // An erasure also takes rows from obligations that come while it is open, and its act names none of those.
            boolean unexplained = !remainders(custody, shard).equals(remainders(other, shard));
            return unexplained && (!undone.isEmpty() || (!further.isEmpty() && !isExplainedByOther(shard)));
        }

        boolean mayTakeBack(int shard) {
            List<String> own =
                    further.stream().filter(id -> concerns(custody, id, shard)).toList();
            return undone.isEmpty() && !own.isEmpty() && own.stream().allMatch(id -> custody.erasure(id) != null);
        }

        /** Gives the shard up to the side that leads in it. */
        void follow(Side leader, int shard) {
            // An erasure that is still open will deal with this side's verdicts as with any that came since it began.
            boolean onlyOpen =
                    leader.further.stream().allMatch(id -> other.erasure(id) != null || !concerns(other, id, shard));
            Set<String> lacking = Sets.difference(remainders(custody, shard), remainders(other, shard));
            drop(heirs(custody, shard).filter(heir -> !onlyOpen || lacking.contains(heir.id())));
            takeProofs(shard);
            for (String id : idsOf(records(custody, shard))) {
                if (other.provable(id) == null && !onlyOpen) {
                    outdated.add(id);
                } else if (other.provable(id) != null && !leader.undone.isEmpty()) {
                    // The mark may come from the erasure that the leader has withdrawn.
                    outdated.remove(id);
                }
            }
        }

        /** Takes the other side's word for the files that gave each record's last proof. */
        private void takeProofs(int shard) {
            for (Provable record : records(custody, shard).toList()) {
                Home known =
                        requireNonNullElse(other.provable(record.id()), record).home();
                homes.put(
                        record.id(),
                        record.home().isArchiveOf(known) ? known : record.home().withNode(null));
            }
        }

        /** No digest of either side is what both sides' acts leave. */
        void giveUp(int shard) {
            dropWithProofs(heirs(custody, shard).filter(heir -> heir.remainder() != null), shard);
            outdated.addAll(idsOf(records(custody, shard)));
        }

        /** Before format 10, a restore left remainders that the bundle's acts had removed. The same bundle tells them. */
        void dropStaleRemainders(int shard) {
            List<Heir> stale = heirs(custody, shard)
                    .filter(heir ->
                            heir.remainder() != null && heir.of().stream().allMatch(id -> other.provable(id) != null))
                    .filter(heir ->
                            records(other, shard).noneMatch(heir::hasRowsOf) && other.provable(heir.id()) == null)
                    .toList();
            if (!stale.isEmpty()) {
                drop(stale.stream());
                takeProofs(shard);
            }
        }

        /** The files of a last proof may have held only such a remainder. */
        void dropWithProofs(Stream<Heir> remainders, int shard) {
            drop(remainders);
            records(custody, shard)
                    .forEach(record -> homes.put(record.id(), record.home().withNode(null)));
        }

        Custody rest() {
            List<Heir> heirs = custody.heirs().stream()
                    .filter(heir -> !dropped.contains(heir.id()))
                    .toList();
            return withHomes(
                    new Custody(
                            custody.stored().with(custody.obligations(), heirs).withOutdated(outdated)),
                    record -> homes.getOrDefault(record.id(), record.home()));
        }

        private void drop(Stream<Heir> heirs) {
            custody.lineage(heirs.toList()).forEach(heir -> dropped.add(heir.id()));
        }

        private boolean isExplainedByOther(int shard) {
            return Sets.difference(other.standingErasures(), custody.actIds()).stream()
                    .anyMatch(id -> concerns(other, id, shard));
        }
    }

    /** A shelved act no longer names its obligations, so it counts for each shard that has a remainder. */
    private static boolean concerns(Custody custody, String erasure, int shard) {
        Act act = custody.act(erasure);
        return act == null
                ? !remainders(custody, shard).isEmpty()
                : custody.of(shard).stream().map(Obligation::id).anyMatch(act.obligations()::contains);
    }

    private static Set<String> remainders(Custody custody, int shard) {
        return idsOf(heirs(custody, shard).filter(heir -> heir.remainder() != null));
    }

    /** A shard's open obligations and their successor digests, as far as they have digests. */
    private static Stream<Provable> records(Custody custody, int shard) {
        return custody.lineage(custody.open(shard)).stream().filter(record -> record.digest() != null);
    }

    private static Set<String> idsOf(Stream<? extends Provable> records) {
        return records.map(Provable::id).collect(Collectors.toSet());
    }

    private static Stream<Heir> heirs(Custody custody, int shard) {
        return custody.lineage(custody.of(shard)).stream()
                .filter(Heir.class::isInstance)
                .map(Heir.class::cast);
    }
}
