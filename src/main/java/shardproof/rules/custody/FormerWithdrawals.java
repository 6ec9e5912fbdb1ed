package shardproof.rules.custody;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.ActRecord;
import shardproof.certificate.ActVolume;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.certificate.Receipt;
import shardproof.rules.Release;

/**
 * Finds the shards in which a withdrawal that is not {@link Act#sparing} may have made another erasure's rows owed again. It goes by the
 * order of all acts, shelved or not, and stores nothing. So it also serves the states that {@link RevivedRemainders} has not seen, or has
 * seen without their older acts.
 */
public final class FormerWithdrawals {
    /** The place of an act whose volume is lost. */
    private static final int UNKNOWN = -1;

    private final Custody custody;
    private final boolean complete;
    private final List<ActRecord> acts;
    private final Map<String, Integer> places = new HashMap<>();
    /** By the id of each withdrawn erasure. */
    private final Map<String, ActRecord> withdrawals = new HashMap<>();

    private final ImmutableListMultimap<Integer, ActRecord> erasuresByShard;

    /** What can show that no erased row is among those that a shard's records admit, from the least to the most. */
    public enum Need {
        NOTHING,
        LISTS,
        ACCEPTANCE
    }

    public FormerWithdrawals(Custody custody, ActVolume.Chain shelved) {
        this.custody = custody;
        complete = shelved.whole();
        acts = ImmutableList.copyOf(Iterables.mergeSorted(
                List.of(
                        Iterables.filter(shelved.acts(), act -> custody.act(act.id()) == null),
                        Iterables.transform(custody.acts(), Act::record)),
                Comparator.comparing(act -> Instant.parse(act.at()))));
        var named = ImmutableListMultimap.<Integer, ActRecord>builder();
        for (ActRecord act : acts) {
            places.put(act.id(), places.size());
            if (act.act().equals("withdraw")) {
                erasuresAmong(act.obligations(), custody).forEach(id -> withdrawals.put(id, act));
            } else if (act.act().equals("erase")) {
                act.obligations().stream()
                        .flatMap(id -> Stream.ofNullable(custody.find(id)))
                        .map(Obligation::shard)
                        .distinct()
                        .forEach(shard -> named.put(shard, act));
            }
        }
        erasuresByShard = named.build();
    }

    public static boolean areIn(Custody custody) {
        return of(custody).findAny().isPresent();
    }

    /** The id of the first erasure that was held against such withdrawals, as all later ones were. It has to stay in the ledger. */
    public static @Nullable String firstJudged(Custody custody) {
        return custody.acts().stream()
                .filter(act -> act.type() == Act.Type.ERASE && act.sparing())
                .map(Act::id)
                .findFirst()
                .orElse(null);
    }

    /** {@code releases} are the shard's, and {@code found} is the record whose rows its archive has, if there is one. */
    public Need needOf(int shard, @Nullable Provable found, List<Release> releases) {
        int accepted = lastPlaceIn(shard, act -> !DoubtfulAct.settledBy(act).isEmpty());
        return of(custody)
                .filter(withdrawal -> placeOf(withdrawal.id()) > accepted)
                .map(withdrawal -> acts.get(placeOf(withdrawal.id())))
                .flatMap(withdrawal -> Stream.of(
                        revived(withdrawal, shard, found),
                        builtUpon(withdrawal, shard, releases),
                        dropped(withdrawal, shard, releases),
                        unnoticed(withdrawal, shard, releases)))
                .max(Comparator.naturalOrder())
                .orElse(Need.NOTHING);
    }

    private static Stream<Act> of(Custody custody) {
        return custody.acts().stream()
                .filter(act -> act.type() == Act.Type.WITHDRAW && !act.sparing())
                .filter(act ->
                        erasuresAmong(act.obligations(), custody).findAny().isPresent());
    }

    private static Stream<String> erasuresAmong(List<String> ids, Custody custody) {
        return ids.stream().filter(id -> custody.find(id) == null);
    }

