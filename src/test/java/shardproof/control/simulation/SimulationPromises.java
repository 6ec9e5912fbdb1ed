package shardproof.control.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static shardproof.control.simulation.SimulationFiles.ARCHIVE;
import static shardproof.control.simulation.SimulationFiles.JOB;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.control.simulation.SimulationFiles.Version;
import shardproof.job.Job;
import shardproof.ledger.Command;
import shardproof.ledger.CustodyCommand;
import shardproof.ledger.JobState;
import shardproof.ledger.KeptResult;
import shardproof.ledger.Ledger;
import shardproof.ledger.ListingCommand;
import shardproof.ledger.Run;
import shardproof.ledger.TaskCommand;
import shardproof.ledger.VerdictCommand;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Manifest;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.task.Assignment;
import shardproof.task.ProofSums;
import shardproof.task.ScanResult;
import shardproof.task.ScratchTask;

/** The invariants. They see every step that can break one: each commit, each assignment and each reply to a client. */
final class SimulationPromises {
    static final String RIGHT = "a verdict is right for its files";
    static final String HISTORY = "no verdict on a deleted or overwritten source endangers released rows";
    static final String ROWS_KEPT = "a released shard is VERIFIED only while the archive holds every released row";
    static final String BOUND = "a verdict is bound to its files";
    static final String VOID_FOR_GOOD = "a void is for good";
    static final String GATE = "no certificate passes after a change";
    static final String PRINTED = "a release prints the covered files that are there, and no other";
    static final String KEPT = "a verdict ends only by a void, and a void has a cause";
    static final String READS = "a read gives what was committed while it ran";
    static final String ONCE = "a finished task is not redone";
    static final String ENDS = "without faults a run ends with the right answer";
    static final String EVIDENCE_KEPT = "no part of any verdict's manifest is deleted";
    static final String SUMS = "no fault makes the results fail the judge's own checks";

    private final SimulationEvents events;
    private final SimulationFiles files;
    private final SimulationWorkStore work;
    private final Map<String, Asked> requests = new HashMap<>();
    private final Map<String, Covered> manifests = new HashMap<>();
    private final Map<String, Long> voidedAt = new HashMap<>();
    private final Map<String, String> envelopes = new HashMap<>();
    private final Set<String> deletedEvidence = new HashSet<>();
    private final Set<String> lostToRecovery = new HashSet<>();
    private final Map<String, Long> assignedAt = new HashMap<>();
    private final Set<String> foundUnused = new HashSet<>();
    private final List<Committed> history = new ArrayList<>();
    private Map<String, KeptResult> results = Map.of();
    private @Nullable JobState state;
    private boolean revised;

    private record Asked(long moment, Request<?> request) {}

    private record Committed(long moment, List<ShardState> shards, List<ShardState> shown) {}

    /** A manifest's files, the moment by which all of them had been read, and the names of each side's nodes. */
    record Covered(
            int shard,
            List<Version> source,
            List<Version> archive,
            long sealed,
            List<String> sourceNodes,
            List<String> archiveNodes) {}

    SimulationPromises(SimulationEvents events, SimulationFiles files, SimulationWorkStore work) {
        this.events = events;
        this.files = files;
        this.work = work;
        history.add(new Committed(0, shards(), shards()));
    }

    /** Returns the name under which the request must be made, by which the ledger's entries are traced to it. */
    String asked(Request<?> request) {
        String caller = "request-" + requests.size();
        requests.put(caller, new Asked(events.moment(), request));
        return caller;
    }

    void committed(Command command, Ledger ledger) {
        JobState before = state;
        List<ShardState> old = shards();
        state = ledger.find(JOB);
        history.add(new Committed(
                events.moment(),
                shards(),
                state == null
                        ? shards()
                        : state.job().shards().stream().map(state::shown).toList()));
        for (int shard = 0; shard < files.shards; shard++) {
            checkChange(command, before, shard, old.get(shard), shards().get(shard));
        }
        revised |= before != null && state != null && !before.revision().equals(state.revision());
        if (command instanceof VerdictCommand.Decide decide) {
            decide.decisions().forEach(this::checkReason);
        }
        if (command instanceof TaskCommand.Forget forget) {
            checkForgotten(forget);
        }
        if (command instanceof Command.Finish finish && before != null) {
            checkFinished(finish, before);
        }
        results = state == null ? Map.of() : ledger.results(JOB);
        if (command instanceof Command.Recover) {
            // The lost entries may have dropped a result, whose evidence was then rightly deleted.
            results.values().stream()
                    .flatMap(kept -> kept.result().objects())
                    .filter(deletedEvidence::contains)
                    .forEach(lostToRecovery::add);
        }
        if (command instanceof Command.Finish
                || command instanceof Command.Cancel
                || command instanceof Command.Recover) {
            noteUnused();
        }
    }

