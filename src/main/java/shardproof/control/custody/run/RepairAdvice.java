package shardproof.control.custody.run;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.control.custody.proof.SourceProofs;
import shardproof.control.custody.release.Owing;
import shardproof.control.custody.release.TableNames;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.control.verify.ShardComparison;
import shardproof.job.Locations;
import shardproof.ledger.JobState;
import shardproof.manifest.Changes;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.Judge;
import shardproof.rules.RemainingSource;
import shardproof.rules.ShardState;
import shardproof.rules.custody.AdviceRule;
import shardproof.rules.custody.AdviceRule.Near;
import shardproof.rules.custody.AdviceRule.Safety;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Scopes;
import shardproof.rules.custody.Whereabouts;
import shardproof.task.CustodyTask;
import shardproof.task.ManifestTask;

/** Gathers the facts for the {@link AdviceRule}. Other archives are listed only for a list that endangers rows, and once a round. */
public final class RepairAdvice {
    /** The key of the obligations whose rows may lie in any of the job's shards. */
    private static final int ANY_SHARD = -1;

    private final ScanStage sides;
    private final Session session;
    private final JobState job;
    private final Owing owing;
    private final TableNames tables;
    private final Map<Obligation, List<Home>> open;
    private final Supplier<ListMultimap<Integer, Obligation>> byShard = Suppliers.memoize(this::byShard);
    private final Supplier<Boolean> erased = Suppliers.memoize(this::hasErasures);
    private final Map<String, CompletableFuture<Set<String>>> homesInSources = new HashMap<>();
    private @Nullable CompletableFuture<Map<Obligation, Safety>> atHomes;

    public RepairAdvice(ScanStage sides) {
        this.sides = sides;
        session = sides.session();
        job = sides.listing().state();
        owing = new Owing(session.ledger);
        open = owing.open();
        tables = new TableNames(session);
    }

    /** Adds advice to a MISMATCH that the join has found, or refuses the shard instead. Any other ruling stays. */
    public CompletableFuture<Judge.Ruling> review(
            ShardComparison found, ScanStage.Scans archive, Judge.Ruling ruling, Decision.Offences offences) {
        if (ruling.verdict() != Verdict.MISMATCH || ruling.code() != null) {
            return completedFuture(ruling);
        }
        return byObligations(found, archive, offences)
                .thenApply(advised -> advised.also(ruling.reason()))
                .thenApply(advised -> erased.get() ? AdviceRule.afterErasure(advised, offences) : advised);
    }

    /** An erasure counts if its job shares the archive, or if what that job owes has moved there. */
    private boolean hasErasures() {
        return Stream.concat(
                                session.ledger.states().stream()
                                        .filter(each -> Locations.overlap(
                                                each.home(null).folder(), folder()))
                                        .map(JobState::custody),
                                session.ledger.custodies().stream()
                                        .filter(custody -> custody.obligations().stream()
                                                .anyMatch(owed -> Locations.overlap(
                                                        owed.home().folder(), folder()))))
                        .anyMatch(AdviceRule::hasErased)
                || session.ledger.erasedByForgottenJobs().stream()
                        .anyMatch(other -> Locations.overlap(other, folder()));
    }

    private CompletableFuture<Judge.Ruling> byObligations(
            ShardComparison found, ScanStage.Scans archive, Decision.Offences offences) {
        if (!AdviceRule.endangersRows(offences)) {
            return completedFuture(new AdviceRule(session.job, List.of(), AdviceRule.Doubts.NONE).review(offences));
        }
        int shard = found.shard();
        ScanStage.Scans source = found.source().scans();
        RemainingSource remaining = found.facts().remaining();
        CompletableFuture<AdviceRule.Doubts> doubts = (remaining != null
                        ? completedFuture(Optional.of(remaining.losses()))
                        : vanished(shard, source))
                .thenApply(vanished -> new AdviceRule.Doubts(job.restored(), vanished.orElse(null)));
        return sides.failures()
                .watch(near(shard, source, archive)
                        .thenCompose(near -> AdviceRule.listsSourceRows(offences)
                                ? besideSource(near, shard)
                                : completedFuture(near))
                        .thenCompose(near -> doubts.thenCombine(
                                near.isEmpty()
                                        ? completedFuture(Set.<String>of())
                                        : tables.ifKnown(found.basis().source()),
                                (known, names) -> new AdviceRule(session.job, near, known, names).review(offences))));
    }

