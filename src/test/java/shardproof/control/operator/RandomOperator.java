package shardproof.control.operator;

import static shardproof.control.operator.RandomOperatorFiles.rowsOf;
import static shardproof.control.operator.RandomOperatorModel.AUDIT;
import static shardproof.control.operator.RandomOperatorModel.require;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.api.UnavailableException;
import shardproof.certificate.BadEvidenceException;
import shardproof.cli.client.AuditRun;
import shardproof.cli.client.Connection;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.custody.export.JobExport;
import shardproof.control.operator.RandomOperatorFiles.File;
import shardproof.control.operator.RandomOperatorFiles.Row;
import shardproof.control.operator.RandomOperatorModel.Known;
import shardproof.control.operator.RandomOperatorModel.Promise;
import shardproof.evidence.ServiceEvidence;
import shardproof.job.Job;
import shardproof.manifest.Manifest;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation.Kind;
import shardproof.task.StoredSelector;

/**
 * An operator who is careless with job files, exports and backups, and does whatever the service advises. Every answer
 * that it gets is held to the {@link RandomOperatorModel}.
 */
final class RandomOperator {

    private final Consumer<String> log;
    private final Map<String, Long> counts = new TreeMap<>();
    private final RandomOperatorFiles files;
    private final RandomOperatorModel model;
    private final RandomOperatorData data;
    private final List<RandomOperatorJob> jobFiles = new ArrayList<>();
    private final List<Promise> printed = new ArrayList<>();
    private final List<Bundle> bundles = new ArrayList<>();
    private final List<Backup> backups = new ArrayList<>();

    /** For each job, the file that was last verified and how often the files had changed by then. */
    private final Map<String, Verified> lastVerified = new TreeMap<>();

    private RandomOperatorJob job = RandomOperatorJob.first();
    private RandomOperatorService service;
    private int states;
    private int stepsUntilResume = -1;
    private boolean restored;

    private record Verified(RandomOperatorJob job, long changes) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Bundle(RandomOperatorJob job, byte[] export, Map<String, byte[]> nodes, Known known) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Backup(byte[] ledger, Known known) {}

    private RandomOperator(Consumer<String> log) {
        this.log = log;
        files = new RandomOperatorFiles(line -> log.accept("    " + line));
        model = new RandomOperatorModel(
                files,
                id -> custody().homeOf(id, files),
                id -> custody().service().isOpenErasure(id));
        data = new RandomOperatorData(files, job);
        service = newState();
        jobFiles.add(job);
    }

    /** Takes the steps, audits every job, and returns how often each thing happened. */
    static Map<String, Long> run(List<RandomOperatorStep> steps, Consumer<String> log) {
        RandomOperator operator = new RandomOperator(log);
        try {
            for (RandomOperatorStep step : steps) {
                log.accept(step.toString());
                operator.count("step " + step.action());
                operator.attempt(
                        step.action().isEdit() ? "job file" : step.action().name(), () -> operator.take(step));
                operator.readStandingReports();
                operator.custody().requireLedgerAgrees();
            }
            log.accept("at the end");
            operator.service.resume();
            operator.readStandingReports();
            for (Verified each : List.copyOf(operator.lastVerified.values())) {
                operator.attempt("AUDIT", () -> operator.audit(each.job()));
            }
            operator.custody().windUp();
            operator.counts.put("wrong reads", (long) operator.files.misreads());
            return operator.counts;
        } finally {
            operator.service.close();
        }
    }

    private void attempt(String what, Runnable action) {
        try {
            action.run();
        } catch (BadInputException e) {
            note("exit 2 from " + what, e.getMessage());
        } catch (UnavailableException e) {
            note("exit 3 from " + what, e.getMessage());
        }
    }

