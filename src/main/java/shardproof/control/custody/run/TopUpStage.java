package shardproof.control.custody.run;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.control.custody.proof.ArchiveProofs;
import shardproof.control.custody.proof.BaseSearch;
import shardproof.control.custody.proof.ErasedRows;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.control.verify.CompareStage;
import shardproof.control.verify.DrillDown;
import shardproof.control.verify.ShardComparison;
import shardproof.ledger.JobState;
import shardproof.reconcile.Attempt;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Offender;
import shardproof.rules.Release;
import shardproof.rules.RemainingSource;
import shardproof.rules.TopUp;
import shardproof.rules.custody.AdviceRule;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.SecondCopyRule;
import shardproof.rules.custody.TopUpRule;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.SelectedSums;

/** Gathers the facts for the {@link TopUpRule}, for the shards that owe rows and whose sides differ. */
final class TopUpStage {
    /** Each task of a search holds all keys that it seeks. A shard with more later rows has all its keys joined. */
    private static final int MOST_NAMED_KEYS = 1 << 21;

    /** More later rows than this are taken for a whole export, and are not searched only to word a refusal. */
    private static final int MOST_EXPLAINED_KEYS = 100_000;

    private static final int KEYS_IN_REASON = 5;

    private final ScanStage sides;
    private final CompareStage stage;
    private final Session session;
    private final JobState job;
    private final TopUpRule rule;
    private final LaterFiles laterFiles;
    private final OpenErasures erasures;
    private final Supplier<ErasedRows> erasedRows;

    /**
     * A shard with later rows.
     *
     * @param parts null unless some record makes up the rest of the archive
     * @param uniqueKeys whether a verdict has shown that no key repeats in that rest
     */
    private record Candidate(
            ShardComparison found,
            CompareResult.Later later,
            @Nullable TopUp parts,
            boolean uniqueKeys) {
        boolean fits() {
            return parts != null;
        }

        TopUp topUp() {
            return requireNonNull(parts);
        }

        /** Rows that an open erasure has yet to take are in no base, so any of their keys may repeat. */
        boolean namesKeys() {
            return !fits()
                    || (uniqueKeys && topUp().erased() == null && later.rows().count() <= MOST_NAMED_KEYS);
        }

        /** How many keys are looked up in the archive. */
        long sought() {
            return (namesKeys() ? later.rows() : found.facts().comparison().archive()).count();
        }

        Candidate withAllKeys() {
            return new Candidate(found, later, parts, false);
        }

        /** Whether only a later key in the base could still stop it. The source's search shows if they repeat among themselves. */
        boolean needsOnlyNewKeys() {
            return fits()
                    && uniqueKeys
                    && topUp().erased() == null
                    && found.facts().comparison().repeats() == 0;
        }

        boolean needsJoin() {
            return fits() || (found.facts().remaining() != null && sought() > 0 && sought() <= MOST_EXPLAINED_KEYS);
        }
    }

    TopUpStage(ScanStage sides, CompareStage stage) {
        this.sides = sides;
        this.stage = stage;
        session = sides.session();
        laterFiles = new LaterFiles(sides);
        job = sides.listing().state();
        rule = new TopUpRule(job.custody(), job.terms(), job.context().hashKey());
        erasures = session.ledger.openErasures(job);
        erasedRows =
                Suppliers.memoize(() -> new ErasedRows(sides, stage.archive().join(), erasures));
    }

    /** Replaces those of the comparisons, all of which have ended, that are top-ups or were meant as such. */
    CompletableFuture<?> apply(Map<Integer, CompletableFuture<ShardComparison>> compared, List<Integer> judged) {
        SortedMap<Integer, Candidate> candidates = new TreeMap<>();
        return Futures.each(judged, shard -> {
                    CompletableFuture<ShardComparison> found = requireNonNull(compared.get(shard));
                    if (job.custody().open(shard).isEmpty()
                            || found.isCompletedExceptionally()
                            || !found.join().facts().mayBeTopUp()) {
                        return Futures.done();
                    }
                    return candidate(found.join())
                            .thenCompose(this::countingFilesOnce)
                            .thenCompose(first -> first.fits() ? withoutErasedRows(first) : besideStoppedScript(first))
                            .thenAccept(candidate -> {
                                if (session.job.keysRepeat()) {
                                    compared.put(shard, completedFuture(byDigests(candidate)));
                                } else {
                                    candidates.put(shard, candidate);
                                }
                            })
                            .exceptionally(failure -> {
                                compared.put(shard, CompletableFuture.failedFuture(failure));
                                return null;
                            });
                })
                .thenCompose(summed -> passNewKeys(candidates.values(), compared))
                .thenCompose(others -> Futures.inTurn(searches(others), search -> join(search, compared)));
    }

