package shardproof.control.custody.erase;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.control.runtime.Futures;
import shardproof.reconcile.Digest;
import shardproof.rules.Terms;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OutdatingRule;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.Remainder;
import shardproof.rules.custody.SurplusRule;
import shardproof.task.ErasureTask;
import shardproof.task.SelectedSums;

/** Takes some tenants of one obligation as they are now. The others stay owed as its tallies have them, and keep their verified late rows. */
final class AcceptedTenants {
    private final ScannedArchive scanned;
    private final Custody custody;
    private final Tallies tallies;
    private final AcceptedRows accepted;
    private final Subtraction total;
    private final Obligation owed;
    private final Named named;

    /** The named tenants that some terms give to a shard, and the names of the tallies under those terms. */
    record Named(int shard, Terms terms, List<String> tenants, Set<String> tallies) {}

    /** The tallies of the shards that hold the tenants, as they are stored and as the open erasures leave them, and what those take. */
    record Now(List<ErasureTask.Addends> stored, List<ErasureTask.Addends> left, Remainder pending) {}

    /** A record's rows and tally, with the named tenants as they are now. */
    private record Changed(Provable record, Digest rows, String tally) {
        boolean differs() {
            return !rows.equals(record.digest());
        }
    }

    AcceptedTenants(ScannedArchive scanned, AcceptedRows accepted, Subtraction total, Obligation owed, Named named) {
        this.scanned = scanned;
        this.accepted = accepted;
        this.total = total;
        this.owed = owed;
        this.named = named;
        custody = scanned.open().custody();
        tallies = new Tallies(scanned);
    }

    /** Completes with false if no tally tells the tenants apart. */
    CompletableFuture<Boolean> take(Now now, SelectedSums pending) {
        return change(now.left(), record -> isUpToDate(record, pending))
                .thenCompose(closest -> closest.isEmpty()
                        ? completedFuture(false)
                        : owedPartOf(closest.get(), now, pending)
                                .thenCompose(
                                        left -> (erasuresAbove(left.record()).isEmpty()
                                                        ? unerased(left, now)
                                                        : completedFuture(Optional.<Changed>empty()))
                                                .thenCompose(stored ->
                                                        take(closest.get(), left, stored.orElse(null), now, pending)))
                                .thenApply(done -> true));
    }

    /** An earlier tally would make other tenants' erased rows owed again. */
    private boolean isUpToDate(Provable record, SelectedSums pending) {
        return !scanned.open().precedesAny(record, pending.lost());
    }

    /** The closest tally may count late rows that nobody owes yet. */
    private CompletableFuture<Changed> owedPartOf(Changed closest, Now now, SelectedSums pending) {
        List<Provable> own = ProofRule.ownLine(custody, owed);
        Set<String> erasures = Remainder.of(closest.record()).erasures();
        return own.contains(closest.record())
                ? completedFuture(closest)
                : change(
                                now.left(),
                                record -> own.contains(record)
                                        && isUpToDate(record, pending)
                                        && Remainder.of(record).erasures().containsAll(erasures))
                        .thenApply(found -> found.orElse(closest));
    }

    /**
     * The open erasures through whose remainders alone a verdict holds the obligation's rows. A record in its place has to rest on
     * those itself, since only one that stands in for the obligation keeps that from passing without the accepted rows.
     */
    private Set<String> erasuresAbove(Provable record) {
        Heir inItsPlace = Heir.remainder("", record, requireNonNull(record.digest()), record.home(), Remainder.NONE)
                .alsoOf(ErasureRule.twinsOf(custody, record));
        return OutdatingRule.obligationsProvedBy(custody, inItsPlace).contains(owed.id())
                ? Set.of()
                : custody.lineage(owed).stream()
                        .filter(each -> custody.lineage(each).contains(record))
                        .flatMap(each -> Remainder.of(each).erasures().stream())
                        .collect(Collectors.toSet());
    }

    /** The same rows before the open erasures, if they have a tally. */
    private CompletableFuture<Optional<Changed>> unerased(Changed left, Now now) {
        if (scanned.open().all().isEmpty()) {
            return completedFuture(Optional.of(left));
        }
        Remainder resting = Remainder.of(left.record());
        Digest taken = resting.takenBy(resting.erasures());
        return change(
                now.stored(),
                record -> taken == null
                        ? Remainder.of(record).erasures().isEmpty()
                                && ProofRule.ownLine(custody, record).contains(left.record())
                        : taken.plus(requireNonNull(left.record().digest())).equals(record.digest()));
    }