    /** No seed lasts so long that a shard's history drops a verdict. */
    void evidenceDeleted(String path) {
        // A copy that was set aside has a longer name. It may go if the node itself, or another copy, is there.
        String name = SimulationWorkStore.name(path);
        events.note("evidence deleted", name);
        deletedEvidence.add(name);
        for (Committed then : history) {
            for (ShardState shard : then.shards()) {
                Decision decision = shard.decision();
                if (decision != null && decision.basis() != null) {
                    Covered covered = covered(decision.shard(), decision.basis());
                    events.require(
                            !covered.sourceNodes().contains(name)
                                    && !covered.archiveNodes().contains(name),
                            EVIDENCE_KEPT,
                            "%s",
                            name);
                    checkEvidence(covered, path);
                }
            }
        }
    }

    private void checkEvidence(Covered covered, @Nullable String beingDeleted) {
        Stream.concat(covered.sourceNodes().stream(), covered.archiveNodes().stream())
                .forEach(node -> events.require(work.keeps(node, beingDeleted), EVIDENCE_KEPT, "%s is gone", node));
    }

    void assigned(Assignment assignment) {
        events.require(!results.containsKey(assignment.id()), ONCE, "%s is committed", assignment);
        assignedAt.put(assignment.id(), events.moment());
        if (assignment.task() instanceof ScratchTask.Sweep) {
            noteUnused();
        }
    }

    /** Objects are named by their content, so one that a run has left unused may come into use again too late. */
    void swept(String name) {
        boolean inUse = results.values().stream()
                .flatMap(kept -> kept.result().objects())
                .anyMatch(name::equals);
        events.require(!inUse || foundUnused.contains(name), ONCE, "a committed result stands on the swept %s", name);
    }

    void read(String caller, JobStatus status) {
        long began = began(caller);
        int first = history.size() - 1;
        while (history.get(first).moment() > began) {
            first--;
        }
        boolean held = history.subList(first, history.size()).stream()
                .anyMatch(then -> status.shards().stream()
                        .allMatch(shard -> shows(shard, then.shown().get(shard.shard()))));
        events.require(held, READS, "%s read %s", caller, status.shards());
    }

    void checked(String caller, Request.Check request, Reply.Checked reply) {
        long began = began(caller);
        for (int index = 0; index < request.claims().size(); index++) {
            Request.Claim claim = request.claims().get(index);
            Reply.Outcome outcome = reply.outcomes().get(index);
            events.note(outcome.refusal() == null ? "check passed" : "check refused", caller + " " + outcome.refusal());
            if (outcome.refusal() != null) {
                continue;
            }
            String envelope = Objects.requireNonNull(outcome.signed().certificate());
            String statement = statement(envelope);
            // The last one, since its objection may have ended.
            Decision decision = history.reversed().stream()
                    .map(then -> then.shards().get(claim.shard()))
                    .filter(shard -> statement.equals(shard.statement()))
                    .map(ShardState::decision)
                    .findFirst()
                    .orElse(null);
            events.require(decision != null, GATE, "%s passed a certificate that shard never had", caller);
            events.require(
                    claim.certificate() == null || claim.certificate().equals(envelope),
                    GATE,
                    "%s passed on another certificate than its own",
                    caller);
            events.require(
                    Objects.requireNonNull(decision).code() == null, GATE, "%s passed despite an objection", caller);
            events.require(voidedAt.getOrDefault(statement, began) >= began, VOID_FOR_GOOD, "%s passed", caller);
            events.require(envelopes.computeIfAbsent(statement, _ -> envelope).equals(envelope), READS, "new bytes");
            Decision.Basis basis =
                    Objects.requireNonNull(Objects.requireNonNull(decision).basis());
            checkCurrent(GATE, covered(claim.shard(), basis), began);
            events.require(
                    !request.release() || everReleased(claim.shard(), statement), KEPT, "%s released nothing", caller);
            if (request.release()) {
                checkPrinted(covered(claim.shard(), basis), outcome, began);
            }
        }
    }

