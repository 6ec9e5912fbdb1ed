package shardproof.ledger;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.api.Event;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.ledger.upgrade.FormerOrders;
import shardproof.ledger.upgrade.Migration;
import shardproof.ledger.upgrade.OldJob;
import shardproof.ledger.upgrade.OldPermissions;
import shardproof.rules.Decision;
import shardproof.rules.EditRule;
import shardproof.rules.Fill;
import shardproof.rules.InvalidationRule;
import shardproof.rules.PinRule;
import shardproof.rules.Placing;
import shardproof.rules.Release;
import shardproof.rules.ReleaseOrder;
import shardproof.rules.ShardState;
import shardproof.rules.Terms;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.task.Chunk;
import shardproof.task.JobContext;

/**
 * One job's part of the {@link Ledger}. It hands each command to the parts that it changes. Entries of earlier formats
 * must give the very state that those formats' snapshots hold, so that all replicas agree.
 */
final class JobLedger {
    static final String RECOVERED = "the ledger was recovered: ";

    final JobTasks tasks;
    final Verdicts shards;
    final JobCustody custody;
    final KeepAdvice advice;
    private final JobDefinition definition;
    private final Listings listings;
    private final RunQueue runs;
    private final boolean temporary;
    private final boolean current;
    private boolean restored;
    private Trails trails;

    /** Null in format 6. */
    private @Nullable OldPermissions old;

    /**
     * The form in which a snapshot holds a job. Format 1 has no {@code rosters}.
     *
     * @param work from format 8, a large job's {@code chunks} and {@code results}, which are then empty
     * @param current false until the job has been migrated to format 3
     * @param obliged false until it has been converted to format 6
     * @param old null from then on
     */
    record Stored(
            JobState state,
            Map<String, Chunk> chunks,
            Map<String, KeptResult> results,
            TaskLog.@Nullable FrozenCommands work,
            @Nullable Map<String, FingerprintPart> rosters,
            List<Event> history,
            @Nullable List<Integer> historyNumbers,
            boolean current,
            boolean obliged,
            OldPermissions.@Nullable Stored old) {
        Stored with(OldPermissions.Stored found) {
            return new Stored(state, chunks, results, work, rosters, history, historyNumbers, current, obliged, found);
        }
    }

    /** A new job, as an entry of this format makes it. */
    JobLedger(JobState initial, int version) {
        this(new Stored(
                initial,
                Map.of(),
                Map.of(),
                null,
                Map.of(),
                List.of(),
                null,
                version >= Entry.GUARDED,
                version >= Entry.OBLIGED,
                null));
        addBlanks(0);
    }

    JobLedger(Stored stored) {
        JobState state = stored.state();
        current = stored.current();
        temporary = state.temporary();
        restored = state.restored();
        trails = state.trails();
        old = stored.obliged()
                ? null
                : new OldPermissions(Objects.requireNonNullElse(stored.old(), OldPermissions.Stored.NONE));
        definition = new JobDefinition(state);
        listings = new Listings(state);
        runs = new RunQueue(state);
        tasks = new JobTasks(stored);
        shards = new Verdicts(stored);
        custody = new JobCustody(state, definition, shards);
        advice = new KeepAdvice(state, shards);
        define(job());
    }

    JobState state() {
        return new JobState(
                definition.context,
                definition.revision(),
                definition.archiveReads,
                definition.readings,
                definition.edits,
                shards.all(),
                listings.archiveFiles,
                listings.comparedAt,
                listings.unlisted,
                listings.doubt,
                listings.doubts,
                listings.unread,
                listings.rowsCompared,
                advice.misplacedValues,
                listings.strays,
                new TreeMap<>(runs.waiting),
                runs.auditedRun,
                runs.finishedRun,
                runs.notedRun,
                runs.note,
                runs.faults,
                new TreeMap<>(tasks.counters),
                restored,
                advice.lostVerdicts,
                temporary,
                trails,
                custody.owed,
                definition.pins,
                custody.audits,
                custody.auditedAt);
    }

    Stored stored() {
        return stored(current);
    }

