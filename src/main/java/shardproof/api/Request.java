package shardproof.api;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.lang.reflect.ParameterizedType;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.common.Refusal;
import shardproof.input.database.ScriptOptions;
import shardproof.job.Job;
import shardproof.job.Selection;
import shardproof.job.TopFolders;
import shardproof.store.Latency;
import shardproof.store.Place;
import shardproof.task.Chunk;
import shardproof.task.Report;
import shardproof.workstore.Ref;

/** Everything that can be asked of the service. Over HTTP each is a POST of the record as JSON. */
public sealed interface Request<R> {
    /** The class that the record gives for {@code R}, in the one interface that it implements. */
    @SuppressWarnings("unchecked") // It is R by that very declaration.
    default Class<R> replyType() {
        var declared = (ParameterizedType) getClass().getGenericInterfaces()[0];
        return (Class<R>) declared.getActualTypeArguments()[0];
    }

    /** The right that the request needs. */
    default Role role() {
        return Role.OPERATOR;
    }

    /** A request that changes nothing and shows no secret. */
    sealed interface Read<R> extends Request<R> {
        @Override
        default Role role() {
            return Role.READER;
        }
    }

    /**
     * A request with a name of its sender's choice, so that it counts once however often it is sent. Over HTTP the name is
     * a header, and the body is the request itself.
     */
    record Named<R>(String name, Request<R> request) implements Request<R> {
        /** Names a request whose repeat could otherwise undo what somebody else has done since, unless it has a name. */
        public static <R> Request<R> ifNeeded(Supplier<String> name, Request<R> request) {
            return switch (request) {
                case Verify _, Forget _, Withdraw _, Retire _, Erase _, Cancel _, Import _ ->
                    new Named<>(name.get(), request);
                default -> request;
            };
        }

        @Override
        public Class<R> replyType() {
            return request.replyType();
        }

        @Override
        public Role role() {
            return request.role();
        }
    }

    /**
     * Records the job and asks for a run. The run has ended once {@link JobStatus#finishedRun} reaches its number.
     *
     * @param map the shard map's canonical bytes, if the job has one
     * @param afresh read the whole archive again, even where its listing is unchanged
     * @param release release those of the shards that end VERIFIED, as a {@link Check} does
     * @param places by top folder, where the sender finds it; the sender abstains on any other
     * @param moved the job's archive is to be its own from now on, although the former one still has files
     */
    @SuppressWarnings("ArrayRecordComponent")
    @Route("/v1/verify")
    record Verify(
            Job job,
            byte @Nullable [] map,
            List<Integer> shards,
            boolean afresh,
            boolean release,
            @JsonInclude(NON_EMPTY) Map<String, Place> places,
            boolean moved)
            implements Request<Reply.Started> {
        public Verify {
            places = requireNonNullElse(places, Map.of());
        }

        public Verify(Job job, byte @Nullable [] map, List<Integer> shards, boolean afresh, boolean release) {
            this(job, map, shards, afresh, release, Map.of(), false);
        }

        public Verify withPlaces(Map<String, Place> own) {
            return new Verify(job, map, shards, afresh, release, own, moved);
        }

        public Verify withMoved(boolean said) {
            return new Verify(job, map, shards, afresh, release, places, said);
        }
    }

    /**
     * Asks for a run that reads the archive afresh, and compares it with the releases of the job of this name. That job
     * is not changed: {@code job} only says where the archive lies and, if that is elsewhere, how to read it.
     *
     * @param shards null for all that are released
     * @param detached record nothing and list no released source, even if the archive is the kept job's own
     * @param places as in {@link Verify}
     * @param first the id of the first audit of the same command. Files that it or a later one of them has read are skipped if
     *     they cannot touch this job's range.
     * @param reread the share of the known bytes to read again, above 0 and up to 1; null for all
     * @param ownOnly start nothing if the audit would read a copy, and not the archive that owes the job's rows
     */
    @SuppressWarnings("ArrayRecordComponent")
    @Route("/v1/audit")
    record Audit(
            Job job,
            byte @Nullable [] map,
            @Nullable List<Integer> shards,
            boolean detached,
            @JsonInclude(NON_EMPTY) Map<String, Place> places,
            @Nullable String first,
            @Nullable Double reread,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ownOnly)
            implements Request<Reply.Auditing> {
        public Audit {
            places = requireNonNullElse(places, Map.of());
        }

        public Audit(Job job, byte @Nullable [] map, @Nullable List<Integer> shards, boolean detached) {
            this(job, map, shards, detached, Map.of(), null, null);
        }

        public Audit(
                Job job,
                byte @Nullable [] map,
                @Nullable List<Integer> shards,
                boolean detached,
                Map<String, Place> places,
                @Nullable String first,
                @Nullable Double reread) {
            this(job, map, shards, detached, places, first, reread, false);
        }

        public Audit withPlaces(Map<String, Place> own) {
            return new Audit(job, map, shards, detached, own, first, reread, ownOnly);
        }
    }

