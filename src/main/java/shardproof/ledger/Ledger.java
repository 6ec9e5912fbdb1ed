package shardproof.ledger;

import com.google.common.collect.Sets;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import shardproof.api.Checkpoint;
import shardproof.api.Event;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.log.Machine;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.RevivedRemainders;
import shardproof.task.Chunk;
import tools.jackson.core.JacksonException;

/**
 * The deterministic state machine: jobs, finished tasks, verdicts, voids and releases. Only committed {@link Command}s
 * change it. Any thread may read it, and gets values that do not change.
 *
 * <p>A committed entry is replayed at every start, so none may stop the ledger. One that breaks a rule changes nothing
 * and is refused in its reply. One that breaks off may have been a void, so it voids every verdict.
 */
public final class Ledger implements Machine {
    /** What the history calls a release. */
    public static final String RELEASED = "RELEASED";

    public static final String AUDITED = "AUDITED";

    /** What readers see of the jobs that are still in an earlier format. */
    private final Map<String, JobLedger> converted = new HashMap<>();

    private LedgerState held = new LedgerState(LedgerSnapshot.EMPTY);
    private BiConsumer<String, Event> listener = (_, _) -> {};

    private record Header(int version) {}

    public static byte[] encode(Command command) {
        return Entry.of(command).encode();
    }

    /**
     * The number with which {@link #apply} replied.
     *
     * @throws BadInputException if it refused the command
     */
    public static long decodeReply(byte[] reply) {
        return Outcome.decode(reply).number();
    }

    /** Replies with an {@link Outcome}. */
    @Override
    public byte[] apply(byte[] bytes) {
        return Json.bytes(outcome(bytes));
    }

    private Outcome outcome(byte[] bytes) {
        Entry entry;
        try {
            entry = Json.parse(bytes, Entry.class);
        } catch (JacksonException e) {
            int version = Json.parse(bytes, Header.class).version();
            Entry.checkVersion(version);
            // An earlier version applied this entry, and the state would be wrong without it.
            if (version < Entry.GUARDED) {
                throw e;
            }
            return brokeOff(e, version, bytes);
        }
        Entry.checkVersion(entry.version());
        try {
            if (entry.command() instanceof Command.Part part) {
                byte[] whole = gather(part);
                return whole == null ? Outcome.APPLIED : outcome(whole);
            }
            return deliver(entry, bytes);
        } catch (BadInputException e) {
            return Outcome.refused(e.getMessage());
        } catch (RuntimeException e) {
            return brokeOff(e, entry.version(), bytes);
        } finally {
            tellListener();
        }
    }

    @Override
    public void snapshot(OutputStream out) {
        held.snapshot().write(out);
    }

    /** Takes no lock, so reads go on: the log applies nothing during this call. */
    @Override
    public Frozen freeze() {
        return held.snapshot()::write;
    }

    @Override
    public synchronized void restore(InputStream in) {
        converted.clear();
        // The heap may not hold two states at once.
        held = new LedgerState(LedgerSnapshot.EMPTY);
        held = new LedgerState(LedgerSnapshot.read(in));
    }

    @Override
    public byte[] recoveryEntry(String cause) {
        return encode(new Command.Recover(
                cause, new Command.Stamp("recovery", Instant.now().toString())));
    }

    /** The entry for a log that may have lost entries, though nothing shows that it has. */
    @Override
    public byte[] doubtEntry(String cause) {
        return encode(new Command.DoubtHistory(
                cause, new Command.Stamp("recovery", Instant.now().toString())));
    }

    /** Has the history's events told from now on, with their job's name. Those that were replayed before are not. */
    public synchronized void listen(BiConsumer<String, Event> next) {
        listener = next;
    }

    public synchronized @Nullable Deployment deployment() {
        return held.deployment;
    }

    public synchronized boolean isWorker(String credential) {
        return held.workers.contains(credential);
    }

    public synchronized Set<String> revoked() {
        return Set.copyOf(held.revoked);
    }