    private void take(RandomOperatorStep step) {
        int shard = step.shard() % job.job().shardCount();
        int pick = step.pick();
        switch (step.action()) {
            case MIGRATE -> {
                verify(List.of(shard));
                count(new RandomOperatorMigration(files, data, custody()).run(job, shard, pick));
            }
            case VERIFY -> verify(scope(shard, pick));
            case RELEASE -> release(scope(shard, pick), pick % 5 != 4);
            case CERTIFY -> {
                verify(scope(shard, pick));
                printed.addAll(custody().gate(job, scope(shard, pick), pick % 3 == 0 ? Kind.CHECK : Kind.CERTIFICATE));
            }
            case WITHDRAW, RETIRE -> custody().end(job, shard, step.action() == RandomOperatorStep.Action.RETIRE);
            case INSIST -> insist(shard, pick);
            case TOP_UP -> count(flows().topUp(job, shard, pick));
            case REPARTITION -> count(flows().repartition(job));
            case MOVE_BY_CHAIN -> count(flows().moveByChain(job));
            case ERASE -> count(erasures().erase(job, step.shard() % RandomOperatorData.WORKSPACES, pick));
            case END_ERASURE -> count(erasures().end(pick));
            case ACCEPT_GONE -> count(erasures().acceptGone(job, pick));
            case TOP_UP_WHILE_ERASING -> count(erasures().topUp(job, shard, step.shard(), pick));
            case UNDO_ERASURES -> count(erasures().undo(job, step.shard(), pick));
            case GIVE_UP -> giveUp();
            case CHAIN -> open(new RandomOperatorEdits(files, data, model).chained(job, pick));
            case DELETE_PRINTED -> deletePrinted(pick);
            case FOLLOW_ADVICE -> followAdvice(scope(shard, pick), pick / 2 % 10);
            case EXPORT -> scope(shard, pick).forEach(each -> data.export(job, each, pick / 2));
            case AUDIT -> audit(job);
            case UNDO_EDIT -> undoEdit();
            case SECOND_JOB ->
                open(job.with(
                        job.job().withName(List.of("second", "third", "job").get(pick % 3))));
            case OTHER_JOB -> openOtherJob();
            case EARLIER_JOB_FILE -> open(jobFiles.get(pick % jobFiles.size()));
            case FORGET -> forget();
            case LATE_ROW -> data.addLateRow(job, step.shard() % (RandomOperatorData.WORKSPACES + 1), pick);
            case UPDATE_ROW -> data.updateRow(pick);
            case ERASE_ROW -> data.eraseRow(job, pick);
            case MISPLACE_ROW -> data.misplaceRow(job, shard, pick);
            case DELETE_FROM_DATABASE -> deleteFromDatabase(shard, pick);
            case DELETE_UNRELEASED -> deleteUnreleased(shard, pick);
            case COMPACT ->
                IntStream.rangeClosed(0, RandomOperatorData.WORKSPACES)
                        .filter(workspace -> pick % 2 == 0 || workspace == step.shard())
                        .forEach(workspace -> data.compact(job, workspace));
            case DAMAGE -> data.damage(job, step.shard(), pick);
            case WRONG_BYTES -> files.misreadAfter(pick % 8, row -> flip(row, step.shard()));
            case ROT -> rot(step.shard() % 2 == 0, pick);
            case BUNDLE -> bundle();
            case AUDIT_BUNDLE -> ifAny(bundles, pick, bundle -> auditBundle(bundle, pick % 5 < 2));
            case RESTORE -> ifAny(bundles, pick, this::restore);
            case LOSE_STATE -> ifAny(bundles, pick, bundle -> loseState(bundle, pick % 5 < 2));
            case BACK_UP -> backups.add(new Backup(service.backUp(), model.known()));
            case ROLL_BACK -> ifAny(backups, pick, this::rollBack);
            case INTERRUPT -> interrupt(shard == 0, pick % 24);
            case PAUSE -> pause(step.shard(), pick);
            case RELEASE_TWO_JOBS -> releaseTwoJobs(1 + pick % 12);
            case LOSE_WORK_STORE -> files.store.paths(service.workFolder).forEach(files.store::remove);
            default -> open(new RandomOperatorEdits(files, data, model).apply(job, step));
        }
    }

    private List<Integer> scope(int shard, int pick) {
        return pick % 2 == 0 ? job.job().shards() : List.of(shard);
    }

    private void undoEdit() {
        Verified last = lastVerified.get(job.name());
        open(last == null ? jobFiles.get(Math.max(0, jobFiles.size() - 2)) : last.job());
    }

    private Request.Verify verifyRequest(List<Integer> shards) {
        return new Request.Verify(job.job(), job.file().map(), shards, false, false);
    }

    void open(RandomOperatorJob other) {
        job = other;
        jobFiles.add(other);
        log.accept("    " + other);
    }

