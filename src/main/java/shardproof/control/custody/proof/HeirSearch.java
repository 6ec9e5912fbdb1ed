package shardproof.control.custody.proof;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.control.runtime.Futures;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.ledger.JobState;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.Placing;
import shardproof.rules.TopUp;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.OwedRows;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Proofs;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.Remainder;
import shardproof.rules.custody.SurplusRule;
import shardproof.rules.custody.TopUpRule;
import shardproof.task.ProofTask;
import shardproof.workstore.EvidenceStore;

/**
 * Finds the owed rows that lie among those of a shard whose sides are equal, so that its VERIFIED becomes their successor digest.
 * It picks only from compared rows and columns, since nothing else is in the verdict's digest.
 */
public final class HeirSearch {
    private final ScanStage sides;
    private final ScanStage.Archive archive;
    private final JobState state;
    private final Job job;
    private final Custody custody;
    private final Readings readings;

    /** By earlier shard rule, the shards that may have given a value to another. */
    private final Map<Placing, Set<Integer>> losing = new HashMap<>();

    /**
     * A shard whose sides have one digest, or would have with the base of a top-up.
     *
     * @param kept the source of its last release, if each file of that is still in place
     */
    public record EqualSides(
            ScanStage.Scans source,
            Comparison comparison,
            String archiveNode,
            Decision.@Nullable Source kept,
            @Nullable TopUp topUp) {
        Digest rest() {
            return topUp == null ? Digest.EMPTY : topUp.whole().minus(comparison.source());
        }
    }

    /**
     * One shard's result.
     *
     * @param held the ids of the records whose rows the verdict holds, and which it does not simply repeat
     * @param proofs what else the ledger learns if the shard is VERIFIED
     */
    public record Found(OwedRows rows, Set<String> held, Proofs proofs) {}

    public HeirSearch(ScanStage sides, ScanStage.Archive archive) {
        this.sides = sides;
        this.archive = archive;
        state = sides.listing().state();
        job = state.job();
        custody = state.custody();
        readings = new Readings(job);
    }

    /** {@code others} answers for a release that lies partly outside its shard's comparison. */
    public CompletableFuture<Map<Integer, Found>> search(Map<Integer, EqualSides> shards, ArchiveProofs others) {
        OpenErasures erasures = sides.session().ledger.openErasures(state);
        List<Obligation> open = shards.keySet().stream()
                .flatMap(shard -> custody.open(shard).stream())
                .toList();
        var prover = new Prover(Lists.transform(open, custody::lineage), erasures);
        // Only these proofs outlast a withdrawal. Without a release, an obligation's rows may be among the later ones.
        var unerased = new Prover(
                open.stream()
                        .filter(owed -> !erasures.all().isEmpty()
                                && (owed.kind() != Obligation.Kind.RELEASE
                                        || !needsErasure(
                                                owed.shard(),
                                                requireNonNull(shards.get(owed.shard()))
                                                        .topUp(),
                                                erasures)))
                        .map(erasures::lineageBefore)
                        .toList(),
                OpenErasures.noneOf(custody));
        Map<Integer, Found> found = new HashMap<>();
        return search(prover, shards)
                .thenCompose(done -> search(unerased, shards))
                .thenCompose(done -> returned(shards))
                .thenApply(returned -> Multimaps.index(
                        Iterables.concat(returned, Lists.transform(unerased.proofs(), Prover.Proof::by)),
                        Provable::shard))
                .thenCompose(whole -> Futures.each(
                        shards.entrySet(),
                        each -> withOutlyingReleases(
                                        found(each.getKey(), each.getValue(), prover, whole.get(each.getKey())), others)
                                .thenAccept(result -> found.put(each.getKey(), result))))
                .thenApply(done -> found);
    }

    /** A whole export that holds such a record is outdated with it, whatever else it proves. */
    private CompletableFuture<List<Provable>> returned(Map<Integer, EqualSides> shards) {
        return new ReturnedRows(sides, archive, OpenErasures.noneOf(custody))
                .find(
                        Maps.filterValues(shards, equal -> equal.topUp() == null)
                                .keySet(),
                        this::readings,
                        sumsOf(shards))
                .thenApply(records -> records.stream().flatMap(this::listedAs).toList());
    }

    /** The custody no longer lists a remainder's former self, but it does list the records for which that stood in. */
    private Stream<Provable> listedAs(Provable record) {
        return record instanceof Heir former && custody.provable(former.id()) == null
                ? former.of().stream()
                        .flatMap(id -> Stream.ofNullable(custody.provable(id)))
                        .filter(new SurplusRule(custody)::hasErasedRows)
                : Stream.of(record);
    }

