package shardproof.control.operator;

import static java.util.stream.Collectors.toSet;
import static shardproof.control.operator.RandomOperatorArchive.SHARDS;
import static shardproof.control.operator.RandomOperatorDebt.after;
import static shardproof.control.operator.RandomOperatorModel.require;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.operator.RandomOperatorArchive.Item;
import shardproof.control.operator.RandomOperatorOracle.Erasure;
import shardproof.control.simulation.SimulationStore;
import shardproof.job.Job;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Obligation.Kind;

/** Files, job files and a service. It holds each answer of {@code verify}, the gate and {@code audit} to the oracle. */
final class RandomOperatorSite implements AutoCloseable {
    static final String LAST_COPY = "the gate passes no source with a row that the archive lacks";
    static final String SOUND_VERIFY = "a sound shard is verified";
    static final String SOUND_GATE = "a sound shard passes the gate";
    static final String SOUND_AUDIT = "a sound shard passes its audit";
    static final String CLOSURE = "an erasure closes when a job finds none of its rows";
    static final String ROWS_LEFT = "an audit counts the rows that are left to erase";

    final SimulationStore store;
    final RandomOperatorOracle oracle;
    final Consumer<String> log;
    final Map<String, RandomOperatorJobFile> jobs = new TreeMap<>();
    final Map<Integer, RandomOperatorArchive> archives = new TreeMap<>();
    RandomOperatorService service;

    private final List<Export> exports = new ArrayList<>();

    /** A source file. */
    private record Export(String job, String path, List<Item> rows, boolean gated) {
        boolean isOf(RandomOperatorJobFile file, int shard) {
            return job.equals(file.name()) && rows.getFirst().shard() == shard;
        }
    }

    RandomOperatorSite(RandomOperatorOracle oracle, Consumer<String> log) {
        this.log = log;
        store = new SimulationStore();
        this.oracle = oracle;
        service = new RandomOperatorService(store, "/work/");
    }

    /** A clone, in which anything may be tried. */
    RandomOperatorSite(RandomOperatorSite original, Consumer<String> log) {
        this.log = log;
        store = original.store.copy();
        oracle = original.oracle.copy();
        service = original.service.cloneOn(store);
        jobs.putAll(original.jobs);
        archives.putAll(original.archives);
        exports.addAll(original.exports);
    }

    /** The home of a job's rows. */
    RandomOperatorArchive archive(RandomOperatorJobFile job) {
        return archives.get(job.part());
    }

    /** Whether a job file names an archive that was released into another. */
    boolean isMigrated(RandomOperatorJobFile job) {
        return !job.archive().folder().equals(archive(job).form().folder());
    }

    /** The jobs whose rows lie in the same folder, with this one. */
    List<RandomOperatorJobFile> sharing(RandomOperatorJobFile job) {
        String folder = archive(job).form().folder();
        return jobs.values().stream()
                .filter(other -> archive(other).form().folder().equals(folder))
                .toList();
    }

    /** A row that several of the jobs share counts once. */
    long count(List<RandomOperatorJobFile> some, Predicate<Item> which) {
        return some.stream()
                .map(this::archive)
                .distinct()
                .mapToLong(archive -> archive.rows(which).size())
                .sum();
    }

    boolean mustPassAudit(RandomOperatorJobFile job) {
        return SHARDS.stream()
                .allMatch(shard ->
                        oracle.mustPassAudit(job.name(), shard, archive(job).shard(shard)));
    }

    boolean hasLoss(RandomOperatorJobFile job, int shard) {
        return RandomOperatorDebt.LOSS.equals(
                oracle.debts(job.name()).get(shard).objection(archive(job).shard(shard), oracle.selected(job.name())));
    }

    void put(RandomOperatorArchive archive) {
        RandomOperatorArchive earlier = archives.put(archive.part(), archive);
        archive.replace(Objects.requireNonNullElse(earlier, archive.without(_ -> true)), store);
        oracle.changed();
        log.accept("archive: " + archive.part() + " " + archive.form() + " " + archive.files());
    }

    void export(RandomOperatorJobFile job, String name, List<Item> rows) {
        var _ = store.put(
                job.source().path(job.part(), name, rows), job.source().parquet(job.part(), rows));
        noteExport(job, name, rows);
    }