    /** The archive may have the rows of an outdated remainder's successor, until a later erasure has closed and outdated that too. */
    private Need revived(ActRecord withdrawal, int shard, @Nullable Provable found) {
        int place = placeOf(withdrawal.id());
        Predicate<ActRecord> closed =
                act -> isErasure(act) && custody.erasure(act.id()) == null && !custody.hasEnded(act.id());
        if (lastPlaceIn(shard, closed) > place
                || RevivedRemainders.doubted(
                                custody,
                                shard,
                                heir -> Remainder.of(heir).erasures().stream().allMatch(id -> placeOf(id) < place))
                        .noneMatch(heir -> heir.equals(found))) {
            return Need.NOTHING;
        }
        return Remainder.hasUnlistedRows(custody.lineage(custody.open(shard))) ? Need.ACCEPTANCE : Need.LISTS;
    }

    /**
     * An earlier version may have made a remainder or a top-up of such a successor, in an archive that had the erased rows again. No
     * record tells that from a sound one.
     */
    private Need builtUpon(ActRecord withdrawal, int shard, List<Release> releases) {
        List<Provable> records = custody.lineage(custody.open(shard));
        if (records.stream().noneMatch(custody::isOutdated)) {
            return Need.NOTHING;
        }
        if (!complete) {
            return Need.ACCEPTANCE;
        }
        int place = placeOf(withdrawal.id());
        String judged = firstJudged(custody);
        boolean erasedSince =
                lastPlaceIn(shard, act -> isErasure(act) && (judged == null || placeOf(act.id()) < placeOf(judged)))
                        > place;
        if (!erasedSince && records.stream().noneMatch(record -> mayBeFormerTopUp(record, withdrawal))) {
            return Need.NOTHING;
        }
        return withdrawnIn(withdrawal, shard, releases)
                .flatMap(id -> overtaking(id, place))
                .filter(act -> custody.erasure(act.id()) == null)
                .filter(act -> mayHaveReached(act.id(), shard, releases, withdrawal))
                .map(this::needFor)
                .max(Comparator.naturalOrder())
                .orElse(Need.NOTHING);
    }

    /**
     * The erasures whose rows a remainder of the withdrawn one may have. It lacks those of each earlier one, unless that had lost its
     * values. Such a one ends only by a repeat, which is a later erasure, or by a retirement.
     */
    private Stream<ActRecord> overtaking(String withdrawn, int withdrawal) {
        int announced = placeOf(withdrawn);
        Set<String> retired = retirementsSince(announced + 1)
                .flatMap(act -> act.obligations().stream())
                .collect(Collectors.toSet());
        return standingAmong(acts.subList(0, withdrawal))
                .filter(act -> placeOf(act.id()) > announced || retired.contains(act.id()));
    }

    private Stream<ActRecord> retirementsSince(int place) {
        return acts.subList(place, acts.size()).stream()
                .filter(act -> act.act().equals("retire"))
                .filter(act ->
                        erasuresAmong(act.obligations(), custody).findAny().isPresent());
    }

    /** Since ledger format 12, a shard with unlisted rows takes a top-up only after an act has retired them. */
    private boolean mayBeFormerTopUp(Provable record, ActRecord withdrawal) {
        if (TopUpRule.partsOf(record) == null || custody.isOutdated(record)) {
            return false;
        }
        ActRecord retirement =
                retirementsSince(placeOf(withdrawal.id())).findFirst().orElse(null);
        if (!(record instanceof Obligation owed) || owed.certificate() == null) {
            return retirement == null;
        }
        try {
            Instant verified =
                    Instant.parse(Certificate.parse(owed.certificate()).verifiedAt());
            return !verified.isBefore(Instant.parse(withdrawal.at()))
                    && (retirement == null || !verified.isAfter(Instant.parse(retirement.at())));
        } catch (BadEvidenceException e) {
            return true;
        }
    }

    /**
     * The first builds of ledger format 12 closed an erasure without a remainder if an open one had already removed all of its rows in
     * the shard. Its act names no obligation there, and is like one of 0.8.0.
     */
    private Need unnoticed(ActRecord withdrawal, int shard, List<Release> releases) {
        boolean any = withdrawnIn(withdrawal, shard, releases)
                .anyMatch(id -> placeOf(id) == UNKNOWN
                        || standingAmong(acts.subList(placeOf(id), placeOf(withdrawal.id())))
                                .anyMatch(act -> !erasuresByShard.get(shard).contains(act)));
        return any ? Need.ACCEPTANCE : Need.NOTHING;
    }

