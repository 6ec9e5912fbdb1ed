package shardproof.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Fleet;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Sha256;
import shardproof.control.custody.audit.AuditName;
import shardproof.control.custody.audit.AuditResult;
import shardproof.control.custody.proof.KnownDamage;
import shardproof.control.custody.release.Statements;
import shardproof.control.service.JobHistory;
import shardproof.control.service.ShardViews;
import shardproof.control.tasks.UncheckedReads;
import shardproof.job.Job;
import shardproof.job.TopFolders;
import shardproof.ledger.JobState;
import shardproof.ledger.KeptResult;
import shardproof.ledger.Ledger;
import shardproof.reconcile.OffenderList;
import shardproof.rules.Bindings;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.rules.Trail;
import shardproof.rules.custody.Custody;
import shardproof.store.Latency;
import shardproof.task.Chunk;
import shardproof.task.ScanResult;
import shardproof.workstore.EvidenceStore;

/** Answers the requests that only read, each within a bound. The caller has made sure that the ledger is current. */
record Views(Ledger ledger, EvidenceStore evidence, Live live) {
    private static final int MAX_WORKERS_NAMED = 20;

    /** What the leader knows besides the ledger. */
    record Live(
            Map<String, JobStatus.Progress> progress,
            List<Reply.WorkerStatus> workers,
            List<String> waits,
            List<Latency> stores,
            Fleet fleet) {
        static final Live NOTHING = new Live(Map.of(), List.of(), List.of(), List.of(), Fleet.QUIET);
    }

    <R> R read(Request.Read<R> any) {
        Object reply = switch (any) {
            case Request.Status request -> status(request).withAdvice();
            case Request.Documents request -> documents(request);
            case Request.AuditRecord request -> auditRecord(request.name());
            case Request.History request -> new JobHistory(ledger, evidence).page(request);
            case Request.ManifestNode request -> node(request.sha256());
            case Request.KeptJob request -> kept(require(ledger, request.name()));
            case Request.Checkpoints request -> ledger.compare(request.seen(), request.elsewhere());
            case Request.Folders _ -> folders();
            case Request.Overview _ ->
                new Reply.Deployment(
                        Statements.deployment(ledger).id(),
                        Statements.signingKey(ledger).publicKeyPem(),
                        jobNames(ledger),
                        live.workers(),
                        jobsWithAlarms(),
                        live.waits(),
                        live.stores(),
                        live.fleet());
        };
        return any.replyType().cast(reply);
    }

    /** The operators' jobs, without the copies that serve audits. */
    static List<String> jobNames(Ledger ledger) {
        return ledger.states().stream()
                .filter(state -> !state.temporary())
                .map(state -> state.job().name())
                .toList();
    }

    /** One of the operators' jobs. */
    static JobState require(Ledger ledger, String job) {
        JobState state = ledger.state(job);
        if (state.temporary()) {
            throw new BadInputException(job + " only serves an audit");
        }
        return state;
    }

    static void requireShards(Job job, List<Integer> shards) {
        BitSet seen = new BitSet();
        for (int shard : shards) {
            if (shard < 0 || shard >= job.shardCount()) {
                throw new BadInputException("the job has no shard " + shard);
            }
            if (seen.get(shard)) {
                throw new BadInputException("the request names shard " + shard + " twice");
            }
            seen.set(shard);
        }
    }

    private static Reply.Kept kept(JobState state) {
        return new Reply.Kept(state.job(), !state.custody().shards().isEmpty());
    }

    private TopFolders folders() {
        List<String> jobs = jobNames(ledger);
        return jobs.size() == 1 ? TopFolders.of(ledger.state(jobs.getFirst()).job()) : TopFolders.NONE;
    }

    private AuditResult resultOf(AuditName audit) {
        return new AuditResult(audit, ledger.states(), name -> Optional.ofNullable(nodeIfKept(name)));
    }

    private JobStatus status(Request.Status request) {
        AuditName audit = AuditName.parse(ledger, request.name());
        if (audit != null) {
            var result = resultOf(audit);
            JobState runner = result.runner();
            List<Integer> frame = List.of().equals(request.shards()) ? List.of() : List.of(0);
            return result.status(
                    recorded(new Request.Status(runner.job().name(), null, frame, false), runner), request.shards());
        }
        JobState state = request.job() == null ? ledger.state(request.name()) : ledger.find(request.name());
        JobStatus status = ShardViews.ofJob(recorded(request, state));
        if (state != null && state.job().ignoresUnmapped() && !status.shards().isEmpty()) {
            status = status.withUnmappedRows(unmappedRows(state.job()));
        }
        return state == null
                ? status
                : new CustodyView(state, ledger.custodies(), new KnownDamage(ledger.states()))
                        .addTo(status, request.offenders() ? this::nodeIfReadable : _ -> Optional.empty());
    }

