package shardproof.cluster;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import shardproof.api.Activity;
import shardproof.api.Event;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.certificate.SigningKey;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;

/** Answers reads as a service would in the middle of a run, with every verdict, and names that look like markup. */
final class SampleJob implements Function<Request<?>, Object> {
    static final String NAME = "tallybook-revisions";
    static final String MARKUP = "<img src=x onerror=document.title=1><b>bold</b>";
    static final int MISMATCHED = 23;
    static final int REFUSED = 77;

    private final String certificate =
            SigningKey.generate().sign("{\"predicate\":{\"snapshot\":\"été " + MARKUP + "\"}}");

    @Override
    public Object apply(Request<?> request) {
        return switch (request) {
            case Request.Overview _ ->
                new Reply.Deployment(
                        "7f3a",
                        "key",
                        List.of(NAME),
                        IntStream.range(0, 4)
                                .mapToObj(i -> new Reply.WorkerStatus(i == 3 ? MARKUP : "worker-" + i, 8, 7, 1200))
                                .toList());
            case Request.Status status -> status(status);
            case Request.History history ->
                new Reply.Events(
                        List.of(new Event("2027-01-05T10:00:00Z", history.shard(), 1, "VOID", "ana", null, MARKUP)));
            case Request.Documents _ -> new Reply.Signed(certificate, null);
            default -> throw new AssertionError("not a read: " + request);
        };
    }

    private static JobStatus status(Request.Status request) {
        return new JobStatus(
                NAME,
                IntStream.range(0, 150)
                        .filter(shard ->
                                request.shards() == null || request.shards().contains(shard))
                        .mapToObj(shard -> shard(shard, request.offenders()))
                        .toList(),
                "2027-01-05T10:00:00Z",
                1,
                0,
                new JobStatus.Progress(
                        "scanning",
                        600,
                        1000,
                        6_000_000,
                        10_000_000,
                        50_000,
                        271_000,
                        9,
                        new Activity(0, 51_000, 0),
                        754L,
                        null),
                null,
                MARKUP + ": connection reset",
                List.of(MARKUP + ": the footer is cut short"),
                List.of(MARKUP),
                1,
                Map.of("say \"scan\"", 9L));
    }

    private static ShardStatus shard(int shard, boolean withOffenders) {
        Verdict verdict = switch (shard) {
            case MISMATCHED, 58, 91 -> Verdict.MISMATCH;
            case REFUSED -> Verdict.REFUSED;
            case 40 -> Verdict.VOID;
            default -> shard < 100 ? Verdict.VERIFIED : Verdict.PENDING;
        };
        boolean listed = withOffenders && verdict == Verdict.MISMATCH;
        var offender = new Offender(
                Offender.Kind.MISSING, Map.of("title", MARKUP + "\u202E"), List.of("source/" + MARKUP), List.of());
        return new ShardStatus(
                shard,
                verdict,
                91_234L,
                91_233L,
                "sha256:" + "ab".repeat(32),
                listed ? true : null,
                listed ? List.of(offender) : null,
                listed ? Map.of(Offender.Kind.MISSING, 1001L) : null,
                listed ? false : null,
                verdict == Verdict.REFUSED ? MARKUP : null,
                shard < 20 ? true : null,
                verdict == Verdict.VOID ? Verdict.VERIFIED : null,
                1);
    }
}