    private Stream<String> withdrawnIn(ActRecord withdrawal, int shard, List<Release> releases) {
        return erasuresAmong(withdrawal.obligations(), custody)
                .filter(id -> mayHaveReached(id, shard, releases, withdrawal));
    }

    private Stream<ActRecord> standingAmong(List<ActRecord> some) {
        return some.stream().filter(act -> isErasure(act) && !withdrawals.containsKey(act.id()));
    }

    private Need needFor(ActRecord erasure) {
        return hasWholeList(erasure) ? Need.LISTS : Need.ACCEPTANCE;
    }

    /** An erasure loses its only remainder if it was announced beside two others, and one of those goes. Its rows are owed once both have. */
    private Need dropped(ActRecord withdrawal, int shard, List<Release> releases) {
        int place = placeOf(withdrawal.id());
        List<String> beside = withdrawals.entrySet().stream()
                .filter(each -> placeOf(each.getKey()) < place
                        && placeOf(each.getValue().id()) >= place)
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparingInt(this::placeOf))
                .toList();
        if (beside.size() < 2) {
            return Need.NOTHING;
        }
        Predicate<String> reached = id -> mayHaveReached(id, shard, releases, withdrawal);
        List<String> own = beside.stream().filter(reached).toList();
        String first = Iterables.find(own, withdrawal.obligations()::contains, null);
        if (own.size() < 2 || first == null) {
            return Need.NOTHING;
        }
        return !complete
                ? Need.ACCEPTANCE
                : standingAmong(acts.subList(Math.max(placeOf(first), placeOf(own.get(1))) + 1, place))
                        .filter(act -> reached.test(act.id()))
                        .map(this::needFor)
                        .max(Comparator.naturalOrder())
                        .orElse(Need.NOTHING);
    }

    /** An erasure also takes rows from obligations that come while it is open, and its act names none of those. */
    private boolean mayHaveReached(String erasure, int shard, List<Release> releases, ActRecord withdrawal) {
        if (placeOf(erasure) == UNKNOWN) {
            return !complete;
        }
        ActRecord act = acts.get(placeOf(erasure));
        return erasuresByShard.get(shard).contains(act)
                || custody.open(shard).stream()
                        .flatMap(owed -> Stream.ofNullable(owed.certificate()))
                        .anyMatch(certificate -> mayHavePassedBetween(certificate, releases, act, withdrawal));
    }

    /** Only a release records when it has passed the gate. */
    private static boolean mayHavePassedBetween(
            String certificate, List<Release> releases, ActRecord from, ActRecord to) {
        try {
            for (Release release :
                    Iterables.filter(releases, each -> each.certificate().equals(certificate))) {
                Receipt first = Receipt.parse(Objects.requireNonNullElse(release.firstReceipt(), release.receipt()));
                if (Instant.parse(first.releasedAt()).isBefore(Instant.parse(from.at()))) {
                    return false;
                }
            }
            return !Instant.parse(Certificate.parse(certificate).verifiedAt()).isAfter(Instant.parse(to.at()));
        } catch (BadEvidenceException e) {
            return true;
        }
    }

    /** One from before ledger format 12 has at most a list of the rows that were left, and a folded list does not name its members. */
    private boolean hasWholeList(ActRecord erasure) {
        return erasure.exact() == null
                && Stream.concat(
                                custody.erasures().stream().map(Erasure::selector),
                                custody.closedLists().all().stream())
                        .filter(each -> each.erasure().equals(erasure.id()))
                        .flatMap(each -> Stream.ofNullable(each.list()))
                        .anyMatch(list -> list.rows().values().stream().reduce(0L, Long::sum) == erasure.rows());
    }

    private static boolean isErasure(ActRecord act) {
        return act.act().equals("erase")
                && !act.columns().isEmpty()
                && act.unproved().isEmpty();
    }

    private int lastPlaceIn(int shard, Predicate<ActRecord> wanted) {
        return erasuresByShard.get(shard).reverse().stream()
                .filter(wanted)
                .findFirst()
                .map(act -> placeOf(act.id()))
                .orElse(UNKNOWN);
    }

    private int placeOf(String act) {
        return places.getOrDefault(act, UNKNOWN);
    }
}
