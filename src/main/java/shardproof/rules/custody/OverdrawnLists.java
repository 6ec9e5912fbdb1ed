package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.rules.Placing;
import shardproof.task.ErasedList;
import shardproof.task.ListIndex;
import shardproof.task.StoredSelector;

/**
 * Finds obligations from which erasures have taken more than they listed. A list knows rows by their values, so it takes a later twin
 * too where keys repeat, and one from before ledger format 13 could take a row of another range or table. Counts show that, and never
 * accuse a sound record. They miss it where as many listed rows were owed by nobody.
 *
 * @param custodies those that may owe rows of the same archives
 * @param indexes by name, the indexes of their lists that the evidence has
 */
public record OverdrawnLists(List<Custody> custodies, Map<String, ListIndex> indexes) {
    private record Taken(Custody custody, Obligation from, long rows) {}

    /** The names of the indexes that it needs of a custody. */
    public static Stream<String> indexesOf(Custody custody) {
        return listsOf(custody).flatMap(list -> list.indexes().stream());
    }

    /** Whether erasures have changed what some obligation owes. */
    public static boolean mayConcern(Custody custody) {
        return custody.heirs().stream().anyMatch(heir -> heir.remainder() != null)
                && indexesOf(custody).findAny().isPresent();
    }

    /** Whether one of a custody's open obligations may owe too few rows. */
    public boolean concern(Custody custody, Obligation owed) {
        if (!isAccountedByLists(custody, owed)) {
            return false;
        }
        Taken own = taken(custody, owed);
        return hasLostTwice(custody, owed) || (own.rows() > 0 && (exceed(List.of(own)) || exceedsBesideOthers(own)));
    }

    public static Refusal refusal(int shard) {
        return new Refusal(
                Code.UNACCOUNTED,
                "an erasure has freed more rows than it listed, so the loss of a later row with a listed key could pass unnoticed."
                        + " If it is open, withdraw it, put back the rows that were removed, and announce it again;"
                        + " otherwise put back each such row that was to stay, and run "
                        + ActAdvice.accept(List.of(shard)));
    }

    /** An acceptance, an erasure without a list and a retired list each leave rows that no list counts. */
    private static boolean isAccountedByLists(Custody custody, Obligation owed) {
        return owed.digest() != null
                && owed.terms().placing() != null
                && !Remainder.hasUnlistedRows(custody.lineage(owed))
                && custody.erasures().stream().allMatch(open -> open.selector().list() != null)
                && custody.acts().stream()
                        .filter(act -> act.type() == Act.Type.RETIRE)
                        .flatMap(act -> act.obligations().stream())
                        .allMatch(id -> custody.find(id) != null);
    }

    private static Taken taken(Custody custody, Obligation owed) {
        long least = ProofRule.ownLine(custody, owed).stream()
                .mapToLong(record -> requireNonNull(record.digest()).count())
                .min()
                .orElseThrow();
        return new Taken(custody, owed, requireNonNull(owed.digest()).count() - least);
    }

    /** Whether the same open erasures have taken further rows from their own remainder. */
    private static boolean hasLostTwice(Custody custody, Obligation owed) {
        return ProofRule.ownLine(custody, owed).stream()
                .filter(record -> !Remainder.of(record).erasures().isEmpty())
                .anyMatch(record -> custody.heirsOf(record).stream()
                        .anyMatch(heir -> heir.remainder() != null
                                && Remainder.of(heir)
                                        .erasures()
                                        .equals(Remainder.of(record).erasures())
                                && !Remainder.of(heir)
                                        .parts()
                                        .equals(Remainder.of(record).parts())));
    }