    private Stored stored(boolean migrated) {
        TaskLog.StoredWork work = tasks.work.stored();
        return new Stored(
                state(),
                work.chunks(),
                work.results(),
                work.commands(),
                new HashMap<>(tasks.rosters),
                shards.history.all(),
                shards.history.storedNumbers(),
                migrated,
                isObliged(),
                old == null ? null : old.stored());
    }

    String id() {
        return definition.context.id();
    }

    Job job() {
        return definition.context.job();
    }

    String revision() {
        return definition.revision();
    }

    Custody owed() {
        return custody.owed;
    }

    /** Only for a job that has not been converted. */
    OldPermissions old() {
        return requireNonNull(old);
    }

    boolean isTemporary() {
        return temporary;
    }

    boolean isObliged() {
        return old == null;
    }

    /** This job in format 3: itself, or else a copy. */
    JobLedger migrated() {
        if (current) {
            return this;
        }
        JobLedger copy = new JobLedger(stored(true));
        History history = shards.history;
        Set<Integer> released = history.all().stream()
                .filter(event -> event.what().equals(Ledger.RELEASED))
                .map(Event::shard)
                .collect(Collectors.toSet());
        copy.shards.replaceAll((shard, _) -> {
            ShardState state = Migration.withVerified(shards.get(shard), history.of(shard));
            copy.shards.history.trim(shard);
            return released.contains(shard) ? state : Migration.imported(state);
        });
        // Earlier formats did not record a check.
        if (copy.shards.wasAnyVerified()) {
            copy.old().check();
        }
        copy.runs.auditedRun = runs.lastRun();
        copy.restored = history.all().stream()
                .anyMatch(event -> event.cause() != null && event.cause().startsWith(RECOVERED));
        copy.define(job());
        return copy;
    }

    /** This job in format 6: itself, or else a copy. */
    JobLedger converted() {
        if (isObliged()) {
            return this;
        }
        JobLedger copy = new JobLedger(migrated().stored());
        copy.custody.owed = new OldJob(
                        copy.definition.context, copy.shards.all(), copy.old(), copy.restored && !temporary)
                .custody();
        copy.old = null;
        return copy;
    }

    /** Above every generation and run that the job has had. */
    long nextNumber() {
        long generation =
                shards.all().stream().mapToLong(ShardState::generation).max().orElse(0);
        return 1 + Math.max(runs.lastRun(), generation);
    }

    long submit(Job job, Run run, List<Placing.Move> moves, int version) {
        Job before = job();
        if (!job.equals(before)) {
            edit(job, moves, run.stamp(), version);
        }
        long number = enqueue(job, run, version);
        addBlanks(before.shardCount());
        return number;
    }

    /** Replays an import of format 1 or 2. Those did not check its shards. */
    void adopt(Map<Integer, Release> releases) {
        shards.replaceAll((shard, state) ->
                releases.containsKey(shard) ? state.withReleases(List.of(releases.get(shard))) : state);
    }

    void restore(Restoration restoration, Command.Stamp stamp, int version) {
        Job job = restoration.job();
        definition.context = definition.context.stolenIf(restoration.keyStolen());
        distrust(Restoration.CAUSE, stamp);
        replaying(OldPermissions::forgetAccounted);
        relocate(job);
        definition.readings += Placing.of(job).equals(Placing.of(job())) ? 0 : 1;
        define(job);
        restoration.releases().forEach((shard, all) -> restore(shard, all, stamp, version));
        define(job);
    }

    /** A job that gives way to a bundle's leaves it what it owes, and its history. */
    void inherit(JobLedger replaced, int version) {
        JobState state = replaced.state();
        boolean otherHashKey = !state.context().hashKey().equals(definition.context.hashKey());
        replaying(own -> own.inherit(replaced.old(), version >= Entry.WITNESSED && otherHashKey));
        custody.inherit(state);
        endFormerRuns(Restoration.CAUSE + "; verify again", version);
        if (version >= Entry.UNMIXED) {
            shards.history.inherit(replaced.shards.history);
        }
        definition.pins = PinRule.kept(state.pins(), state.job(), job());
    }