    /** Passes the candidates whose later keys are all new to the archive, and returns those that a join must decide. */
    private CompletableFuture<List<Candidate>> passNewKeys(
            Collection<Candidate> all, Map<Integer, CompletableFuture<ShardComparison>> compared) {
        List<LaterFiles.Rows> fitting = all.stream()
                .filter(Candidate::needsOnlyNewKeys)
                .map(each -> new LaterFiles.Rows(each.found(), each.later().rows()))
                .toList();
        if (fitting.isEmpty()) {
            return completedFuture(List.copyOf(all));
        }
        Map<Integer, CompletableFuture<Boolean>> answers =
                laterFiles.haveNewKeys(fitting, stage.archive().join());
        return Futures.each(all, each -> {
                    int shard = each.found().shard();
                    return answers.getOrDefault(shard, completedFuture(false)).handle((passed, failure) -> {
                        if (failure != null) {
                            compared.put(shard, CompletableFuture.failedFuture(failure));
                        } else if (passed) {
                            compared.put(
                                    shard,
                                    completedFuture(stage.asTopUp(
                                            each.found(),
                                            each.topUp(),
                                            each.later().keys())));
                        }
                        return Optional.of(each).filter(_ -> failure == null && !passed);
                    });
                })
                .thenApply(left -> left.stream().flatMap(Optional::stream).toList());
    }

    /** Where keys may repeat, no search of them has a say. The {@link SecondCopyStage} takes its place. */
    private ShardComparison byDigests(Candidate candidate) {
        ShardComparison found = candidate.found();
        if (candidate.fits()) {
            return stage.asTopUp(found, candidate.topUp(), candidate.later().keys());
        }
        RemainingSource remaining = found.facts().remaining();
        String why = SecondCopyRule.whyNoTopUp(
                found.facts().comparison().archive(), candidate.later().rows());
        return remaining == null ? found : found.with(found.facts().with(remaining.noting(why)));
    }

    private CompletableFuture<Candidate> candidate(ShardComparison found) {
        Comparison compared = found.facts().comparison();
        Release last = job.shard(found.shard()).release();
        return laterFiles.sum(found).thenCompose(later -> {
            boolean contradicted = last != null
                    && TopUpRule.contradicts(
                            last,
                            found.facts().remaining() == null,
                            compared.source().minus(later.rows()));
            if (contradicted
                    || !TopUpRule.hasNews(
                            job.shard(found.shard()),
                            found.basis().source(),
                            later.rows(),
                            found.facts().remaining())) {
                return completedFuture(new Candidate(found, later, null, false));
            }
            // The later rows are compared as they are stored, or a redaction could hide an altered one.
            return erasedRows.get().pendingBeside(later.keys()).thenCompose(erased -> fit(found, later, erased));
        });
    }

    /** A base that fits without the help of an open erasure comes first, since its verdict outlasts a withdrawal. */
    private CompletableFuture<Candidate> fit(ShardComparison found, CompareResult.Later later, SelectedSums erased) {
        Digest archive = found.facts().comparison().archive();
        Function<List<Provable>, Candidate> upon = bases -> new Candidate(
                found,
                later,
                bases.isEmpty()
                        ? null
                        : TopUp.within(archive, requireNonNull(bases.getFirst().digest()), later.rows(), null),
                TopUpRule.hasUniqueKeys(bases));
        List<Provable> stored = rule.bases(found.shard(), archive, later.rows());
        if (!stored.isEmpty() && rule.needsNoErasure(found.shard(), archive.minus(later.rows()))) {
            return completedFuture(upon.apply(stored));
        }
        List<Provable> remainders = rule.bases(found.shard(), archive, later.rows(), erasures, erased);
        return new BaseSearch(sides, stage.archive().join(), erasures, found.shard(), later)
                .find(archive, erased)
                .thenApply(parts -> parts.filter(it -> remainders.isEmpty()
                                || (it.erased() == null
                                        && rule.needsNoErasure(found.shard(), requireNonNull(it.holds()))))
                        .map(it -> new Candidate(found, later, it, false))
                        .orElseGet(() -> upon.apply(remainders)));
    }

    /** A certificate's or check's files count as later ones, although its rows may be the base. Where keys repeat, only this shows it. */
    private CompletableFuture<Candidate> countingFilesOnce(Candidate candidate) {
        if (!session.job.keysRepeat() || !candidate.fits()) {
            return completedFuture(candidate);
        }
        ShardComparison found = candidate.found();
        TopUp parts = candidate.topUp();
        return laterFiles
                .sumUncovered(found)
                .thenApply(late -> late.rows().equals(parts.later())
                                || !rule.bases(found.shard(), parts.base().plus(parts.later()), late.rows())
                                        .isEmpty()
                        ? candidate
                        : new Candidate(found, candidate.later(), null, false));
    }

    /** Refuses later rows that an erasure has taken. Those that an acceptance has let in again are part of a base that it holds. */
    private CompletableFuture<Candidate> withoutErasedRows(Candidate candidate) {
        int shard = candidate.found().shard();
        Digest held = candidate.topUp().holds();
        if (held != null && held.count() > candidate.topUp().base().count()) {
            return completedFuture(candidate);
        }
        return (rule.wereErased(shard, candidate.later().rows())
                        ? completedFuture(true)
                        : new ArchiveProofs(sides, stage.archive().join(), erasures).hasErasedKeys(shard))
                .thenApply(back -> {
                    if (back) {
                        throw TaskFailedException.finding(TopUpRule.ofErasedRows(shard));
                    }
                    return candidate;
                });
    }

