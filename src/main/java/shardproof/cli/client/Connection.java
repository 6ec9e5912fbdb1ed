package shardproof.cli.client;

import com.google.common.base.Strings;
import com.google.common.base.Verify;
import com.google.common.collect.Lists;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import shardproof.api.Api;
import shardproof.api.ClientPlaces;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.api.UnavailableException;
import shardproof.cli.output.JsonOutput;
import shardproof.cli.output.StatusReport;
import shardproof.cluster.ClusterClient;
import shardproof.control.LocalService;
import shardproof.job.Job;
import shardproof.store.Store;
import shardproof.store.Stores;

/**
 * A command's connection to the service, with the requests that several commands make.
 *
 * @param remote whether the service is a cluster, which may come back after it was unavailable
 * @param told gets the reason why a request waits
 * @param deadline when the command stops waiting for a run
 */
public record Connection(Api api, Closeable onClose, boolean remote, Consumer<String> told, Instant deadline)
        implements Api, AutoCloseable {
    private static final int MAX_REPORTS = 3;

    /** Of the 64 MiB that a request may have, this leaves room for the job and for JSON's escapes. */
    private static final int MAX_CERTIFICATE_CHARACTERS = 48 << 20;

    public Connection(Api api, Closeable onClose) {
        this(api, onClose, false, _ -> {}, Instant.MAX);
    }

    public Connection telling(Consumer<String> listener) {
        return new Connection(api, onClose, remote, listener, deadline);
    }

    public Connection until(Instant end) {
        return new Connection(api, onClose, remote, told, end);
    }

    /** The same connection behind a {@link RollbackGuard}, whose warnings are {@link #told}. */
    public Connection guardedBy(SavedCheckpoints saved) {
        return new Connection(new RollbackGuard(api, saved, told), onClose, remote, told, deadline);
    }

    public static Connection local(Path state) throws IOException {
        LocalService service = LocalService.open(state);
        return new Connection(new CancelSignal(state, service), service::close);
    }

    public static Connection localReader(Path state) throws IOException {
        return new Connection(LocalService.read(state), () -> {});
    }

    public static Connection cluster(String servers, Map<String, String> environment) {
        Api cluster = ClusterClient.connect(servers, environment);
        Store store = Stores.open();
        Api statingPlaces = new Api() {
            @Override
            public <R> R call(Request<R> request) {
                return cluster.call(ClientPlaces.addTo(request, cluster, store));
            }
        };
        return new Connection(statingPlaces, store::close, true, _ -> {}, Instant.MAX);
    }

    @Override
    public <R> R call(Request<R> request) {
        return api.call(request);
    }

    /** The verdicts, with as many offending keys as one reply may hold. */
    public JobStatus status(Job job, List<Integer> shards) {
        return call(new Request.Status(job.name(), job, shards, true));
    }

    /**
     * Fetches the keys that {@link #status} left out.
     *
     * @throws UnavailableException if the shard's verdict has changed since, so that no answer mixes two moments
     */
    public ShardStatus withAllOffenders(Job job, ShardStatus shard) {
        if (!Boolean.TRUE.equals(shard.truncated())) {
            return shard;
        }
        ShardStatus whole = status(job, List.of(shard.shard())).shards().getFirst();
        if (whole.generation() != shard.generation() || whole.verdict() != shard.verdict()) {
            throw new UnavailableException("the verdict of shard " + shard.shard()
                    + " changed while its keys were being fetched, so this answer is incomplete; try again");
        }
        return whole;
    }

    /** The same for every shard, each fetched only when it is read, so that one shard's keys are in memory at a time. */
    public JobStatus withAllOffenders(Job job, JobStatus status) {
        return status.withShards(Lists.transform(status.shards(), shard -> withAllOffenders(job, shard)));
    }

    /**
     * Prints verdicts as a table, or as JSON with every listed key. It starts again if one changes meanwhile.
     *
     * @return the verdicts that it printed, which the exit status must follow
     */
    public JobStatus report(Job job, JobStatus status, boolean json, PrintWriter out) throws IOException {
        if (!json) {
            new StatusReport(job, status).print(out);
            return status;
        }
        JobStatus shown = status;
        for (int attempt = 1; ; attempt++) {
            try {
                JsonOutput.printWhole(out, withAllOffenders(job, shown));
                return shown;
            } catch (UnavailableException e) {
                if (attempt == MAX_REPORTS) {
                    throw e;
                }
                shown = status(
                        job, status.shards().stream().map(ShardStatus::shard).toList());
            }
        }
    }

    /** Whether the service's state came from a bundle or a backup. */
    public boolean isRestored(String job) {
        return call(new Request.Status(job, null, List.of(), false)).restored() != null;
    }

    /** Like {@link #call}, for a request that needs workers. */
    public <R> R await(Request<R> request) {
        return CheckWaiter.await(api, request, CheckWaiter.WITHOUT_WORKERS, told);
    }

    /** Callers take "no refusal" as a pass, so an outcome that is left out must not reach them. */
    public Reply.Checked check(Request.Check request) {
        List<Reply.Checked> parts = batches(request.claims()).stream()
                .map(claims -> await(request.withClaims(claims)))
                .toList();
        var checked = new Reply.Checked(
                parts.stream().flatMap(part -> part.outcomes().stream()).toList(),
                parts.stream().flatMap(part -> part.waivers().stream()).toList());
        Verify.verify(
                Lists.transform(checked.outcomes(), Reply.Outcome::shard)
                        .equals(Lists.transform(request.claims(), Request.Claim::shard)),
                "the service answered for other shards than it was asked about");
        return checked;
    }

    /** Each certificate repeats the job's columns, so those of a wide table's shards may not fit into one request. */
    private static List<List<Request.Claim>> batches(List<Request.Claim> claims) {
        int longest = claims.stream()
                .mapToInt(claim -> Strings.nullToEmpty(claim.certificate()).length())
                .max()
                .orElse(0);
        return longest == 0
                ? List.of(claims)
                : Lists.partition(claims, Math.max(1, MAX_CERTIFICATE_CHARACTERS / longest));
    }

    @Override
    public void close() throws IOException {
        onClose.close();
    }
}