    private void checkPrinted(Covered covered, Reply.Outcome outcome, long began) {
        List<Version> printed = new ArrayList<>();
        for (String page : Objects.requireNonNull(outcome.deletable())) {
            FileEntry.parsePage(work.evidence(page).bytes()).forEach(entry -> add(entry, covered.shard(), printed));
        }
        events.require(covered.source().containsAll(printed), PRINTED, "%s", printed);
        for (Version file : covered.source()) {
            events.require(
                    printed.contains(file)
                            ? file.died > began && !file.hasRowsOutside
                            : file.died != Long.MAX_VALUE || file.hasRowsOutside,
                    PRINTED,
                    "%s",
                    file);
        }
        events.note(printed.equals(covered.source()) ? "printed all" : "printed some", covered.shard());
    }

    /** Holds the verdicts against the files as they are, which nothing has changed since before the run. */
    void ended(Job job, JobStatus status) {
        for (ShardStatus shard : status.shards()) {
            Covered released = released(shard.shard());
            List<Version> left = files.present(shard.shard());
            List<Version> archive = files.present(ARCHIVE);
            Long counted = job.sources().get(shard.shard()).rows();
            SimulationAnswer answer = SimulationAnswer.of(shard.shard(), files.shards, left, archive, counted);
            Set<Verdict> right = Set.of(answer.verdict());
            if (shard.topUp() != null && isEmptyTopUp(shard.shard(), left, archive)) {
                right = Set.of(Verdict.VERIFIED);
            } else if (released != null && !left.containsAll(released.source())) {
                right = !released.source().containsAll(left)
                        ? onRemainingSource(released, left, answer, job)
                        : Set.of(onRelease(released, shard, archive, job));
                if (released.source().containsAll(left) && !left.isEmpty() && beyondRepair(shard.shard())) {
                    events.note("half deleted without a manifest", shard.shard());
                }
            }
            events.require(
                    right.contains(shard.verdict()), ENDS, "%s is not %s (note: %s)", shard, right, status.note());
            events.note("ended " + shard.verdict(), shard.shard());
            if (released != null
                    && !released.source().containsAll(left)
                    && shard.verdict() == Verdict.REFUSED
                    && answer.verdict() != Verdict.REFUSED) {
                events.note("refused for released history", shard.shard());
                if (answer.verdict() == Verdict.VERIFIED && rows(left) >= rows(released.source())) {
                    events.note("refused though the sides are equal", shard.shard());
                }
            }
        }
    }

    /** The verdict on a source of which only released files are left, if any. */
    private Verdict onRelease(Covered released, ShardStatus shard, List<Version> archive, Job job) {
        Long counted = job.sources().get(shard.shard()).rows();
        Verdict ofRelease = SimulationAnswer.of(shard.shard(), files.shards, released.source(), archive, counted)
                .verdict();
        // A loss that an audit has found stands, whichever export the job names.
        boolean loss = ofRelease == Verdict.MISMATCH
                && shard.code() == Code.RELEASED_ROWS_DIFFER
                && askedAfresh(shard.shard());
        return asksForOtherSnapshot(job, shard.shard()) && !loss ? Verdict.REFUSED : ofRelease;
    }

    private boolean askedAfresh(int shard) {
        return requests.values().stream()
                .anyMatch(each -> each.request() instanceof Request.Verify verify
                        && verify.afresh()
                        && verify.shards().contains(shard));
    }

