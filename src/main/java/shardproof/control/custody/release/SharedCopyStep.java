package shardproof.control.custody.release;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.control.custody.proof.HomeProofs.AtHomes;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.row.Column;
import shardproof.rules.custody.LastCopyRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Risk;
import shardproof.rules.custody.SharedCopyRule;

/**
 * Gathers the facts for the {@link SharedCopyRule}. Another job may have passed its gate since the verdict, and its home may be
 * this archive under another name, or have been moved here.
 */
final class SharedCopyStep {
    private final Candidates candidates;
    private final Session session;
    private final String archive;
    private final Set<String> foundAtHome = new HashSet<>();

    SharedCopyStep(Candidates candidates) {
        this.candidates = candidates;
        session = candidates.session;
        archive = Locations.topFolder(session.job.archivePath());
    }

    boolean reliesOnHomeOf(String id) {
        return foundAtHome.contains(id);
    }

    /** Holds each candidate against the obligations with these ids. */
    CompletableFuture<?> inspect(Owing owing, Set<String> untested) {
        foundAtHome.removeAll(untested);
        var rule = new SharedCopyRule(session.job, session.state().custody(), session.ledger.custodies(), tables());
        if (untested.isEmpty() || rule.kinds().isEmpty()) {
            return Futures.done();
        }
        return Owing.overlapping(session, archive, Lists.transform(rule.kinds(), owed -> List.of(owed.home())))
                .thenCompose(overlapping -> {
                    Predicate<Obligation> here = owed -> isNamedWithin(owed)
                            ? rule.isInArchive(owed)
                            : overlapping.contains(owed.home().folder());
                    for (int shard : candidates.shards()) {
                        rivals(rule, shard, here)
                                .findFirst()
                                .ifPresent(rival -> candidates.object(shard, SharedCopyRule.refusal(rival)));
                    }
                    return requireAtHome(
                            owing, rule, here.negate().and(owed -> mayBeOfSameTable(owing, owed)), untested);
                });
    }

    private SharedCopyRule.Tables tables() {
        List<Job.Source> asked =
                requireNonNullElse(candidates.request.job(), session.job).sources();
        return new SharedCopyRule.Tables(
                shard -> shard < asked.size() && asked.get(shard).database() != null,
                owed -> session.state().shard(owed.shard()).releases().stream()
                        .anyMatch(release -> release.certificate().equals(owed.certificate())
                                && !release.tables().isEmpty()));
    }

    private CompletableFuture<?> requireAtHome(
            Owing owing, SharedCopyRule rule, Predicate<Obligation> elsewhere, Set<String> untested) {
        Set<String> kinds =
                rule.kinds().stream().filter(elsewhere).map(Obligation::id).collect(Collectors.toSet());
        Predicate<Obligation> chosen = kind -> kinds.contains(kind.id());
        Set<String> seen = new HashSet<>();
        List<Obligation> asked = candidates.shards().stream()
                .flatMap(shard -> rivals(rule, shard, chosen))
                .filter(owed -> !owed.isBlank() && untested.contains(owed.id()) && seen.add(owed.id()))
                .toList();
        // An heir may still name this archive, whose files prove nothing here.
        List<String> without = asked.stream().anyMatch(this::isNamedWithin) ? List.of() : List.of(archive);
        boolean permitsDeletion = !candidates.request.certificateOnly();
        CompletableFuture<AtHomes> proofs = owing.provedApart(session, asked, without, List.of(), _ -> permitsDeletion);
        return (asked.isEmpty() ? proofs : candidates.dossier.askingStores(proofs)).thenAccept(found -> {
            foundAtHome.addAll(found.lasting());
            for (int shard : candidates.shards()) {
                Predicate<Obligation> waived = session.state()
                        .custody()
                        .waivers()
                        .namedFor(candidates.certificate(shard), Risk.Kind.SHARED_COPY, Obligation::job);
                object(
                        shard,
                        rivals(rule, shard, chosen)
                                .filter(owed -> untested.contains(owed.id()) && !foundAtHome.contains(owed.id()))
                                .filter(waived.negate())
                                .toList(),
                        found);
            }
        });
    }

    private void object(int shard, List<Obligation> unproved, AtHomes found) {
        Multimaps.asMap(Multimaps.index(unproved, Obligation::job))
                .forEach((job, owed) -> candidates.waiver.add(
                        shard,
                        new Risk(
                                Risk.Kind.SHARED_COPY,
                                job,
                                owed,
                                Column.names(session.job.columns()),
                                found.unknownAmong(owed).orElseGet(() -> SharedCopyRule.ofUnproved(owed.getFirst())))));
    }

    /** The {@link LastCopyStep} has every other obligation proved at its home. */
    private boolean mayBeOfSameTable(Owing owing, Obligation owed) {
        var asked = new LastCopyRule.Owed(owed, List.of(owed.home()), owing.lifetime(owed));
        return candidates.shards().stream()
                .map(shard -> candidates.export(shard).settings())
                .distinct()
                .map(side -> LastCopyRule.of(session.job, side))
                .anyMatch(rule -> rule.comparesColumns(asked) || rule.mayHoldCopy(asked));
    }

    private boolean isNamedWithin(Obligation owed) {
        return Locations.overlap(archive, owed.home().folder());
    }

    private Stream<Obligation> rivals(SharedCopyRule rule, int shard, Predicate<Obligation> chosen) {
        return rule.rivals(shard, candidates.standing(shard).source(), chosen);
    }
}
