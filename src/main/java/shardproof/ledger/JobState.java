package shardproof.ledger;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.job.FileReading;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.PlaceRule;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.rules.Terms;
import shardproof.rules.custody.AuditReport;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Proofs;
import shardproof.rules.custody.Provable;
import shardproof.task.JobContext;

/**
 * A job at one moment, without its tasks.
 *
 * @param revision changes whenever tasks under way become useless
 * @param archiveReads rises whenever the archive has to be read afresh
 * @param readings rises whenever both sides have to be read afresh
 * @param edits rises with every edit of the job since format 4, so that no revision comes back
 * @param shards never shrinks, so that neither a generation nor a release is forgotten when the job is edited
 * @param unlisted why the stores could not be listed since {@code comparedAt}, if a listing has failed
 * @param doubt why an archive file is in doubt; no certificate passes until it has been read again
 * @param doubts how many doubts there have been
 * @param unread why the last listing of a live archive has a file that could not be read; it stops every shard
 * @param rowsCompared whether that file's rows could be compared all the same, so that released shards still audit
 * @param misplacedValues see {@link VerdictCommand.NoteMisplaced}
 * @param runs the runs that have not ended, by number
 * @param auditedRun the last run that the last rise of {@code archiveReads} serves
 * @param restored whether the ledger has been restored or recovered, and so may have forgotten a release
 * @param lostVerdicts why rows may have been VERIFIED that no shard of any job remembers, if they may
 * @param temporary see {@link Command.Restore}
 * @param trails what earlier runs and listings have shown of each shard
 * @param pins the pinned place of each top folder that has one
 * @param audits the last few reports, oldest first
 * @param auditedAt the start of the last audit that passed for all shards at the job's own archive
 */