    private CompletableFuture<List<Near>> near(int shard, ScanStage.Scans source, ScanStage.Scans archive) {
        List<Obligation> near = Stream.of(shard, ANY_SHARD)
                .flatMap(key -> byShard.get().get(key).stream())
                .toList();
        if (near.isEmpty()) {
            return completedFuture(List.of());
        }
        return SourceProofs.proved(sides, shard, source).thenCompose(inSource -> {
            Predicate<Obligation> safe = owed -> inSource.contains(owed.id());
            return (near.stream().allMatch(safe) ? completedFuture(Map.<Obligation, Safety>of()) : atHomes(archive))
                    .thenCompose(found -> Futures.each(
                            near,
                            owed -> safe.test(owed)
                                    ? completedFuture(new Near(owed, Safety.IN_SOURCE))
                                    : besideCopies(new Near(owed, requireNonNull(found.get(owed))), source)));
        });
    }

    /** A job that moves an archive has a home for its source. Any shard's rows may lie there, so no scope counts. */
    private CompletableFuture<List<Near>> besideSource(List<Near> near, int shard) {
        String source = Locations.topFolder(
                requireNonNull(session.job.sources().get(shard).path()));
        return homesInSources
                .computeIfAbsent(source, _ -> Owing.overlapping(session, source, open.values()))
                .thenApply(folders -> Stream.concat(
                                near.stream(),
                                open.keySet().stream()
                                        .filter(owed ->
                                                folders.contains(owed.home().folder()))
                                        .limit(1)
                                        .map(owed -> new Near(owed, Safety.AT_SOURCE)))
                        .toList());
    }

    /** A second job on a released archive gets its list if its source has all the released files. */
    private CompletableFuture<Near> besideCopies(Near near, ScanStage.Scans source) {
        Obligation owed = near.obligation();
        Decision.Basis basis = owed.basis();
        if (near.safety() == Safety.APART
                || owed.kind() != Obligation.Kind.RELEASE
                || owed.job().equals(session.job.name())
                || basis == null
                || basis.source().topUp() != null) {
            return completedFuture(near);
        }
        var task = new CustodyTask.Recognize(
                basis.source().pages(), List.of(), source.written(), CustodyTask.Recognize.By.CONTENT);
        return TaskFailures.ignore(
                session.run(task).thenApply(found -> found.all() ? new Near(owed, Safety.COPIED) : near), near);
    }

    /** The open obligations whose rows the job could compare, by the shard that would get them. */
    private ListMultimap<Integer, Obligation> byShard() {
        ListMultimap<Integer, Obligation> found = LinkedListMultimap.create();
        open.keySet().stream()
                .filter(owed -> !Scopes.areDisjoint(session.job, owed.shard(), owed))
                .forEach(owed -> found.put(
                        isOwnRelease(owed) || Scopes.areDisjoint(session.job, ANY_SHARD, owed)
                                ? owed.shard()
                                : ANY_SHARD,
                        owed));
        return found;
    }

    /** No edit of a job moves the rows of its own releases to another shard. */
    private boolean isOwnRelease(Obligation owed) {
        return owed.kind() == Obligation.Kind.RELEASE
                && owed.shard() < job.shards().size()
                && job.shard(owed.shard()).releases().stream()
                        .anyMatch(release -> release.placing() != null
                                && release.certificate().equals(owed.certificate()));
    }