    /** Reads the signed record of an audit that has ended, under the name that its start gave it. */
    @Route("/v1/audit-record")
    record AuditRecord(String name) implements Read<Reply.Content> {}

    /**
     * Removes a job with its state and scratch. It withdraws the job's certificates if all their files are still there,
     * and refuses a job that would keep any open obligation. The reply has that withdrawal, if there is one.
     */
    @Route("/v1/forget")
    record Forget(String name) implements Request<Reply.Acted> {}

    /** An act that ends obligations, which it names either by their shards or by their ids. */
    sealed interface Ending extends Request<Reply.Acted> {
        int MAX_REASON_LENGTH = 2000;

        /** The job's name, which {@link #shards} needs. */
        @Nullable
        String name();

        List<Integer> shards();

        List<String> ids();

        String reason();

        /** Whether it only asks what would end. */
        boolean dryRun();

        @Override
        default Class<Reply.Acted> replyType() {
            return Reply.Acted.class;
        }

        /** Throws a {@link BadInputException} unless an act may have this reason. */
        static void checkReason(String reason) {
            if (reason.isBlank() || reason.length() > MAX_REASON_LENGTH) {
                throw new BadInputException("an act needs a reason, of at most " + MAX_REASON_LENGTH + " characters");
            }
        }
    }

    /** Declares that nothing was or will be deleted on some certificates or checks, or drops open erasures. It passes over releases. */
    @Route("/v1/withdraw")
    record Withdraw(
            @Nullable String name,
            @JsonInclude(NON_EMPTY) List<Integer> shards,
            @JsonInclude(NON_EMPTY) List<String> ids,
            String reason,
            boolean dryRun)
            implements Ending {
        public Withdraw {
            shards = requireNonNullElse(shards, List.of());
            ids = requireNonNullElse(ids, List.of());
        }
    }

    /**
     * Ends any obligations. Their source files stay covered.
     *
     * @param keptUntil leaves the obligations open, and lets a store delete their rows from this day on
     */
    @Route("/v1/retire")
    record Retire(
            @Nullable String name,
            @JsonInclude(NON_EMPTY) List<Integer> shards,
            @JsonInclude(NON_EMPTY) List<String> ids,
            String reason,
            boolean dryRun,
            @Nullable LocalDate keptUntil)
            implements Ending {
        public Retire {
            shards = requireNonNullElse(shards, List.of());
            ids = requireNonNullElse(ids, List.of());
        }

        public Retire(@Nullable String name, List<Integer> shards, List<String> ids, String reason, boolean dryRun) {
            this(name, shards, ids, reason, dryRun, null);
        }
    }

    /**
     * Announces that some rows of the job's archive will be deleted or redacted. It takes as long as a listing does, and a
     * read of the files that have changed or can hold those rows.
     *
     * @param gone accept instead, as they are now, the tenants that the selection lists, or else the {@code shards}
     * @param places as in {@link Verify}
     * @param jobs the names of the jobs whose rows will be erased. Those that read only files of these count too.
     */
    @Route("/v1/erase")
    record Erase(
            Job job,
            String reason,
            @Nullable Selection selection,
            boolean gone,
            @JsonInclude(NON_EMPTY) List<Integer> shards,
            boolean dryRun,
            @JsonInclude(NON_EMPTY) Map<String, Place> places,
            @JsonInclude(NON_EMPTY) List<String> jobs)
            implements Request<Reply.Acted> {
        public Erase {
            shards = requireNonNullElse(shards, List.of());
            places = requireNonNullElse(places, Map.of());
            jobs = List.copyOf(requireNonNullElse(jobs, List.of()));
        }

        /** One that names no further jobs. */
        public Erase(
                Job job,
                String reason,
                @Nullable Selection selection,
                boolean gone,
                List<Integer> shards,
                boolean dryRun,
                Map<String, Place> places) {
            this(job, reason, selection, gone, shards, dryRun, places, List.of());
        }

        public Erase withJobs(List<String> named) {
            return new Erase(job, reason, selection, gone, shards, dryRun, places, named);
        }

        public Erase withPlaces(Map<String, Place> own) {
            return new Erase(job, reason, selection, gone, shards, dryRun, own, jobs);
        }

        /** Throws a {@link BadInputException} unless its parts go together. */
        public void check() {
            Ending.checkReason(reason);
            if (gone ? (selection == null) == shards.isEmpty() : selection == null || !shards.isEmpty()) {
                throw new BadInputException(
                        gone
                                ? "--gone needs either --match FILE or --shards SET"
                                : "say which rows to erase, with --match or --before; --shards goes only with --gone");
            }
            if (gone && !jobs.isEmpty()) {
                throw new BadInputException("--gone accepts a loss for one job only, so it takes no --jobs");
            }
            if (selection == null) {
                return;
            }
            if (gone
                    && !(selection.columns().equals(List.of(job.shardColumn()))
                            && selection.before() == null
                            && selection.set().isEmpty())) {
                throw new BadInputException(
                        "--gone accepts whole tenants, so it takes only a --match with the one column "
                                + job.shardColumn());
            }
            selection.check(job);
        }
    }

