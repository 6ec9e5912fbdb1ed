package shardproof.control.custody.audit;

import static java.util.Objects.requireNonNull;
import static shardproof.control.runtime.Procedures.await;

import com.google.common.collect.Sets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.custody.erase.TenantAudit;
import shardproof.control.custody.proof.ArchiveProofs;
import shardproof.control.custody.proof.KnownDamage;
import shardproof.control.custody.release.ArchiveExpiry;
import shardproof.control.listing.LiveArchive;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.ledger.CustodyCommand;
import shardproof.ledger.JobState;
import shardproof.ledger.Run;
import shardproof.reconcile.Verdict;
import shardproof.row.Column;
import shardproof.rules.Decision;
import shardproof.rules.Judge;
import shardproof.rules.PlaceRule;
import shardproof.rules.ShardState;
import shardproof.rules.custody.AuditReport;
import shardproof.rules.custody.AuditReport.Finding;
import shardproof.rules.custody.AuditRule;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Lifetime;
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Proofs;
import shardproof.rules.custody.WithdrawalRule;
import shardproof.store.Place;
import shardproof.task.Result;

/**
 * The audits among the runs that one verification serves. Each round shows them its archive, and the last one that could
 * be read gives their reports.
 */
public final class AuditStage {
    /** A live archive may replace a file between its read and the question about its expiry. */
    private static final int MAX_EXPIRY_ROUNDS = 4;

    private final Session session;
    private final List<Run> audits;
    private final boolean anyWhole;

    /** See {@link KnownDamage#findings}. They are counted before the first read. */
    private final Map<String, Long> findingsBefore;

    private Map<Integer, Refusal> vanished = Map.of();
    private int rounds;
    private @Nullable Examination seen;
    private @Nullable Refusal unread;

    /** The obligations of other shards than the audited ones that have moved here, and whose rows the same reads have missed. */
    private Set<String> missedBeside = Set.of();

    /** Runs that are no audits are passed over. */
    public AuditStage(Session session, Iterable<Run> runs) {
        this.session = session;
        audits = new ArrayList<>();
        runs.forEach(run -> Stream.ofNullable(run.audit()).forEach(_ -> audits.add(run)));
        anyWhole = audits.stream().anyMatch(run -> requireNonNull(run.audit()).wholeJob());
        findingsBefore = audits.isEmpty() || !session.state().temporary()
                ? Map.of()
                : new KnownDamage(session.ledger.states())
                        .findings(kept(), session.state().archive());
    }

    /** Whether an audit waits for a round that reads the archive, or finds that it cannot be read. */
    public boolean isOpen() {
        return !audits.isEmpty() && seen == null && unread == null;
    }

    /** Whether the archive could not be read. */
    public boolean isRefused() {
        return unread != null;
    }

    public boolean isWanted() {
        return !audits.isEmpty();
    }

    /** The shards whose source files a listing has to keep. */
    public List<Integer> sources() {
        return anyWhole
                ? new VanishedSources(kept())
                        .shards().stream()
                                .filter(shard -> shard < session.job.shardCount())
                                .toList()
                : List.of();
    }

    /** It ends well whatever trouble its tasks have. Files that change, objects that are lost and erasures that are withdrawn leave it open. */
    public void examine(ScanStage sides, CompletableFuture<ArchiveProofs> proofs) {
        seen = null;
        unread = null;
        try {
            vanished = anyWhole ? await(new VanishedSources(kept()).find(session, sides.listing())) : Map.of();
            Examination found = look(sides, await(proofs));
            missedBeside = missedBeside(await(proofs));
            seen = isAnyWithdrawn(found.custody()) ? null : found;
        } catch (TaskFailedException failure) {
            if (failure.trouble() instanceof Result.Refused refused && !LiveArchive.fileVanished(refused)) {
                unread = Judge.summary(
                        refused.refusals().stream().map(TaskFailures::shortened).toList());
            }
        }
    }

    /** The stores could not be listed. */
    public void giveUp(Refusal reason) {
        seen = null;
        unread = reason;
    }

    /** Records each audit's report. {@code note} says why the verification has ended early, if it has. */
    public void record(@Nullable String note) {
        for (Run run : audits) {
            JobState kept = kept();
            String id = requireNonNull(run.audit()).id();
            // An earlier leader may have got this far.
            if (kept.audits().stream().noneMatch(report -> report.id().equals(id))) {
                await(session.commit(new CustodyCommand.RecordAudit(
                        kept.job().name(), report(run, note), states(run), readAs(kept))));
            }
        }
    }

