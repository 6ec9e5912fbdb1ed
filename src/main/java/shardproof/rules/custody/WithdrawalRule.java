package shardproof.rules.custody;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;

/** Which erasures can be withdrawn, so that all of their rows are owed again. */
public record WithdrawalRule(List<Custody> custodies) {
    /** The act that has withdrawn the erasure. */
    public Optional<Act> withdrawalOf(String erasure) {
        return custodies.stream()
                .flatMap(custody -> custody.acts().stream())
                .filter(act ->
                        act.type() == Act.Type.WITHDRAW && act.obligations().contains(erasure))
                .findFirst();
    }

    /** The act that has withdrawn all of these. A job that was restored since may have one open again. */
    public Optional<Act> repeatedBy(List<String> ids) {
        return withdrawalOf(ids.getFirst())
                .filter(act -> act.obligations().containsAll(ids)
                        && ids.stream().flatMap(this::copiesOf).findAny().isEmpty());
    }

    /** These erasures, and then those that are linked to them as {@link Erasure#twins}, directly or not. */
    public List<String> withTwins(List<String> ids) {
        SetMultimap<String, String> links = LinkedHashMultimap.create();
        custodies.stream().flatMap(custody -> custody.erasures().stream()).forEach(open -> {
            links.putAll(open.id(), open.twins());
            open.twins().forEach(twin -> links.put(twin, open.id()));
        });
        return ImmutableList.copyOf(Traverser.<String>forGraph(links::get).breadthFirst(ids));
    }

    /** Null if one act may withdraw just these. */
    public @Nullable Refusal refusal(List<String> ids) {
        for (String id : ids) {
            if (!isOpen(id)) {
                return new Refusal(
                        Code.NOTHING_OWED,
                        "the erasure " + id
                                + withdrawalOf(id)
                                        .map(act -> " has been withdrawn already, by the act " + act.id())
                                        .orElse(" has closed, so it cannot be withdrawn"));
            }
        }
        for (String id : ids) {
            List<Integer> shards = custodies.stream()
                    .flatMap(custody -> builtUpon(custody, id))
                    .map(Obligation::shard)
                    .toList();
            if (!shards.isEmpty()) {
                return new Refusal(
                        Code.OBLIGATION_RELEASED,
                        "a later verdict has passed the gate without comparing the rows of the erasure " + id
                                + ", so nothing says what a withdrawal would owe. Put those rows back, run "
                                + ActAdvice.retire(id) + ", and then " + ActAdvice.accept(shards));
            }
        }
        List<String> all = withTwins(ids).stream().filter(this::isOpen).toList();
        return ids.containsAll(all)
                ? null
                : new Refusal(
                        Code.ERASURE_OPEN,
                        "an erasure was announced again after its values were lost, so the erasure " + all.getLast()
                                + " may free the same rows. Withdraw them together: " + ActAdvice.withdraw(all));
    }

    /** Whether a withdrawal would be {@link Act#sparing}. */
    public boolean sparesOthers() {
        return custodies.stream()
                .flatMap(custody -> custody.erasures().stream())
                .allMatch(open -> open.selector().list() != null);
    }

    /** Names the twins that have closed, and so stand whatever becomes of these. */
    public List<String> warnings(List<String> ids) {
        return withTwins(ids).stream()
                .filter(id -> !isOpen(id) && withdrawalOf(id).isEmpty())
                .map(id -> "The erasure " + id + " has closed, and may have freed the same rows for good."
                        + " To have them owed again, put them back and accept their shards with erase --gone.")
                .toList();
    }

    /** The obligations that hold an earlier one only as the erasure leaves it, or that have rows which it has kept from being compared. */
    private static Stream<Obligation> builtUpon(Custody custody, String erasure) {
        if (custody.erasure(erasure) == null) {
            return Stream.empty();
        }
        Custody after = custody.withdrawing(erasure);
        return custody.open().stream()
                .filter(owed -> hasRowsHiddenBy(custody, owed, erasure)
                        || custody.open(owed.shard()).stream()
                                .anyMatch(earlier -> holds(custody, owed, earlier) && !holds(after, owed, earlier)));
    }

    /** An erasure that came after such an obligation knows what it has taken from it. */
    private static boolean hasRowsHiddenBy(Custody custody, Obligation owed, String erasure) {
        return new SurplusRule(custody).hasUncomparedRows(owed)
                && ProofRule.ownLine(custody, owed).stream()
                        .map(Remainder::of)
                        .anyMatch(left -> left.erasures().contains(erasure)
                                && !left.taken().containsKey(erasure));
    }

    private static boolean holds(Custody custody, Obligation later, Obligation earlier) {
        return custody.lineage(earlier).stream().anyMatch(later::hasRowsOf);
    }

    private boolean isOpen(String erasure) {
        return ErasureRule.isOpenForAll(erasure, custodies);
    }

    private Stream<Erasure> copiesOf(String erasure) {
        return custodies.stream().flatMap(custody -> Stream.ofNullable(custody.erasure(erasure)));
    }
}
