package shardproof.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.api.Event;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.common.Sha256;
import shardproof.common.Spilled;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;
import shardproof.row.Column;
import shardproof.rules.Decision;
import shardproof.rules.EarlierRows;
import shardproof.rules.EditRule;
import shardproof.rules.InvalidationRule;
import shardproof.rules.Placing;
import shardproof.rules.Release;
import shardproof.rules.ReleaseRule;
import shardproof.rules.ShardState;
import shardproof.rules.Terms;
import shardproof.task.Chunk;
import shardproof.task.JobContext;

/**
 * One job's part of the {@link Ledger}: how each command changes it. The decisions are those of {@link
 * shardproof.rules}. Entries of formats 1 and 2 must give the very state that those formats' snapshots hold, so that
 * all replicas agree; {@link #migrated} then adds what format 3 keeps.
 */
final class JobLedger {
    /** Beyond this many, every extra key is to be kept. */
    private static final int MAX_MISPLACED_VALUES = 10_000;

    static final String RECOVERED = "the ledger was recovered: ";

    final Map<String, Chunk> chunks;
    final Map<String, KeptResult> results;
    final Map<String, FingerprintPart> rosters;
    final History history;
    private final List<ShardState> shards;
    private final RunQueue runs;
    private final Map<String, Long> counters;
    private final boolean temporary;
    private boolean current;
    private JobContext context;
    private String revision;
    private long archiveReads;
    private long readings;
    private @Nullable Digest archiveFiles;
    private @Nullable String comparedAt;
    private @Nullable String doubt;
    private long doubts;
    private @Nullable Refusal unread;
    private boolean rowsCompared;
    private Set<String> misplacedValues;
    private Strays strays;
    private boolean checked;
    private boolean restored;
    private @Nullable String lostVerdicts;

    /**
     * The form in which a snapshot holds a job. Format 1 has no {@code rosters}.
     *
     * @param current false until the job has been migrated to format 3
     */
    record Stored(
            JobState state,
            Map<String, Chunk> chunks,
            Map<String, KeptResult> results,
            @Nullable Map<String, FingerprintPart> rosters,
            List<Event> history,
            boolean current) {}

    JobLedger(JobState initial, boolean current) {
        this(new Stored(initial, Map.of(), Map.of(), Map.of(), List.of(), current));
    }

    JobLedger(Stored stored) {
        JobState state = stored.state();
        current = stored.current();
        chunks = new LinkedHashMap<>(stored.chunks());
        results = new LinkedHashMap<>(stored.results());
        rosters = new HashMap<>(Objects.requireNonNullElse(stored.rosters(), Map.of()));
        history = new History(stored.history());
        shards = new ArrayList<>(state.shards());
        runs = new RunQueue(state);
        counters = new TreeMap<>(state.counters());
        temporary = state.temporary();
        context = state.context();
        revision = state.revision();
        archiveReads = state.archiveReads();
        readings = state.readings();
        archiveFiles = state.archiveFiles();
        comparedAt = state.comparedAt();
        doubt = state.doubt();
        doubts = state.doubts();
        unread = state.unread();
        rowsCompared = state.rowsCompared();
        misplacedValues = state.misplacedValues();
        strays = state.strays();
        checked = state.checked();
        restored = state.restored();
        lostVerdicts = state.lostVerdicts();
        define(context.job());
    }

    JobState state() {
        return new JobState(
                context,
                revision,
                archiveReads,
                readings,
                List.copyOf(shards),
                archiveFiles,
                comparedAt,
                doubt,
                doubts,
                unread,
                rowsCompared,
                misplacedValues,
                strays,
                new TreeMap<>(runs.waiting),
                runs.auditedRun,
                runs.finishedRun,
                runs.notedRun,
                runs.note,
                runs.faults,
                new TreeMap<>(counters),
                checked,
                restored,
                lostVerdicts,
                temporary);
    }

    Stored stored() {
        return new Stored(
                state(),
                new LinkedHashMap<>(chunks),
                new LinkedHashMap<>(results),
                new HashMap<>(rosters),
                history.all(),
                current);
    }

    boolean isCurrent() {
        return current;
    }