    /** The verdicts that a source may get which lacks a released version and has another. */
    private Set<Verdict> onRemainingSource(Covered released, List<Version> left, SimulationAnswer answer, Job job) {
        boolean blind = released.sourceNodes().stream().anyMatch(work::everLost);
        boolean sameBytes = keepsBytes(released.source(), left);
        if (sameBytes && !blind) {
            return Set.of(answer.verdict());
        }
        boolean extra = answer.offenders().containsValue(Offender.Kind.EXTRA);
        boolean cutOff = answer.offenders().size() > job.offenderCap();
        boolean verified = answer.verdict() == Verdict.VERIFIED;
        // A list that is cut off may end before the extra key. Then checkVerdict has seen that none is reported.
        if (rows(left) < rows(released.source())
                || (extra && !cutOff && !sameBytes && !holdsRows(released, left))
                || (cutOff && anyGone(released, left))
                || (verified && !rowsOf(left).containsAll(rowsOf(released.source())))) {
            return Set.of(Verdict.REFUSED);
        }
        boolean provable = rows(left) == rows(released.source())
                || (keepsBytes(released.archive(), files.present(ARCHIVE))
                        && released.archiveNodes().stream().noneMatch(work::everLost));
        return extra || (cutOff && blind) || (verified && !provable)
                ? Set.of(answer.verdict(), Verdict.REFUSED)
                : Set.of(answer.verdict());
    }

    /** Whether a verdict on these files could call released rows extra, or pass without them. */
    private boolean endangersHistory(Covered released, List<Version> source, SimulationAnswer answer, Job job) {
        return rows(source) < rows(released.source())
                || (answer.offenders().containsValue(Offender.Kind.EXTRA) && !holdsRows(released, source))
                || answer.offenders().size() > job.offenderCap();
    }

    /** No released key can be extra then, whatever became of the files. A top-up's files lack the rows of its base. */
    private boolean holdsRows(Covered released, List<Version> now) {
        return Objects.requireNonNull(shards().get(released.shard()).release())
                                .source()
                                .topUp()
                        == null
                && Multisets.containsOccurrences(
                        HashMultiset.create(rowsOf(now)), HashMultiset.create(rowsOf(released.source())));
    }

    private static boolean keepsBytes(List<Version> before, List<Version> now) {
        return before.stream()
                .allMatch(old ->
                        now.stream().anyMatch(file -> file.place.equals(old.place) && file.sha256.equals(old.sha256)));
    }

    private static List<SimulationFiles.Row> rowsOf(List<Version> versions) {
        return versions.stream()
                .flatMap(file -> SimulationFiles.rowsOf(file).stream())
                .toList();
    }

    private static boolean anyGone(@Nullable Covered released, List<Version> source) {
        return released != null
                && !source.stream()
                        .map(file -> file.place)
                        .toList()
                        .containsAll(released.source().stream()
                                .map(file -> file.place)
                                .toList());
    }

    private static int rows(List<Version> source) {
        return rowsOf(source).size();
    }

    /** Whether a released manifest has lost a part that only deleted files could have restored. */
    boolean beyondRepair(int shard) {
        Covered released = released(shard);
        return released != null
                && !files.present(shard).equals(released.source())
                && released.sourceNodes().stream().anyMatch(work::everLost);
    }

    /** The files of the shard's release, if it has one. */
    @Nullable
    Covered released(int shard) {
        Release release = shards().get(shard).release();
        return release == null ? null : covered(shard, release.basis());
    }

    private void noteUnused() {
        Set<String> unused = new HashSet<>(work.scratchNames());
        results.values().stream().flatMap(kept -> kept.result().objects()).forEach(unused::remove);
        foundUnused.addAll(unused);
    }

    private void checkChange(Command command, @Nullable JobState before, int shard, ShardState old, ShardState now) {
        Decision.Basis stood = old.standing();
        boolean stays = stood != null
                && now.standing() != null
                && (Objects.equals(old.decision(), now.decision())
                        || onlyAnObjectionChanged(command, old, now)
                        || onlyAdviceWasAdded(command, old, now));
        if (stood != null && !stays && old.statement() != null) {
            voidedAt.putIfAbsent(old.statement(), events.moment());
        }
        events.require(now.statement() == null || !voidedAt.containsKey(now.statement()), VOID_FOR_GOOD, "%s", now);
        if (command instanceof Command.Recover) {
            events.require(now.standing() == null, VOID_FOR_GOOD, "%s stands after a recovery", now);
            return;
        }
        events.require(now.generation() >= old.generation(), VOID_FOR_GOOD, "shard %s went back", shard);
        events.require(old.release() == null || now.release() != null, KEPT, "shard %s lost its release", shard);
        events.require(
                now.verdict() != Verdict.VOID || Objects.equals(old.decision(), now.decision()),
                KEPT,
                "a verdict that never stood replaced the voided one: %s",
                now);
        if (stood != null && !stays) {
            events.require(now.verdict() == Verdict.VOID, KEPT, "%s became %s", old, now);
            events.require(
                    hasCause(command, Objects.requireNonNull(before), covered(shard, stood))
                            || (citesOtherShardsFiles(old) && liveArchiveChanged(command, covered(shard, stood))),
                    KEPT,
                    "shard %s: %s",
                    shard,
                    now.raisedBecause());
            events.note("voided", shard);
        }
        if (now.standing() != null && !stays) {
            checkVerdict(Objects.requireNonNull(now.decision()));
        }
        if (command instanceof CustodyCommand.Owe release && !Objects.equals(old.release(), now.release())) {
            checkRelease(shard, old, release.stamp().by());
        }
    }