    /** The keys of these later rows are known only among those of their slices, so all of the shard's are joined. */
    private CompletableFuture<Candidate> besideStoppedScript(Candidate bySlices) {
        ShardComparison found = bySlices.found();
        return StoppedScript.topUp(sides, stage.archive().join(), rule, found)
                .thenApply(topUp -> topUp.map(parts -> new Candidate(found, bySlices.later(), parts, false))
                        .orElse(bySlices));
    }

    /** Shards share a search of the archive for as long as their keys fit into one. */
    private static List<List<Candidate>> searches(Collection<Candidate> candidates) {
        List<List<Candidate>> searches = new ArrayList<>();
        long room = -1;
        for (Candidate candidate :
                candidates.stream().filter(Candidate::needsJoin).toList()) {
            long keys = candidate.namesKeys() ? candidate.sought() : 0;
            if (keys > room) {
                searches.add(new ArrayList<>());
                room = MOST_NAMED_KEYS;
            }
            searches.getLast().add(candidate);
            room -= keys;
        }
        return searches;
    }

    /**
     * Completes, never with a failure, once each shard's comparison has ended. The owed rows have no source that could vouch for a
     * join, or for the key index that has guided it. So a shard passes only if all its keys are then read and joined anew.
     */
    private CompletableFuture<Void> join(
            List<Candidate> search, Map<Integer, CompletableFuture<ShardComparison>> compared) {
        return join(sides, search, compared)
                .thenCompose(passed -> join(
                        sides.again(),
                        passed.stream()
                                .filter(each -> each.sought() > 0)
                                .map(Candidate::withAllKeys)
                                .toList(),
                        compared))
                .thenRun(() -> {});
    }

    /** Replaces each shard's comparison, and returns those that are top-ups as far as this join shows. */
    private CompletableFuture<List<Candidate>> join(
            ScanStage reads, List<Candidate> search, Map<Integer, CompletableFuture<ShardComparison>> compared) {
        var outcomes = sides.failures()
                .all(search.stream().map(this::subject).toList())
                .thenApply(new DrillDown(reads, stage.archive().join().scans())::start);
        return Futures.each(search, candidate -> {
                    int shard = candidate.found().shard();
                    CompletableFuture<ShardComparison> joined = outcomes.thenCompose(
                                    all -> requireNonNull(all.get(shard)))
                            .thenApply(outcome -> after(candidate, outcome));
                    compared.put(shard, joined);
                    return joined.handle((found, failure) -> Optional.of(candidate)
                            .filter(_ -> failure == null && found.facts().topUp() != null));
                })
                .thenApply(all -> all.stream().flatMap(Optional::stream).toList());
    }

    /** Where the digests fit, only repeats are sought, so the source is left out of the join. */
    private CompletableFuture<DrillDown.Subject> subject(Candidate candidate) {
        int shard = candidate.found().shard();
        return session.run(new CompareTask.NameKeys(
                        shard, candidate.namesKeys() ? candidate.later().keys() : null))
                .thenApply(named -> new DrillDown.Subject(
                        shard,
                        candidate.fits()
                                ? ScanStage.Source.NONE
                                : candidate.found().source(),
                        new Comparison(
                                Digest.EMPTY,
                                Digest.EMPTY,
                                0,
                                0,
                                0,
                                List.of(Attempt.join(requireNonNull(named.leads()), Digest.EMPTY)))));
    }

    private ShardComparison after(Candidate candidate, DrillDown.Outcome outcome) {
        ShardComparison found = candidate.found();
        if (candidate.fits() && TopUpRule.foundEachOnce(outcome.totals(), candidate.sought())) {
            return stage.asTopUp(found, candidate.topUp(), candidate.later().keys());
        }
        RemainingSource remaining = found.facts().remaining();
        return remaining == null ? found : found.with(found.facts().with(remaining.noting(whyNot(outcome))));
    }

    /** An extra key is one of the base that shares a short fingerprint with a later one. */
    private String whyNot(DrillDown.Outcome outcome) {
        List<String> keys = outcome.listed().stream()
                .filter(offender -> offender.kind() != Offender.Kind.EXTRA)
                .limit(KEYS_IN_REASON)
                .map(offender -> offender.key() + " is " + offender.kind().label())
                .toList();
        // The later keys that are sound may have filled the list.
        long twice = outcome.totals().getOrDefault(Offender.Kind.DUPLICATE, 0L);
        String unnamed = twice > 0
                ? "the archive has a duplicate of " + twice + " of its keys"
                : "the archive's other rows are not exactly the owed ones";
        return "it is no top-up, since "
                + (keys.isEmpty()
                        ? unnamed
                        : String.join(", ", keys)
                                + ", so add any missing row to the archive, but overwrite none, since a released row may have the same key"
                                + (AdviceRule.hasErased(job.custody())
                                        ? "; add none that was erased on purpose, which belongs in no export"
                                        : ""));
    }
}