    /** This job in format 3: itself, or else a copy. */
    JobLedger migrated() {
        if (current) {
            return this;
        }
        JobLedger copy = new JobLedger(stored());
        copy.current = true;
        copy.runs.auditedRun = runs.lastRun();
        Set<Integer> released = history.all().stream()
                .filter(event -> event.what().equals(Ledger.RELEASED))
                .map(Event::shard)
                .collect(Collectors.toSet());
        for (int shard = 0; shard < shards.size(); shard++) {
            ShardState state = Migration.withVerified(shards.get(shard), history.of(shard));
            copy.shards.set(shard, released.contains(shard) ? state : Migration.imported(state));
            copy.history.trim(shard);
            // Earlier formats did not record a check.
            copy.checked |= state.verified() != null;
        }
        copy.restored = history.all().stream()
                .anyMatch(event -> event.cause() != null && event.cause().startsWith(RECOVERED));
        copy.define(context.job());
        return copy;
    }

    /** Above every generation and run that the job has had. */
    long nextNumber() {
        return 1
                + Math.max(
                        runs.lastRun(),
                        shards.stream().mapToLong(ShardState::generation).max().orElse(0));
    }

    long submit(Job job, Run run, List<Placing.Move> moves) {
        Job before = context.job();
        if (!job.equals(before)) {
            if (current) {
                SortedMap<Integer, Release> releases = JobState.lastReleases(shards);
                releases.replaceAll((shard, release) -> Migration.withTerms(release, shard, job));
                Ledger.refuseIf(EditRule.refusal(before, job, releases, moves));
            }
            for (int shard = 0; shard < before.shardCount(); shard++) {
                if (InvalidationRule.byEdit(shards.get(shard), shard, before, job, moves)) {
                    raise(shard, "the job file, its map or its counts changed", run.stamp());
                }
            }
            if (current && InvalidationRule.movesRows(before, job, moves)) {
                readings++;
                lostVerdicts = verifiedShards() > 0 ? EarlierRows.RULE_CHANGED : lostVerdicts;
            }
            unread = null;
            // Whoever asked for a release under the old job file has not seen the new one.
            runs.withdrawReleases(_ -> true);
        }
        return enqueue(job, run);
    }

    /** Replays an import of format 1 or 2. Those did not check its shards. */
    void adopt(Map<Integer, Release> releases) {
        releases.forEach((shard, release) -> {
            if (shard >= 0 && shard < shards.size()) {
                shards.set(shard, shards.get(shard).withReleases(List.of(release), null));
            }
        });
    }

    /** Takes a bundle's releases, under the given job. The caller has checked that they fit together. */
    void restore(Job job, Map<Integer, List<Release>> releases, Command.Stamp stamp) {
        distrust("the job was restored from a bundle", stamp);
        readings += Placing.of(job).equals(Placing.of(context.job())) ? 0 : 1;
        define(job);
        releases.forEach((shard, restoredReleases) -> {
            ShardState state = shards.get(shard);
            List<Release> all = EditRule.merge(state.releases(), restoredReleases);
            if (!all.equals(state.releases())) {
                // An audit lists no source, and takes it for released until a listing shows otherwise.
                shards.set(
                        shard,
                        state.withReleases(all, null)
                                .withListing(all.getLast().source().files(), null, null));
            }
        });
        define(job);
    }

    void recover(Command.Recover command) {
        distrust(RECOVERED + command.cause(), command.stamp());
    }

    void revoke(Command.Revoke command, boolean wasWorker) {
        runs.withdrawReleases(run -> run.stamp().by().equals(command.name()));
        if (wasWorker) {
            results.clear();
            readings++;
            distrust("the worker credential " + command.name() + " was revoked", command.stamp());
        }
    }

    /** Voids every verdict. A lost finding may concern any archive file, so no scan of one counts any more. */
    void distrust(String cause, Command.Stamp stamp) {
        for (int shard = 0; shard < shards.size(); shard++) {
            raise(shard, cause, stamp);
        }
        archiveReads += current ? 1 : 0;
        define(context.job());
    }

    void markRestored(Command.Stamp stamp) {
        restored = true;
        voidLists(Decision::endangersArchiveRows, "the ledger was restored, and may lack a release", stamp);
    }

    /** How many shards have ever been VERIFIED. */
    long verifiedShards() {
        return shards.stream().filter(shard -> shard.verified() != null).count();
    }

    void noteForgottenJob() {
        lostVerdicts = "a job that had compared what may be the same table has been forgotten";
    }

    Job job() {
        return context.job();
    }

    void voidLists(Predicate<Decision> outdated, String cause, Command.Stamp stamp) {
        for (int shard = 0; shard < shards.size(); shard++) {
            ShardState state = shards.get(shard);
            if (state.standing() != null && outdated.test(requireNonNull(state.decision()))) {
                raise(shard, cause, stamp);
            }
        }
    }

    void voidAll(String cause, Command.Stamp stamp) {
        for (int shard = 0; shard < shards.size(); shard++) {
            raise(shard, cause, stamp);
        }
    }

