package shardproof.cluster;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import shardproof.api.Event;
import shardproof.api.Fleet;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.SigningKey;
import shardproof.common.Json;
import shardproof.store.Latency;

/**
 * Answers reads as a service would in the middle of a run, with every verdict, and names that look like markup. The
 * answers are kept as JSON fields, which a test may change. A second job has 2,000 shards, all VOID.
 */
final class SampleJob implements Function<Request<?>, Object> {
    static final String NAME = "tallybook-revisions";
    static final String LARGE = "wide & void";
    static final String MARKUP = "<img src=x onerror=document.title=1><b>bold</b>";
    static final String MANIFEST = "ab".repeat(32);
    static final int MISMATCHED = 23;
    static final int REFUSED = 77;

    /** Fields that replace those of the first job. */
    final Map<String, Object> job = new ConcurrentHashMap<>();

    /** Fields that replace all those of one of its shards. */
    final Map<Integer, Map<String, Object>> shards = new ConcurrentHashMap<>();

    volatile int events = 1;

    private final String certificate = SigningKey.generate()
            .sign("{\"subject\":\"" + MANIFEST + "\",\"predicate\":{\"snapshot\":\"été " + MARKUP + "\"}}");

    @Override
    public Object apply(Request<?> request) {
        return switch (request) {
            case Request.Overview _ -> as(Reply.Deployment.class, deployment());
            case Request.Status status -> as(JobStatus.class, status(status)).withAdvice();
            case Request.History history ->
                new Reply.Events(Collections.nCopies(
                        events, new Event("2027-01-05T10:00:00Z", history.shard(), 1, "VOID", "ana", null, MARKUP)));
            case Request.Documents documents ->
                as(Reply.Signed.class, documents.current() ? Map.of("certificate", certificate) : Map.of());
            default -> throw new AssertionError("not a read: " + request);
        };
    }

    private static Map<String, Object> deployment() {
        List<?> workers = IntStream.range(0, 4)
                .mapToObj(i -> Map.of("name", i == 3 ? MARKUP : "worker-" + i, "slots", 8, "finishedTasks", 1200))
                .toList();
        return Map.of(
                "id",
                "7f3a",
                "publicKey",
                "key",
                "jobs",
                List.of(NAME, LARGE),
                "workers",
                workers,
                "jobsWithAlarms",
                List.of(NAME),
                "fleet",
                new Fleet(List.of("worker-1"), List.of("worker-9"), 17),
                "stores",
                List.of(new Latency("s3://work/", Latency.Kind.WRITE, 400, 31, 1200, 3)));
    }

    private Map<String, Object> status(Request.Status request) {
        boolean large = request.name().equals(LARGE);
        Map<String, Object> status = fields("""
                {"comparedAt": "2027-01-05T10:00:00Z", "faults": [], "strays": [], "counters": {}}""");
        if (!large) {
            status.putAll(fields("""
                    {"progress": {"phase": "scanning", "files": 600, "totalFiles": 1000, "bytes": 6000000,
                                  "totalBytes": 10000000, "rows": 50000, "rowsPerSecond": 271000, "tasks": 9,
                                  "activity": {"readRows": 51000}, "secondsLeft": 754},
                     "faults": ["MARKUP: the footer is cut short"], "strays": ["MARKUP"], "strayCount": 12,
                     "counters": {"say \\"scan\\"": 9}}"""));
            status.putAll(job);
        }
        status.put("job", request.name());
        status.put(
                "shards",
                IntStream.range(0, large ? 2000 : 150)
                        .filter(shard ->
                                request.shards() == null || request.shards().contains(shard))
                        .mapToObj(shard -> shard(shard, large, request.offenders()))
                        .toList());
        return status;
    }

    private Map<String, Object> shard(int shard, boolean large, boolean withOffenders) {
        Map<String, Object> status = new HashMap<>(
                Map.of("shard", shard, "sourceRows", 91_234, "archiveRows", 91_233, "manifest", "sha256:" + MANIFEST));
        status.putAll(
                large
                        ? Map.of("verdict", "VOID", "voided", "VERIFIED", "reason", "archive/a.parquet changed")
                        : shards.getOrDefault(shard, fields(usual(shard))));
        if (!withOffenders) {
            status.remove("offenders");
        }
        return status;
    }

    private static String usual(int shard) {
        return switch (shard) {
            case MISMATCHED, 58, 91 -> """
                    {"verdict": "MISMATCH", "truncated": true, "totals": {"missing": 1001}, "totalsExact": false,
                     "offenders": [{"kind": "missing", "key": {"title": "MARKUP\\u202E"},
                                    "sourceFiles": ["source/MARKUP"], "archiveFiles": []}]}""";
            case REFUSED -> """
                    {"verdict": "REFUSED", "code": "file-damaged", "reason": "MARKUP"}""";
            case 40 -> """
                    {"verdict": "VOID", "voided": "VERIFIED"}""";
            default -> shard < 20 ? """
                    {"verdict": "VERIFIED", "released": true, "releases": 1, "releasedFilesLeft": 7}""" : "{\"verdict\": \"" + (shard < 100 ? "VERIFIED" : "PENDING") + "\"}";
        };
    }

    @SuppressWarnings("unchecked") // A JSON object is such a map.
    static Map<String, Object> fields(String json) {
        return Json.MAPPER.readValue(json.replace("MARKUP", MARKUP), Map.class);
    }

    private static <T> T as(Class<T> type, Map<String, Object> fields) {
        return Json.MAPPER.convertValue(fields, type);
    }
}
