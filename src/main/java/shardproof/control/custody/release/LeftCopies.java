package shardproof.control.custody.release;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import shardproof.control.custody.proof.HomeProofs.AtHomes;
import shardproof.control.runtime.Futures;
import shardproof.job.Locations;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.LastCopyRule;
import shardproof.rules.custody.Lifetime;
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Whereabouts;

/**
 * The homes that another job than the obligation's has left for a new archive. The operator may delete such a copy at any time, and no
 * run of that job moves the home. Rows that have migrated there must last in one of the new archives. The rows of a job that still
 * names the old copy need not have gone along, but a new archive that has them must keep them.
 */
final class LeftCopies {
    private final List<JobState> jobs;
    private final List<Custody> custodies;
    private final Map<String, JobState> byName = new HashMap<>();
    private final Map<String, Predicate<Obligation>> migrated = new HashMap<>();
    private final Map<List<?>, List<Move>> ofAlike = new HashMap<>();

    /** {@code archive} is that job's present one, read under the owed names. */
    record Move(String job, Home archive) {}

    interface Search {
        CompletableFuture<AtHomes> find(Home archive, List<Obligation> owed);
    }

    LeftCopies(Ledger ledger) {
        custodies = ledger.custodies();
        jobs = ledger.states().stream().filter(state -> !state.temporary()).toList();
        for (JobState job : jobs) {
            byName.put(job.job().name(), job);
            migrated.put(job.job().name(), MoveRule.hasLeft(job.job(), custodies));
        }
    }

    boolean hasMigrated(Obligation owed) {
        return migrated.getOrDefault(owed.job(), _ -> false).test(owed);
    }

    List<Move> movesFrom(Obligation owed) {
        JobState owner = byName.get(owed.job());
        boolean follows = hasMigrated(owed);
        return owner == null || owed.isBlank()
                ? List.of()
                : ofAlike.computeIfAbsent(
                        List.of(owed.job(), owed.terms(), owed.home().withNode(null), follows), _ -> {
                            var alike = new LastCopyRule.Owed(
                                    owed, List.of(owed.home()), Lifetime.owed(owed, owner.job(), custodies));
                            return jobs.stream()
                                    .filter(other -> follows || MoveRule.hasMoved(other.job(), other.custody()))
                                    .flatMap(other -> MoveRule.nextHome(
                                            alike, other.job(), other.home(null), other.custody())
                                            .map(next -> new Move(other.job().name(), next))
                                            .stream())
                                    .toList();
                        });
    }

    /** The archives in one of which migrated rows have to last. */
    List<Home> nextHomes(Obligation owed) {
        return hasMigrated(owed) ? Lists.transform(movesFrom(owed), Move::archive) : List.of();
    }

    /** The moves that concern a deletion in these folders. */
    List<Move> movesFrom(Obligation owed, List<String> folders) {
        boolean follows = hasMigrated(owed);
        return !follows && jobs.stream().noneMatch(job -> touches(folders, job.home(null)))
                ? List.of()
                : movesFrom(owed).stream()
                        .filter(move -> follows || touches(folders, move.archive()))
                        .toList();
    }

    /**
     * Takes back the proofs of those obligations that a deletion in these folders may leave only in a copy that was left.
     *
     * @param lasting looks for them in an archive without those folders, and asks whether they will last
     * @param present looks whether they are there at all
     */
    CompletableFuture<AtHomes> review(
            AtHomes atHomes, Collection<Obligation> owed, List<String> folders, Search lasting, Search present) {
        ListMultimap<Home, Obligation> byArchive = LinkedListMultimap.create();
        owed.stream()
                .filter(each -> atHomes.of(each) instanceof Whereabouts.Found)
                .forEach(each -> movesFrom(each, folders).forEach(move -> byArchive.put(move.archive(), each)));
        Set<String> safe = new HashSet<>();
        Map<String, Whereabouts> missed = new HashMap<>();
        Map<String, Whereabouts> byId = new HashMap<>(atHomes.byId());
        return Futures.each(
                        byArchive.keySet(),
                        archive -> lasting.find(archive, byArchive.get(archive)).thenCompose(found -> {
                            safe.addAll(found.lasting());
                            List<Obligation> others = byArchive.get(archive).stream()
                                    .filter(each -> !(found.of(each) instanceof Whereabouts.Found))
                                    .toList();
                            others.stream()
                                    .filter(this::hasMigrated)
                                    .forEach(each -> missed.merge(each.id(), found.of(each), LeftCopies::lessSure));
                            return others.isEmpty() || !touches(folders, archive)
                                    ? Futures.done()
                                    : present.find(archive, others)
                                            .thenAccept(there -> others.forEach(each -> {
                                                if (!(there.of(each) instanceof Whereabouts.Absent)) {
                                                    byId.put(each.id(), lessSure(found.of(each), there.of(each)));
                                                }
                                            }));
                        }))
                .thenApply(done -> {
                    byId.putAll(Maps.filterKeys(missed, id -> !safe.contains(id)));
                    return new AtHomes(byId);
                });
    }

    private static Whereabouts lessSure(Whereabouts one, Whereabouts other) {
        return other instanceof Whereabouts.Unknown ? other : one;
    }

    private static boolean touches(List<String> folders, Home archive) {
        return folders.stream().anyMatch(folder -> Locations.overlap(folder, archive.folder()));
    }
}