    /** See {@link JobCustody#unite}. */
    List<Integer> unite(Custody given, Command.Stamp stamp, int version) {
        List<Integer> forked = custody.unite(given, stamp, version);
        unbindRetired(stamp);
        return forked;
    }

    void recover(Command.Recover command) {
        distrust(RECOVERED + command.cause(), command.stamp());
        replaying(OldPermissions::forgetAccounted);
    }

    void revoke(Command.Revoke command, boolean wasWorker, int version) {
        runs.withdrawReleases(run -> run.stamp().by().equals(command.name()));
        if (wasWorker) {
            tasks.forgetResults();
            definition.readings++;
            distrust("the worker credential " + command.name() + " was revoked", command.stamp());
            if (version >= Entry.REAUDITED) {
                custody.distrustAudits("the worker credential " + command.name() + " was revoked since; audit again");
            }
        }
    }

    /** Voids every verdict. A lost finding may concern any archive file, so no scan of one counts any more. */
    void distrust(String cause, Command.Stamp stamp) {
        shards.raiseAll(cause, stamp);
        definition.archiveReads += current ? 1 : 0;
        define(job());
    }

    /** Records that the ledger may have lost a release. */
    void doubtHistory(int version) {
        restored = true;
        account(job().shards(), version);
        addBlanks(0);
    }

    void endRuns(String note) {
        if (!runs.waiting.isEmpty()) {
            runs.finish(runs.lastRun(), note, List.of());
        }
    }

    /** Tells whoever still waits on a run of the former job of this name why its verdicts are gone. */
    void endFormerRuns(String note, int version) {
        if (version >= Entry.CHECKPOINTED) {
            runs.noteFinished(note);
        }
    }

    /** Returns the shards whose passage through the gate is now recorded. */
    List<Integer> grant(List<CustodyCommand.Grant> grants, @Nullable Act waiver, Command.Stamp stamp) {
        List<Obligation> granted = new ArrayList<>();
        for (CustodyCommand.Grant grant : grants) {
            if (admit(grant, stamp)) {
                granted.add(grant.obligation());
                if (grant.reading() != null) {
                    shards.read(grant.obligation().shard(), grant.generation(), grant.reading());
                }
            }
        }
        custody.owe(granted, waiver);
        return granted.stream().map(Obligation::shard).toList();
    }

    void end(Act act) {
        custody.end(act);
        unbindRetired(new Command.Stamp(act.by(), act.at()));
    }

    Outcome apply(Command.OfJob any, int version) {
        tasks.countEntry();
        switch (any) {
            case Command.Audit command -> {
                return Outcome.numbered(enqueue(job(), command.run(), version));
            }
            case Command.OfCustody _ -> throw new IllegalArgumentException("custody spans jobs");
            case Command.Finish command -> {
                return finish(command);
            }
            case TaskCommand command -> tasks.apply(command, shards.size());
            case ListingCommand command -> {
                return notingVerified(record(command, version), version);
            }
            case VerdictCommand command -> {
                return notingVerified(judge(command, version), version);
            }
        }
        return Outcome.APPLIED;
    }

    /** A VERIFIED ends the alarm of an earlier audit that could not read the archive, and that must outlast the verdict. */
    private Outcome notingVerified(Outcome outcome, int version) {
        String listedAt = listings.comparedAt;
        if (version >= Entry.CHECKPOINTED
                && !custody.audits.isEmpty()
                && listedAt != null
                && listings.doubt == null
                && listings.unread == null) {
            trails = trails.verified(shards.verifiedAmong(job().shards()), listedAt);
        }
        return outcome;
    }

    private Outcome record(ListingCommand any, int version) {
        switch (any) {
            case ListingCommand.PinPlaces command -> {
                if (!command.revision().equals(revision())) {
                    return Outcome.STALE;
                }
                definition.pin(command.places());
            }
            case ListingCommand.Observe command -> {
                return observe(command, version);
            }
            case ListingCommand.Unlisted command -> listings.unlisted = command.cause();
            case ListingCommand.CountDeletable command -> trails = trails.counted(command.counts());
            case ListingCommand.Doubt command -> {
                listings.doubt = command.cause();
                listings.doubts += current ? 1 : 0;
            }
            case ListingCommand.Resolve command -> {
                if (command.doubts() != listings.doubts) {
                    return Outcome.UNMET;
                }
                listings.doubt = null;
            }
        }
        return Outcome.APPLIED;
    }

