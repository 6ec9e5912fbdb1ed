package shardproof.cluster.http;

import com.google.common.escape.Escaper;
import com.google.common.escape.Escapers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Stream;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.ShardStatus;
import shardproof.reconcile.Verdict;
import shardproof.store.Latency;

/** One scrape, in Prometheus's text format. Every figure is read when asked for, so nothing is kept between scrapes. */
final class Metrics {
    private static final Escaper LABEL = Escapers.builder()
            .addEscape('\\', "\\\\")
            .addEscape('"', "\\\"")
            .addEscape('\n', "\\n")
            .build();

    /** The format wants all samples of a name together. */
    private final Map<String, StringBuilder> families = new LinkedHashMap<>();

    void addNode(NodeHealth health, Map<Integer, Long> repliesByStatus, Instant certificateExpiry) {
        for (NodeHealth.State state : NodeHealth.State.values()) {
            add(
                    "node_state",
                    "1 for the state that this control node is in.",
                    health.state() == state ? 1 : 0,
                    "node",
                    health.node(),
                    "state",
                    state.name().toLowerCase(Locale.ROOT));
        }
        add(
                "certificate_expiry_days",
                "Days until this control node's TLS certificate expires.",
                Duration.between(Instant.now(), certificateExpiry).toDays());
        Runtime runtime = Runtime.getRuntime();
        add("heap_used_bytes", "Heap in use on this control node.", runtime.totalMemory() - runtime.freeMemory());
        repliesByStatus.forEach((status, count) ->
                add("http_replies_total", "Replies that this control node sent.", count, "status", status.toString()));
    }

    void addWorkers(Reply.Deployment deployment) {
        var workers = deployment.workers();
        add("workers", "Workers in touch with the leader.", workers.size());
        add(
                "worker_slots",
                "Cores that the workers keep busy.",
                workers.stream().mapToLong(Reply.WorkerStatus::slots).sum());
        add(
                "running_tasks",
                "Tasks that the workers run now.",
                workers.stream().mapToLong(Reply.WorkerStatus::running).sum());
        add(
                "waiting_tasks",
                "Tasks that more workers could run now.",
                deployment.fleet().waitingTasks());
        addTrouble("silent", deployment.fleet().silent().stream());
        addTrouble("slow", deployment.fleet().slow().stream());
        addTrouble(
                "set_aside",
                workers.stream().filter(worker -> worker.setAside() != null).map(Reply.WorkerStatus::name));
        deployment.stores().forEach(this::addStore);
    }

    /** Two workers may have one name, but a scrape must not repeat a series. */
    private void addTrouble(String kind, Stream<String> workers) {
        workers.distinct()
                .forEach(name -> add(
                        "worker_trouble",
                        "1 for a worker that is silent, slow or set aside.",
                        1,
                        "worker",
                        name,
                        "kind",
                        kind));
    }

    void addJob(JobStatus status) {
        String job = status.job();
        for (Verdict verdict : Verdict.values()) {
            add(
                    "shards",
                    "Shards by verdict.",
                    count(status, shard -> shard.verdict() == verdict),
                    "job_name",
                    job,
                    "verdict",
                    verdict.name());
        }
        add(
                "released_shards",
                "Shards whose source may go.",
                count(status, shard -> Boolean.TRUE.equals(shard.released())),
                "job_name",
                job);
        add("refused_files", "Files that the last run refused.", status.faults().size(), "job_name", job);
        add(
                "archive_unreadable",
                "1 while no certificate passes because the archive could not be read again.",
                status.doubt() == null ? 0 : 1,
                "job_name",
                job);
        add("stray_files", "Source files that belong to no shard.", status.strayCount(), "job_name", job);
        status.counters()
                .forEach((kind, count) ->
                        add("work_total", "Work committed since the job began.", count, "job_name", job, "kind", kind));
        if (status.comparedAt() != null) {
            add(
                    "compared_timestamp_seconds",
                    "When the stores were last compared with the verdicts.",
                    Instant.parse(status.comparedAt()).getEpochSecond(),
                    "job_name",
                    job);
        }
        if (status.auditedAt() != null) {
            add(
                    "audited_timestamp_seconds",
                    "When the last audit started that passed for all shards at the job's own archive.",
                    Instant.parse(status.auditedAt()).getEpochSecond(),
                    "job_name",
                    job);
        }
        JobStatus.Progress progress = status.progress();
        add("run_active", "1 while a run is under way.", progress == null ? 0 : 1, "job_name", job);
        add(
                "run_stalled",
                "1 while a run cannot move.",
                progress == null || progress.stalled() == null ? 0 : 1,
                "job_name",
                job);
        if (progress != null) {
            addProgress(job, progress);
        }
    }

    Content content() {
        return new Content(
                "text/plain; version=0.0.4; charset=utf-8",
                String.join("", families.values()).getBytes(StandardCharsets.UTF_8));
    }

    private void addStore(Latency latency) {
        String[] labels = {
            "store", latency.store(), "kind", latency.kind().name().toLowerCase(Locale.ROOT)
        };
        add(
                "store_typical_wait_milliseconds",
                "The median of recent requests' waits for an answer.",
                latency.typicalMillis(),
                labels);
        add("store_slowest_wait_milliseconds", "The same for the slowest 1%.", latency.slowestMillis(), labels);
        add("store_recent_requests", "The workers' requests of the last 15 to 30 seconds.", latency.requests(), labels);
        add(
                "store_recent_hedged_requests",
                "Those of them that were sent again while they waited.",
                latency.hedged(),
                labels);
    }

    private void addProgress(String job, JobStatus.Progress progress) {
        add("run_read_files", "Files read in this run.", progress.files(), "job_name", job);
        add("run_listed_files", "Files listed in this run.", progress.totalFiles(), "job_name", job);
        add("run_read_bytes", "Bytes read in this run.", progress.bytes(), "job_name", job);
        add("run_listed_bytes", "Bytes listed in this run.", progress.totalBytes(), "job_name", job);
        add("run_read_rows", "Rows read in this run, of both sides.", progress.rows(), "job_name", job);
        if (progress.secondsLeft() != null) {
            add("run_left_seconds", "Estimated time to the end of the scan.", progress.secondsLeft(), "job_name", job);
        }
    }

    private static long count(JobStatus status, Predicate<ShardStatus> which) {
        return status.shards().stream().filter(which).count();
    }

    /** @param labels names and values in turn. Prometheus itself sets a label {@code job}, hence {@code job_name}. */
    private void add(String shortName, String help, long value, String... labels) {
        String name = "shardproof_" + shortName;
        String type = name.endsWith("_total") ? "counter" : "gauge";
        var pairs = new StringJoiner(",", "{", "}").setEmptyValue("");
        for (int i = 0; i < labels.length; i += 2) {
            pairs.add(labels[i] + "=\"" + LABEL.escape(labels[i + 1]) + "\"");
        }
        families.computeIfAbsent(
                        name,
                        _ -> new StringBuilder("# HELP " + name + " " + help + "\n# TYPE " + name + " " + type + "\n"))
                .append(name + pairs + " " + value + "\n");
    }
}
