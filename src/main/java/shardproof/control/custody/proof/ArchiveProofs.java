package shardproof.control.custody.proof;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.graph.Traverser;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ScanStage;
import shardproof.format.Meanings;
import shardproof.ledger.JobState;
import shardproof.manifest.Page;
import shardproof.reconcile.Comparison;
import shardproof.rules.Decision;
import shardproof.rules.Placing;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.GoneRule;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.OwedRows;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Proofs;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.Remainder;
import shardproof.rules.custody.SurplusRule;
import shardproof.task.ManifestTask;
import shardproof.task.ScanResult;

/**
 * Tests a job's open obligations in the archive that a round has scanned, each under its own terms. One that has the job's
 * terms and the shard's digest costs no read.
 */
public final class ArchiveProofs {
    private final ScanStage sides;
    private final ScanStage.Archive archive;
    private final JobState job;
    private final OpenErasures erasures;
    private final Custody custody;
    private final ScannedFiles files;
    private final Readings readings;
    private final Map<Integer, CompletableFuture<Found>> searched = new HashMap<>();

    /**
     * One shard's result.
     *
     * @param nodes list every file with owed rows that were found
     * @param proofs what the ledger learns by it, if this is the job's own archive
     */
    public record Found(OwedRows rows, Set<ScanStage.ArchiveNode> nodes, Proofs proofs) {
        private Found atBest(OwedRows.Erased erased) {
            return new Found(rows.atBest(erased), nodes, proofs);
        }

        private boolean agreesWith(Found other) {
            return rows.proved().equals(other.rows.proved()) && rows.differs() == other.rows.differs();
        }
    }

    public ArchiveProofs(ScanStage sides, ScanStage.Archive archive) {
        this(sides, archive, sides.session().ledger.openErasures(sides.listing().state()));
    }

    /** For the job's obligations as they were later than at the listing. */
    public ArchiveProofs(ScanStage sides, ScanStage.Archive archive, OpenErasures erasures) {
        this.erasures = erasures;
        this.sides = sides;
        this.archive = archive;
        job = sides.listing().state();
        custody = erasures.custody();
        files = ScannedFiles.ofArchive(sides, archive);
        readings = new Readings(job.job());
    }

    public ScanStage.Archive archive() {
        return archive;
    }

    /** Shards that are asked for together share their reads, and no shard is searched twice. */
    public CompletableFuture<SortedMap<Integer, Found>> search(Collection<Integer> shards) {
        List<Integer> fresh =
                shards.stream().filter(shard -> !searched.containsKey(shard)).toList();
        CompletableFuture<Map<Integer, Found>> batch =
                fresh.isEmpty() ? completedFuture(Map.of()) : searchAnew(fresh).thenCompose(this::confirmed);
        fresh.forEach(shard -> searched.put(shard, batch.thenApply(found -> requireNonNull(found.get(shard)))));
        return Futures.each(shards, shard -> requireNonNull(searched.get(shard)))
                .thenApply(all -> {
                    SortedMap<Integer, Found> byShard = new TreeMap<>();
                    all.forEach(found -> byShard.put(found.rows().shard(), found));
                    return byShard;
                });
    }

    /** The obligations of these shards whose rows are not all found as the gate has recorded them, latest first. */
    public CompletableFuture<List<Obligation>> incomplete(List<Integer> shards) {
        List<Obligation> open = shards.stream()
                .flatMap(shard -> custody.open(shard).reversed().stream())
                .toList();
        Traverser<Provable> verdicts =
                Traverser.forGraph(each -> Iterables.filter(custody.heirsOf(each), heir -> heir.basis() != null));
        var prover = Prover.ofReturns(
                Lists.transform(open, owed -> ImmutableList.copyOf(verdicts.breadthFirst(owed))),
                OpenErasures.noneOf(custody));
        return compare(presentAmong(shards))
                .thenCompose(compared -> prover.byReading(
                        files, Prover.Picks.BOTH, readings::own, new ScannedSums(job, readings, compared).sums()))
                .thenApply(read -> {
                    List<Obligation> found = open.stream()
                            .filter(owed -> prover.proofOf(owed.id()) != null)
                            .toList();
                    var byShard = Multimaps.index(found, Obligation::shard);
                    return open.stream()
                            .filter(owed -> byShard.get(owed.shard()).stream().noneMatch(owed::hasRowsOf))
                            .toList();
                });
    }

    /** Whether a shard without a release has gained a row whose key an act without a list has taken away. */
    public CompletableFuture<Boolean> hasErasedKeys(int shard) {
        return custody.isReleased(shard) || !needsWhole(shard)
                ? completedFuture(false)
                : compare(List.of(shard))
                        .thenCompose(compared -> new ReturnedRows(sides, archive, erasures)
                                .amongLateRows(shard, readings::own, new ScannedSums(job, readings, compared)))
                        .thenApply(OwedRows.Erased.BACK::equals);
    }