    private Outcome judge(VerdictCommand any, int version) {
        switch (any) {
            case VerdictCommand.Decide command -> {
                return decide(command, version);
            }
            case VerdictCommand.Confirm command -> {
                return confirm(command, version);
            }
            case VerdictCommand.Invalidate command ->
                command.shards().forEach(shard -> shards.raise(shard, command.cause(), command.stamp()));
            case VerdictCommand.Reread command -> shards.reread(command.shard(), command.rows(), command.borneOut());
            case VerdictCommand.ReadReleases command ->
                command.shards().forEach(read -> shards.read(read.shard(), read.generation(), read.reading()));
            case VerdictCommand.NoteTable command -> trails = trails.tableCompared(command);
            case VerdictCommand.NoteMisplaced command -> {
                return advice.noteMisplaced(command, version) ? Outcome.APPLIED : Outcome.UNMET;
            }
        }
        return Outcome.APPLIED;
    }

    private void edit(Job job, List<Placing.Move> moves, Command.Stamp stamp, int version) {
        Job before = job();
        if (current) {
            SortedMap<Integer, Release> releases = shards.lastReleases();
            releases.replaceAll((shard, release) -> Migration.withTerms(release, shard, job));
            Ledger.refuseIf(EditRule.refusal(before, job, releases, moves));
            IntFunction<List<Fill>> fills = shard -> version >= Entry.UNMIXED
                    ? EditRule.fills(before, requireNonNull(releases.get(shard)), owed().fills(shard))
                    : List.of();
            Ledger.refuseIf(version >= Entry.FENCED ? EditRule.readingRefusal(before, job, releases, fills) : null);
        }
        if (version >= Entry.UNMIXED) {
            custody.beforeEdit(job);
        }
        for (int shard = 0; shard < before.shardCount(); shard++) {
            if (version >= Entry.FENCED && old != null) {
                old.beforeEdit(shard, shards.get(shard), before, job);
            }
            if (InvalidationRule.byEdit(shards.get(shard), shard, before, job, moves)) {
                shards.raise(shard, "the job file, its map or its counts changed", stamp);
            }
        }
        if (current && InvalidationRule.movesRows(before, job, moves)) {
            definition.readings++;
            advice.noteMovedRows();
        }
        String from = Locations.topFolder(before.archivePath());
        String to = Locations.topFolder(job.archivePath());
        if (from.equals(to) && PinRule.moved(definition.pins, before, job).contains(FileRole.ARCHIVE)) {
            from += storeOf(before);
            to += storeOf(job);
        }
        if (version >= Entry.LINKED
                && from.equals(to)
                && !Home.of(job, null, null).holds(Home.of(before, null, null))) {
            from = before.archivePath();
            to = job.archivePath();
        }
        if (version >= Entry.CHECKPOINTED
                && !from.equals(to)
                && owed().open().stream().anyMatch(each -> !each.isBlank())) {
            shards.history.addMove(from, to, stamp);
        }
        relocate(job);
        definition.edits += version >= Entry.FENCED ? 1 : 0;
        // A verdict may outlast the edit, so what stops it must too, until a listing says otherwise.
        listings.unread = version >= Entry.FENCED && job.live() ? listings.unread : null;
        // Whoever asked for a release under the old job file has not seen the new one.
        runs.withdrawReleases(_ -> true);
    }

    /** What the job file says of its archive's store. */
    private static String storeOf(Job job) {
        SideSettings settings = job.archiveSettings();
        return (settings.profile() == null ? "" : " with the profile " + settings.profile())
                + (settings.at().isEmpty() ? "" : " at " + String.join(" or ", settings.at()));
    }