    /** Ends a job's runs. Verdicts and finished tasks stay. */
    @Route("/v1/cancel")
    record Cancel(String name) implements Request<Reply.Done> {}

    /**
     * Reads the recorded verdicts.
     *
     * @param job the caller's job file: shards that it defines otherwise than the ledger does read PENDING, as do all
     *     shards of a job that was never submitted
     * @param shards null for all; empty for the progress alone
     * @param offenders whether to include offending keys; the shards share {@link #MAX_OFFENDERS} evenly
     * @param maxOffenders the most keys to list for one shard
     */
    @Route("/v1/status")
    record Status(
            String name,
            @Nullable Job job,
            @Nullable List<Integer> shards,
            boolean offenders,
            @Nullable Integer maxOffenders)
            implements Read<JobStatus> {
        /** Bounds a reply, yet leaves room for all the keys of any one shard. */
        public static final int MAX_OFFENDERS = 2 * Job.MAX_OFFENDER_CAP;

        public Status(String name, @Nullable Job job, @Nullable List<Integer> shards, boolean offenders) {
            this(name, job, shards, offenders, null);
        }
    }

    /**
     * Lists the stores once, records any change, and then judges each claim. It takes as long as the listing does.
     *
     * @param job may be null if only one job is kept
     * @param release record the release of each shard that passes
     * @param certificateOnly only fetch certificates: they need no evidence that the archive will last, so the answer permits
     *     no deletion
     * @param places as in {@link Verify}
     * @param waive why the caller gives up whatever the job does not compare, even if an obligation owes it
     * @param risks the only ones that the waiver answers, as refusals name them. Without any it answers nothing.
     * @param sql with {@code release}, the script to write for each shard's table. The receipt names it for a {@link ManifestNode}.
     * @param id random, and new for each command. A repeat under the same id goes on with the slices of a table that are read.
     */
    @Route("/v1/check")
    record Check(
            @Nullable Job job,
            List<Claim> claims,
            boolean release,
            boolean certificateOnly,
            @JsonInclude(NON_EMPTY) Map<String, Place> places,
            @Nullable String waive,
            @JsonInclude(NON_EMPTY) List<String> risks,
            @Nullable ScriptOptions sql,
            @Nullable String id)
            implements Request<Reply.Checked> {
        public Check {
            risks = requireNonNullElse(risks, List.of());
            places = requireNonNullElse(places, Map.of());
        }

        public Check(@Nullable Job job, List<Claim> claims, boolean release, boolean certificateOnly) {
            this(job, claims, release, certificateOnly, Map.of(), null, List.of(), null, null);
        }

        public Check withPlaces(Map<String, Place> own) {
            return new Check(job, claims, release, certificateOnly, own, waive, risks, sql, id);
        }

        public Check withClaims(List<Claim> other) {
            return new Check(job, other, release, certificateOnly, places, waive, risks, sql, id);
        }

        public Check withWaiver(@Nullable String reason, String... named) {
            return new Check(job, claims, release, certificateOnly, places, reason, List.of(named), sql, id);
        }

        public Check withSql(@Nullable ScriptOptions script) {
            return new Check(job, claims, release, certificateOnly, places, waive, risks, script, id);
        }

        public Check withId(String other) {
            return new Check(job, claims, release, certificateOnly, places, waive, risks, sql, other);
        }

        public Check(@Nullable Job job, List<Claim> claims, boolean release) {
            this(job, claims, release, false);
        }
    }