    private List<Integer> presentAmong(List<Integer> shards) {
        return shards.stream().filter(shard -> shard < job.job().shardCount()).toList();
    }

    private CompletableFuture<Map<Integer, Comparison>> compare(List<Integer> shards) {
        Map<Integer, Comparison> compared = new HashMap<>();
        return Futures.each(
                        shards,
                        shard -> sides.compare(shard, ScanStage.Source.NONE, archive)
                                .thenAccept(comparison -> compared.put(shard, comparison)))
                .thenApply(done -> compared);
    }

    /** One wrong hash would report sound rows as lost, so whatever a failed search rests on is computed a second time. */
    private CompletableFuture<Map<Integer, Found>> confirmed(Map<Integer, Found> first) {
        List<Integer> failed = first.values().stream()
                .map(Found::rows)
                .filter(rows -> rows.differs() || !rows.unproved().isEmpty())
                .map(OwedRows::shard)
                .sorted()
                .toList();
        if (failed.isEmpty()) {
            return completedFuture(first);
        }
        return misscanned(presentAmong(failed))
                .thenCompose(wrong -> !wrong.isEmpty()
                        ? completedFuture(wrong)
                        : new ArchiveProofs(sides.again(), archive, erasures)
                                .searchAnew(failed)
                                .thenApply(second -> failed.stream()
                                        .filter(shard -> !requireNonNull(first.get(shard))
                                                .agreesWith(requireNonNull(second.get(shard))))
                                        .toList()))
                .thenCompose(wrong -> wrong.isEmpty()
                        ? completedFuture(first)
                        : sides.session().disputes.startAgain(wrong));
    }

    /** Those of the shards whose rows, read again, do not give the scans' digest. */
    private CompletableFuture<List<Integer>> misscanned(List<Integer> shards) {
        return compare(shards).thenCombine(new RereadRows(sides, archive).all(shards), (scanned, read) -> {
            List<Integer> wrong = shards.stream()
                    .filter(shard -> !read.rowsOf(shard)
                            .equals(requireNonNull(scanned.get(shard)).archive()))
                    .toList();
            if (!wrong.isEmpty()) {
                archive.scans().all().stream()
                        .map(ScanResult.Scanned::chunk)
                        .filter(chunk -> read.pages().stream().map(Page::span).anyMatch(chunk.span()::mayOverlap))
                        .forEach(chunk -> sides.session().disputes.noteDrilled(chunk, wrong));
            }
            return wrong;
        });
    }

    private CompletableFuture<Map<Integer, Found>> searchAnew(List<Integer> shards) {
        List<Integer> present = presentAmong(shards);
        return compare(present)
                .thenCompose(compared -> {
                    var known = new ScannedSums(job, readings, compared);
                    Prover owed = new Prover(
                                    shards.stream()
                                            .flatMap(shard -> custody.open(shard).stream())
                                            .map(custody::lineage)
                                            .toList(),
                                    erasures)
                            .allowingUnbegun();
                    Prover wholes = new Prover(
                                    present.stream()
                                            .filter(this::needsWhole)
                                            .map(this::recordsOf)
                                            .toList(),
                                    erasures)
                            .allowingUnbegun()
                            .accepting(new SurplusRule(custody)::admits);
                    owed.byDigest(known::gives);
                    wholes.byDigest(known::gives);
                    return owed.byUnchangedFiles(files, record -> isAtHome(record) && !needsItsDigest(record))
                            .thenCompose(tried -> owed.byReading(files, Prover.Picks.BOTH, readings::own, known.sums()))
                            .thenCompose(read -> new TenantSearch(sides, archive).prove(owed, known))
                            .thenCompose(read -> wholes.byReading(
                                    files,
                                    Prover.Picks.ALL_IN_SCOPE,
                                    record -> readings.whole(record, job.terms()),
                                    known.sums()))
                            .thenCompose(read -> withReturnedRows(
                                    present.stream()
                                            .filter(shard ->
                                                    !custody.isReleased(shard) && wholeOf(shard, wholes, known) == null)
                                            .toList(),
                                    owed,
                                    known))
                            .thenCompose(returned -> Futures.each(
                                    shards,
                                    shard -> found(
                                            shard,
                                            owed,
                                            wholeOf(shard, wholes, known),
                                            compared.get(shard),
                                            returned.getOrDefault(shard, OwedRows.Erased.GONE))));
                })
                .thenCompose(all -> new RevivedRows(sides, archive, erasures)
                        .among(
                                all,
                                found -> found.rows().shard(),
                                found -> found.rows().whole())
                        .thenApply(revived -> {
                            Map<Integer, Found> byShard = new HashMap<>();
                            all.forEach(found -> byShard.put(
                                    found.rows().shard(),
                                    found.atBest(revived.getOrDefault(found, OwedRows.Erased.GONE))));
                            return byShard;
                        }));
    }