    /** Such a refusal is safe, and the next run may well pass, so nothing else would notice the miscount behind it. */
    private void checkReason(Decision decision) {
        events.require(decision.code() != Code.RESULTS_INCONSISTENT, SUMS, "%s", decision);
    }

    private void checkVerdict(Decision decision) {
        int shard = decision.shard();
        Job job = Objects.requireNonNull(state).job();
        Decision.Basis basis = Objects.requireNonNull(decision.basis());
        Covered covered = covered(shard, basis);
        checkCurrent(BOUND, covered, covered.sealed());
        checkEvidence(covered, null);

        if (basis.source().topUp() != null) {
            events.require(
                    decision.verdict() == Verdict.VERIFIED && isEmptyTopUp(shard, covered.source(), covered.archive()),
                    RIGHT,
                    "%s",
                    decision);
            return;
        }
        boolean released = isReleased(covered);
        // An audit judges the released files whatever the job now counts, and its code keeps it from the gate.
        boolean audited = released && decision.code() == Code.RELEASED_TERMS_DIFFER;
        Long counted = audited
                ? Long.valueOf(rows(covered.source()))
                : job.sources().get(shard).rows();
        SimulationAnswer right = SimulationAnswer.of(shard, files.shards, covered.source(), covered.archive(), counted);
        events.require(
                decision.verdict() == right.verdict()
                        && basis.source().rows().count() == right.sourceRows()
                        && basis.archiveRows() == right.archiveRows()
                        && (!audited
                                || Objects.requireNonNullElse(
                                                basis.source().export().rows(), right.sourceRows())
                                        == right.sourceRows()),
                RIGHT,
                "%s, not %s",
                decision,
                right);
        Covered kept = released(shard);
        events.require(
                kept == null
                        || !anyGone(kept, covered.source())
                        || !endangersHistory(kept, covered.source(), right, job),
                HISTORY,
                "%s",
                decision);
        if (kept != null && decision.verdict() == Verdict.VERIFIED) {
            events.require(rowsOf(covered.archive()).containsAll(rowsOf(kept.source())), ROWS_KEPT, "%s", decision);
            if (!keepsBytes(kept.source(), covered.source()) && rows(covered.source()) > rows(kept.source())) {
                events.note("a larger export proved", shard);
            }
        }
        if (kept != null && !keepsBytes(kept.source(), covered.source())) {
            Decision.Offences reported = decision.offences();
            events.require(
                    rows(covered.source()) >= rows(kept.source())
                            && (reported == null
                                    || reported.totals().getOrDefault(Offender.Kind.EXTRA, 0L) == 0
                                    || (holdsRows(kept, covered.source())
                                            && String.valueOf(decision.reason()).contains("keep"))),
                    HISTORY,
                    "%s",
                    decision);
        }
        if (decision.verdict() == Verdict.MISMATCH && !released) {
            Decision.Offences offences = Objects.requireNonNull(decision.offences());
            List<Offender> listed = offences.listed().read();
            int all = right.offenders().size();
            events.require(
                    listed.stream()
                                    .allMatch(each ->
                                            each.kind() == right.offenders().get(each.key()))
                            && listed.stream().map(Offender::key).distinct().count() == listed.size()
                            && listed.size() == Math.min(all, job.offenderCap())
                            && offences.truncated() == (all > listed.size()),
                    RIGHT,
                    "%s, not %s",
                    offences,
                    right);
        }
        events.note("decided " + decision.verdict() + (released ? " after release" : ""), shard);
    }