    /** Issues the current checkpoint, and says how those that a client has seen relate to it. */
    public synchronized Checkpoint.Compared compare(List<Checkpoint> seen, List<Checkpoint> elsewhere) {
        return held.lineage.compare(
                seen, elsewhere, Objects.requireNonNull(held.deployment), held.revoked, held.jobs.byName.keySet());
    }

    /** What a cluster's leader has to commit before it issues a checkpoint; null if that is done. */
    public synchronized @Nullable Command alignment() {
        Lineage lineage = held.lineage;
        return lineage.aligned()
                ? null
                : new Command.AlignTimeline(lineage.timeline().blocks());
    }

    public synchronized HashChain chain(String job) {
        return held.lineage.chain(job);
    }

    /** The other archive that a restore has named for the job, until a job file has said which of the two counts. */
    public synchronized @Nullable String rivalArchive(String job) {
        return held.lineage.rivals().get(job);
    }

    public synchronized List<String> jobNames() {
        return List.copyOf(held.jobs.byName.keySet());
    }

    /** Every job, at one moment. */
    public synchronized List<JobState> states() {
        return held.jobs.byName.keySet().stream().map(this::state).toList();
    }

    /** The names of the removed jobs whose scratch may still exist, by their ids. */
    public synchronized Map<String, String> unswept() {
        return new TreeMap<>(held.jobs.unswept);
    }

    /** What each lasting job owes, and then what the forgotten ones do. */
    public synchronized List<Custody> custodies() {
        Stream<Custody> kept = held.jobs.byName.keySet().stream()
                .map(this::view)
                .filter(job -> !job.isTemporary())
                .map(JobLedger::owed);
        return Stream.concat(kept, Stream.of(held.custody().left())).toList();
    }

    public synchronized @Nullable Act findAct(String id) {
        return custodies().stream()
                .flatMap(custody -> custody.acts().stream())
                .filter(act -> act.id().equals(id))
                .findFirst()
                .orElse(null);
    }

    /** Whether an act of this id has ever been recorded, even if {@link #findAct} no longer has it. */
    public boolean knowsAct(String id) {
        return custodies().stream().anyMatch(custody -> custody.actIds().contains(id));
    }

    /** The top folders of the archives in which forgotten jobs had erased rows. */
    public synchronized Set<String> erasedByForgottenJobs() {
        return held.custody().erased();
    }

    /** Those that the job keeps. */
    public OpenErasures openErasures(JobState job) {
        return OpenErasures.of(job.custody());
    }

    /** Of all jobs. */
    public synchronized Set<String> openErasureIds() {
        return held.openErasures().ids();
    }

    /** Whether any job keeps one. */
    public boolean hasOpenErasures() {
        return custodies().stream().anyMatch(custody -> !custody.erasures().isEmpty());
    }

    /** Read it before the facts on which a decision rests. */
    public synchronized Fence fence() {
        return held.custody().fence();
    }

    public synchronized EvidenceLists evidenceLists() {
        return held.jobs.evidenceLists;
    }

    /** Whether a job of this name has been removed, and none is kept now. */
    public synchronized boolean wasRemoved(String job) {
        return held.jobs.removed.contains(job) && !held.jobs.byName.containsKey(job);
    }

    public synchronized RemovedJobs removedJobs() {
        return new RemovedJobs(
                Sets.difference(held.jobs.removed, held.jobs.byName.keySet()),
                List.copyOf(held.jobs.forgotten),
                erasedByForgottenJobs());
    }

    /** Whether it knows that it may have lost a release. */
    public synchronized boolean isRestored() {
        return held.jobs.restored;
    }

    public synchronized boolean hasUnfinishedParts() {
        return held.deliveries.hasUnfinished();
    }

    /** The reply that a recent request has had, if it took effect. */
    public synchronized @Nullable Outcome answerTo(@Nullable String request) {
        return held.deliveries.answerTo(request);
    }

    public synchronized @Nullable JobState find(String job) {
        return held.jobs.byName.containsKey(job) ? state(job) : null;
    }