    private Prover.@Nullable Proof wholeOf(int shard, Prover wholes, ScannedSums known) {
        List<Provable> records = recordsOf(shard);
        if (shard >= job.job().shardCount() || !needsWhole(shard)) {
            return records.stream()
                    .filter(known::gives)
                    .findFirst()
                    .map(record -> new Prover.Proof(record, Prover.Way.DIGEST, List.of(), Meanings.TODAY))
                    .orElse(null);
        }
        // Under other settings than their own, files may give no rows at all.
        Prover.Proof whole = wholes.proofOf(records.getFirst().id());
        return whole != null && whole.storedRows() == known.count(shard) ? whole : null;
    }

    private CompletableFuture<Found> found(
            int shard,
            Prover owed,
            Prover.@Nullable Proof whole,
            @Nullable Comparison comparison,
            OwedRows.Erased erased) {
        List<Obligation> open = custody.open(shard);
        List<Prover.Proof> proofs = Stream.concat(
                        open.stream().flatMap(each -> Stream.ofNullable(owed.proofOf(each.id()))),
                        Stream.ofNullable(whole))
                .toList();
        boolean misread = proofs.stream().anyMatch(proof -> proof.meanings() == Meanings.UNTIL_0_6);
        Set<String> proved = new TreeSet<>();
        Set<String> unproved = new TreeSet<>();
        Set<ScanStage.ArchiveNode> nodes = new LinkedHashSet<>();
        Map<String, Home> homes = new HashMap<>();
        return Futures.each(open, obligation -> {
                    Prover.Proof proof = owed.proofOf(obligation.id());
                    (proof == null ? unproved : proved).add(obligation.id());
                    return proof == null
                            ? Futures.done()
                            : nodeOf(shard, proof).thenAccept(node -> {
                                nodes.add(node);
                                if (proof.way() != Prover.Way.UNCHANGED_FILES) {
                                    Home found = job.home(node.sha256());
                                    homes.put(obligation.id(), ProofRule.homeAmong(found, obligation));
                                    homes.put(proof.by().id(), found);
                                } else if (ProofRule.readsAsHome(job.job(), proof.by())) {
                                    // The archive may have been pinned anew.
                                    homes.put(
                                            proof.by().id(),
                                            job.home(proof.by().home().node()));
                                }
                            });
                })
                .thenCompose(done -> {
                    Long rows = comparison == null ? null : comparison.archive().count();
                    return explained(new OwedRows(
                            shard,
                            open,
                            proved,
                            whole == null ? null : whole.by(),
                            rows,
                            "",
                            misread,
                            whole != null
                                    && whole.pick() != null
                                    && !whole.pick().erased().isEmpty(),
                            whole == null && isAsBeforeAnAct(open, comparison) ? OwedRows.Erased.BACK : erased));
                })
                .thenApply(this::withRepairAdvice)
                .thenApply(rows -> new Found(
                        rows,
                        nodes,
                        Proofs.all(List.of(
                                Proofs.ofHomes(homes), Proofs.ofStates(proved, unproved), readToday(shard, proofs)))));
    }

    /** Once today's reading has given an earlier version's digest, rows that give it only as they were read then have changed. */
    private Proofs readToday(int shard, List<Prover.Proof> proofs) {
        return Proofs.ofReaders(recordsOf(shard).stream()
                .filter(record -> record.reader() < Decision.READER)
                .filter(record -> proofs.stream()
                        .anyMatch(proof ->
                                proof.meanings() == Meanings.TODAY && proof.by().hasRowsOf(record)))
                .map(Provable::id)
                .distinct()
                .collect(Collectors.toMap(id -> id, _ -> Decision.READER)));
    }

    /** A store is asked about a file at its present version, which an earlier node may not have. */
    private CompletableFuture<ScanStage.ArchiveNode> nodeOf(int shard, Prover.Proof proof) {
        Provable by = proof.by();
        return switch (proof.way()) {
            case DIGEST -> sides.nodeOf(shard, archive);
            case READ -> sides.nodeOf(proof.pages());
            case UNCHANGED_FILES ->
                ProofRule.compares(job.job(), by) && readings.placingOf(by).equals(Placing.of(job.job()))
                        ? sides.nodeOf(shard, archive)
                        : completedFuture(new ScanStage.ArchiveNode(
                                requireNonNull(by.home().node()), 1));
        };
    }

