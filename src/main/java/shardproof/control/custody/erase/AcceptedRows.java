package shardproof.control.custody.erase;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.control.runtime.Futures;
import shardproof.ledger.JobState;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.Terms;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OutdatingRule;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.Remainder;
import shardproof.task.SelectedSums;

/**
 * The records that one acceptance makes. The rows are owed as they are stored, and the open erasures take their part from that, as
 * from a new obligation. So no withdrawal undoes an acceptance.
 */
final class AcceptedRows {
    private final ScannedArchive scanned;
    private final Custody custody;
    private final JobState job;

    /** Each comes after those for which it stands in. */
    private final Map<List<?>, Heir> records = new LinkedHashMap<>();

    /** By shard, the most rows that one record has lost. */
    private final Map<Integer, Long> missing = new HashMap<>();

    private final ListMultimap<Integer, Digest> erased = ArrayListMultimap.create();

    /** The records of some rows as they are stored, and as the open erasures leave them. Both may be the same. */
    record Pair(Heir stored, Heir left) {}

    AcceptedRows(ScannedArchive scanned) {
        this.scanned = scanned;
        custody = scanned.open().custody();
        job = scanned.job();
    }

    /** The remainders that show these to have erased rows are about to go, so the new ones remember that. */
    void keepErased(List<Obligation> obligations) {
        obligations.forEach(owed -> Stream.ofNullable(owed.digest()).forEach(rows -> erased.put(owed.shard(), rows)));
    }

    /** A record of rows that the job's own scans have summed up. */
    Heir heir(int shard, Terms terms, Digest rows, @Nullable Remainder resting, Set<String> of) {
        return new Heir(
                newId(),
                shard,
                terms,
                job.context().hashKey(),
                rows,
                Decision.READER,
                job.home(null),
                null,
                of,
                resting);
    }

    /**
     * Puts a remainder in the place of the record {@code before}.
     *
     * @param stored its rows before the open erasures take theirs; null if that is not known
     */
    Pair owe(Heir left, @Nullable Digest stored, Provable before) {
        long owed = requireNonNullElse(before.digest(), Digest.EMPTY).count();
        missing.merge(left.shard(), Math.max(0, owed - left.digest().count()), Math::max);
        if (stored == null) {
            Heir only = add(left);
            return new Pair(only, only);
        }
        // A digest of fewer rows may be that of a part of the accepted ones.
        List<Digest> former = before instanceof Heir heir
                ? heir.former().stream()
                        .filter(rows -> rows.count() >= stored.count() && !rows.equals(stored))
                        .toList()
                : List.of();
        Heir whole = add(Heir.remainder(newId(), left, stored, left.home(), Remainder.NONE)
                .standingFor(left.of())
                .following(former)
                .following(erased.get(left.shard())));
        return new Pair(
                whole,
                stored.equals(left.digest())
                        ? whole
                        : add(Heir.remainder(left.id(), whole, left.digest(), left.home(), Remainder.of(left))));
    }

    /** Lets the shard hold other tenants' verified late rows beside the owed ones. */
    Heir admit(Heir owed, Digest withLateRows) {
        return withLateRows.equals(owed.digest())
                ? owed
                : add(heir(owed.shard(), owed.terms(), withLateRows, null, Set.of(owed.id())));
    }

    /** Whether one of the records stands in for the obligation. */
    boolean covers(Obligation owed) {
        return records.values().stream().anyMatch(heir -> heir.of().contains(owed.id()));
    }

    long missingRows() {
        return missing.values().stream().mapToLong(Long::longValue).sum();
    }

    /** One that has all rows of its shard remembers their files, by which it can be picked once late rows arrive. */
    CompletableFuture<List<Heir>> all(SelectedSums pending) {
        return Futures.each(records.values(), heir -> {
            int shard = heir.shard();
            if (shard >= job.job().shardCount()
                    || !heir.isReadAs(job.terms(), job.context().hashKey())) {
                return completedFuture(heir);
            }
            return scanned.rowsOf(shard, SelectedSums.NONE)
                    .thenCompose(stored ->
                            List.of(stored, stored.minus(pending.changeOf(shard).taken()))
                                            .contains(heir.digest())
                                    ? scanned.sides()
                                            .nodeOf(shard, scanned.archive())
                                            .thenApply(node -> heir.with(job.home(node.sha256())))
                                    : completedFuture(heir));
        });
    }

    private Heir add(Heir heir) {
        return records.merge(
                Arrays.asList(heir.rowsId(), heir.terms(), heir.remainder()),
                heir.alsoOf(OutdatingRule.obligationsProvedBy(custody, heir)),
                (first, next) -> first.alsoOf(next.of()));
    }

    private String newId() {
        return scanned.session().environment.randomId();
    }
}