    private ScannedSums sumsOf(Map<Integer, EqualSides> shards) {
        return new ScannedSums(state, readings, Maps.transformValues(shards, EqualSides::comparison));
    }

    private CompletableFuture<Void> search(Prover prover, Map<Integer, EqualSides> shards) {
        ScannedSums known = sumsOf(shards);
        var sources = new ScannedFiles(sides, Maps.transformValues(shards, EqualSides::source));
        var archived = ScannedFiles.ofArchive(sides, archive);
        Function<Provable, EqualSides> sidesOf = record -> requireNonNull(shards.get(record.shard()));
        prover.byDigest(
                record -> (isEmpty(record) && Remainder.of(record).erasures().isEmpty())
                        || known.gives(record)
                        || isKept(record, sidesOf.apply(record))
                        || isBase(record, sidesOf.apply(record).topUp()));
        return prover.byUnchangedFiles(
                        sources,
                        record -> SourceProofs.isReadAsThen(job, record)
                                && ProofRule.hasRest(
                                        record, sidesOf.apply(record).rest()))
                .thenCompose(tried -> byLaterFiles(prover, sources, sidesOf))
                .thenCompose(tried -> compareRules(prover.missing()))
                .thenCompose(compared -> prover.byUnchangedFiles(
                        archived, record -> isWithin(record) && ProofRule.readsAsHome(job, record)))
                .thenCompose(tried -> prover.byReading(archived, Prover.Picks.BOTH, this::readings, known.sums()))
                .thenCompose(read -> prover.byReading(
                        sources,
                        Prover.Picks.EARLIER_FILES,
                        // The released files beside a top-up were not compared.
                        record -> sidesOf.apply(record).topUp() == null
                                ? SourceProofs.readings(readings, job, record)
                                : List.of(),
                        known.sums()))
                .thenCompose(read -> new TenantSearch(sides, archive).prove(prover, known))
                .thenRun(() -> {
                    // A shard that was exported twice has two records of the same rows, and only one's files may be
                    // left.
                    var proved = Multimaps.index(Lists.transform(prover.proofs(), Prover.Proof::by), Provable::shard);
                    prover.byDigest(
                            record -> proved.get(record.shard()).stream().anyMatch(record::hasRowsOf));
                    // An open erasure may be withdrawn, so the rows themselves are the better proof.
                    prover.byDigest(HeirSearch::isEmpty);
                });
    }

    /**
     * The rows that an open erasure has yet to take differ between two top-ups, so neither holds the other. But if the first one's source
     * files are unchanged, the second has compared all that the erasure leaves of it.
     */
    private CompletableFuture<Void> byLaterFiles(
            Prover prover, ScannedFiles sources, Function<Provable, EqualSides> sidesOf) {
        Map<Provable, List<Heir>> left = Maps.filterValues(
                Maps.toMap(
                        prover.missing().stream()
                                .filter(record -> TopUpRule.partsOf(record) != null)
                                .toList(),
                        record -> comparedRemainders(record, sidesOf.apply(record))),
                remainders -> !remainders.isEmpty());
        return sources.unchanged(List.copyOf(left.keySet()))
                .thenAccept(ids -> left.forEach((record, remainders) -> {
                    if (ids.contains(record.id())) {
                        prover.byDigest(remainders::contains);
                    }
                }));
    }

    /** Those that exceed the record's source files by just what the verdict has compared beyond its own. */
    private List<Heir> comparedRemainders(Provable record, EqualSides equal) {
        TopUp topUp = equal.topUp();
        if (topUp == null || !SourceProofs.isReadAsThen(job, record)) {
            return List.of();
        }
        Digest rest = topUp.base().plus(topUp.later()).minus(equal.comparison().source());
        Digest rows = requireNonNull(record.basis()).source().rows().plus(rest);
        return custody.heirsOf(record).stream()
                .filter(heir -> heir.remainder() != null
                        && ProofRule.gives(heir, state.terms(), state.context().hashKey(), rows))
                .toList();
    }

    /** {@code unerased} has the records that were found without the help of an open erasure. */
    private Found found(int shard, EqualSides equal, Prover prover, List<Provable> unerased) {
        Home here = state.home(equal.archiveNode());
        Map<String, Home> homes = new HashMap<>();
        Set<String> held = Stream.concat(unerased.stream(), storedBases(shard, equal.topUp()))
                .filter(record -> !repeats(record, equal))
                .map(Provable::id)
                .collect(Collectors.toCollection(TreeSet::new));
        Set<String> unproved = new TreeSet<>();
        for (Obligation obligation : custody.open(shard)) {
            Prover.Proof proof = prover.proofOf(obligation.id());
            if (proof == null) {
                if (isWithin(obligation)) {
                    unproved.add(obligation.id());
                }
                continue;
            }
            Provable by = proof.by();
            boolean repeats = repeats(by, equal);
            homes.put(obligation.id(), ProofRule.homeAmong(here, obligation));
            homes.put(by.id(), repeats ? here : ProofRule.homeAmong(here, by));
            if (!repeats) {
                held.add(by.id());
            }
        }
        return new Found(
                new OwedRows(shard, custody.open(shard), Set.copyOf(homes.keySet()), null, null, ""),
                held,
                Proofs.ofHomes(homes).and(Proofs.ofStates(Set.of(), unproved)));
    }