    /** Returns the command's reply. */
    long apply(Command.OfJob any, int version) {
        counters.merge("ledgerEntries", 1L, Long::sum);
        switch (any) {
            case Command.Audit command -> {
                return enqueue(context.job(), command.run());
            }
            case Command.Finish command -> {
                runs.finish(command.run(), command.note(), command.faults());
                if (current && runs.startsAudit()) {
                    archiveReads++;
                    define(context.job());
                }
            }
            case Command.Plan command -> {
                command.removedChunks().forEach(chunks::remove);
                command.addedChunks().forEach(chunk -> chunks.put(chunk.span().id(), chunk));
            }
            case Command.RecordResults command -> {
                command.results().forEach(results::putIfAbsent);
                command.counts().forEach((name, count) -> counters.merge(name, count, Long::sum));
            }
            case Command.Forget command -> {
                command.tasks().forEach(results::remove);
                Set<String> lost = Set.copyOf(command.objects());
                results.values()
                        .removeIf(kept ->
                                !lost.isEmpty() && kept.result().objects().anyMatch(lost::contains));
            }
            case Command.Observe command -> observe(command);
            case Command.Invalidate command ->
                command.shards().forEach(shard -> raise(shard, command.cause(), command.stamp()));
            case Command.Decide command ->
                command.decisions().forEach(decision -> decide(decision, command.stamp(), version));
            case Command.Confirm command -> command.generations().forEach(this::confirm);
            case Command.Doubt command -> {
                doubt = command.cause();
                doubts += current ? 1 : 0;
            }
            case Command.Resolve command -> doubt = command.doubts() == doubts ? null : doubt;
            case Command.StoreFingerprints command -> storeFingerprints(command);
            case Command.NoteMisplaced command -> noteMisplaced(command);
            case Command.Pass _ -> checked = true;
            case Command.RecordRelease command -> {
                return command.shards().stream()
                        .mapToLong(shard -> release(shard, command.stamp()) ? 1 : 0)
                        .sum();
            }
        }
        return 0;
    }

    private long enqueue(Job job, Run run) {
        long number = runs.add(run);
        archiveReads += (current ? runs.startsAudit() : run.afresh()) ? 1 : 0;
        define(job);
        return number;
    }

    private void define(Job job) {
        while (shards.size() < job.shardCount()) {
            shards.add(ShardState.initial(current ? shards.getFirst().generation() : 0));
        }
        for (int shard = 0; current && shard < shards.size(); shard++) {
            shards.set(shard, Migration.withReader(Migration.withTerms(shards.get(shard), shard, job), job));
        }
        Terms hashing = EditRule.hashing(job, JobState.lastReleases(shards).values());
        context = new JobContext(context.id(), job, context.hashKey(), hashing.slots(), hashing.formerMeanings());
        revision = readings == 0
                ? Json.sha256(context.id(), job, archiveReads)
                : Json.sha256(context.id(), job, archiveReads, readings);
        // Workers keep a context by its revision, and an old backup can give the same job other hashing.
        if (context.formerMeanings() || !context.slots().equals(Column.names(job.columns()))) {
            revision = Json.sha256(revision, context.slots(), context.formerMeanings());
        }
    }

    private void observe(Command.Observe command) {
        if (!command.revision().equals(revision)) {
            return;
        }
        boolean live = context.job().live();
        boolean archiveChanged = !command.archive().equals(archiveFiles);
        List<Digest> ownFiles = command.live() == null ? null : command.live().files();
        for (int shard = 0; shard < context.job().shardCount(); shard++) {
            ShardState state = shards.get(shard);
            Digest source = at(command.sources(), shard, state.sourceFiles());

            String cause = switch (InvalidationRule.byListing(state, shard, source, archiveChanged, live, ownFiles)) {
                case NONE -> null;
                case SOURCE -> command.causes().getOrDefault(shard, "the source's files changed");
                case ARCHIVE ->
                    command.causes().getOrDefault(live ? shard : FileRole.ARCHIVE, "the archive's files changed");
            };
            if (cause != null) {
                raise(shard, cause, command.stamp());
            }
            Long dataFiles = at(command.dataFiles(), shard, state.dataFiles());
            shards.set(
                    shard, shards.get(shard).withListing(source, at(ownFiles, shard, state.archiveFiles()), dataFiles));
        }
        archiveFiles = command.archive();
        comparedAt = command.stamp().at();
        if (command.live() != null) {
            unread = command.live().unread();
            rowsCompared = ownFiles != null;
        }
        if (command.sources() != null) {
            strays = command.strays();
            Set<Integer> emptied = Objects.requireNonNullElse(command.emptied(), Set.of());
            rosters.values().removeIf(part -> emptied.contains(part.shard()) || !isListedOrReleased(part));
        }
    }