    /**
     * That a shard's source may go.
     *
     * @param certificate the envelope's text; null stands for the shard's current one
     * @param liveRows the database's own count, which must equal the export's
     */
    record Claim(
            int shard,
            @Nullable String certificate,
            @Nullable Long liveRows) {}

    /**
     * Reads a shard's certificate and receipt as recorded, without looking at the stores. They are those of its last
     * release, unless the shard has since been VERIFIED with further source files. A certificate that has not passed the
     * gate is left out.
     *
     * @param release asks instead for those of one release, counted from 1
     * @param current asks instead for the certificate that stands, which is the one that a check accepts
     */
    @Route("/v1/documents")
    record Documents(String name, int shard, @Nullable Integer release, boolean current) implements Read<Reply.Signed> {
        public Documents(String name, int shard) {
            this(name, shard, null, false);
        }
    }

    /**
     * Reads the verdicts, voids and releases of a job, or of one shard, oldest first.
     *
     * @param from the {@link Reply.Events#next} of the reply before
     */
    @Route("/v1/history")
    record History(
            String name, @Nullable Integer shard, @Nullable Integer from) implements Read<Reply.Events> {
        public History(String name, @Nullable Integer shard) {
            this(name, shard, null);
        }
    }

    /**
     * Reads one node of a manifest's tree, by its SHA-256 in hex. One that is gone is refused with {@code manifest-lost}. An
     * operator can also read any other object of the evidence.
     */
    @Route("/v1/manifest-node")
    record ManifestNode(String sha256) implements Read<Reply.Content> {}

    /** Reads the top folders of the only job that is kept, for a {@link Check} without a job file. Otherwise there are none. */
    @Route("/v1/folders")
    record Folders() implements Read<TopFolders> {}

    /** Reads the deployment's identity, its jobs and its workers. */
    @Route("/v1/overview")
    record Overview() implements Read<Reply.Deployment> {}

    /** A request about a cluster's control nodes. A change that has been made already succeeds at once. */
    sealed interface OfMembers<R> extends Request<R> {}

    @Route("/v1/members")
    record ListMembers() implements OfMembers<ControlNodes> {
        @Override
        public Role role() {
            return Role.READER;
        }
    }

    /**
     * Makes a running node a member, and answers once it has caught up and votes.
     *
     * @param address {@code HOST[:PORT]} of its API
     */
    @Route("/v1/add-member")
    record AddMember(String name, String address) implements OfMembers<ControlNodes> {}

    @Route("/v1/remove-member")
    record RemoveMember(String name) implements OfMembers<ControlNodes> {}

    /**
     * Reads the ledger's checkpoint, and compares it with those that the caller has {@code seen}. Any role may thus make
     * the ledger record a rollback, since only a checkpoint that the deployment has issued can show one.
     *
     * @param elsewhere those from other state folders and clusters, which may be ahead, but show no rollback
     */
    @Route("/v1/checkpoints")
    record Checkpoints(List<Checkpoint> seen, List<Checkpoint> elsewhere) implements Read<Checkpoint.Compared> {
        public Checkpoints {
            seen = List.copyOf(seen);
            elsewhere = List.copyOf(Objects.requireNonNullElse(elsewhere, List.of()));
        }
    }

    /** Reads a job's definition. */
    @Route("/v1/job")
    record KeptJob(String name) implements Read<Reply.Kept> {}

    /** Reads all that an audit of a job's released shards needs. The reply holds the job's hash key. */
    @Route("/v1/export")
    record Export(String name) implements Request<Reply.Content> {}

    /**
     * Adds the job and the releases of an {@link Export} to what is kept here, and voids that job's verdicts.
     *
     * @param secret the export's bytes
     * @param temporary keep the job only for a detached audit, which then knows just what the export does
     * @param keyStolen declare for good that others know the job's hash key, so that it verifies no further rows
     */
    @SuppressWarnings("ArrayRecordComponent")
    @Route("/v1/import")
    record Import(byte[] secret, boolean temporary, boolean keyStolen) implements Request<Reply.Imported> {
        public Import(byte[] secret, boolean temporary) {
            this(secret, temporary, false);
        }

        public Import(byte[] secret) {
            this(secret, false);
        }
    }

    /** Moves objects that are named by their hashes to or from the work store. A follower answers it by itself. */
    sealed interface Transfer<R> extends Request<R> {}

    /** Reads objects of the evidence, by their SHA-256 in hex. */
    @Route("/v1/export-nodes")
    record ExportNodes(List<String> names) implements Transfer<Reply.Contents> {}