    /** A status comes from the ledger, so an outage of the work store costs it only details. */
    private Optional<byte[]> nodeIfReadable(String sha256) {
        try {
            return evidence.find(sha256);
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private List<String> jobsWithAlarms() {
        List<Custody> custodies = ledger.custodies();
        var damage = new KnownDamage(ledger.states());
        return ledger.states().stream()
                .filter(state -> !state.temporary() && new CustodyView(state, custodies, damage).hasAlarm())
                .map(state -> state.job().name())
                .toList();
    }

    /** A chunk has two scans for a while, as during an audit. */
    private long unmappedRows(Job job) {
        Map<Chunk, Long> byChunk = new HashMap<>();
        for (KeptResult kept : ledger.results(job.name()).values()) {
            if (kept.result() instanceof ScanResult.Scanned scan
                    && scan.unmappedRows() != null
                    && scan.unmappedRows().map().equals(job.mapSha256())) {
                byChunk.put(scan.chunk(), scan.unmappedRows().rows());
            }
        }
        return ledger.chunks(job.name()).stream()
                .mapToLong(chunk -> byChunk.getOrDefault(chunk, 0L))
                .sum();
    }

    /** The verdicts as the ledger has them. */
    private JobStatus recorded(Request.Status request, @Nullable JobState state) {
        Job job = request.job() != null
                ? request.job()
                : Objects.requireNonNull(state).job();
        List<Integer> shards = request.shards() != null ? request.shards() : job.shards();
        requireShards(job, shards);
        if (state == null) {
            List<ShardStatus> pending = shards.stream()
                    .map(shard -> ShardViews.of(shard, ShardState.initial(0), Trail.NONE, null))
                    .toList();
            return new JobStatus(
                    job.name(),
                    pending,
                    null,
                    0,
                    0,
                    null,
                    null,
                    null,
                    null,
                    null,
                    List.of(),
                    List.of(),
                    0,
                    Map.of(),
                    null,
                    null,
                    null,
                    null,
                    null);
        }
        JobState runner = runnerOf(state);
        boolean sameJob = job.equals(state.job());
        int[] sizes = listSizes(state, shards);
        var limit =
                new ShardViews.Limit(maxOffenders(request, sizes), OffenderList.MAX_BYTES / Math.max(1, sizes.length));
        return new JobStatus(
                job.name(),
                shards.stream()
                        .map(shard -> sameJob || Bindings.agree(job, state.job(), shard)
                                ? ShardViews.of(shard, state, request.offenders() ? limit : null)
                                : ShardViews.ofOtherJob(
                                        shard,
                                        shard < state.shards().size() ? state.shard(shard) : ShardState.initial(0),
                                        state.trails().of(shard)))
                        .toList(),
                state.comparedAt(),
                state.finishedRun(),
                state.notedRun(),
                runner == null ? null : live.progress().get(runner.job().name()),
                state.note(),
                state.doubt(),
                state.restored() ? true : null,
                warnings(state, runner),
                shards.isEmpty() ? List.of() : state.faults(),
                shards.isEmpty() ? List.of() : state.strays().paths(),
                state.strays().count(),
                UncheckedReads.shown(state.counters()),
                null,
                null,
                null,
                null,
                null);
    }

    /** How many keys each shard that has a list names, the fewest first. */
    private static int[] listSizes(JobState state, List<Integer> shards) {
        return shards.stream()
                .filter(shard -> shard < state.shards().size())
                .map(shard -> state.shard(shard).decision())
                .filter(Objects::nonNull)
                .map(Decision::offences)
                .filter(Objects::nonNull)
                .mapToInt(offences -> offences.listed().size())
                .sorted()
                .toArray();
    }

    /** The most keys that each shard may list, so that together they stay within the bound. Short lists stay whole. */
    private static int maxOffenders(Request.Status request, int[] sizes) {
        int asked = Math.max(0, Objects.requireNonNullElse(request.maxOffenders(), Job.MAX_OFFENDER_CAP));
        int room = Request.Status.MAX_OFFENDERS;
        for (int index = 0; index < sizes.length; index++) {
            int share = room / (sizes.length - index);
            if (sizes[index] > share) {
                return Math.min(asked, share);
            }
            room -= sizes[index];
        }
        return asked;
    }

    /** The job itself if it has a run, or else a copy of it that is auditing another archive. */
    private @Nullable JobState runnerOf(JobState state) {
        if (!state.runs().isEmpty()) {
            return state;
        }
        return live.progress().keySet().stream()
                .flatMap(name -> Stream.ofNullable(ledger.find(name)))
                .filter(copy ->
                        copy.temporary() && !state.temporary() && !copy.runs().isEmpty())
                .filter(copy -> copy.context().hashKey().equals(state.context().hashKey()))
                .findFirst()
                .orElse(null);
    }

    private @Nullable List<String> warnings(JobState state, @Nullable JobState runner) {
        List<String> warnings = new ArrayList<>(runner == null ? List.of() : live.waits());
        if (runner != null && runner.temporary() && !state.temporary()) {
            warnings.add("This run is an audit of " + runner.job().archivePath() + ", and changes no verdict.");
        }
        if (state.unlisted() != null) {
            warnings.add("The last listing failed, so these verdicts may be out of date: " + state.unlisted());
        }
        Map<String, String> notices = new TreeMap<>();
        live.workers()
                .forEach(worker -> notices.putAll(Objects.requireNonNullElse(worker.throttledByBucket(), Map.of())));
        notices.keySet().removeIf(bucket -> servesOnlyOthers(bucket, state));
        warnings.addAll(notices.values());
        live.stores().stream()
                .filter(latency -> !notices.containsKey(latency.store()))
                .forEach(latency -> StoreLatencies.warning(latency)
                        .filter(_ -> !servesOnlyOthers(latency.store(), state))
                        .ifPresent(warnings::add));
        List<Reply.WorkerStatus> setAside = live.workers().stream()
                .filter(worker -> worker.setAside() != null)
                .toList();
        setAside.stream()
                .limit(MAX_WORKERS_NAMED)
                .forEach(worker -> warnings.add("The worker " + worker.name() + " is set aside: " + worker.setAside()));
        if (setAside.size() > MAX_WORKERS_NAMED) {
            warnings.add(setAside.size() - MAX_WORKERS_NAMED + " more workers are set aside.");
        }
        if (runner != null) {
            warnings.addAll(naming(
                    "Silent workers, whose tasks have gone to others: ",
                    live.fleet().silent()));
            warnings.addAll(naming("Slow workers: ", live.fleet().slow()));
        }
        return warnings.isEmpty() ? null : warnings;
    }

    private static List<String> naming(String lead, List<String> workers) {
        int more = workers.size() - MAX_WORKERS_NAMED;
        String named = String.join(", ", Iterables.limit(workers, MAX_WORKERS_NAMED));
        return workers.isEmpty() ? List.of() : List.of(lead + named + (more > 0 ? " and " + more + " more." : "."));
    }

    /** A bucket that no job names, such as a former archive's, may hold up any job. */
    private boolean servesOnlyOthers(String bucket, JobState state) {
        Predicate<JobState> reads =
                job -> TopFolders.of(job.job()).paths().stream().anyMatch(path -> path.startsWith(bucket));
        return !evidence.liesIn(bucket)
                && !reads.test(state)
                && ledger.states().stream().anyMatch(reads);
    }

    private Reply.Signed documents(Request.Documents request) {
        JobState job = require(ledger, request.name());
        requireShards(job.job(), List.of(request.shard()));
        ShardState state = job.shard(request.shard());
        List<Release> releases = state.releases();
        if (request.release() == null
                && (request.current()
                        || releases.isEmpty()
                        || (state.statement() != null && !state.sourceIsReleased()))) {
            String certificate = state.statement();
            return certificate != null && job.custody().passedGate(request.shard(), certificate)
                    ? Statements.sign(Statements.signingKey(ledger), certificate, state.receipt())
                    : new Reply.Signed(null, null);
        }
        int number = Objects.requireNonNullElse(request.release(), releases.size());
        if (number < 1 || number > releases.size()) {
            throw new BadInputException("shard " + request.shard() + " has no release " + number);
        }
        Release release = releases.get(number - 1);
        Release.Origin origin = release.origin();
        if (origin == null) {
            return Statements.sign(Statements.signingKey(ledger), release.certificate(), release.receipt());
        }
        return !release.isSigned()
                ? new Reply.Signed(null, null)
                : new Reply.Signed(origin.certificate(), origin.receipt(), origin.publicKey());
    }

    private Reply.Content auditRecord(String name) {
        AuditName audit = AuditName.parse(ledger, name);
        if (audit == null) {
            throw new BadInputException(name + " is not the name of an audit");
        }
        String statement = resultOf(audit).statement();
        return new Reply.Content(Statements.signingKey(ledger).sign(statement).getBytes(UTF_8));
    }

    Reply.Content node(String sha256) {
        if (!Sha256.isHex(sha256)) {
            throw new BadInputException("a manifest node is named by 64 hexadecimal digits");
        }
        byte[] content = nodeIfKept(sha256);
        if (content == null) {
            throw new BadInputException(
                    Code.MANIFEST_LOST,
                    "the work store has lost or damaged the evidence " + sha256
                            + "; verify rebuilds it, unless it lists deleted files");
        }
        return new Reply.Content(content);
    }

    byte @Nullable [] nodeIfKept(String sha256) {
        try {
            return evidence.find(sha256).orElse(null);
        } catch (IOException e) {
            throw new UnavailableException(String.valueOf(e.getMessage()));
        }
    }
}