    private boolean repeats(Provable record, EqualSides equal) {
        return equal.comparison().archive().equals(record.digest())
                && record.isReadAs(state.terms(), state.context().hashKey());
    }

    /** A base that fits with the rows of an open erasure still does after a withdrawal. */
    private Stream<Provable> storedBases(int shard, @Nullable TopUp topUp) {
        if (topUp == null || topUp.erased() == null) {
            return Stream.empty();
        }
        var stored = new TopUp(topUp.whole().minus(topUp.later()), topUp.later());
        return custody.lineage(custody.open(shard)).stream().filter(record -> isBase(record, stored));
    }

    /** Whether the verdict is a top-up that adds only to what an open erasure leaves. */
    private boolean needsErasure(int shard, @Nullable TopUp topUp, OpenErasures erasures) {
        return topUp != null
                && custody.open(shard).stream()
                        .flatMap(owed -> erasures.lineageBefore(owed).stream())
                        .noneMatch(record -> isBase(record, topUp));
    }

    /** Only a restore brings a release whose terms the job's do not include. An acceptance may have a column that the job has dropped since. */
    private CompletableFuture<Found> withOutlyingReleases(Found found, ArchiveProofs others) {
        OwedRows rows = found.rows();
        Obligation lost = rows.lostRelease();
        if (lost == null
                || (isWithin(lost)
                        && custody.lineage(lost).stream().allMatch(record -> ProofRule.compares(job, record)))) {
            return CompletableFuture.completedFuture(found);
        }
        return others.search(List.of(rows.shard())).thenApply(searched -> {
            Set<String> proved = new TreeSet<>(rows.proved());
            proved.addAll(requireNonNull(searched.get(rows.shard())).rows().proved());
            return new Found(
                    new OwedRows(rows.shard(), rows.open(), proved, null, null, ""), found.held(), found.proofs());
        });
    }

    private static boolean isEmpty(Provable record) {
        return Digest.EMPTY.equals(record.digest());
    }

    private boolean isBase(Provable record, @Nullable TopUp topUp) {
        return topUp != null
                && (ProofRule.gives(record, state.terms(), state.context().hashKey(), topUp.base())
                        || (topUp.holds() != null
                                && topUp.holds().equals(record.digest())
                                && ProofRule.compares(job, record)));
    }

    /** The files' fingerprints tell that much even if the release's manifest is lost. */
    private boolean isKept(Provable record, EqualSides equal) {
        Decision.Source kept = equal.kept();
        Decision.Basis basis = record.basis();
        return kept != null
                && basis != null
                && basis.source().files().equals(kept.files())
                && ProofRule.hasRest(record, equal.rest())
                && SourceProofs.isReadAsThen(job, record);
    }

    /** Its own shard rule passes over the values that the shard has gained since. */
    private List<ProofTask.Reading> readings(Provable record) {
        return isWithin(record) ? readings.own(record) : SourceProofs.readings(readings, job, record);
    }

    /** Whether every row in the record's scope is compared under the same shard today. */
    private boolean isWithin(Provable record) {
        Placing then = readings.placingOf(record);
        Set<Integer> lost = then.equals(Placing.of(job)) ? Set.of() : losing.get(then);
        return ProofRule.compares(job, record) && lost != null && !lost.contains(record.shard());
    }

    /** Comparing two large maps takes seconds, so it is done only for records that are still missing. */
    private CompletableFuture<?> compareRules(List<Provable> records) {
        Session session = sides.session();
        Set<Placing> earlier = records.stream()
                .filter(record -> ProofRule.compares(job, record))
                .map(readings::placingOf)
                .filter(placing ->
                        !placing.equals(Placing.of(job)) && placing.column().equals(job.shardColumn()))
                .collect(Collectors.toSet());
        EvidenceStore evidence = session.environment.evidence();
        return Futures.each(
                earlier,
                placing -> sides.failures()
                        .watch(session.offLoop(() -> MapEdits.losing(placing, job, evidence)))
                        .thenAccept(shards -> losing.put(placing, shards)));
    }
}
