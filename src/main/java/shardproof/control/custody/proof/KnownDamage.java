package shardproof.control.custody.proof;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.job.SideSettings;
import shardproof.ledger.JobState;
import shardproof.reconcile.Verdict;
import shardproof.rules.ShardState;
import shardproof.rules.custody.AuditReport;
import shardproof.rules.custody.FailedAudits;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Overlap;

/**
 * What any job has seen go wrong in an archive. Damage belongs to the files, so whoever relies on an archive asks here at the time
 * of need. That also reaches the rows that have migrated there, and the jobs that came after the finding.
 */
public final class KnownDamage {
    private final List<JobState> jobs;
    private final Map<String, JobState> byName = new HashMap<>();
    private final Map<Home, List<Sighting>> sightings = new HashMap<>();
    private final Map<Home, List<JobState>> readers = new HashMap<>();

    /**
     * A job has missed owed rows in an archive, or could not read one of its files.
     *
     * @param since when it first found things as they are now
     * @param listing whether only a listing of the job has, and no audit
     */
    public record Sighting(JobState job, Instant since, boolean listing) {}

    /** {@code jobs} include the copies that serve audits. */
    public KnownDamage(List<JobState> jobs) {
        this.jobs = jobs;
        jobs.forEach(job -> byName.put(job.job().name(), job));
    }

    /** Whether some read may have found other bytes under the versions that the obligation's last proof saw. */
    public boolean mayHaveRotted(Obligation owed) {
        Home home = placed(owed);
        if (owed.state() != Obligation.State.PROVED
                || readersOf(home).stream().anyMatch(job -> job.doubt() != null)
                || sightingsIn(home).stream().anyMatch(seen -> !seen.listing() && !isOwner(seen.job(), owed))) {
            return true;
        }
        JobState owner = byName.get(owed.job());
        return !isVerifiedSinceProof(owed)
                && (hasUnansweredFindings(owed, home)
                        || !sightingsIn(home).isEmpty()
                        || (owner != null
                                && owed.shard() < owner.shards().size()
                                && owner.shard(owed.shard()).verdict() == Verdict.MISMATCH));
    }

    /**
     * By a job's id, how often it has doubted the archive. A restore, a recovery or a revoked worker may have cost the {@code owner} a
     * finding, so those count too.
     */
    public Map<String, Long> findings(@Nullable JobState owner, Home home) {
        Map<String, Long> counts = new TreeMap<>();
        readersOf(home).stream()
                .filter(job -> job.doubts() > 0)
                .forEach(job -> counts.put(job.context().id(), job.doubts()));
        if (owner != null && (owner.restored() || owner.readings() > 0)) {
            counts.merge(owner.context().id(), 1 + owner.readings() + owner.archiveReads(), Long::sum);
        }
        return counts;
    }

    /** No verdict of their own job answers for rows that have migrated, but an audit does that has read them all since. */
    private boolean hasUnansweredFindings(Obligation owed, Home home) {
        JobState owner = byName.get(owed.job());
        var counts = findings(owner, home).entrySet();
        return !counts.isEmpty()
                && (owner == null
                        || owner.audits().stream()
                                .filter(report -> report.oldestRead() == null
                                        && report.archivePath().equals(home.path())
                                        && report.findingsBefore().entrySet().containsAll(counts))
                                .flatMap(report -> report.shards().stream())
                                .noneMatch(found -> found.shard() == owed.shard() && found.passes()));
    }

    /** Whether a verdict stands on the files of the obligation's last proof. Any other content that a job reads there ends that. */
    boolean isVerifiedSinceProof(Obligation owed) {
        JobState owner = byName.get(owed.job());
        if (owner == null
                || owner.doubt() != null
                || owed.shard() >= owner.shards().size()) {
            return false;
        }
        ShardState state = owner.shard(owed.shard());
        return state.verdict() == Verdict.VERIFIED
                && requireNonNull(state.standing())
                        .archiveNode()
                        .equals(owed.home().node());
    }