    /** Asks about every obligation at once, so that the shards share one listing of each home. */
    private CompletableFuture<Map<Obligation, Safety>> atHomes(ScanStage.Scans archive) {
        if (atHomes == null) {
            Map<Obligation, List<Home>> asked =
                    Maps.toMap(byShard.get().values(), owed -> requireNonNull(open.get(owed)));
            Set<String> unknown = new HashSet<>();
            atHomes = sharing(asked, archive, unknown).thenCompose(sharing -> {
                Set<Obligation> apart = asked.keySet().stream()
                        .filter(owed -> !sharing.contains(owed.home().folder()))
                        .filter(owed -> !(unknown.contains(owed.home().folder())
                                && AdviceRule.isAlike(session.job, owed.terms())))
                        .collect(ImmutableSet.toImmutableSet());
                List<String> without =
                        Stream.concat(Stream.of(folder()), sharing.stream()).toList();
                return owing.provedApartIfSeen(session, apart, without, _ -> true)
                        .thenApply(proved -> Maps.toMap(asked.keySet(), owed -> {
                            if (proved.isEmpty() && apart.contains(owed)) {
                                return Safety.UNSEEN;
                            }
                            Whereabouts presence =
                                    proved.map(found -> found.of(owed)).orElse(Whereabouts.ABSENT);
                            if (presence instanceof Whereabouts.Found) {
                                return Safety.APART;
                            }
                            if (presence instanceof Whereabouts.Unknown) {
                                return Safety.UNREACHED;
                            }
                            return sharing.contains(owed.home().folder()) ? Safety.SHARED : Safety.UNPROVED;
                        }));
            });
        }
        return atHomes;
    }

    /**
     * The homes' folders that overlap this archive's, or that had the bytes of one of its files.
     *
     * @param unknown gets those whose manifest is lost, so that an archive with their columns and key may be a copy
     */
    private CompletableFuture<Set<String>> sharing(
            Map<Obligation, List<Home>> owed, ScanStage.Scans archive, Set<String> unknown) {
        SetMultimap<String, String> nodes = LinkedHashMultimap.create();
        owed.values().stream()
                .flatMap(List::stream)
                .forEach(home -> Stream.ofNullable(home.node()).forEach(node -> nodes.put(home.folder(), node)));
        return Owing.overlapping(session, folder(), owed.values()).thenCompose(overlapping -> {
            Set<String> sharing = new TreeSet<>(overlapping);
            return Futures.each(
                            Sets.difference(nodes.keySet(), overlapping),
                            home -> sharesBytes(List.copyOf(nodes.get(home)), archive, () -> unknown.add(home))
                                    .thenAccept(shares -> sharing.addAll(shares ? Set.of(home) : Set.of())))
                    .thenApply(done -> sharing);
        });
    }

    /** A lost node hides none of the others, as after a restore, which brings only those of releases. */
    private CompletableFuture<Boolean> sharesBytes(List<String> nodes, ScanStage.Scans archive, Runnable ifLost) {
        var task = new CustodyTask.Recognize(List.of(), nodes, archive.written(), CustodyTask.Recognize.By.CONTENT);
        return TaskFailures.ifLost(
                session.run(task).thenApply(found -> !found.paths().isEmpty()), () -> {
                    ifLost.run();
                    return nodes.size() == 1
                            ? completedFuture(false)
                            : Futures.each(nodes, node -> sharesBytes(List.of(node), archive, ifLost))
                                    .thenApply(each -> each.contains(true));
                });
    }

    /** An operator may have deleted source files on a VERIFIED alone. */
    private CompletableFuture<Optional<String>> vanished(int shard, ScanStage.Scans source) {
        ShardState.Verified verified = job.shard(shard).verified();
        Optional<String> otherwise = Optional.ofNullable(job.lostVerdicts())
                .or(() -> Optional.of("the shard has been VERIFIED on other rows before")
                        .filter(_ -> verified != null && verified.rows() == null))
                .or(() -> verifiedElsewhere());
        if (verified == null) {
            return completedFuture(otherwise);
        }
        var diff =
                ManifestTask.Diff.ofNode(verified.manifest(), source.written(), null, ManifestTask.Diff.Scope.LOSSES);
        return TaskFailures.ignore(
                session.run(diff)
                        .thenApply(found -> found.anyLoss()
                                ? Optional.of("since the shard was VERIFIED, "
                                        + Changes.losses(found.removals(), found.overwrites()))
                                : otherwise),
                Optional.of("the manifest of the shard's last VERIFIED is lost, so its source may have lost files"));
    }

    private Optional<String> verifiedElsewhere() {
        return session.ledger.others(session.job.name()).stream()
                .filter(other -> AdviceRule.isRelated(session.job, other.job()) && other.hasVerifiedUnowedRows())
                .map(other -> "the job " + other.job().name() + " has verified what may be the same table")
                .findFirst();
    }

    private String folder() {
        return Locations.topFolder(session.job.archivePath());
    }
}