    private static <T> @Nullable T at(@Nullable List<T> byShard, int shard, @Nullable T otherwise) {
        return byShard == null ? otherwise : byShard.get(shard);
    }

    private void noteMisplaced(Command.NoteMisplaced command) {
        Set<String> all = Sets.union(misplacedValues, command.values());
        if (all.size() > MAX_MISPLACED_VALUES) {
            lostVerdicts = "many source rows have been reported as misplaced, and may have been purged";
        } else {
            misplacedValues = ImmutableSortedSet.copyOf(all);
        }
        voidLists(Decision::listsExtraKeys, "a source row was found in another shard's folder", command.stamp());
    }

    boolean hasMisplaced() {
        return !misplacedValues.isEmpty();
    }

    private void storeFingerprints(Command.StoreFingerprints command) {
        Objects.checkIndex(command.shard(), shards.size());
        rosters.computeIfAbsent(
                command.id(),
                _ -> new FingerprintPart(
                        command.shard(), command.files(), Sha256.hex(command.part()), Spilled.of(command.part())));
    }

    private boolean isListedOrReleased(FingerprintPart part) {
        ShardState state = shards.get(part.shard());
        Release release = state.release();
        return part.files().equals(state.sourceFiles())
                || (release != null && part.files().equals(release.source().files()));
    }

    private void raise(int shard, String cause, Command.Stamp stamp) {
        ShardState state = shards.get(shard);
        if (state.standing() != null) {
            log(shard, Verdict.VOID.name(), cause, stamp);
        }
        shards.set(shard, state.raise(cause));
    }

    private void decide(Decision decision, Command.Stamp stamp, int version) {
        int shard = decision.shard();
        boolean stopped = unread != null && !(rowsCompared && shards.get(shard).sourceIsReleased());
        if (!shards.get(shard).accepts(decision) || (stopped && decision.basis() != null)) {
            return;
        }
        ShardState state = Migration.withReader(shards.get(shard).withDecision(decision), context.job());
        // In format 1, a released shard could be VERIFIED without its released rows.
        if (decision.verdict() == Verdict.VERIFIED && version > 1) {
            Decision.Basis basis = requireNonNull(decision.basis());
            state = holdingReleasedRows(state, basis);
            state = current
                    ? state.withVerified(basis.manifest(), basis.source().rows())
                    : state;
        }
        shards.set(shard, state);
        log(shard, decision.verdict().name(), decision.reason(), stamp);
    }

    private void confirm(int shard, long generation) {
        ShardState state = shards.get(shard);
        if (state.generation() == generation && state.verdict() == Verdict.VERIFIED) {
            shards.set(shard, holdingReleasedRows(state.confirmed(), requireNonNull(state.standing())));
        }
    }

    /** A VERIFIED has found all released rows in the shard, so today's placing can stand in for an unknown one. */
    private ShardState holdingReleasedRows(ShardState state, Decision.Basis basis) {
        Release last = state.release();
        if (last == null) {
            return state;
        }
        List<Release> releases = new ArrayList<>(state.releases());
        if (last.terms() != null && last.placing() == null) {
            releases.set(releases.size() - 1, last.withTerms(last.terms().withPlacing(Placing.of(context.job()))));
        }
        return state.withReleases(releases, new ShardState.Holding(basis.manifest(), basis.archiveNode()));
    }

    private boolean release(Command.Receipted request, Command.Stamp stamp) {
        ShardState state = shards.get(request.shard());
        String certificate = state.statement();
        if (certificate == null
                || request.generation() != state.generation()
                || state.receipt() != null
                || (current
                        && (temporary || ReleaseRule.ledgerRefusal(request.shard(), state, doubt, unread) != null))) {
            return false;
        }
        Decision.Basis basis = requireNonNull(state.standing());
        List<Release> releases = new ArrayList<>(current ? state.releases() : List.of());
        Terms terms = current
                ? state.terms(basis.source(), context.job(), context.slots())
                        .withFormerMeanings(context.formerMeanings())
                : null;
        releases.add(new Release(basis, certificate, request.receipt(), terms, null));
        shards.set(request.shard(), state.withReleases(releases, null));
        log(request.shard(), Ledger.RELEASED, null, stamp);
        return true;
    }

    private void log(int shard, String what, @Nullable String cause, Command.Stamp stamp) {
        history.add(shard, shards.get(shard), what, cause, stamp);
        if (current) {
            history.trim(shard);
        }
    }
}
