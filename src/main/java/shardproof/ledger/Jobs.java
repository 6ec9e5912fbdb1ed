package shardproof.ledger;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.rules.InvalidationRule;
import shardproof.rules.custody.AdviceRule;
import shardproof.task.JobContext;

/** The jobs that the ledger keeps, and what it remembers of those that it has removed. */
final class Jobs {
    final SortedMap<String, JobLedger> byName = new TreeMap<>();

    /** The jobs that were removed although they had verified rows. */
    final Set<TableSketch> forgotten = new LinkedHashSet<>();

    /** The names of all that operators have removed, so that they may ask again. */
    final Set<String> removed = new TreeSet<>();

    /** The names of the removed jobs whose scratch may still exist, by their ids. */
    final Map<String, String> unswept = new TreeMap<>();

    EvidenceLists evidenceLists;
    boolean restored;

    /** Where a new job starts counting, so that no late entry about a removed job of its name can fit it. */
    long firstNumber;

    Jobs(LedgerSnapshot snapshot) {
        snapshot.jobs().forEach((name, stored) -> byName.put(name, new JobLedger(stored)));
        forgotten.addAll(snapshot.forgotten());
        removed.addAll(snapshot.removed());
        unswept.putAll(snapshot.unswept());
        evidenceLists = snapshot.evidenceLists();
        restored = snapshot.restored();
        firstNumber = snapshot.firstNumber();
    }

    Collection<JobLedger> all() {
        return byName.values();
    }

    /** All but the copies that serve an audit. */
    Stream<JobLedger> lasting() {
        return all().stream().filter(job -> !job.isTemporary());
    }

    @Nullable
    JobLedger find(String name) {
        return byName.get(name);
    }

    /** Refuses a job that is not kept. */
    JobLedger get(String name) {
        JobLedger job = byName.get(name);
        if (job == null) {
            throw new BadInputException("no job named " + name + " has been verified here");
        }
        return job;
    }

    JobLedger create(JobContext context, boolean temporary, int version) {
        var job = new JobLedger(JobState.initial(context, firstNumber, restored, temporary), version);
        if (removed.contains(context.job().name())) {
            job.endFormerRuns("the former job of this name was forgotten", version);
        }
        byName.put(context.job().name(), job);
        return job;
    }

    /** Removes a job at an operator's or an audit's request. */
    void remove(JobLedger job, int version) {
        if (!job.isTemporary()) {
            if (job.shards.wasAnyVerified() || !job.advice.misplacedValues.isEmpty()) {
                forgotten.add(TableSketch.of(job.job()));
            }
            if (version >= Entry.FENCED) {
                removed.add(job.job().name());
            }
        }
        drop(job.job().name(), version);
        noteForgotten();
    }

    void drop(String name, int version) {
        JobLedger dropped = byName.remove(name);
        firstNumber = Math.max(firstNumber, dropped == null ? 0 : dropped.nextNumber());
        if (dropped != null && version >= Entry.FENCED) {
            unswept.put(dropped.id(), name);
        }
    }

    void remember(RemovedJobs elsewhere) {
        removed.addAll(elsewhere.names());
        forgotten.addAll(elsewhere.tables());
        noteForgotten();
    }

    void noteForgotten() {
        all().stream()
                .filter(job -> forgotten.stream().anyMatch(gone -> gone.resembles(job.job())))
                .forEach(job -> job.advice.noteForgottenJob());
    }

    /** Records that the ledger may have lost a release, of any job that it keeps now or later. */
    void doubtHistory(int version) {
        restored = true;
        evidenceLists = evidenceLists.doubted(version);
        all().forEach(job -> job.doubtHistory(version));
    }

    /** The other jobs whose extra keys may be rows of this one's table. */
    List<JobLedger> resembling(JobLedger own) {
        TableSketch table = TableSketch.of(own.job());
        return all().stream()
                .filter(other -> !own.isTemporary() && !other.equals(own) && table.resembles(other.job()))
                .toList();
    }

    /** A list of extra keys may have been made before another job's VERIFIED on what may be the same table. */
    void adviseRelated(JobLedger own, int version) {
        lasting().filter(other -> !other.equals(own)).forEach(other -> {
            advise(own, other, version);
            advise(other, own, version);
        });
    }

    private static void advise(JobLedger listing, JobLedger verifying, int version) {
        if (listing.shards.all().stream().anyMatch(InvalidationRule::listsExtraKeys)
                && AdviceRule.isRelated(listing.job(), verifying.job())
                && verifying.state().hasVerifiedUnowedRows(version)) {
            listing.advice.keepExtraRows(
                    "the job " + verifying.job().name() + " has verified what may be the same table");
        }
    }

    /** A file that a release covers never counts as an archive file, so a VERIFIED that counted one cannot stand. */
    void voidArchivesInSourcesOf(JobLedger own, Command.Stamp stamp) {
        List<String> released = own.shards.lastReleases().values().stream()
                .map(release -> release.source().export().path())
                .filter(Objects::nonNull)
                .map(Locations::topFolder)
                .distinct()
                .toList();
        for (JobLedger other : all()) {
            Job job = other.job();
            String archive = Locations.topFolder(job.archivePath());
            if (!other.equals(own) && released.stream().anyMatch(source -> Locations.overlap(source, archive))) {
                other.shards.raiseAll(
                        "the job " + own.job().name() + " has released files of this archive's folder", stamp);
            }
        }
    }
}