    /** Damage that another job has found at the obligation's home, and that its own job has not looked for since. */
    public Optional<Sighting> unseenBy(JobState owner, Obligation owed) {
        Home home = placed(owed);
        if (sightingsIn(home).isEmpty()) {
            return Optional.empty();
        }
        boolean lists = Overlap.of(home, owner.archive()).mayShareFiles();
        Optional<Instant> looked = lists
                ? Optional.ofNullable(owner.comparedAt()).map(Instant::parse)
                : owner.audits().stream()
                        .filter(report -> report.own()
                                && Overlap.of(home, archiveOf(report, owner)).mayShareFiles())
                        .filter(report -> report.shards().stream()
                                .anyMatch(found -> found.shard() == owed.shard() && found.owedRows() != null))
                        .map(report -> Instant.parse(report.startedAt()))
                        .max(Instant::compareTo);
        return sightingsIn(home).stream()
                .filter(seen -> !isOwner(seen.job(), owed))
                .filter(seen -> looked.isEmpty() || looked.get().isBefore(seen.since()))
                // Every listing is a new sighting, so it counts only if it has found other files.
                .filter(seen -> !seen.listing() || !lists || !haveListedAlike(seen.job(), owner))
                .findFirst();
    }

    /** The jobs whose archives may have a file of this one. */
    public List<JobState> readersOf(Home home) {
        return readers.computeIfAbsent(
                home.withNode(null),
                _ -> jobs.stream()
                        .filter(job -> Overlap.of(home, job.archive()).mayShareFiles())
                        .toList());
    }

    /** One from before pins lies where its job has pinned the same archive since. */
    private Home placed(Obligation owed) {
        JobState owner = byName.get(owed.job());
        return owner != null && owed.home().place() == null && owed.home().isArchiveOf(Home.of(owner.job(), null, null))
                ? owner.archive()
                : owed.home().withNode(null);
    }

    private List<Sighting> sightingsIn(Home home) {
        return sightings.computeIfAbsent(
                home,
                _ -> jobs.stream()
                        .filter(job -> !job.temporary())
                        .flatMap(job -> Stream.concat(ofAudits(job, home), ofListing(job, home)))
                        .toList());
    }

    private static Stream<Sighting> ofAudits(JobState job, Home home) {
        if (job.audits().stream().allMatch(AuditReport::passed)) {
            return Stream.empty();
        }
        var audits = new FailedAudits(job.job(), job.places());
        return audits.standing(job.audits()).values().stream()
                .filter(failure -> showsDamage(failure.finding())
                        && Overlap.of(home, archiveOf(failure.report(), job)).mayShareFiles())
                .map(failure ->
                        Instant.parse(audits.firstAlike(job.audits(), failure).at()))
                .max(Instant::compareTo)
                .map(since -> new Sighting(job, since, false))
                .stream();
    }

    private static Stream<Sighting> ofListing(JobState job, Home home) {
        boolean missed = job.comparedAt() != null
                && job.custody().open().stream()
                        .filter(owed -> owed.state() == Obligation.State.UNPROVED && !owed.isBlank())
                        .anyMatch(owed -> Overlap.of(owed.home(), job.archive()).mayShareFiles())
                && Overlap.of(home, job.archive()).mayShareFiles();
        return missed ? Stream.of(new Sighting(job, Instant.parse(job.comparedAt()), true)) : Stream.empty();
    }

    private static boolean showsDamage(AuditReport.Finding finding) {
        Code code = finding.code();
        return !finding.unproved().isEmpty()
                || (code != null && (code.isOfAFilesBytes() || code == Code.ARCHIVE_IN_DOUBT));
    }

    /** A report does not say what its audit has skipped. */
    private static Home archiveOf(AuditReport report, JobState job) {
        return report.archivePath().equals(job.job().archivePath())
                        && report.archiveAt().isEmpty()
                ? job.archive()
                : new Home(report.archivePath(), SideSettings.NONE.withAt(report.archiveAt()), null, null);
    }

    private static boolean haveListedAlike(JobState one, JobState other) {
        return one.archiveFiles() != null
                && other.archiveFiles() != null
                && one.archiveFiles().count() == other.archiveFiles().count();
    }

    private static boolean isOwner(JobState job, Obligation owed) {
        return job.job().name().equals(owed.job());
    }
}