    /**
     * Whether the source has gained only rows outside the range, and the archive has exactly the released rows. No other top-up
     * can be right here, since no late row comes to both sides beside a half-deleted source.
     */
    private boolean isEmptyTopUp(int shard, List<Version> source, List<Version> archive) {
        Covered kept = released(shard);
        Multiset<SimulationFiles.Row> archived = rowsIn(shard, archive);
        return kept != null
                && archived.equals(rowsIn(shard, kept.archive()))
                && Multisets.containsOccurrences(archived, HashMultiset.create(rowsOf(source)))
                && Stream.concat(source.stream(), archive.stream()).allMatch(file -> file.rows != null);
    }

    private Multiset<SimulationFiles.Row> rowsIn(int shard, List<Version> archive) {
        return rowsOf(archive).stream()
                .filter(row -> row.workspace() % files.shards == shard)
                .collect(Collectors.toCollection(HashMultiset::create));
    }

    private void checkRelease(int shard, ShardState old, String callers) {
        events.require(old.verdict() == Verdict.VERIFIED, GATE, "released while %s", old.verdict());
        long asked = Splitter.on(", ")
                .splitToStream(callers)
                .map(caller -> Objects.requireNonNull(requests.get(caller)))
                .filter(each -> asksForRelease(each.request(), shard))
                .mapToLong(Asked::moment)
                .max()
                .orElse(-1);
        events.require(asked >= 0, GATE, "none of %s asked to release shard %s", callers, shard);
        // The release itself must not excuse a file that was already missing.
        Committed now = history.removeLast();
        checkCurrent(GATE, covered(shard, Objects.requireNonNull(old.standing())), asked);
        history.add(now);
        events.note("released", shard);
    }

    /** A run that ends without a note has compared the stores with its shards' verdicts since it was asked for. */
    private void checkFinished(Command.Finish finish, JobState before) {
        String note = finish.note();
        events.require(note == null || !note.contains("broke off"), "nothing breaks off", "%s", note);
        if (note != null) {
            return;
        }
        if (before.unread() != null) {
            checkUnread(finish, before);
            return;
        }
        for (Run run : before.runs().headMap(finish.run() + 1).values()) {
            for (int shard : run.shards()) {
                Decision.Basis basis = shards().get(shard).standing();
                if (basis != null) {
                    checkCurrent(BOUND, covered(shard, basis), began(run.stamp().by()));
                }
            }
        }
    }

    /** Only a live archive's file that is no table, or could not be read, stops every shard, and only while that lasts. */
    private void checkUnread(Command.Finish finish, JobState before) {
        for (Run run : before.runs().headMap(finish.run() + 1).values()) {
            long asked = began(run.stamp().by());
            boolean cause =
                    !files.versions(file -> file.place.side() == ARCHIVE && file.rows == null && file.died > asked)
                                    .isEmpty()
                            || files.badReadSince(asked, path -> path.contains("/archive/"));
            events.require(
                    files.live && (cause || before.standing().isEmpty()),
                    ENDS,
                    "nothing is unread: %s",
                    before.unread());
        }
    }

    /** Whether a proof's page lists a file whose later read has failed or differed. It may be the very page of that file's scan. */
    private boolean listsMisreadFile(String task, KeptResult kept, String name) {
        return kept.result() instanceof ProofSums sums
                && sums.pages().stream()
                        .anyMatch(page -> page.sha256().equals(name)
                                && files.badReadSince(assignedAt.getOrDefault(task, 0L), page.span()::holds));
    }

    private void checkForgotten(TaskCommand.Forget forget) {
        for (Map.Entry<String, KeptResult> entry : results.entrySet()) {
            KeptResult kept = entry.getValue();
            // A scan no longer vouches for a file whose later read has failed or differed.
            if (kept.result() instanceof ScanResult.Scanned scan
                    && files.badReadSince(
                            assignedAt.getOrDefault(entry.getKey(), 0L),
                            scan.chunk().span()::holds)) {
                continue;
            }
            kept.result()
                    .objects()
                    .filter(forget.objects()::contains)
                    .filter(name -> !listsMisreadFile(entry.getKey(), kept, name))
                    .forEach(name -> events.require(
                            work.everLost(name) || lostToRecovery.contains(name), ONCE, "%s was never lost", name));
        }
        for (String task : forget.tasks()) {
            KeptResult kept = results.get(task);
            if (kept != null && kept.result() instanceof ScanResult.Scanned && !revised) {
                boolean changed = !files.versions(file -> file.place.side() == kept.owner()
                                && (file.died != Long.MAX_VALUE || file.born > began("request-0")))
                        .isEmpty();
                events.require(changed, ONCE, "a scan of unchanged files was dropped: %s", kept);
            }
        }
    }

