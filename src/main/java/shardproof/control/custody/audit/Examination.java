package shardproof.control.custody.audit;

import static java.util.Objects.requireNonNull;
import static shardproof.control.runtime.Procedures.await;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.control.custody.erase.OverdrawnRecords;
import shardproof.control.custody.erase.TenantAudit;
import shardproof.control.custody.proof.ArchiveProofs;
import shardproof.control.custody.proof.ExpiryDates;
import shardproof.control.custody.proof.ListCheck;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.control.custody.proof.UndoubtedHeirs;
import shardproof.control.custody.release.ArchiveExpiry;
import shardproof.control.custody.release.FormerActs;
import shardproof.control.custody.release.ServedSources;
import shardproof.control.listing.LiveArchive;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.scans.ScanStage;
import shardproof.job.FileRole;
import shardproof.rules.Judge;
import shardproof.rules.ReleaseRule;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.DoubtfulAct;
import shardproof.rules.custody.Lifetime;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.OverdrawnLists;
import shardproof.rules.custody.OwedRows;
import shardproof.rules.custody.Proofs;
import shardproof.rules.custody.SharedCopyRule;
import shardproof.task.Result;

/** What one round's archive has shown of the audited shards: their owed rows, and whether those will last. */
final class Examination {
    private final ScanStage sides;
    private final ArchiveProofs proofs;
    private final Map<Integer, ArchiveProofs.Found> found;
    private final Map<Integer, ReleaseRule.Expiring> expiring = new HashMap<>();
    private final Map<Integer, Refusal> aliases = new HashMap<>();
    private final Set<Integer> returned = new HashSet<>();
    private final Set<Integer> overdrawn = new HashSet<>();
    private final SharedCopyRule sharedCopies;
    private List<DoubtfulAct> doubtful = List.of();
    private @Nullable String untold;
    private TenantAudit tenants = TenantAudit.NONE;

    private Examination(ScanStage sides, ArchiveProofs proofs, Map<Integer, ArchiveProofs.Found> found) {
        this.sides = sides;
        this.proofs = proofs;
        this.found = found;
        sharedCopies = new SharedCopyRule(
                sides.session().job, custody(), sides.session().ledger.custodies());
    }

    /**
     * Examines shards that have open obligations.
     *
     * @param mayRepeat whether a file that changes before the store is asked about it fails this, so that another round
     *     asks again. Otherwise the store counts as one that does not tell.
     */
    static Examination of(
            ScanStage sides, ArchiveProofs proofs, List<Integer> shards, ArchiveExpiry store, boolean mayRepeat) {
        if (!sides.coverage(proofs.archive()).isComplete(0)) {
            throw new TaskFailedException(Result.Refused.of(Judge.NOT_COVERED));
        }
        var examined = new Examination(sides, proofs, await(proofs.search(shards)));
        examined.findReturns();
        examined.askExpiry(store, mayRepeat);
        examined.findAliases();
        examined.countTenants();
        examined.findDoubts();
        return examined;
    }

    /** The obligations as they were when the round began. */
    Custody custody() {
        return sides.listing().state().custody();
    }

    Instant oldestRead(Instant startedAt) {
        return sides.session().scans.oldestRead(proofs.archive().scans().all(), startedAt);
    }

    TenantAudit tenants() {
        return tenants;
    }

    OwedRows rows(int shard) {
        return requireNonNull(found.get(shard))
                .rows()
                .atBest(returned.contains(shard) ? OwedRows.Erased.BACK : OwedRows.Erased.GONE);
    }

    ReleaseRule.@Nullable Expiring expiring(int shard) {
        return expiring.get(shard);
    }

    /** Why the shard's files are unfit to keep, although their rows could be compared. */
    @Nullable
    Refusal objection(int shard) {
        if (aliases.containsKey(shard)) {
            return aliases.get(shard);
        }
        List<Refusal> all = Stream.concat(
                        Stream.ofNullable(sides.listing().refusals().get(FileRole.ARCHIVE)),
                        proofs.archive().readBack(shard).stream())
                .toList();
        return all.isEmpty() ? null : Judge.summary(all);
    }

    /** Why the shard may owe more than its records say, or its rows may be the copies that another job owes. */
    @Nullable
    Refusal doubt(int shard) {
        return doubtful.stream()
                .filter(act -> act.concerns(shard))
                .map(DoubtfulAct::refusal)
                .findFirst()
                .orElseGet(() ->
                        overdrawn.contains(shard) ? OverdrawnLists.refusal(shard) : sharedCopies.ofMovedRows(shard));
    }