    private CompletableFuture<Void> take(
            Changed closest, Changed left, @Nullable Changed stored, Now now, SelectedSums pending) {
        if (ProofRule.ownLine(custody, owed).contains(left.record())
                && !closest.differs()
                && !left.differs()
                && (stored == null
                        ? now.pending().erasures().isEmpty()
                                || now.pending()
                                        .parts()
                                        .equals(Remainder.of(left.record()).parts())
                        : !stored.differs())) {
            return Futures.done();
        }
        Set<String> above = erasuresAbove(left.record());
        return resting(left, stored, now).thenCompose(own -> {
            Remainder resting = own.plus(Remainder.untouchedBy(above)).forgetting(above);
            Digest taken = resting.takenBy(resting.erasures());
            AcceptedRows.Pair made = accepted.owe(
                    accepted.heir(
                            owed.shard(),
                            named.terms(),
                            left.rows(),
                            resting,
                            Sets.union(
                                    ErasureRule.twinsOf(custody, left.record()),
                                    above.isEmpty() ? Set.of() : Set.of(owed.id()))),
                    stored != null
                            ? stored.rows()
                            : taken == null ? null : left.rows().plus(taken),
                    left.record());
            total.tallies.put(made.left().rowsId(), left.tally());
            if (stored != null) {
                total.tallies.put(made.stored().rowsId(), stored.tally());
            }
            total.tallies.put(accepted.admit(made.left(), closest.rows()).rowsId(), closest.tally());
            return keepVerified(made.left(), left, pending, custody.lineage(owed))
                    .thenCompose(done -> stored == null ? Futures.done() : keepStoredVerified(made, stored, now));
        });
    }

    /** Keeps the other tenants' verified late rows for a withdrawal too, which drops all that rests on its erasure. */
    private CompletableFuture<Void> keepStoredVerified(AcceptedRows.Pair made, Changed stored, Now now) {
        List<Provable> holding = scanned.open().lineageBefore(stored.record());
        var surplus = new SurplusRule(custody);
        CompletableFuture<Optional<Changed>> closest = made.stored().equals(made.left())
                ? completedFuture(Optional.empty())
                : change(
                        now.stored(),
                        record -> holding.contains(record) && record.remainder() == null && surplus.admits(record));
        return closest.thenAccept(found -> found.filter(
                                it -> it.rows().count() > stored.rows().count())
                        .ifPresent(it -> total.tallies.put(
                                accepted.admit(made.stored(), it.rows()).rowsId(), it.tally())))
                .thenCompose(done -> keepVerified(made.stored(), stored, SelectedSums.NONE, holding));
    }

    /** What a withdrawal of each open erasure adds back to the accepted rows. */
    private CompletableFuture<Remainder> resting(Changed left, @Nullable Changed stored, Now now) {
        Remainder before = Remainder.of(left.record())
                .plus(Remainder.untouchedBy(now.pending().erasures()));
        Remainder asNow = now.pending().plus(Remainder.untouchedBy(before.erasures()));
        Set<String> all = before.erasures();
        if (stored != null) {
            Digest taken = stored.rows().minus(left.rows());
            return completedFuture(Stream.of(asNow, before)
                    .filter(each -> taken.equals(each.takenBy(all)))
                    .findFirst()
                    .orElseGet(() -> all.size() == 1
                            ? Remainder.NONE.after(all.iterator().next(), taken)
                            : before.forgetting(all)));
        }
        // Selected rows that the tenants still have may be restored ones, which the earlier record would not owe again.
        return asNow.parts().equals(before.parts())
                ? completedFuture(asNow)
                : change(now.stored(), left.record()::equals)
                        .thenApply(own -> before.forgetting(
                                own.filter(it -> it.rows().equals(left.rows())).isPresent()
                                        ? scanned.open().redactions()
                                        : all));
    }

    /**
     * A verdict may have no tally, but the archive's digest shows whether just its late rows lie beside the accepted ones.
     *
     * @param holding records that have all rows of {@code from}, but for those that are {@code pending}
     */
    private CompletableFuture<Void> keepVerified(
            Heir made, Changed from, SelectedSums pending, List<Provable> holding) {
        if (!named.terms().equals(scanned.job().terms())) {
            return Futures.done();
        }
        return scanned.rowsOf(owed.shard(), pending).thenAccept(rows -> {
            Digest unchanged =
                    rows.minus(from.rows()).plus(requireNonNull(from.record().digest()));
            if (holding.stream()
                            .filter(record -> rows.equals(record.digest()) || unchanged.equals(record.digest()))
                            .anyMatch(new SurplusRule(custody)::admits)
                    && rows.count() > made.digest().count()) {
                var _ = accepted.admit(made, rows);
            }
        });
    }

    /** For the closest tally of one of these records; empty if the evidence has none. */
    private CompletableFuture<Optional<Changed>> change(List<ErasureTask.Addends> archive, Predicate<Provable> among) {
        Map<String, Provable> known = Maps.filterKeys(
                tallies.among(custody.lineage(owed).stream().filter(among).toList()), named.tallies()::contains);
        return tallies.closest(archive, known.keySet(), named.tenants())
                .thenApply(found -> Optional.ofNullable(found.closest())
                        .map(known::get)
                        .map(record -> new Changed(record, found.rows(), requireNonNull(found.accepted()))));
    }
}
