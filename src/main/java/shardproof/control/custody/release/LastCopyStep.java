package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import shardproof.common.Refusal;
import shardproof.control.custody.proof.HomeProofs;
import shardproof.control.custody.proof.HomeProofs.AtHomes;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SourceTraits;
import shardproof.rules.custody.Clearance;
import shardproof.rules.custody.Clearance.Grounds;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.LastCopyRule;
import shardproof.rules.custody.LastCopyRule.Owed;
import shardproof.rules.custody.Lifetime;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Risk;
import shardproof.rules.custody.Whereabouts;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;

/**
 * Gathers the facts for the {@link LastCopyRule}, the cheapest first, and only while some obligation is still in
 * question: the job's settings, the source's footers, and at last a proof at each home.
 */
final class LastCopyStep {
    private static final int PAGES_PER_TASK = 16;

    private final Candidates candidates;
    private final Session session;
    private final HomeMoves moves;
    private final Map<CustodyTask.FindTraits, CompletableFuture<CustodyResult.Traits>> traits = new HashMap<>();

    private final Set<String> foundAtHome = new HashSet<>();

    /** Obligations that the rule cannot tell apart. A job has thousands, so the rule is asked only about the first. */
    private record Alike(Owed first, List<Obligation> all) {
        Owed each(Obligation obligation) {
            return new Owed(obligation, first.homes(), first.lifetime());
        }
    }

    /**
     * A shard, what is known of its source, and the obligations that this does not excuse.
     *
     * @param concerns passes over the obligations that a waiver names, and those of the shard's very verdict, whose rows the
     *     gate itself sees in the archive
     */
    private record Question(int shard, Predicate<Obligation> concerns, LastCopyRule rule, List<Alike> open) {
        Question knowing(LastCopyRule known) {
            return new Question(
                    shard,
                    concerns,
                    known,
                    open.stream().filter(alike -> !known.excuses(alike.first())).toList());
        }
    }

    LastCopyStep(Candidates candidates, HomeMoves moves) {
        this.candidates = candidates;
        this.moves = moves;
        session = candidates.session;
    }

    /** Holds each candidate's source against these obligations. */
    CompletableFuture<?> inspect(Owing owing, Map<Obligation, List<Home>> obligations) {
        obligations.keySet().forEach(owed -> foundAtHome.remove(owed.id()));
        candidates.dossier.forget(obligations.keySet());
        Map<Job.Source, List<Integer>> byExport = candidates.shards().stream()
                .collect(Collectors.groupingBy(candidates::export, LinkedHashMap::new, Collectors.toList()));
        List<Alike> alike = group(owing, obligations);
        return Futures.each(byExport.entrySet(), export -> inspect(owing, alike, export.getKey(), export.getValue()));
    }

    boolean reliesOnHomeOf(String id) {
        return foundAtHome.contains(id);
    }

    private static List<Alike> group(Owing owing, Map<Obligation, List<Home>> obligations) {
        Map<List<?>, Alike> groups = new LinkedHashMap<>();
        obligations.forEach((owed, homes) -> {
            List<Home> archives =
                    homes.stream().map(home -> home.withNode(null)).distinct().toList();
            Lifetime lifetime = owing.lifetime(owed);
            groups.computeIfAbsent(
                            List.of(owed.job(), owed.terms(), archives, lifetime, owed.isBlank()),
                            _ -> new Alike(new Owed(owed, archives, lifetime), new ArrayList<>()))
                    .all()
                    .add(owed);
        });
        return List.copyOf(groups.values());
    }

    private CompletableFuture<Void> inspect(Owing owing, List<Alike> all, Job.Source export, List<Integer> shards) {
        LastCopyRule rule = LastCopyRule.of(session.job, export.settings());
        List<Alike> doubtful = new ArrayList<>();
        BitSet each = Clearance.setOf(shards);
        for (Alike alike : all) {
            if (rule.excuses(alike.first())) {
                candidates.dossier.note(alike.all(), Grounds::kept, each);
            } else {
                doubtful.add(alike);
            }
        }
        String folder = Locations.topFolder(requireNonNull(export.path()));
        return Futures.each(
                        doubtful.isEmpty() ? List.of() : shards, shard -> byFooters(question(shard, rule, doubtful)))
                .thenApply(questions -> noteKept(doubtful, questions))
                .thenCompose(questions -> questions.stream()
                                .allMatch(question -> question.open().isEmpty())
                        ? Futures.done()
                        : Owing.overlapping(
                                        session,
                                        folder,
                                        Lists.transform(
                                                doubtful, alike -> alike.first().homes()))
                                .thenCompose(
                                        overlapping -> prove(owing, questions, Owing.foldersOf(folder, overlapping))));
    }

    /** Notes the obligations that the footers of each shard's source excuse. */
    private List<Question> noteKept(List<Alike> doubtful, List<Question> questions) {
        IdentityHashMap<LastCopyRule, BitSet> byRule = new IdentityHashMap<>();
        Map<SourceTraits, LastCopyRule> rules = new HashMap<>();
        for (Question question : questions) {
            LastCopyRule rule = rules.computeIfAbsent(question.rule().traits(), _ -> question.rule());
            byRule.computeIfAbsent(rule, _ -> new BitSet()).set(question.shard());
        }
        byRule.forEach((rule, shards) -> doubtful.stream()
                .filter(alike -> rule.excuses(alike.first()))
                .forEach(alike -> candidates.dossier.note(alike.all(), Grounds::kept, shards)));
        return questions;
    }