    /** Drops the pins that the next job outdates, and has each side that it moves to another place read again. */
    private void relocate(Job next) {
        // Scans may still be on their way to the ledger, so they get other ids and are not merely dropped.
        Set<Integer> moved = PinRule.moved(definition.pins, job(), next);
        boolean source = moved.stream()
                .anyMatch(
                        owner -> owner != FileRole.ARCHIVE && !shards.get(owner).sourceIsReleased());
        definition.archiveReads += moved.contains(FileRole.ARCHIVE) ? 1 : 0;
        definition.readings += source ? 1 : 0;
        definition.pins = PinRule.kept(definition.pins, job(), next);
    }

    private void restore(int shard, List<Release> all, Command.Stamp stamp, int version) {
        ShardState state = shards.get(shard);
        List<Release> added = all.stream()
                .filter(release -> ReleaseOrder.twin(release, state.releases()) == null)
                .toList();
        boolean outdated = version >= Entry.FENCED ? added.contains(all.getLast()) : !all.equals(state.releases());
        List<Release> releases = new ArrayList<>(all);
        if (outdated && old != null) {
            old.released(shard);
            if (version >= Entry.WITNESSED) {
                releases.add(old.withLaterRows(shard, releases.removeLast()));
            }
        }
        // An audit lists no source, and takes it for released until a listing shows otherwise.
        shards.set(
                shard,
                outdated
                        ? state.withReleases(releases)
                                .withListing(all.getLast().source().files(), null, null)
                        : state.withReleases(releases));
        if (version >= Entry.FENCED) {
            added.forEach(release -> shards.history.addRestored(shard, release, stamp));
        }
    }

    private Outcome finish(Command.Finish command) {
        if (command.generations() != null && command.generations() != Command.Finish.generationsOf(shards.all())) {
            return Outcome.UNMET;
        }
        runs.finish(command.run(), command.note(), command.faults());
        if (current && runs.startsAudit()) {
            definition.archiveReads++;
            define(job());
        }
        return Outcome.APPLIED;
    }

    private Outcome observe(ListingCommand.Observe command, int version) {
        if (!command.revision().equals(revision())) {
            return Outcome.STALE;
        }
        if (version >= Entry.FENCED) {
            trails = trails.observed(command, job(), shards.all());
        }
        listings.observe(command, job(), shards, version);
        if (command.sources() != null) {
            tasks.dropFingerprints(Objects.requireNonNullElse(command.emptied(), Set.of()), shards);
            custody.settleBlanks(Objects.requireNonNullElse(command.shards(), job().shards()));
        }
        return Outcome.APPLIED;
    }

    private Outcome decide(VerdictCommand.Decide command, int version) {
        List<ShardState> before = shards.all();
        List<Integer> decided = new ArrayList<>();
        for (Decision decision : command.decisions()) {
            if (listings.admits(decision, shards.get(decision.shard()))) {
                shards.decide(decision, job(), owed().of(decision.shard()), command.stamp(), version);
                decided.add(decision.shard());
            }
        }
        if (version >= Entry.FENCED) {
            trails = trails.decided(decided, before, shards.all());
        }
        if (version >= Entry.WITNESSED) {
            replaying(own -> own.witness(shards.verifiedAmong(decided)));
        }
        afterVerdicts(decided, true, version);
        return Outcome.of(decided, command.decisions().size());
    }

    private Outcome confirm(VerdictCommand.Confirm command, int version) {
        int reader = Objects.requireNonNullElse(command.reader(), Migration.FIRST_UNNAMED_READER);
        List<Integer> confirmed = new ArrayList<>();
        command.generations().forEach((shard, generation) -> {
            if (shards.confirm(shard, generation, reader, command.objection(), job())) {
                confirmed.add(shard);
            }
        });
        afterVerdicts(confirmed, false, version);
        return Outcome.of(confirmed, command.generations().size());
    }

    private void afterVerdicts(List<Integer> decided, boolean anew, int version) {
        // In format 1, a released shard could be VERIFIED without its released rows.
        if (version > 1 || !anew) {
            replaying(own ->
                    shards.verifiedAmong(decided).forEach(shard -> own.verified(shard, shards.get(shard), anew)));
        }
        account(decided, version);
        custody.settleBlanks(decided);
        custody.completeTerms();
    }