    /** Releases the archive of some jobs into that of a new one, to which their open erasures follow. */
    void migrate(RandomOperatorJobFile migration, List<RandomOperatorJobFile> from) {
        RandomOperatorArchive copy = archive(migration).in(migration.archive());
        copy.write(store);
        archives.put(copy.part(), copy);
        copy.files().forEach((name, rows) -> noteExport(migration, name, rows));
        for (int shard : SHARDS) {
            require(gate(migration, shard, Kind.RELEASE), SOUND_GATE, "%s", migration);
        }
        // One that has no rows left need not follow at once.
        from.stream()
                .flatMap(job -> oracle.open(job.name()).stream())
                .filter(erasure -> !copy.rows(erasure.in(copy.part())::changes).isEmpty())
                .forEach(erasure -> erasure.openFor.add(migration.name()));
        oracle.changed();
        log.accept("migrated: " + migration);
        noteClosures();
    }

    private void noteExport(RandomOperatorJobFile job, String name, List<Item> rows) {
        exports.add(new Export(job.name(), job.source().path(job.part(), name, rows), rows, false));
    }

    /** Deletes the source files that have passed the gate. */
    void deleteSource(RandomOperatorJobFile job, int shard) {
        Predicate<Export> gone = file -> file.isOf(job, shard) && file.gated();
        exports.stream().filter(gone).forEach(file -> store.remove(file.path()));
        exports.removeIf(gone);
        log.accept("source deleted: " + job.name() + " " + shard);
    }

    /** Empty if the command exits with 2. */
    <R> Optional<R> ask(Request<R> request) {
        try {
            return Optional.of(service.call(request));
        } catch (BadInputException e) {
            log.accept("exit 2: " + e.getMessage());
            return Optional.empty();
        }
    }

    /** Returns false if the job file is refused. Otherwise it is the job's file from now on. */
    boolean verify(RandomOperatorJobFile job) {
        Optional<JobStatus> status = verifyUnchecked(job);
        if (status.isEmpty()) {
            return false;
        }
        jobs.put(job.name(), job);
        oracle.parts.put(job.name(), job.part());
        for (int shard : SHARDS) {
            RandomOperatorDebt debt = oracle.debts(job.name()).get(shard);
            debt.keptUntil = debt.owes ? Math.max(debt.keptUntil, job.keptUntil()) : 0;
            if (passes(status, shard)) {
                requireArchived(job, shard, waiting(job, shard));
                require(
                        !debt.hasReturned(archive(job).shard(shard), oracle.selected(job.name())),
                        RandomOperatorDebt.RETURN,
                        "%s",
                        debt);
                debt.defaultFixed |= debt.released && job.priority() != null;
            } else {
                require(!mustVerify(job, shard), SOUND_VERIFY, "%s %d, %s", job.name(), shard, debt);
            }
        }
        noteCompared(job, status.get());
        noteClosures();
        return true;
    }

    void noteCompared(RandomOperatorJobFile job, JobStatus status) {
        for (int shard : SHARDS) {
            if (passes(Optional.of(status), shard)) {
                Set<Item> rows = archived(job, shard, waiting(job, shard));
                oracle.debts(job.name()).get(shard).compared(rows);
                sharing(job).stream()
                        .filter(other -> other.part() == job.part())
                        .forEach(other -> oracle.debts(other.name()).get(shard).know(rows));
            }
        }
    }

    Optional<JobStatus> verifyUnchecked(RandomOperatorJobFile job) {
        // A job file that names another archive is true of the files, so the archive has moved.
        return ask(new Request.Verify(job.job(), null, SHARDS, false, false, Map.of(), true))
                .map(_ -> status("verify", job, job.job(), SHARDS));
    }