    Stream<String> warnings() {
        return Stream.ofNullable(untold)
                .map(cause -> "The audit could not confirm that the archive will last: " + cause);
    }

    /** What the ledger learns if this is the job's own archive. An audit moves no home. */
    Proofs learnt() {
        return Proofs.all(
                        found.values().stream().map(ArchiveProofs.Found::proofs).toList())
                .withoutHomes();
    }

    /** The lists decide whether an erased row is back, even where a record has just the shard's rows. */
    private void findReturns() {
        List<Integer> passing = found.values().stream()
                .map(ArchiveProofs.Found::rows)
                .filter(rows -> rows.archiveRows() != null && rows.whole() != null && !rows.differs())
                .map(OwedRows::shard)
                .toList();
        await(new ListCheck(sides, proofs.archive(), OpenErasures.of(custody())).listedReturns(passing))
                .forEach((shard, erased) -> {
                    if (erased == OwedRows.Erased.BACK) {
                        returned.add(shard);
                    }
                });
    }

    private void countTenants() {
        List<OwedRows> rows =
                found.values().stream().map(ArchiveProofs.Found::rows).toList();
        tenants = await(TenantAudit.of(ScannedArchive.of(sides, proofs.archive()), rows));
    }

    private void findDoubts() {
        await(sides.failures().watch(OverdrawnRecords.among(sides.session(), custody(), found.keySet())))
                .forEach(owed -> overdrawn.add(owed.shard()));
        List<DoubtfulAct> acts = await(sides.failures().watch(FormerActs.doubtful(sides.session(), custody()))).stream()
                .map(act -> act.of(owed -> found.containsKey(owed.shard())))
                .toList();
        var unproved = await(new UndoubtedHeirs(sides.session(), custody())
                .unproved(acts.stream().filter(DoubtfulAct::isOfVerdicts).toList(), sides, proofs.archive()));
        doubtful = acts.stream()
                .map(act -> act.of(owed -> !act.isOfVerdicts() || unproved.contains(owed.id())))
                .toList();
    }

    private void askExpiry(ArchiveExpiry store, boolean mayRepeat) {
        SetMultimap<ScanStage.ArchiveNode, Integer> byNode = LinkedHashMultimap.create();
        found.forEach((shard, own) -> own.nodes().forEach(node -> byNode.put(node, shard)));
        boolean eachFile = hasReadAnEarlyExpiry();
        await(Futures.each(
                byNode.keySet(),
                node -> store.askAlone(node.sha256(), node.pages(), List.copyOf(byNode.get(node)), eachFile)
                        .thenAccept(dates -> {
                            dates.first().forEach(this::keepFirst);
                            dates.untold().forEach(trouble -> noteSilence(trouble, mayRepeat));
                        })));
    }

    /** The rules may not show that date any more. Only a question about each file tells whose it is, and whether it still holds. */
    private boolean hasReadAnEarlyExpiry() {
        return proofs.archive().scans().all().stream()
                .flatMap(scan -> Stream.ofNullable(scan.firstExpiry()))
                .min(Comparator.naturalOrder())
                .map(time -> LocalDate.ofInstant(time, ZoneOffset.UTC))
                .filter(day -> found.keySet().stream()
                        .anyMatch(shard -> !Lifetime.audited(sides.session().job, custody(), shard)
                                .allowsDeletionOn(day)))
                .isPresent();
    }

    private void findAliases() {
        Map<Integer, List<String>> nodes = Maps.transformValues(
                found,
                own -> own.nodes().stream().map(ScanStage.ArchiveNode::sha256).toList());
        aliases.putAll(await(sides.failures()
                .watch(new ServedSources(sides.session(), sides.listing().state()).find(nodes))));
    }

    private void keepFirst(int shard, ReleaseRule.Expiring file) {
        expiring.merge(shard, file, BinaryOperator.minBy(Comparator.comparing(ReleaseRule.Expiring::day)));
    }

    private void noteSilence(Result.Trouble trouble, boolean mayRepeat) {
        if (trouble instanceof Result.Refused refused
                && (refused.found() != null || (mayRepeat && LiveArchive.fileVanished(refused)))) {
            throw new TaskFailedException(refused);
        }
        untold = ExpiryDates.describe(trouble);
    }
}