    /** What a compaction changed before the last proof would crowd out the files that matter. */
    private CompletableFuture<OwedRows> explained(OwedRows rows) {
        if (!rows.differs()) {
            return completedFuture(rows);
        }
        Obligation lost = rows.lostRelease();
        Home home = (lost == null ? recordsOf(rows.shard()) : custody.lineage(lost))
                .getLast()
                .home();
        if (!job.temporary() && !home.folder().equals(job.home(null).folder())) {
            return completedFuture(rows.withChangedFiles("they were last found in " + home.path()
                    + ", so if the archive lies there now, give that as archive.path"));
        }
        String then = home.node();
        String unknown = "no manifest of their last proof is kept, so the changed files cannot be named";
        if (then == null || rows.archiveRows() == null) {
            return completedFuture(rows.withChangedFiles(unknown));
        }
        return sides.nodeOf(rows.shard(), archive)
                .thenCompose(now -> TaskFailures.ignore(
                        sides.session()
                                .run(ManifestTask.Diff.ofNodes(
                                        then, now.sha256(), rows.shard(), ManifestTask.Diff.Scope.FIRST_FEW))
                                .thenApply(found -> String.join("; ", found.firstFew())),
                        unknown))
                .thenApply(rows::withChangedFiles);
    }

    private OwedRows withRepairAdvice(OwedRows rows) {
        int shard = rows.shard();
        return rows.lostRelease() == null
                        || rows.changedFiles().isEmpty()
                        || shard >= job.job().shardCount()
                ? rows
                : rows.withChangedFiles(rows.changedFiles()
                        + GoneRule.repairAdvice(job.job().sources().get(shard), job.shard(shard)));
    }

    /** The same bytes at the same paths are the same rows, however the job reads them now. */
    private boolean isAtHome(Provable record) {
        return record.home().path().equals(job.job().archivePath());
    }

    /** Whether the shard has exactly the rows that each of its obligations had before an act, so that none is lost. */
    private boolean isAsBeforeAnAct(List<Obligation> open, @Nullable Comparison found) {
        return found != null
                && !open.isEmpty()
                && open.stream()
                        .allMatch(owed -> custody.lineage(owed).stream()
                                .anyMatch(record -> ProofRule.gives(
                                                record,
                                                job.terms(),
                                                job.context().hashKey(),
                                                found.archive())
                                        && isOutdated(record)));
    }

    /** Whether these shards without a release have gained rows which an act has taken away. */
    private CompletableFuture<Map<Integer, OwedRows.Erased>> withReturnedRows(
            List<Integer> shards, Prover owed, ScannedSums known) {
        return new ListCheck(sides, archive, erasures)
                .returns(shards)
                .thenCombine(
                        withUnlistedRows(
                                shards.stream().filter(this::needsWhole).toList(), owed, known),
                        (listed, others) -> Maps.transformEntries(
                                listed,
                                (shard, found) -> Comparators.max(
                                        requireNonNull(found), others.getOrDefault(shard, OwedRows.Erased.GONE))));
    }

    private CompletableFuture<Map<Integer, OwedRows.Erased>> withUnlistedRows(
            List<Integer> shards, Prover owed, ScannedSums known) {
        var returned = new ReturnedRows(sides, archive, erasures);
        return returned.find(shards, readings::own, known)
                .thenApply(records -> Multimaps.index(records, Provable::shard))
                .thenCompose(back -> Futures.each(shards, shard -> {
                    Prover.Proof last =
                            owed.proofOf(custody.open(shard).getLast().id());
                    boolean allBack = back.containsKey(shard)
                            || (last != null && last.way() != Prover.Way.UNCHANGED_FILES && isOutdated(last.by()));
                    return (allBack
                                    ? completedFuture(OwedRows.Erased.BACK)
                                    : returned.amongLateRows(shard, readings::own, known))
                            .thenApply(erased -> Map.entry(shard, erased));
                }))
                .thenApply(ImmutableMap::copyOf);
    }

    /** A shard without a release may hold any further rows, until an act has changed it. */
    private boolean needsWhole(int shard) {
        return custody.isReleased(shard)
                || recordsOf(shard).stream()
                        .anyMatch(record -> record.remainder() != null || custody.isOutdated(record));
    }

    /** A remainder's last files may be those from before its erasure, and without a release nothing else shows that they are back. */
    private boolean needsItsDigest(Provable record) {
        return Remainder.isFinal(record)
                && !custody.isReleased(record.shard())
                && ProofRule.compares(job.job(), record);
    }

    private boolean isOutdated(Provable record) {
        return new SurplusRule(custody).isOutdated(record);
    }

    /** The shard's open obligations and their heirs. */
    private List<Provable> recordsOf(int shard) {
        return custody.open(shard).stream()
                .flatMap(obligation -> custody.lineage(obligation).stream())
                .distinct()
                .toList();
    }
}