    /** Verifies, and returns whether the shard then passes the gate. */
    boolean gate(RandomOperatorJobFile job, int shard, Kind kind) {
        boolean sound = verify(job)
                && mustVerify(job, shard)
                && source(job, shard, Export::gated).isEmpty();
        RandomOperatorDebt debt = oracle.debts(job.name()).get(shard);
        Optional<Reply.Outcome> outcome = askGate(job, shard, kind);
        if (outcome.filter(it -> it.refusal() == null).isEmpty()) {
            // The gate also looks at the homes of all that is owed for longer, or with more columns.
            require(
                    !sound
                            || (debt.hasErased(waiting(job, shard))
                                    && outcome.filter(it -> it.code() == Code.RELEASED_ROWS_DIFFER)
                                            .isPresent())
                            || !jobs.values().stream().allMatch(other -> keepsAllOf(job, other)),
                    SOUND_GATE,
                    "%s",
                    debt);
            return false;
        }
        requireArchived(job, shard, source(job, shard, _ -> true));
        debt.gated(archived(job, shard, waiting(job, shard)), kind == Kind.RELEASE, job);
        exports.replaceAll(file -> file.isOf(job, shard) ? new Export(file.job, file.path, file.rows, true) : file);
        for (Erasure erasure : oracle.open(job.name())) {
            erasure.builtUpon |= erasure.begunIn.contains(shard)
                    || archive(job).shard(shard).stream()
                            .anyMatch(row -> erasure.in(job.part()).selects(row) && !debt.required.contains(row));
        }
        oracle.changed();
        noteClosures();
        return true;
    }

    boolean gateUnchecked(RandomOperatorJobFile job, int shard, Kind kind) {
        return askGate(job, shard, kind).filter(it -> it.refusal() == null).isPresent();
    }

    private Optional<Reply.Outcome> askGate(RandomOperatorJobFile job, int shard, Kind kind) {
        var claims = List.of(new Request.Claim(shard, null, null));
        Optional<Reply.Outcome> outcome = ask(new Request.Check(
                        job.job(), claims, kind == Kind.RELEASE, kind == Kind.CERTIFICATE))
                .map(checked -> checked.outcomes().getFirst());
        outcome.ifPresent(it -> log.accept(kind.word() + " " + Objects.toString(it.code(), "passed") + ": " + job.name()
                + " " + shard + " " + Objects.toString(it.refusal(), "")));
        return outcome;
    }

    void audit(RandomOperatorJobFile job) {
        Optional<JobStatus> status = auditUnchecked(job);
        for (int shard : SHARDS) {
            RandomOperatorDebt debt = oracle.debts(job.name()).get(shard);
            Set<Item> rows = archive(job).shard(shard);
            if (debt.owes && passes(status, shard)) {
                String broken = debt.objection(rows, oracle.selected(job.name()));
                require(broken == null, String.valueOf(broken), "%s %d has %s, %s", job.name(), shard, rows, debt);
                debt.defaultFixed |= debt.released && job.priority() != null && !isMigrated(job);
            } else if (debt.owes) {
                boolean sound = oracle.mustPassAudit(job.name(), shard, rows);
                require(!sound, SOUND_AUDIT, "%s %d has %s, %s", job.name(), shard, rows, debt);
            }
        }
        noteClosures();
        if (SHARDS.stream().allMatch(shard -> passes(status, shard))) {
            oracle.open(job.name()).forEach(erasure -> requireReported(job, erasure, status.orElseThrow()));
        }
    }

    Optional<JobStatus> auditUnchecked(RandomOperatorJobFile job) {
        return ask(new Request.Audit(job.job(), null, null, false))
                .map(audit -> status("audit", job, audit.job(), audit.shards()));
    }

    /** A shard that a finished audit leaves out does not fail it. */
    static boolean passes(Optional<JobStatus> status, int shard) {
        return status.filter(it -> it.shards().stream()
                        .noneMatch(each -> each.shard() == shard && each.verdict() != Verdict.VERIFIED))
                .isPresent();
    }

    /**
     * The manual leaves open whether a run that fails for another cause closes an erasure. So the service may choose the moment,
     * from when the last row has gone until the next audit passes.
     */
    void noteClosures() {
        for (RandomOperatorJobFile job : jobs.values()) {
            oracle.open().stream()
                    .filter(erasure -> isHeld(job, erasure) && !erasure.closedFor.contains(job.name()))
                    .filter(erasure -> sharing(job).stream().anyMatch(other -> erasure.openFor.contains(other.name())))
                    .forEach(erasure -> erasure.openFor.add(job.name()));
            for (Erasure erasure : oracle.open(job.name())) {
                oracle.debts(job.name()).stream()
                        .flatMap(debt ->
                                Sets.difference(debt.required, archive(job).rows()).stream())
                        .filter(erasure.in(job.part())::selects)
                        .forEach(row -> erasure.begunIn.add(row.shard()));

                Set<Item> left = archive(job)
                        .rows(row -> erasure.in(job.part()).changes(row)
                                && oracle.debts(job.name())
                                        .get(row.shard())
                                        .required
                                        .contains(row));
                if (left.isEmpty()) {
                    erasure.clearedFor.add(job.name());
                }
                if (!isHeld(job, erasure)) {
                    require(erasure.clearedFor.contains(job.name()), CLOSURE, "%s still has %s", job.name(), left);
                    log.accept("erasure closed: " + job.name() + " " + erasure.id);
                    oracle.close(erasure, job.name(), job.part());
                }
            }
        }
    }