    /**
     * A listing begun after {@code since} could have found exactly these files: none of them was gone by then, and no
     * other has been there all the while.
     */
    private void checkCurrent(String invariant, Covered covered, long since) {
        boolean mayBeGone = history.stream()
                .map(then -> then.shards().get(covered.shard()).release())
                .filter(Objects::nonNull)
                .anyMatch(release ->
                        covered(covered.shard(), release.basis()).source().equals(covered.source()));
        for (Version file : files.versions(each -> concerns(each, covered))) {
            boolean source = covered.source().contains(file);
            if (source || covered.archive().contains(file)) {
                events.require(file.died > since || (source && mayBeGone), invariant, "%s was gone", file);
            } else {
                events.require(file.born > since || file.died != Long.MAX_VALUE, invariant, "%s is left out", file);
            }
        }
    }

    /** Under a live archive, what is said of a misplaced source row's copy ends with any shard's files. */
    private static boolean citesOtherShardsFiles(ShardState state) {
        Decision.Offences offences = Objects.requireNonNull(state.decision()).offences();
        return offences != null && offences.allArchiveFiles() != null;
    }

    private boolean liveArchiveChanged(Command command, Covered covered) {
        return files.live
                && (command instanceof ListingCommand.Observe || command instanceof VerdictCommand.Invalidate)
                && !files.versions(file -> file.place.side() == ARCHIVE
                                && (file.born > covered.sealed()
                                        || (file.died > covered.sealed() && file.died != Long.MAX_VALUE)))
                        .isEmpty();
    }

    /** A confirmation may end or change the objection of a VERIFIED, and nothing else of it. */
    private static boolean onlyAnObjectionChanged(Command command, ShardState old, ShardState now) {
        Decision before = Objects.requireNonNull(old.decision());
        Decision after = Objects.requireNonNull(now.decision());
        return command instanceof VerdictCommand.Confirm
                && before.verdict() == Verdict.VERIFIED
                && before.code() != null
                && !onlyAudited(old)
                && !onlyAudited(now)
                && before.withObjection(after.objection()).equals(after);
    }

    private static boolean onlyAdviceWasAdded(Command command, ShardState old, ShardState now) {
        Decision before = Objects.requireNonNull(old.decision());
        Decision after = Objects.requireNonNull(now.decision());
        return command instanceof VerdictCommand.NoteMisplaced
                && before.listsExtraKeys()
                && Objects.requireNonNull(after.reason()).startsWith(Objects.requireNonNullElse(before.reason(), ""))
                && after.withObjection(before.objection()).equals(before);
    }

    private boolean hasCause(Command command, JobState before, Covered covered) {
        return switch (command) {
            case Command.Submit submit -> !submit.context().job().equals(before.job());
            case VerdictCommand.Invalidate _ when onlyAudited(before.shard(covered.shard())) -> true;
            case ListingCommand.Observe _, VerdictCommand.Invalidate _ -> changedSinceRead(covered);
            default -> false;
        };
    }

    /** An audit passes a release although the job asks about another export. The next verify asks about that one. */
    private static boolean onlyAudited(ShardState state) {
        return Objects.requireNonNull(state.decision()).code() == Code.RELEASED_TERMS_DIFFER;
    }

    private boolean changedSinceRead(Covered covered) {
        boolean released = isReleased(covered);
        return files.versions(file -> concerns(file, covered)).stream()
                .filter(file -> !(files.live && file.place.side() == ARCHIVE && file.rows == null))
                .anyMatch(file -> file.born > covered.sealed()
                        || (file.died > covered.sealed()
                                && file.died != Long.MAX_VALUE
                                && !(released && file.deletedAfterRelease)));
    }