    /** After an edit that is refused, the operator does one of the two things that the refusal suggests. */
    List<ShardStatus> verify(List<Integer> shards) {
        long run;
        try {
            run = service.call(verifyRequest(shards)).run();
        } catch (BadInputException e) {
            if (shards.size() == 1) {
                undoEdit();
            } else {
                open(job.with(job.job().withName(job.name() + "2")));
            }
            throw e;
        }
        model.looked(job);
        boolean early = status(job, List.of()).notedRun() >= run;
        lastVerified.put(job.name(), new Verified(job, early ? -1 : files.changes()));
        List<ShardStatus> found = early ? List.of() : offenders(shards);
        return retireLostLists(found) ? verify(shards) : found;
    }

    /** Follows the advice for closed erasures whose lists went with the work store. Returns whether there were any. */
    private boolean retireLostLists(List<ShardStatus> found) {
        List<String> lost =
                found.stream().anyMatch(shard -> String.valueOf(shard.reason()).contains("lacks the list"))
                        ? service.custody(job.name()).closedLists().all().stream()
                                .filter(each -> each.list().indexes().stream()
                                        .anyMatch(name -> files.store
                                                .paths(service.workFolder + "evidence/" + name)
                                                .isEmpty()))
                                .map(StoredSelector::erasure)
                                .filter(id -> !service.isOpenErasure(id))
                                .toList()
                        : List.of();
        return !lost.isEmpty()
                && service.call(new Request.Retire(null, List.of(), lost, "they are lost", false))
                                .refusal()
                        == null;
    }

    private List<ShardStatus> offenders(List<Integer> shards) {
        List<ShardStatus> found = status(job, shards).shards();
        for (ShardStatus shard : found) {
            note("verdict", shard);
            model.reported(job, shard);
        }
        return found;
    }

    private JobStatus status(RandomOperatorJob asked, List<Integer> shards) {
        return service.call(new Request.Status(asked.name(), asked.job(), shards, true));
    }

    private void release(List<Integer> shards, boolean verifyFirst) {
        if (verifyFirst) {
            verify(shards);
        }
        gate(shards, Kind.RELEASE);
    }

    List<Promise> gate(List<Integer> shards, Kind kind) {
        List<Promise> promised = custody().gate(job, shards, kind);
        printed.addAll(promised);
        return promised;
    }

    RandomOperatorFlows flows() {
        return new RandomOperatorFlows(this, files, data, model);
    }

    private RandomOperatorErasures erasures() {
        return new RandomOperatorErasures(this, files, data, custody());
    }

    private void insist(int shard, int pick) {
        if (verify(List.of(shard)).stream().anyMatch(status -> status.verdict() == Verdict.VERIFIED)) {
            printed.addAll(custody()
                    .insist(
                            job,
                            shard,
                            List.of(Kind.CERTIFICATE, Kind.CHECK, Kind.RELEASE).get(pick / 2 % 3),
                            pick % 2 == 0));
        }
    }

    /** Ends the obligations that an audit has not found, and audits again. */
    private void giveUp() {
        int misreads = files.misreads();
        if (custody().giveUp(audit(job))) {
            List<ShardStatus> again = audit(job);
            if (misreads == files.misreads()) {
                RandomOperatorCustody.requireNothingUnproved(again);
                count("gave up what an audit had not found");
            }
        }
    }

    private RandomOperatorCustody custody() {
        return new RandomOperatorCustody(service, model, this::note);
    }

    /** Another job verifies and releases in the middle of this one's release. */
    private void releaseTwoJobs(int tasks) {
        RandomOperatorJob first = job;
        verify(job.job().shards());
        service.resume();
        long before = service.releases();
        CompletableFuture<Reply.Checked> reply =
                service.pause(RandomOperatorCustody.request(job, job.job().shards(), Kind.RELEASE), tasks);
        openOtherJob();
        if (!reply.isDone() && service.releases() == before && !job.equals(first)) {
            attempt("RELEASE", () -> release(job.job().shards(), true));
            count("release within a release");
        }
        open(first);
        printed.addAll(custody().take(job, Kind.RELEASE, service.resume(reply)));
    }

    /** Deletes what passed the gate once, or half of it, or the whole export, and perhaps its rows in the database too. */
    private void deletePrinted(int pick) {
        printed.retainAll(model.known().covering());
        ifAny(printed, pick, release -> {
            List<File> list = pick % 5 == 3 ? release.covered() : release.printed();
            list.subList(0, pick % 5 == 4 ? list.size() / 2 : list.size()).forEach(files::remove);
            if (pick % 5 < 2) {
                data.deleteFromDatabase(rowsOf(list));
            }
            if (pick % 5 != 4) {
                printed.remove(release);
            }
        });
    }