    private boolean isHeld(RandomOperatorJobFile job, Erasure erasure) {
        return service.custody(job.name()).erasure(erasure.id) != null;
    }

    private void requireReported(RandomOperatorJobFile job, Erasure erasure, JobStatus audit) {
        long own = archive(job).rows(erasure.in(job.part())::changes).size();
        long inFolder = sharing(job).stream()
                .map(this::archive)
                .distinct()
                .mapToLong(archive ->
                        archive.rows(erasure.in(archive.part())::changes).size())
                .sum();
        // An audit under another job file than the ledger's, as just after a restore, changes nothing.
        if (inFolder == 0 && service.keeps(job.job())) {
            erasure.finishedFor.add(job.name());
        }
        require(!erasure.finishedFor.containsAll(erasure.openFor), CLOSURE, "%s stays open", erasure.id);
        require(
                Objects.requireNonNullElse(audit.erasures(), List.<JobStatus.OpenErasure>of()).stream()
                        .filter(each -> each.id().equals(erasure.id))
                        .map(JobStatus.OpenErasure::rowsLeft)
                        .anyMatch(left -> left != null && (left == own || left == inFolder)),
                ROWS_LEFT,
                "%d of %s, not %s",
                own,
                erasure.id,
                audit.erasures());
    }

    private boolean keepsAllOf(RandomOperatorJobFile job, RandomOperatorJobFile other) {
        return mustPassAudit(other)
                && oracle.debts(other.name()).stream()
                        .allMatch(debt -> !debt.blank
                                && debt.keptUntil <= job.keptUntil()
                                && (job.priority() != null || !debt.owesPriority));
    }

    /** Says so only of a shard with a source that waits for the gate. */
    private boolean mustVerify(RandomOperatorJobFile job, int shard) {
        Set<Item> late = waiting(job, shard);
        Set<Item> rows = archive(job).shard(shard);
        return !late.isEmpty()
                && rows.containsAll(source(job, shard, _ -> true))
                && oracle.isSound(job.name(), shard, rows, late);
    }

    private void requireArchived(RandomOperatorJobFile job, int shard, Set<Item> source) {
        List<RandomOperatorChoice> erased = oracle.everSelected(job.name());
        Set<Item> lacking = Sets.difference(
                after(erased, source), after(erased, archive(job).shard(shard)));
        require(lacking.isEmpty(), LAST_COPY, "%s lacks %s", job.name(), lacking);
    }

    /** The archive's rows with the keys of some others. */
    private Set<Item> archived(RandomOperatorJobFile job, int shard, Set<Item> source) {
        return Sets.filter(archive(job).shard(shard), row -> source.contains(row) || source.contains(row.original()));
    }

    /** The source's rows that have not passed the gate. */
    Set<Item> waiting(RandomOperatorJobFile job, int shard) {
        return source(job, shard, each -> !each.gated());
    }

    private Set<Item> source(RandomOperatorJobFile job, int shard, Predicate<Export> which) {
        return exports.stream()
                .filter(file -> file.isOf(job, shard) && which.test(file))
                .flatMap(file -> file.rows().stream())
                .collect(toSet());
    }

    private JobStatus status(String command, RandomOperatorJobFile job, Job asked, List<Integer> shards) {
        JobStatus status = service.call(new Request.Status(asked.name(), asked, shards, false));
        for (ShardStatus shard : status.shards()) {
            log.accept(command + " " + Objects.requireNonNullElse(shard.code(), shard.verdict()) + ": " + job.name()
                    + " " + shard.shard() + " " + Objects.toString(shard.reason(), ""));
        }
        return status;
    }

    @Override
    public void close() {
        service.close();
    }
}