    private boolean isReleased(Covered covered) {
        Covered released = released(covered.shard());
        return released != null && released.source().equals(covered.source());
    }

    private boolean asksForOtherSnapshot(Job job, int shard) {
        String asked = job.sources().get(shard).snapshot();
        ShardState now = shards().get(shard);
        Decision.Basis basis = Objects.requireNonNullElse(
                now.standing(), Objects.requireNonNull(now.release()).basis());
        return asked != null && !asked.equals(basis.source().export().snapshot());
    }

    private boolean everReleased(int shard, String statement) {
        return history.stream()
                .map(then -> then.shards().get(shard).release())
                .anyMatch(release -> release != null && release.certificate().equals(statement));
    }

    private Covered covered(int shard, Decision.Basis basis) {
        return manifests.computeIfAbsent(basis.manifest(), root -> {
            List<Version> source = new ArrayList<>();
            List<Version> archive = new ArrayList<>();
            try {
                Manifest manifest =
                        new Manifest(root, name -> work.evidence(name).bytes());
                manifest.forEachSourceFile(entry -> add(entry, shard, source));
                manifest.forEachArchiveFile(entry -> add(entry, ARCHIVE, archive));
                return new Covered(
                        shard, source, archive, work.evidence(root).moment(), nodes(root), nodes(manifest.archive()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private List<String> nodes(String top) {
        return Stream.concat(
                        Stream.of(top),
                        Node.parse(work.evidence(top).bytes()).pages().stream().map(Page::sha256))
                .toList();
    }

    private void add(FileEntry entry, int side, List<Version> into) {
        List<Version> found = files.versions(file -> file.place.side() == side
                && file.version.equals(entry.file().version())
                && file.place.path().equals(entry.path())
                && file.sha256.equals(entry.sha256())
                && SimulationFiles.rowsOf(file).size() == entry.rows());
        events.require(found.size() == 1, BOUND, "there never was a file like %s", entry);
        events.require(
                into.stream().noneMatch(file -> file.place.path().equals(entry.path())), BOUND, "twice: %s", entry);
        into.add(found.getFirst());
    }

    private long began(String caller) {
        return Objects.requireNonNull(requests.get(caller), caller).moment();
    }

    private List<ShardState> shards() {
        return state != null
                ? state.shards()
                : IntStream.range(0, files.shards)
                        .mapToObj(_ -> ShardState.initial(0))
                        .toList();
    }

    private boolean concerns(Version file, Covered covered) {
        if (file.place.side() != ARCHIVE) {
            return file.place.side() == covered.shard();
        }
        return !files.live
                || file.rows == null
                || file.rows.stream().anyMatch(row -> row.workspace() % files.shards == covered.shard());
    }

    private static boolean asksForRelease(Request<?> request, int shard) {
        return switch (request) {
            case Request.Verify verify -> verify.release() && verify.shards().contains(shard);
            case Request.Check check ->
                check.release() && check.claims().stream().anyMatch(claim -> claim.shard() == shard);
            default -> false;
        };
    }

    private static boolean shows(ShardStatus status, ShardState state) {
        Decision decision = state.decision();
        // An audit's pass of a release is no verdict on the other export that the job names.
        if (state.verdict() == Verdict.VERIFIED && onlyAudited(state)) {
            return status.verdict() == Verdict.REFUSED
                    && status.code() == Code.RELEASED_TERMS_DIFFER
                    && status.generation() == state.generation()
                    && (status.released() != null) == state.sourceIsReleased()
                    && status.manifest() == null
                    && status.offenders() == null;
        }
        Decision.Basis basis = decision == null ? null : decision.basis();
        Decision.Offences offences = decision == null ? null : decision.offences();
        return status.verdict() == state.verdict()
                && status.generation() == state.generation()
                && (status.released() != null) == state.sourceIsReleased()
                && Objects.equals(status.manifest(), basis == null ? null : Manifest.PREFIX + basis.manifest())
                && Objects.equals(
                        status.offenders(),
                        offences == null ? null : offences.listed().read());
    }

    private static String statement(String envelope) {
        String payload = Json.MAPPER.readTree(envelope).get("payload").asString();
        return new String(Base64.getDecoder().decode(payload), UTF_8);
    }
}