    private Question question(int shard, LastCopyRule rule, List<Alike> doubtful) {
        String certificate = candidates.certificate(shard);
        Predicate<Obligation> named =
                session.state().custody().waivers().namedFor(certificate, Risk.Kind.LAST_COPY, Obligation::job);
        Predicate<Obligation> concerns = owed -> !certificate.equals(owed.certificate()) && !named.test(owed);
        return new Question(
                shard,
                concerns,
                rule,
                doubtful.stream()
                        .filter(alike -> alike.all().stream().anyMatch(concerns))
                        .toList());
    }

    private CompletableFuture<Question> byFooters(Question question) {
        if (question.open().stream().map(Alike::first).noneMatch(question.rule()::comparesColumns)) {
            return completedFuture(question);
        }
        int shard = question.shard();
        return Futures.each(
                        Lists.partition(candidates.basis(shard).source().pages(), PAGES_PER_TASK),
                        pages -> traits.computeIfAbsent(
                                new CustodyTask.FindTraits(candidates.export(shard), pages),
                                task -> findOnce(shard, task)))
                .thenApply(parts -> question.knowing(question.rule()
                        .with(parts.stream()
                                .map(CustodyResult.Traits::traits)
                                .reduce(SourceTraits.NONE, SourceTraits::and))));
    }

    /** The ledger keeps the answer, which serves later gates if every footer could be read. */
    private CompletableFuture<CustodyResult.Traits> findOnce(int shard, CustodyTask.FindTraits task) {
        return session.run(shard, task, List.of(session.revision, task))
                .thenCompose(kept -> kept.whole() ? completedFuture(kept) : session.run(task));
    }

    private CompletableFuture<Void> prove(Owing owing, List<Question> questions, List<String> without) {
        Set<Alike> asked = Sets.newIdentityHashSet();
        List<Alike> open = questions.stream()
                .flatMap(question -> question.open().stream())
                .filter(asked::add)
                .toList();
        LastCopyRule rule = questions.getFirst().rule();
        List<Obligation> asking = open.stream()
                .flatMap(alike -> alike.all().stream())
                .filter(owed -> !owed.isBlank())
                .toList();

        List<Integer> shards = Lists.transform(questions, Question::shard);
        return candidates
                .dossier
                .askingStores(new ServedHomes(candidates, shards)
                        .provedApart(owing, asking, without, _ -> !candidates.request.certificateOnly()))
                .thenCompose(found -> {
                    Set<String> proved = Set.copyOf(found.lasting());
                    foundAtHome.addAll(proved);
                    // Files may always have lacked an optional column, or have another unit by now. Then the new
                    // archive has all that was owed.
                    List<Owed> copied = open.stream()
                            .filter(alike -> rule.mayHoldCopy(alike.first()))
                            .flatMap(alike -> unproved(alike, proved).stream().map(alike::each))
                            .toList();
                    return moves.find(owing, rule, copied).thenApply(moved -> withCopies(found, copied, moved));
                })
                .thenAccept(found -> {
                    BitSet apart = Clearance.setOf(shards);
                    for (Obligation owed : asking) {
                        if (found.of(owed) instanceof Whereabouts.Found proof) {
                            candidates.dossier.note(
                                    List.of(owed), proof.byVersions() ? Grounds::unchanged : Grounds::read, apart);
                        }
                    }
                    IdentityHashMap<Alike, List<Obligation>> unproved = new IdentityHashMap<>();
                    questions.forEach(question -> question.open()
                            .forEach(alike -> putAtRisk(
                                    owing,
                                    question,
                                    alike,
                                    unproved.computeIfAbsent(alike, _ -> unproved(alike, found.lasting())),
                                    found)));
                });
    }

    /** Adds what the job's own archive has shown of the obligations that it may hold. */
    private static AtHomes withCopies(AtHomes atHomes, List<Owed> copied, HomeProofs.NewHomes here) {
        Map<String, Whereabouts> all = new HashMap<>(atHomes.byId());
        for (Obligation owed : Lists.transform(copied, Owed::obligation)) {
            if (here.homes().containsKey(owed.id())) {
                all.put(owed.id(), new Whereabouts.Found(false));
            } else if (here.others().of(owed) instanceof Whereabouts.Unknown unknown) {
                all.put(owed.id(), unknown);
            }
        }
        return new AtHomes(all);
    }

    private static List<Obligation> unproved(Alike alike, Set<String> proved) {
        return alike.all().stream().filter(owed -> !proved.contains(owed.id())).toList();
    }

    private void putAtRisk(Owing owing, Question question, Alike alike, List<Obligation> unproved, AtHomes found) {
        Obligation named =
                unproved.stream().filter(question.concerns()).findFirst().orElse(null);
        if (named == null) {
            return;
        }
        String fleeting = found.of(named) instanceof Whereabouts.Absent absent ? absent.fleeting() : null;
        Refusal plain = question.rule().refusal(alike.each(named), fleeting);
        String late = found.of(named) instanceof Whereabouts.Mixed
                ? "the archive of the job " + named.job()
                        + " has more rows than it owes, so first give that job a top-up of any late rows, since otherwise "
                : "";
        Collection<Obligation> atRisk = Collections2.filter(unproved, question.concerns()::test);
        String doubt = owing.doubtOf(named)
                .map(act -> ". Audit that job first: " + act.finding())
                .orElse("");
        String source = Locations.topFolder(
                requireNonNull(candidates.export(question.shard()).path()));
        String move = owing.describeMoves(named, List.of(source));
        candidates.waiver.add(
                question.shard(),
                new Risk(
                        Risk.Kind.LAST_COPY,
                        named.job(),
                        atRisk,
                        question.rule().lostColumns(alike.first()),
                        found.unknownAmong(atRisk)
                                .orElseGet(() -> plain.withReason(late + move + plain.reason() + doubt))));
    }
}