    private void account(List<Integer> candidates, int version) {
        if (restored && version >= Entry.FENCED) {
            replaying(own -> own.account(shards.verifiedAmong(candidates)));
        }
    }

    /** Keeps the records of an earlier format up to date, for as long as the job has them. */
    private void replaying(Consumer<OldPermissions> change) {
        if (old != null) {
            change.accept(old);
        }
    }

    private void addBlanks(int first) {
        if (isObliged() && restored && !temporary) {
            custody.addBlanks(first);
        }
    }

    private boolean admit(CustodyCommand.Grant grant, Command.Stamp stamp) {
        Obligation obligation = grant.obligation();
        int shard = obligation.shard();
        ShardState state = shards.get(shard);
        if (temporary
                || state.generation() != grant.generation()
                || !listings.permit(shard, state)
                || !Objects.equals(state.statement(), obligation.certificate())) {
            return false;
        }
        boolean repeat = state.receipt() != null && grant.replaces() == null;
        return obligation.kind() != Obligation.Kind.RELEASE
                || repeat
                || release(shard, requireNonNull(grant.receipt()), grant.replaces(), stamp, Entry.OBLIGED);
    }

    /** Returns whether the release, or its new receipt, has been recorded. */
    boolean release(int shard, String receipt, @Nullable String replaces, Command.Stamp stamp, int version) {
        ShardState state = shards.get(shard);
        if (state.statement() == null
                || !Objects.equals(state.receipt(), replaces)
                || (current && (temporary || !listings.permit(shard, state)))) {
            return false;
        }
        if (replaces != null) {
            shards.replaceReceipt(shard, receipt, stamp);
        } else {
            shards.release(shard, receipt, current ? termsOf(state) : null, stamp, version);
            replaying(own -> own.released(shard));
        }
        return true;
    }

    Terms termsOf(ShardState verified) {
        JobContext context = definition.context;
        return verified.terms(requireNonNull(verified.standing()).source(), context.job(), context.slots())
                .withFormerMeanings(context.formerMeanings());
    }

    /** A retired release no longer fixes how the job hashes rows. */
    private void unbindRetired(Command.Stamp stamp) {
        JobContext before = definition.context;
        if (custody.shelveRetired(stamp)) {
            define(job());
            voidIfHashedOtherwise(before, "rows are no longer hashed as they were for a retired release", stamp);
        }
    }

    private long enqueue(Job job, Run run, int version) {
        long number = runs.add(run);
        definition.archiveReads += (current ? runs.startsAudit() : run.afresh()) ? 1 : 0;
        define(job);
        if (version >= Entry.FENCED) {
            findFormerOrders(run.stamp());
        }
        return number;
    }

    /** Gives their terms to the releases of 0.3.0 whose columns were reordered afterwards. */
    private void findFormerOrders(Command.Stamp stamp) {
        JobContext before = definition.context;
        for (Job then : FormerOrders.of(before.job(), shards.all())) {
            shards.replaceAll((shard, state) -> Migration.withTerms(state, shard, then));
            define(before.job());
        }
        voidIfHashedOtherwise(before, "rows are now hashed as they were for an earlier release", stamp);
    }

    /** A verdict's digest would be released under terms that did not make it. */
    private void voidIfHashedOtherwise(JobContext before, String cause, Command.Stamp stamp) {
        if (!definition.context.equals(before)) {
            shards.raiseAll(cause, stamp);
        }
    }

    private void define(Job job) {
        shards.growTo(job.shardCount());
        if (current) {
            shards.replaceAll((shard, state) -> Migration.withReader(Migration.withTerms(state, shard, job)));
        }
        SortedMap<Integer, Release> releases = shards.lastReleases();
        // An audit's copy has to hash as the job does whose obligations it tests.
        boolean given = isObliged() && temporary && releases.isEmpty();
        definition.define(job, given ? definition.terms() : EditRule.hashing(job, releases.values()));
        custody.completeTerms();
    }
}