public record JobState(
        JobContext context,
        String revision,
        long archiveReads,
        long readings,
        long edits,
        List<ShardState> shards,
        @Nullable Digest archiveFiles,
        @Nullable String comparedAt,
        @Nullable String unlisted,
        @Nullable String doubt,
        long doubts,
        @Nullable Refusal unread,
        boolean rowsCompared,
        Set<String> misplacedValues,
        Strays strays,
        SortedMap<Long, Run> runs,
        long auditedRun,
        long finishedRun,
        long notedRun,
        @Nullable String note,
        List<String> faults,
        Map<String, Long> counters,
        boolean restored,
        @Nullable String lostVerdicts,
        boolean temporary,
        Trails trails,
        Custody custody,
        SortedMap<String, String> pins,
        List<AuditReport> audits,
        @Nullable String auditedAt) {

    public JobState {
        custody = Objects.requireNonNullElse(custody, Custody.NONE);
        pins = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(pins, Map.<String, String>of()));
        audits = List.copyOf(Objects.requireNonNullElse(audits, List.of()));
        trails = Objects.requireNonNullElse(trails, Trails.NONE);
        misplacedValues = ImmutableSortedSet.copyOf(Objects.requireNonNullElse(misplacedValues, Set.<String>of()));
    }

    /** A job that has only been named. Its generations and runs are counted from {@code first}. */
    static JobState initial(JobContext context, long first, boolean restored, boolean temporary) {
        return new JobState(
                context,
                "",
                0,
                0,
                0,
                Collections.nCopies(context.job().shardCount(), ShardState.initial(first)),
                null,
                null,
                null,
                null,
                0,
                null,
                false,
                Set.of(),
                Strays.NONE,
                new TreeMap<>(),
                first,
                first,
                0,
                null,
                List.of(),
                Map.of(),
                restored,
                null,
                temporary,
                Trails.NONE,
                Custody.NONE,
                new TreeMap<>(),
                List.of(),
                null);
    }

    public Job job() {
        return context.job();
    }

    public ShardState shard(int shard) {
        return shards.get(shard);
    }

    /** A shard as clients see it. It is REFUSED, though not void, for as long as a live archive has an unread file. */
    public ShardState shown(int shard) {
        ShardState state = shard(shard);
        return unread == null || state.standing() == null || (rowsCompared && state.sourceIsReleased())
                ? state
                : state.withDecision(Decision.refused(shard, state.generation(), unread));
    }

    /** This job, or for a copy that serves an audit, the job whose releases it has. */
    public JobState keptAmong(List<JobState> jobs) {
        return !temporary
                ? this
                : jobs.stream()
                        .filter(job -> !job.temporary && job.context.hashKey().equals(context.hashKey()))
                        .findFirst()
                        .orElse(this);
    }

    /** Whether some rows were VERIFIED that no obligation has. An operator may have deleted their source on that alone. */
    public boolean hasVerifiedUnowedRows() {
        return hasVerifiedUnowedRows(Entry.VERSION);
    }

    /** To retire a release ends its VERIFIED. Any other outlasts the act, and so does one that came later. */
    boolean hasVerifiedUnowedRows(int version) {
        Set<Digest> owed =
                digests(each -> each.state() != Obligation.State.WITHDRAWN && each.state() != Obligation.State.RETIRED);
        Set<Digest> givenUp = digests(each -> each.state() == Obligation.State.RETIRED
                && (each.kind() == Obligation.Kind.RELEASE || version <= Entry.ERASABLE));
        return shards.stream()
                .flatMap(state -> Stream.ofNullable(state.verified()))
                .filter(verified -> verified.sinceRetired() || !givenUp.contains(verified.rows()))
                .anyMatch(verified -> !owed.contains(verified.rows()));
    }

    private Set<Digest> digests(Predicate<Obligation> chosen) {
        return custody.obligations().stream()
                .filter(chosen)
                .flatMap(owed -> Stream.ofNullable(owed.digest()))
                .collect(Collectors.toSet());
    }

    /** Those under which the job reads rows now. */
    public Terms terms() {
        return Terms.of(job(), context.slots()).withFormerMeanings(context.formerMeanings());
    }

    /** The job's present archive, with the files of this node. */
    public Home home(@Nullable String node) {
        return Home.of(job(), pins.get(Locations.topFolder(job().archivePath())), node);
    }

    /** The same without files, at the place where its rows were last found if it has no pin. */
    public Home archive() {
        return Home.of(job(), knownPins().get(Locations.topFolder(job().archivePath())), null);
    }

    /** Where its folders are known to lie. */
    public PlaceRule places() {
        return new PlaceRule(job(), knownPins());
    }

    /** See {@link MoveRule#pinsOrHomes}. An audit's copy may read any store. */
    public Map<String, String> knownPins() {
        return temporary ? pins : MoveRule.pinsOrHomes(job(), pins, custody);
    }

    /** What the gate records for the VERIFIED that stands. */
    public Obligation obligation(String id, Obligation.Kind kind, int shard, @Nullable Set<String> tables) {
        Decision verified = Objects.requireNonNull(shard(shard).decision());
        Heir rows = heir(verified, Set.of());
        return new Obligation(
                id,
                kind,
                job().name(),
                shard,
                rows.terms(),
                rows.hashKey(),
                rows.digest(),
                rows.reader(),
                rows.home(),
                rows.basis(),
                null,
                verified.statement(),
                tables,
                Obligation.State.PROVED);
    }

    /** A VERIFIED of the job as it is now, as the successor digest of these records. */
    public Heir heir(Decision verified, Set<String> of) {
        int shard = verified.shard();
        Decision.Basis basis = Objects.requireNonNull(verified.basis());
        Digest rows = basis.rows();
        // The digest of a released source is not made again, so it keeps its reader.
        int reader = custody.open(shard).stream()
                .filter(owed -> owed.kind() == Obligation.Kind.RELEASE && rows.equals(owed.digest()))
                .mapToInt(Obligation::reader)
                .reduce(verified.reader(), Math::min);
        Terms terms =
                shard(shard).terms(basis.source(), job(), context.slots()).withFormerMeanings(context.formerMeanings());
        return new Heir(
                // A ledger that has gone back counts the same generations again.
                Obligation.idOf(context.id(), shard, verified.generation(), rows, terms),
                shard,
                terms,
                context.hashKey(),
                rows,
                reader,
                home(basis.archiveNode()),
                basis,
                of);
    }

    /**
     * What follows once a VERIFIED's rows have given the digests of these obligations and successor digests. Its archive becomes their
     * home, and it becomes the successor digest of those that have other rows.
     */
    public Proofs proofs(Decision verified, Collection<String> ids) {
        Heir verdict = heir(verified, Set.of());
        Map<String, Home> homes = new HashMap<>();
        Set<String> smaller = new HashSet<>();
        for (String id : ids) {
            Provable found = custody.provable(id);
            if (found != null && found.hasRowsOf(verdict)) {
                homes.put(id, verdict.home());
            } else if (found != null) {
                homes.put(id, verdict.home().withNode(found.home().node()));
                smaller.add(id);
            }
        }
        return Proofs.ofHomes(homes)
                .and(Proofs.ofHeirs(smaller.isEmpty() ? List.of() : List.of(verdict.alsoOf(smaller))));
    }

    /** The bases of the verdicts that stand. */
    public List<Decision.Basis> standing() {
        return shards.stream()
                .map(ShardState::standing)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Each released shard's last release. */
    public SortedMap<Integer, Release> lastReleases() {
        return lastReleases(shards);
    }

    /** The runs that can be served now. An audit that came during another waits for its own read of the archive. */
    public SortedMap<Long, Run> readyRuns() {
        return runs.entrySet().stream()
                .filter(run -> run.getValue().afresh() && run.getKey() > auditedRun)
                .findFirst()
                .map(waiting -> runs.headMap(waiting.getKey()))
                .orElse(runs);
    }

    /** Changes whenever a scan of the owner's files that once succeeded could give another result. */
    public String readingOf(int owner) {
        Job job = job();
        List<?> side = (owner == FileRole.ARCHIVE || owner >= job.shardCount())
                ? List.of(FileReading.of(job, FileRole.ARCHIVE), job.live(), archiveReads)
                : List.of(FileReading.of(job, owner));
        List<?> table = Arrays.asList(
                job.columns(), job.optional(), context.slots(), context.formerMeanings(), job.key(), job.range());
        return Json.sha256(table, job.shardColumn(), job.shardCount(), readings, owner, side);
    }

    static SortedMap<Integer, Release> lastReleases(List<ShardState> shards) {
        SortedMap<Integer, Release> releases = new TreeMap<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            Release release = shards.get(shard).release();
            if (release != null) {
                releases.put(shard, release);
            }
        }
        return releases;
    }
}
