package shardproof.ledger;

import com.google.common.collect.Streams;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.api.Event;
import shardproof.job.Locations;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.FormerCustody;
import shardproof.rules.custody.FormerCustody.Restored;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.RestoreRule;

/** Reads from a job's history what {@link FormerCustody} has to know of the time before format 10. */
record FormerHistory(Jobs jobs, JobLedger job) {
    Custody mended() {
        Set<Event> events = Set.copyOf(job.shards.history.all());
        Set<String> witnessed = job.owed().acts().stream()
                .filter(act -> !jobs.restored || events.contains(Events.ofAct(act)))
                .map(Act::id)
                .collect(Collectors.toSet());
        return new FormerCustody(restored(), witnessed, homesAtMillis()).mend(job.owed());
    }

    /** Forgotten jobs have no history. */
    static Custody mendedForgotten(Jobs jobs, Custody left) {
        return new FormerCustody(Restored.NOT_SHOWN, jobs.restored ? Set.of() : left.actIds(), 0).mendForgotten(left);
    }

    /** A restore leaves no event of its own. It voids the verdicts that stand, unless a recovery has, and may add releases. */
    private Restored restored() {
        History history = job.shards.history;
        List<String> causes = history.all().stream()
                .map(event -> String.valueOf(event.cause()))
                .toList();
        if (causes.contains(Restoration.CAUSE)
                || causes.stream()
                        .dropWhile(cause -> cause.startsWith(History.RESTORED))
                        .anyMatch(cause -> cause.startsWith(History.RESTORED))) {
            return Restored.SURELY;
        }
        boolean unseen = causes.stream().anyMatch(cause -> cause.startsWith(JobLedger.RECOVERED))
                || job.job().shards().stream()
                        .anyMatch(shard -> history.of(shard).size() >= History.MAX_EVENTS_PER_SHARD);
        // A job without a release gave way to the bundle's, under a new id.
        return jobs.restored && unseen && !job.shards.lastReleases().isEmpty() ? Restored.POSSIBLY : Restored.NOT_SHOWN;
    }

    /** A home moves with a verdict of its job, or with a release by the job of its new archive. A restore may have brought a move too. */
    private long homesAtMillis() {
        Set<String> moved = RestoreRule.movedHomes(job.owed()).map(Home::folder).collect(Collectors.toSet());
        Stream<String> releases = jobs.lasting()
                .filter(each -> each.id().equals(job.id())
                        || moved.contains(Locations.topFolder(each.job().archivePath())))
                .flatMap(each -> timesOf(each, Ledger.RELEASED));
        Stream<String> creatingRestore = job.shards.history.all().stream()
                .limit(moved.isEmpty() ? 0 : 1)
                .map(event -> String.valueOf(event.cause()))
                .filter(cause -> cause.startsWith(History.RESTORED))
                .map(cause -> cause.substring(cause.lastIndexOf(' ') + 1));
        return Streams.concat(timesOf(job, Verdict.VERIFIED.name()), releases, creatingRestore)
                .mapToLong(at -> Instant.parse(at).toEpochMilli())
                .max()
                .orElse(moved.isEmpty() ? 0 : RestoreRule.UNDATED_MOVE);
    }

    private static Stream<String> timesOf(JobLedger job, String what) {
        return job.shards.history.all().reversed().stream()
                .filter(event -> event.what().equals(what))
                .limit(1)
                .map(Event::at);
    }
}