    private Examination look(ScanStage sides, ArchiveProofs proofs) {
        Custody custody = sides.listing().state().custody();
        List<Integer> owing = audits.stream()
                .flatMap(run -> shardsOf(run, custody).stream())
                .filter(shard -> !custody.open(shard).isEmpty())
                .distinct()
                .toList();
        var store = new ArchiveExpiry(session, audits.getFirst().stamp().by());
        return Examination.of(sides, proofs, owing, store, ++rounds < MAX_EXPIRY_ROUNDS);
    }

    /** While the archive has no pin, it is where the caller finds it. */
    private List<Place> placesRead() {
        List<Place> pinned = session.places.of(FileRole.ARCHIVE);
        String callers = audits.getFirst().clientPlaces().get(Locations.topFolder(session.job.archivePath()));
        return !pinned.isEmpty() || callers == null ? pinned : List.of(new Place(callers));
    }

    /** The same path in another store is a copy, whose rows say nothing of the job's own archive. */
    private List<String> elsewhere() {
        JobState kept = kept();
        String folder = Locations.topFolder(session.job.archivePath());
        PlaceRule own = kept.places();
        List<Place> read = placesRead();
        return !folder.equals(Locations.topFolder(kept.job().archivePath()))
                        || read.isEmpty()
                        || read.stream().anyMatch(place -> own.isAtArchive(Map.of(folder, place)))
                ? List.of()
                : List.of("This audit read a copy at " + read.getFirst() + ". The job's own archive is at "
                        + own.of(FileRole.ARCHIVE).getFirst() + ", and was not read.");
    }

    private AuditReport report(Run run, @Nullable String note) {
        Run.Audit audit = requireNonNull(run.audit());
        JobState runner = session.state();
        Examination last = seen;
        Custody custody = last != null ? last.custody() : runner.custody();
        SortedSet<Integer> shards = shardsOf(run, custody);
        if (audit.wholeJob()) {
            shards.addAll(vanished.keySet());
            shards.addAll(unknownShards());
        }
        String ending =
                note == null && isAnyWithdrawn(custody) ? "an erasure has been withdrawn meanwhile; audit again" : note;
        List<Finding> findings = shards.stream()
                .map(shard ->
                        AuditRule.withheld(finding(shard, custody, audit.wholeJob(), note), runner.doubt(), ending))
                .toList();
        TenantAudit tenants = last == null ? TenantAudit.NONE : last.tenants();
        List<AuditReport.Open> erasures = session.ledger.openErasures(runner).all().stream()
                .map(open -> new AuditReport.Open(
                        open.id(),
                        tenants.rowsLeft().get(open.id()),
                        tenants.lost().contains(open.id())))
                .toList();
        return new AuditReport(
                        audit.id(),
                        run.stamp().by(),
                        run.stamp().at(),
                        session.environment.stamp("").at(),
                        session.job.archivePath(),
                        last == null
                                ? List.of()
                                : placesRead().stream().map(Place::name).toList(),
                        session.job.keptUntil(),
                        !runner.temporary() || followsMove(run.shards()),
                        audit.wholeJob(),
                        findings,
                        last == null
                                ? List.of()
                                : Stream.concat(elsewhere().stream(), last.warnings())
                                        .toList(),
                        erasures,
                        tenants.damage(),
                        last == null || audit.reread() == null
                                ? null
                                : last.oldestRead(Instant.parse(run.stamp().at()))
                                        .toString())
                .withFindingsBefore(followsMove(run.shards()) ? findingsBefore : Map.of());
    }

    private Finding finding(int shard, Custody custody, boolean wholeJob, @Nullable String note) {
        if (AuditRule.isRetired(custody.of(shard))) {
            return Finding.refused(shard, vanished.getOrDefault(shard, AuditRule.RETIRED));
        }
        Refusal unaccounted = wholeJob ? AuditRule.ofBlank(custody, shard) : null;
        if (custody.open(shard).isEmpty()) {
            return Finding.refused(
                    shard, unaccounted != null ? unaccounted : vanished.getOrDefault(shard, AuditRule.UNKNOWN_SHARD));
        }
        Examination last = seen;
        if (last == null) {
            return Finding.refused(
                    shard,
                    Objects.requireNonNullElseGet(
                            unread, () -> new Refusal(Code.TRY_AGAIN, Objects.toString(note, "nothing was read"))));
        }
        Finding found = AuditRule.decide(
                last.rows(shard),
                new AuditRule.Facts(
                        unaccounted != null ? unaccounted : last.doubt(shard),
                        last.expiring(shard),
                        Lifetime.audited(session.job, custody, shard).until(),
                        objection(shard, last)));
        Home home = custody.open(shard).getLast().home();
        boolean copy = session.state().temporary()
                && !(home.hasFolderOf(session.state().home(null)) && elsewhere().isEmpty());
        return copy ? AuditRule.ofCopy(found, last.rows(shard), home.path()) : found;
    }