    /** Keeps a node of a manifest's tree under its own SHA-256, as after an {@link Import}. */
    @SuppressWarnings("ArrayRecordComponent")
    @Route("/v1/import-node")
    record ImportNode(byte[] bytes) implements Transfer<Reply.Done> {}

    /** The same for several small ones. */
    @Route("/v1/import-nodes")
    record ImportNodes(List<byte[]> objects) implements Transfer<Reply.Done> {}

    /**
     * Reads a piece of one run of a key index that an {@link Export} names. The reply is empty if the work store has lost it.
     *
     * @param offset 0, or where the last piece has ended. Without it, the piece is the whole run.
     */
    @Route("/v1/export-keys")
    record ExportKeys(String name, Ref run, @Nullable Long offset) implements Transfer<Reply.Content> {}

    /** Keeps such a run, as after an {@link Import}. Its pieces come in order, and the first holds at least its index. */
    @SuppressWarnings("ArrayRecordComponent")
    @Route("/v1/import-keys")
    record ImportKeys(Ref run, @Nullable Long offset, byte[] bytes) implements Transfer<Reply.Done> {}

    /** A step in fetching every offending key. */
    sealed interface OfFullList<R> extends Request<R> {
        /** The job's. */
        String name();
    }

    /**
     * Has the workers write every offending key of some shards to the work store. It takes as long as they do.
     *
     * @param generations by shard, that of the verdict which the caller has seen
     * @param overtaken whether the caller's last list ended in {@code try-again}. New gates and erasures then wait for this one.
     */
    @Route("/v1/list-offenders")
    record ListOffenders(
            String name,
            Map<Integer, Long> generations,
            @Nullable Boolean overtaken) implements OfFullList<FullList.Answer> {
        public ListOffenders(String name, Map<Integer, Long> generations) {
            this(name, generations, null);
        }
    }

    /** Reads one block of a list's object, counted from 0. An object has one for each 40 of its {@code indexBytes}. */
    @Route("/v1/offender-block")
    record OffenderBlock(String name, String list, Ref object, int block) implements OfFullList<Reply.Content> {}

    /** Removes a list, and refuses it if its {@code generations} or its {@code advice} have ended meanwhile. */
    @Route("/v1/end-offenders")
    record EndOffenders(String name, String list, Map<Integer, Long> generations, String advice)
            implements OfFullList<FullList.Answer> {}

    /** A request of a worker. */
    sealed interface Work<R> extends Request<R> {
        @Override
        default Role role() {
            return Role.WORKER;
        }
    }

    /**
     * Renews a worker's leases and asks for tasks, waiting up to a second for one.
     *
     * @param worker random for each start of the worker
     * @param sequence rises with each poll, so that a late one is known
     * @param running the tasks that it holds, finished ones too until their reports are answered
     * @param slots its cores, or 0 in the last poll of a worker that leaves
     * @param activity by job
     * @param throttled by a bucket's URL, what it said when it lately made this worker wait; null if none did
     */
    @Route("/v1/poll")
    record Poll(
            String worker,
            String name,
            String software,
            long sequence,
            int slots,
            int wanted,
            List<String> running,
            Map<String, WorkerActivity> activity,
            @Nullable Map<String, String> throttled,
            @JsonInclude(NON_EMPTY) List<Latency> latencies)
            implements Work<Reply.Assigned> {
        public Poll {
            latencies = requireNonNullElse(latencies, List.of());
        }

        public Poll(
                String worker,
                String name,
                String software,
                long sequence,
                int slots,
                int wanted,
                List<String> running,
                Map<String, WorkerActivity> activity,
                @Nullable Map<String, String> throttled) {
            this(worker, name, software, sequence, slots, wanted, running, activity, throttled, List.of());
        }
    }

    /** Hands in results. */
    @Route("/v1/finish")
    record Finish(String worker, List<Report> reports) implements Work<Reply.Done> {}

    /** Says which file a careful task reads next, so that the file can be named if it kills the worker. */
    @Route("/v1/reading")
    record Reading(String task, String path) implements Work<Reply.Done> {}

    /** Names a bad file that a scan has met, ahead of that scan's report. */
    @Route("/v1/finding")
    record Finding(String job, String revision, Chunk chunk, Refusal finding) implements Work<Reply.Done> {}

    /** Reads a job's current context. */
    @Route("/v1/context")
    record Context(String name) implements Work<Reply.Context> {}
}