    /** Like most methods below, it throws a {@link BadInputException} if the job is not kept. */
    public synchronized JobState state(String job) {
        return view(job).state();
    }

    /** The other jobs whose verdicts and releases this one must respect. */
    public synchronized List<JobState> others(String job) {
        return held.jobs.byName.keySet().stream()
                .filter(name -> !name.equals(job))
                .map(this::state)
                .filter(other -> !other.temporary())
                .toList();
    }

    /**
     * Loads a job's chunks and results, which can take seconds. Until the caller drops what this returns, the next three
     * methods need not do so each time.
     */
    public FinishedWork loadWork(String job) {
        return work(job).load();
    }

    public List<Chunk> chunks(String job) {
        return work(job).read(work -> List.copyOf(work.chunks.values()));
    }

    public @Nullable KeptResult result(String job, String task) {
        return work(job)
                .read(work -> Optional.ofNullable(work.results.get(task)))
                .orElse(null);
    }

    public Map<String, KeptResult> results(String job) {
        return work(job).read(work -> new LinkedHashMap<>(work.results));
    }

    /** The size as JSON of a job's chunks and results, or 0 if they are so few that they stay on the heap. */
    public long packedWorkBytes(String job) {
        return work(job).jsonBytes();
    }

    /** A job that is not kept has none: one job's run reads those of others, which may be forgotten at any moment. */
    private synchronized TaskLog work(String job) {
        return held.jobs.byName.containsKey(job)
                ? held.jobs.get(job).tasks.work
                : new TaskLog(new TaskLog.StoredWork(Map.of(), Map.of(), null));
    }

    public synchronized @Nullable FingerprintPart fingerprintPart(String job, String id) {
        return held.jobs.get(job).tasks.rosters.get(id);
    }

    /** Empty if the job is not kept. */
    public synchronized List<Event> history(String job) {
        return held.jobs.byName.containsKey(job) ? view(job).shards.history.all() : List.of();
    }

    /** The events by numbers that never change, though older events give way. */
    public synchronized NavigableMap<Integer, Event> numberedHistory(String job) {
        return view(job).shards.history.numbered();
    }

    static void refuseIf(@Nullable String refusal) {
        if (refusal != null) {
            throw new BadInputException(refusal);
        }
    }

    private synchronized byte @Nullable [] gather(Command.Part part) {
        return held.deliveries.add(part);
    }

    private synchronized Outcome deliver(Entry entry, byte[] bytes) {
        converted.clear();
        try {
            return held.deliver(entry);
        } finally {
            held.linkEvents(entry.version(), bytes);
        }
    }

    private synchronized void tellListener() {
        held.jobs.byName.forEach(
                (name, job) -> job.shards.history.takeFresh().forEach(event -> listener.accept(name, event)));
    }

    private synchronized Outcome brokeOff(RuntimeException failure, int version, byte[] bytes) {
        // The exception's message could quote the entry, which may hold a key.
        String cause = "an entry of the ledger could not be applied";
        LoggerFactory.getLogger(Ledger.class)
                .error(
                        "Voiding every verdict, since {}: {}",
                        cause,
                        failure.getClass().getName());
        converted.clear();
        held.jobs.all().forEach(job -> job.distrust(cause, new Command.Stamp("ledger", Instant.EPOCH.toString())));
        held.linkEvents(version, bytes);
        tellListener();
        return Outcome.refused(cause);
    }

    private JobLedger view(String name) {
        JobLedger job = held.jobs.get(name);
        boolean mended = held.isMended() && job.isObliged();
        return mended && !held.precedesCheckpoints()
                ? job
                : converted.computeIfAbsent(name, _ -> {
                    JobLedger copy = job.isObliged() ? new JobLedger(job.stored()) : job.converted();
                    copy.custody.owed = RevivedRemainders.marked(
                            mended ? copy.owed() : new FormerHistory(held.jobs, copy).mended());
                    return copy;
                });
    }
}