    /** Whether the examined remainders no longer stand in. A temporary job keeps those that it began with. */
    private boolean isAnyWithdrawn(Custody examined) {
        var rule = new WithdrawalRule(List.of(session.state().custody()));
        return examined.erasures().stream()
                .anyMatch(each -> rule.repeatedBy(List.of(each.id())).isPresent());
    }

    /** A released shard's own verdict also knows what is wrong with the source files that are left. */
    private @Nullable Refusal objection(int shard, Examination last) {
        JobState runner = session.state();
        ShardState state = shard < runner.shards().size() ? runner.shard(shard) : null;
        Decision own = state != null && state.verdict() == Verdict.VERIFIED ? state.decision() : null;
        return own != null && own.code() != null
                ? new Refusal(own.code(), String.valueOf(own.reason()))
                : last.objection(shard);
    }

    /** A later job file may have shards that a restored ledger never knew, and so has no placeholder obligations for. */
    private List<Integer> unknownShards() {
        JobState kept = kept();
        return session.job.shards().stream()
                .filter(shard -> kept.restored()
                        && !kept.temporary()
                        && shard >= kept.shards().size())
                .toList();
    }

    /** An audit of a copy says nothing of the obligations' home. One that has followed a move has hashed by its own copy of the job. */
    private Proofs states(Run run) {
        if (seen == null) {
            return Proofs.NONE;
        }
        Proofs learnt = seen.learnt();
        if (!session.state().temporary()) {
            return learnt;
        }
        Set<String> audited = owedBy(run.shards()).stream().map(Obligation::id).collect(Collectors.toSet());
        return followsMove(run.shards())
                ? Proofs.ofStates(
                        Sets.intersection(learnt.proved(), audited),
                        Sets.union(Sets.intersection(learnt.unproved(), audited), missedBeside))
                : Proofs.NONE;
    }

    /** Whether a copy of the job has read the archive to which releases have moved all rows of these shards. */
    private boolean followsMove(List<Integer> shards) {
        JobState kept = kept();
        var read = new Home(
                session.job.archivePath(),
                session.job
                        .archiveSettings()
                        .withAt(placesRead().stream().map(Place::name).toList()),
                null,
                null);
        return session.state().temporary()
                && !kept.temporary()
                && MoveRule.isDestination(read, kept.job(), owedBy(shards), session.ledger.custodies());
    }

    /** No job may have kept the former checksums of those shards' files, so only their rows can show rot that has been read. */
    private Set<String> missedBeside(ArchiveProofs proofs) {
        if (anyWhole || !session.state().temporary()) {
            return Set.of();
        }
        Custody custody = session.state().custody();
        List<Integer> others = custody.shards().stream()
                .filter(shard -> !custody.open(shard).isEmpty()
                        && audits.stream().noneMatch(run -> run.shards().contains(shard))
                        && followsMove(List.of(shard)))
                .toList();
        return await(proofs.search(others)).values().stream()
                .flatMap(found -> found.proofs().unproved().stream())
                .collect(Collectors.toSet());
    }

    private List<Obligation> owedBy(List<Integer> shards) {
        Custody custody = kept().custody();
        return shards.stream().flatMap(shard -> custody.open(shard).stream()).toList();
    }

    private @Nullable Job readAs(JobState kept) {
        return Column.names(session.job.columns()).stream().anyMatch(session.job::mayLack)
                        && session.job.archivePath().equals(kept.job().archivePath())
                        && elsewhere().isEmpty()
                ? session.job
                : null;
    }

    private static SortedSet<Integer> shardsOf(Run run, Custody custody) {
        return new TreeSet<>(requireNonNull(run.audit()).wholeJob() ? AuditRule.shardsOf(custody) : run.shards());
    }

    private JobState kept() {
        return session.state().keptAmong(session.ledger.states());
    }
}