    private void deleteFromDatabase(int shard, int pick) {
        List<Row> rows = rowsOf(model.source(job, shard));
        ifAny(rows, pick, row -> data.deleteFromDatabase(pick % 5 == 0 ? rows : List.of(row)));
    }

    private void deleteUnreleased(int shard, int pick) {
        if (verify(List.of(shard)).stream().anyMatch(status -> status.verdict() == Verdict.VERIFIED)) {
            List<File> source = model.source(job, shard);
            ifAny(source, pick, file -> {
                List<File> gone = pick % 5 == 0 ? source : List.of(file);
                gone.forEach(files::remove);
                data.deleteFromDatabase(rowsOf(gone));
            });
        }
    }

    /** Acts on one kind of offender or on all. If no file has changed since the job's last run, its report is not renewed. */
    private void followAdvice(List<Integer> shards, int kind) {
        boolean current = new Verified(job, files.changes()).equals(lastVerified.get(job.name()))
                && status(job, shards).shards().stream().anyMatch(shard -> shard.verdict() == Verdict.MISMATCH);
        var advice = new RandomOperatorAdvice(job, files, data, model);
        List<Offender.Kind> kinds = List.of(Offender.Kind.values());
        for (ShardStatus shard : current ? offenders(shards) : verify(shards)) {
            if (shard.verdict() == Verdict.MISMATCH) {
                for (Offender offender : Objects.requireNonNullElse(shard.offenders(), List.<Offender>of())) {
                    if (kind >= kinds.size() || offender.kind() == kinds.get(kind)) {
                        note(
                                "advice, " + offender.kind().label() + " " + advice.follow(shard, offender),
                                offender.key());
                    }
                }
            }
        }
    }

    /** While no file has changed, a job's list of keys may be acted on, whatever other jobs have done since. */
    private void readStandingReports() {
        if (stepsUntilResume-- == 0) {
            service.resume();
        }
        lastVerified.forEach((name, last) -> {
            if (last.changes() == files.changes() && !service.isPaused(name)) {
                status(last.job(), last.job().job().shards()).shards().stream()
                        .filter(shard -> shard.verdict() == Verdict.MISMATCH)
                        .forEach(shard -> model.reported(last.job(), shard));
            }
        });
    }

    /** Leaves a run half done for a few steps, and perhaps turns to another job meanwhile. */
    private void pause(int steps, int pick) {
        var _ = service.pause(verifyRequest(job.job().shards()), 1 + pick % 40);
        lastVerified.put(job.name(), new Verified(job, files.changes()));
        model.unwatched.add(job.name());
        stepsUntilResume = 1 + steps;
        if (pick >= 40) {
            openOtherJob();
        }
    }

    private void openOtherJob() {
        ifAny(jobFiles.stream().filter(file -> !file.name().equals(job.name())).toList(), 0, this::open);
    }

    private void forget() {
        var _ = service.call(new Request.Forget(job.name()));
        for (Promise open : model.open(job.name())) {
            require(
                    open.kind() == Kind.CERTIFICATE
                            && open.printed().stream().allMatch(file -> file.equals(files.at(file.path()))),
                    AUDIT,
                    "%s is forgotten with a %s",
                    job.name(),
                    open.kind());
        }
        model.forgotten(job.name());
        lastVerified.remove(job.name());
        count("forgotten");
    }

    private void interrupt(boolean audit, int tasks) {
        // The kill also ends a paused run, perhaps before it has listed the files.
        lastVerified.replaceAll((name, last) -> service.isHalfDone(name) ? new Verified(last.job(), -1) : last);
        Request<?> request = audit ? auditRequest() : verifyRequest(job.job().shards());
        long last = service.tasks() + tasks;
        service.interrupt(request, () -> service.tasks() >= last);
        if (!audit) {
            model.unwatched.add(job.name());
            lastVerified.put(job.name(), new Verified(job, -1));
        }
    }