    /** Obligations of disjoint ranges share no row. One that an erasure has reduced at once is not to blame for a later one. */
    private boolean exceedsBesideOthers(Taken own) {
        List<Taken> others = new ArrayList<>();
        for (Custody custody : custodies) {
            custody.open(own.from().shard()).stream()
                    .filter(each -> areApart(own.from(), each) && isAccountedByLists(custody, each))
                    .map(each -> taken(custody, each))
                    .filter(each -> each.rows() > 0)
                    .forEach(others::add);
        }
        others.sort((one, other) -> Long.compare(other.rows(), one.rows()));
        List<Taken> group = new ArrayList<>(List.of(own));
        for (Taken other : others) {
            if (group.stream().allMatch(each -> areApart(each.from(), other.from()))) {
                group.add(other);
            }
        }
        return exceed(group) && (!wasAnnounced(own) || group.stream().allMatch(OverdrawnLists::wasAnnounced));
    }

    private static boolean areApart(Obligation one, Obligation other) {
        return Scopes.haveDisjointRanges(one.terms(), other.terms())
                && Objects.equals(one.terms().placing(), other.terms().placing())
                && one.home().path().equals(other.home().path())
                && one.home()
                        .settings()
                        .ofReading()
                        .equals(other.home().settings().ofReading())
                && Overlap.of(one.home(), other.home()) == Overlap.SAME;
    }

    private static boolean wasAnnounced(Taken taken) {
        return taken.custody().acts().stream()
                .anyMatch(act -> act.type() == Act.Type.ERASE
                        && act.obligations().contains(taken.from().id()));
    }

    private boolean exceed(List<Taken> group) {
        Obligation first = group.getFirst().from();
        List<ErasedList> lists = group.stream()
                .flatMap(each -> listsOf(each.custody()))
                .distinct()
                .toList();
        boolean repeat = group.stream().anyMatch(each -> each.from().terms().keysRepeat());
        // Equal files give equal pieces, of which an index keeps one. Only a list that is not folded still has their
        // sum.
        if (lists.isEmpty()
                || !lists.stream().allMatch(list -> indexes.keySet().containsAll(list.indexes()))
                || (repeat
                        && group.stream()
                                .anyMatch(each -> each.custody().closedLists().revision() > 0))) {
            return false;
        }
        long listed = 0;
        for (ErasedList list : lists) {
            listed += deletedBy(list, first, repeat);
        }
        return group.stream().mapToLong(Taken::rows).sum() > listed;
    }

    /** At most so many rows of the obligation's shard and archive has the list named for deletion. */
    private long deletedBy(ErasedList list, Obligation owed, boolean repeat) {
        Placing placing = requireNonNull(owed.terms().placing());
        String own =
                ErasedList.placingOf(placing.column(), placing.mapSha256(), placing.shardCount(), placing.scheme());
        List<ListIndex.Section> deletions = list.indexes().stream()
                .flatMap(name -> requireNonNull(indexes.get(name)).sections().stream())
                .filter(section -> section.shape().selection().set().isEmpty())
                .filter(section -> !ListReach.isOfTableBeside(section.shape(), owed.job(), owed.home()))
                .toList();
        boolean byShard =
                deletions.stream().allMatch(section -> section.placing().equals(own));
        Set<ListIndex.Piece> pieces =
                deletions.stream().flatMap(section -> section.pieces().stream()).collect(Collectors.toSet());
        long inPieces = pieces.stream()
                .mapToLong(piece -> rowsIn(piece.rows(), byShard, owed.shard()))
                .sum();
        return repeat && !deletions.isEmpty()
                ? Math.max(inPieces, rowsIn(list.rows(), byShard, owed.shard()))
                : inPieces;
    }

    private static long rowsIn(Map<Integer, Long> rows, boolean byShard, int shard) {
        return byShard
                ? rows.getOrDefault(shard, 0L)
                : rows.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Copies differ in their origins, which do not matter here. */
    private static Stream<ErasedList> listsOf(Custody custody) {
        return Stream.concat(OpenErasures.of(custody).selectors().stream(), custody.closedLists().all().stream())
                .map(StoredSelector::list)
                .flatMap(Stream::ofNullable)
                .map(list -> list.withOrigins(Set.of()));
    }
}
