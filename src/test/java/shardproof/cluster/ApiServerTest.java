package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.common.Json;
import shardproof.job.Selection;

/** The API as a script sees it. */
@Timeout(120)
class ApiServerTest {
    private FakeControls controls;
    private String token;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        controls = new FakeControls(folder);
        token = controls.token(Role.OPERATOR);
    }

    @AfterEach
    void stop() throws IOException {
        controls.close();
    }

    @Test
    void aFollowerPassesARequestOnInTheCallersName() throws Exception {
        controls.answer = _ -> new Reply.Checked(List.of());
        HttpResponse<String> reply = controls.send(2, "/v1/check", token, "{\"claims\": [{\"shard\": 4}]}");

        assertThat(reply.body()).isEqualTo("{\"outcomes\":[]}");
        assertThat(controls.calls)
                .containsExactly(new FakeControls.Call(
                        0, "operator", new Request.Check(null, List.of(new Request.Claim(4, null, null)), false)));
    }

    @Test
    void aFollowerTurnsARequestForTheLeaderAwayWithoutParsingIt() throws Exception {
        HttpResponse<String> reply = sendToLeaderOnly(1, "{".repeat(1 << 20));

        assertThat(reply.statusCode()).isEqualTo(421);
        assertThat(reply.headers().firstValue("Connection")).isEmpty();
        assertThat(sendToLeaderOnly(0, "{").statusCode()).isEqualTo(400);
    }

    @Test
    void suchARequestWaitsBrieflyForAnElection() throws Exception {
        controls.leader = -1;
        assertThat(sendToLeaderOnly(1, "{}").statusCode()).isEqualTo(421);

        controls.afterHealth = () -> controls.leader = 1;
        assertThat(sendToLeaderOnly(1, "{}").statusCode()).isEqualTo(200);
    }

    private HttpResponse<String> sendToLeaderOnly(int node, String body) throws Exception {
        return controls.send(node, "/v1/overview", token, body, "Shardproof-Leader-Only", "true");
    }

    @Test
    void noBlankValueWidensAnAct() throws Exception {
        String retire = "{\"ids\": [\"7f\"], \"shards\": [], \"name\": null, \"reason\": \"why\"%s}";
        String erase =
                "{\"job\": " + Json.MAPPER.writeValueAsString(Samples.JOB) + ", \"reason\": \"why\", \"selection\": ";
        for (String blank : List.of("null", "[]", "\"\"", "\" \"")) {
            for (String field : List.of("keptUntil", "dryRun")) {
                refusesBlank("retire", retire.formatted(", \"" + field + "\": " + blank), field);
            }
            for (String field : List.of("columns", "lines", "before", "set")) {
                refusesBlank("erase", erase + "{\"" + field + "\": " + blank + "}}", field);
            }
            refusesBlank("check", "{\"claims\": [{\"shard\": 4, \"liveRows\": " + blank + "}]}", "liveRows");
        }
        assertThat(controls.send(0, "/v1/retire", token, retire.formatted("") + "{}")
                        .statusCode())
                .isEqualTo(400);
        assertThat(controls.calls).isEmpty();

        controls.send(0, "/v1/retire", token, retire.formatted(", \"keptUntil\": \"2030-01-02\", \"dryRun\": true"));
        controls.send(0, "/v1/retire", token, retire.formatted(""));
        assertThat(controls.calls)
                .<Object>map(call -> call.request())
                .containsExactly(
                        new Request.Retire(null, List.of(), List.of("7f"), "why", true, LocalDate.of(2030, 1, 2)),
                        new Request.Retire(null, List.of(), List.of("7f"), "why", false));
    }

    @Test
    void anErasureMayHaveAsManyLinesAsTheManualSays() throws Exception {
        List<String> line = List.of("a", "b", "c", "d");
        var rows = new Selection(line, Collections.nCopies(Selection.MAX_LINES, line), null, List.of());
        var erase = new Request.Erase(Samples.JOB, "why", rows, false, List.of(), false, Map.of());

        controls.send(0, "/v1/erase", token, Json.MAPPER.writeValueAsString(erase));

        assertThat(controls.calls).hasSize(1).allMatch(call -> call.request().equals(erase));
    }

    private void refusesBlank(String route, String body, String field) throws Exception {
        HttpResponse<String> reply = controls.send(0, "/v1/" + route, token, body);
        assertThat(reply.statusCode()).as(body).isEqualTo(400);
        assertThat(reply.body()).contains(field);
    }

    @Test
    void aWrongBodyIsRefusedWithItsPlace() throws Exception {
        Map<String, String> causes = Map.of(
                "{\"claims\": [{\"shard\": 4, \"liveRow\": 7}]}", "/claims/0/liveRow: no such field",
                "{\"claims\": [{}], \"release\": true}", "shard",
                "{\"claims\": [{\"shard\": null}]}", "/claims/0/shard",
                "{\"claims\": [{\"shard\": 4.5}]}", "/claims/0/shard",
                "{\"claims\": [{\"shard\": \"\"}]}", "/claims/0/shard",
                "{\"claims\": [{\"shard\": 4, \"shard\": 5}]}", "shard",
                "{\"claims\": [null]}", "/claims",
                "{}", "claims",
                "null", "not a JSON object",
                "{\"claims\": [", "the request's body");
        for (Map.Entry<String, String> wrong : causes.entrySet()) {
            HttpResponse<String> reply = controls.send(0, "/v1/check", token, wrong.getKey());
            assertThat(reply.statusCode()).as(wrong.getKey()).isEqualTo(400);
            assertThat(reply.body()).contains(wrong.getValue());
        }
        String badJob = Json.MAPPER.writeValueAsString(Samples.JOB).replace("revisions", "../x");
        assertThat(controls.send(0, "/v1/check", token, "{\"claims\": [], \"job\": " + badJob + "}")
                        .body())
                .startsWith("{\"error\":\"a job's name is");
        assertThat(controls.send(0, "/v1/check", token, null).statusCode()).isEqualTo(405);
        assertThat(controls.send(0, "/v1/delete", token, "{}").statusCode()).isEqualTo(404);
        assertThat(controls.calls).isEmpty();
    }

    @Test
    void aRequestThatJettyRejectsGetsAProblemToo() throws Exception {
        var reply = controls.send(0, "//v1/overview", token, null);

        assertThat(reply.statusCode()).isEqualTo(400);
        assertThat(reply.body()).startsWith("{\"error\":\"Ambiguous");
    }

    @Test
    void anOversizedOrAnonymousBodyIsRefusedBeforeItIsSent() throws IOException {
        assertThat(announce(300 << 20, token)).contains(" 413 ");
        assertThat(announce(20 << 20, controls.token(Role.READER))).contains(" 413 ");
        assertThat(announce(1 << 20, "stranger")).contains(" 401 ");
    }

    @Test
    void aRequestOfVeryManyValuesNeverReachesTheService() throws Exception {
        String shards = "{\"name\": \"j\", \"shards\": [" + "0,".repeat(1_000_000) + "0]}";
        assertThat(controls.send(0, "/v1/status", token, shards).statusCode()).isEqualTo(400);
        assertThat(announce(16_000_000, token)).contains(" 413 ");
        assertThat(controls.calls).isEmpty();
    }

    @Test
    void aCredentialsReadsQueueBehindItsOwnAndNobodyElses() throws Exception {
        var held = new CompletableFuture<Object>();
        controls.answer = _ -> held;
        String reader = controls.token(Role.READER);
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var flood = IntStream.range(0, 30)
                    .mapToObj(_ -> threads.submit(() -> controls.send(0, "/v1/overview", reader, "{}")))
                    .toList();
            while (controls.calls.size() < 8) {
                Thread.sleep(10);
            }
            Thread.sleep(300);
            controls.answer = _ -> FakeControls.DEPLOYMENT;
            assertThat(controls.send(0, "/v1/overview", token, "{}").statusCode())
                    .isEqualTo(200);
            assertThat(controls.calls).hasSize(9);
            held.complete(FakeControls.DEPLOYMENT);
            assertThat(flood)
                    .allSatisfy(reply -> assertThat(reply.get().statusCode()).isEqualTo(200));
        }
    }

    /** Each takes several times the size of its job's shard map. */
    @Test
    void exportsTakeTurnsAndHoldUpNothingElse() throws Exception {
        var held = new CompletableFuture<Object>();
        controls.answer = request -> request instanceof Request.Export ? held : FakeControls.DEPLOYMENT;
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var exports = IntStream.range(0, 6)
                    .mapToObj(n -> threads.submit(() -> controls.send(n % 3, "/v1/export", token, "{\"name\": \"j\"}")))
                    .toList();
            while (controls.calls.isEmpty()) {
                Thread.sleep(10);
            }
            Thread.sleep(1000);
            int overview = controls.send(0, "/v1/overview", token, "{}").statusCode();
            int calls = controls.calls.size();
            held.complete(new Reply.Content(new byte[1]));

            assertThat(overview).isEqualTo(200);
            assertThat(calls).isEqualTo(2);
            assertThat(exports)
                    .allSatisfy(reply -> assertThat(reply.get().statusCode()).isEqualTo(200));
        }
    }

    @Test
    void aConnectionIsKeptOnlyIfTheBodyWasRead() throws Exception {
        assertThat(controls.send(0, "/v1/overview", "stranger", "{}").headers().firstValue("Connection"))
                .hasValue("close");
        assertThat(controls.send(0, "/v1/overview", token, "{}").headers().firstValue("Connection"))
                .isEmpty();
    }

    @Test
    void healthNeedsNoCredentialAndTellsOnlyTheState() throws Exception {
        assertThat(controls.send(0, "/health", null, null).body()).isEqualTo("{\"node\":\"a\",\"state\":\"LEADER\"}");
        assertThat(controls.send(1, "/health", null, null).statusCode()).isEqualTo(200);
        controls.leader = -1;
        assertThat(controls.send(1, "/health", null, null).statusCode()).isEqualTo(503);
    }

    @Test
    void onlyTheLeadersMetricsCoverJobs() throws Exception {
        var job = new SampleJob();
        job.job.put("doubt", "a read failed");
        controls.answer = job;
        assertThat(controls.send(0, "/metrics", token, null).body().lines())
                .contains(
                        "shardproof_node_state{node=\"a\",state=\"leader\"} 1",
                        "shardproof_certificate_expiry_days 3649",
                        "shardproof_workers 4",
                        "shardproof_waiting_tasks 17",
                        "shardproof_worker_trouble{worker=\"worker-1\",kind=\"slow\"} 1",
                        "shardproof_worker_trouble{worker=\"worker-9\",kind=\"silent\"} 1",
                        "shardproof_store_typical_wait_milliseconds{store=\"s3://work/\",kind=\"write\"} 31",
                        "shardproof_store_slowest_wait_milliseconds{store=\"s3://work/\",kind=\"write\"} 1200",
                        "shardproof_archive_unreadable{job_name=\"tallybook-revisions\"} 1",
                        "# TYPE shardproof_work_total counter",
                        "shardproof_work_total{job_name=\"tallybook-revisions\",kind=\"say \\\"scan\\\"\"} 9",
                        "shardproof_shards{job_name=\"tallybook-revisions\",verdict=\"MISMATCH\"} 3",
                        "shardproof_released_shards{job_name=\"tallybook-revisions\"} 20",
                        "shardproof_run_left_seconds{job_name=\"tallybook-revisions\"} 754")
                .doesNotHaveDuplicates()
                .allMatch(line -> line.matches("# (HELP|TYPE) \\w+ .+|\\w+(\\{.+})? \\d+"));
        assertThat(controls.send(1, "/metrics", token, null).body())
                .contains("shardproof_node_state{node=\"b\",state=\"follower\"} 1")
                .doesNotContain("shardproof_shards");
    }

    /** Sends the head of a request alone, and returns the reply's first line. */
    private String announce(int bodyBytes, String bearer) throws IOException {
        URI url = URI.create(controls.url(0));
        try (Socket socket = controls.credential(Role.READER)
                .clientTls()
                .getSocketFactory()
                .createSocket(url.getHost(), url.getPort())) {
            socket.setSoTimeout(30_000);
            String head =
                    "POST /v1/status HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                            .formatted(bearer, bodyBytes);
            socket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
            String first = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8))
                    .readLine();
            // With a time limit set, closing would wait it out.
            socket.setSoTimeout(0);
            return first;
        }
    }
}