    /**
     * Only an audit can notice rot. So this needs a job with a release, whose audit runs at least until it has read the
     * file. Other jobs learn of it from that finding.
     */
    private void rot(boolean unreadable, int pick) {
        Verified last = lastVerified.get(job.name());
        if (last == null
                || last.changes() < 0
                || !last.job().equals(job)
                || model.releasesOf(job.name()).isEmpty()) {
            return;
        }
        List<File> archive = model.archive(job).stream()
                .filter(file -> !file.rows().isEmpty())
                .filter(file ->
                        jobFiles.stream().noneMatch(any -> model.sources(any).contains(file)))
                .toList();
        ifAny(archive, pick, file -> {
            // Other valid rows are no fault to a first read, until it is held against other jobs' at its end.
            boolean firstRead = !unreadable
                    && lastVerified.size() > 1
                    && (last.changes() != files.changes() || service.isPaused(job.name()));
            files.rot(file, unreadable);
            if (pick % 5 < 2 || firstRead) {
                audit(job);
            } else {
                int before = files.reads(file.path());
                service.interrupt(auditRequest(), () -> files.reads(file.path()) > before);
            }
            count("rotted");
        });
    }

    /** A wrong bit in one column. It may move the row to another shard, or out of the range. */
    private Row flip(Row row, int column) {
        // No comparison can notice the same wrong value in both copies of a row.
        int nth = files.misreads();
        if (column < 3) {
            return row.withWorkspace(row.workspace() ^ 1);
        }
        if (column == 3) {
            return row.withDay(row.day() ^ (4L << nth));
        }
        return column % 2 == 0
                ? row.withText((char) ('A' + nth % 26) + row.text().substring(1))
                : new Row(row.workspace(), row.id() ^ (256L << nth), row.day(), row.text(), row.note());
    }

    private Request.Audit auditRequest() {
        return new Request.Audit(job.job(), job.file().map(), null, false);
    }

    List<ShardStatus> audit(RandomOperatorJob asked) {
        return audit(service, asked, model.open(asked.name()), false);
    }

