package shardproof.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.row.Column;
import shardproof.row.ColumnType;

class ConnectionTest {
    @ParameterizedTest
    @CsvSource({"1000, 1", "150000, 2"})
    void certificatesGoInAsFewRequestsAsHoldThem(int length, int requests) {
        String certificate = "c".repeat(length);
        List<Integer> sizes = new ArrayList<>();
        Api gate = new Api() {
            @Override
            public <R> R call(Request<R> request) {
                sizes.add(Json.bytes(request).length);
                return request.replyType()
                        .cast(new Reply.Checked(((Request.Check) request)
                                .claims().stream()
                                        .map(claim -> Reply.Outcome.refused(
                                                claim.shard(), new Refusal(Code.TRY_AGAIN, "later")))
                                        .toList()));
            }
        };
        List<Request.Claim> claims = IntStream.range(0, 500)
                .mapToObj(shard -> new Request.Claim(shard, certificate, null))
                .toList();

        assertThat(new Connection(gate, () -> {})
                        .check(new Request.Check(null, claims, true))
                        .outcomes())
                .hasSize(500);
        assertThat(sizes).hasSize(requests).allMatch(bytes -> bytes < 64 << 20);
    }

    /** A second request could find the verdict void, and the report would then cut a list that is under the cap. */
    @Test
    void aStatusAsksForAllKeysAtOnce() {
        var source = new Job.Source("/source/{shard}/", null, null);
        Job job = new Job(
                "notes",
                List.of(new Column("id", ColumnType.INT)),
                List.of("id"),
                "id",
                null,
                List.of(source),
                "/archive/",
                10);
        List<Request<?>> asked = new ArrayList<>();
        Api recorder = new Api() {
            @Override
            public <R> R call(Request<R> request) {
                asked.add(request);
                return null;
            }
        };

        new Connection(recorder, () -> {}).status(job, List.of(0));

        assertThat(asked).containsExactly(new Request.Status("notes", job, List.of(0), true, null));
    }
}