    /** Returns nothing if the audit has ended early. */
    private List<ShardStatus> audit(
            RandomOperatorService where, RandomOperatorJob asked, List<Promise> owed, boolean ofBundle) {
        AuditRun audit;
        try {
            audit = AuditRun.complete(
                    new Connection(where, () -> {}),
                    asked.file(),
                    null,
                    ofBundle,
                    new PrintWriter(Writer.nullWriter()));
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
        List<ShardStatus> shards = audit.ended().status().shards();
        shards.forEach(shard -> note(ofBundle ? "audit of a bundle" : "audit", shard));
        if (!ofBundle) {
            model.looked(asked);
        }
        if (!audit.ended().early()) {
            model.audited(asked.name(), meaning(audit.job()), owed, shards);
            if (restored && !ofBundle) {
                requireGapsNamed(asked.name(), meaning(audit.job()), shards);
            }
        }
        return audit.ended().early() ? List.of() : shards;
    }

    /** After a restore, an audit names each shard without a source file, a promise or an act. */
    private void requireGapsNamed(String name, RandomOperatorJob audited, List<ShardStatus> result) {
        for (int shard : audited.job().shards()) {
            // An audit of another place names no source that the job file has moved, so there the kept job's counts.
            Verified kept = lastVerified.get(name);
            boolean unnamed = audited.job().sources().get(shard).path() == null
                    && kept != null
                    && shard < kept.job().job().shardCount();
            if (service.custody(name).of(shard).stream().noneMatch(owed -> model.answersFor(owed.id()))
                    && !isVerifiedEmpty(name, shard)
                    && model.source(unnamed ? kept.job() : audited, shard).isEmpty()) {
                require(
                        result.stream().anyMatch(each -> each.shard() == shard && each.code() == Code.UNACCOUNTED),
                        AUDIT,
                        "a release of shard %d may be forgotten",
                        shard);
                count("audit names a shard without release or source");
            }
        }
    }

    /** Under the count 0 a shard needs no file for a VERIFIED, which ends its blank. */
    private boolean isVerifiedEmpty(String name, int shard) {
        Verified kept = lastVerified.get(name);
        return kept != null
                && shard < kept.job().job().shardCount()
                && Long.valueOf(0).equals(kept.job().job().sources().get(shard).rows())
                && status(kept.job(), List.of(shard)).shards().getFirst().verdict() == Verdict.VERIFIED;
    }

    /** A job that the service names, with the map of the job file that it came from. */
    private RandomOperatorJob meaning(Job named) {
        return jobFiles.stream()
                .filter(file -> Objects.equals(file.job().mapSha256(), named.mapSha256()))
                .findFirst()
                .orElseThrow()
                .with(named);
    }

    /** Takes what {@code bundle} would put into its ZIP file. */
    private void bundle() {
        byte[] bytes = service.call(new Request.Export(job.name())).bytes();
        Map<String, byte[]> nodes = new TreeMap<>();
        Manifest.Nodes copy = name -> nodes.computeIfAbsent(name, new ServiceEvidence(service)::read);
        try {
            JobExport export = JobExport.parse(bytes);
            for (var release :
                    export.releases().values().stream().flatMap(List::stream).toList()) {
                // A Manifest would read on threads of its own, which the simulation does not drive.
                for (String node :
                        List.of(release.basis().manifest(), release.basis().archiveNode())) {
                    for (Page page : Node.parse(copy.readChecked(node)).pages()) {
                        copy.readChecked(page.sha256());
                    }
                }
                if (release.placing() != null && release.placing().mapSha256() != null) {
                    var _ = copy.read(release.placing().mapSha256());
                }
            }
            Custody custody = service.custody(job.name());
            if (!model.open(job.name()).isEmpty()) {
                bundles.add(new Bundle(
                        meaning(export.job()),
                        bytes,
                        nodes,
                        model.known(id -> custody.find(id) != null
                                || custody.acts().stream()
                                        .anyMatch(act -> act.id().equals(id)))));
                count("bundled");
            }
        } catch (IOException | BadEvidenceException e) {
            throw new AssertionError(e);
        }
    }

    private void auditBundle(Bundle bundle, boolean withJobFile) {
        // A bundle knows of no later withdrawal.
        Known now = model.known();
        model.knowOnly(bundle.known());
        try (RandomOperatorService temporary = newState()) {
            upload(bundle, temporary);
            boolean given = withJobFile && job.name().equals(bundle.job().name());
            audit(temporary, given ? job : bundle.job(), bundle.known().open(), true);
        } finally {
            model.knowOnly(now);
        }
    }

    private void restore(Bundle bundle) {
        // Even a bundle that conflicts with the job leaves its obligations.
        model.learn(bundle.known());
        upload(bundle, service);
        lastVerified.put(bundle.job().name(), new Verified(bundle.job(), -1));
        restored = true;
        count("restored");
    }

    private static void upload(Bundle bundle, RandomOperatorService to) {
        var _ = to.call(new Request.Import(bundle.export()));
        bundle.nodes().values().forEach(node -> to.call(new Request.ImportNode(node)));
    }

    /** Starts a new state, in which the job may be verified before the bundle is restored. */
    private void loseState(Bundle bundle, boolean verifyFirst) {
        service.close();
        service = newState();
        backups.clear();
        know(Known.NOTHING);
        if (verifyFirst) {
            attempt("VERIFY", () -> service.call(verifyRequest(List.of(0))));
        }
        restore(bundle);
    }

    private void rollBack(Backup backup) {
        service.start(backup.ledger(), true);
        know(backup.known());
        restored = true;
        count("rolled back");
    }

    /** The service cannot protect a release that it has forgotten, so the operator discards that release's list. */
    private void know(Known known) {
        model.knowOnly(known);
        printed.retainAll(known.covering());
        lastVerified.replaceAll((_, last) -> new Verified(last.job(), -1));
    }

    private RandomOperatorService newState() {
        return new RandomOperatorService(files.store, "/work-" + ++states + "/");
    }

    private static <T> void ifAny(List<T> choices, int pick, Consumer<T> action) {
        if (!choices.isEmpty()) {
            action.accept(choices.reversed().get(pick % choices.size()));
        }
    }

    private void note(String what, ShardStatus shard) {
        List<String> keys = Objects.requireNonNullElse(shard.offenders(), List.<Offender>of()).stream()
                .map(each -> each.kind().label() + " " + each.key().values() + Objects.toString(each.archiveCopy(), ""))
                .toList();
        note(
                what + " " + shard.verdict() + (shard.code() == null ? "" : ", " + shard.code()),
                "shard " + shard.shard() + " " + keys + " " + Objects.toString(shard.reason(), ""));
    }

    private void note(String what, @Nullable Object detail) {
        count(what);
        log.accept("    " + what + ": " + detail);
    }

    private void count(String what) {
        counts.merge(what, 1L, Long::sum);
    }
}
