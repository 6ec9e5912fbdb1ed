package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.log.NotLeaderException;

@Timeout(120)
@Tag("slow")
class ClusterClientTest {
    private static final Request.Overview OVERVIEW = new Request.Overview();

    private FakeControls controls;
    private ClusterClient client;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        controls = new FakeControls(folder);
        client = controls.client(Role.OPERATOR);
    }

    @AfterEach
    void stop() throws IOException {
        controls.close();
    }

    @Test
    void findsTheLeaderFromAnyOneAddress() {
        controls.leader = 2;
        for (String url : controls.urls()) {
            ClusterClient.connect(url + "/", controls.credential(Role.READER)).call(OVERVIEW);
        }
        assertThat(nodesAsked()).containsExactly(2, 2, 2);
    }

    @Test
    void aTransferGoesToAFollowerAndToTheLeaderOnlyIfThatFails() {
        var transfer = new Request.ImportNodes(List.of(new byte[] {1}));
        controls.followersTransfer = true;
        controls.answer = _ -> new Reply.Done();
        do {
            client.call(transfer);
        } while (controls.calls.getLast().node() == controls.leader);
        controls.calls.clear();

        IntStream.range(0, 10).forEach(_ -> client.call(transfer));
        assertThat(nodesAsked()).hasSize(10).doesNotContain(controls.leader);
        assertThatThrownBy(() -> controls.client(Role.READER).call(transfer)).isInstanceOf(BadInputException.class);

        controls.answer = _ -> {
            if (controls.calls.getLast().node() != controls.leader) {
                throw new UnavailableException("the work store does not answer this node");
            }
            return new Reply.Done();
        };
        client.call(transfer);
        assertThat(nodesAsked()).endsWith(controls.leader);
    }

    @Test
    void aClientThatHasMetARecoveryRefusesTheOldMajority() {
        assertThat(client.call(OVERVIEW)).isEqualTo(FakeControls.DEPLOYMENT);
        controls.epochs = List.of(0L, 0L, 1L);
        controls.leader = 2;
        client.call(OVERVIEW);

        controls.leader = 0;
        controls.calls.clear();
        assertThatThrownBy(() -> controls.client(Role.READER).call(OVERVIEW)).isInstanceOf(UnavailableException.class);
        assertThat(controls.calls).isEmpty();

        controls.leader = 2;
        assertThat(controls.client(Role.READER).call(OVERVIEW)).isEqualTo(FakeControls.DEPLOYMENT);
    }

    @Test
    void anOutdatedAnswerOnAKeptConnectionIsRefusedToo() {
        controls.epochs = List.of(1L, 1L, 1L);
        client.call(OVERVIEW);

        controls.epochs = List.of(0L, 0L, 0L);
        assertThatThrownBy(() -> client.call(OVERVIEW)).isInstanceOf(UnavailableException.class);
    }

    @Test
    void aRecoveredNodePassesNoRequestToAnOldLeader() throws IOException, InterruptedException {
        controls.epochs = List.of(0L, 1L, 0L);

        var refused = controls.send(1, "/v1/overview", controls.token(Role.READER), "{}");
        assertThat(refused.statusCode()).isEqualTo(HttpURLConnection.HTTP_UNAVAILABLE);
        assertThat(refused.headers().firstValue("Shardproof-Epoch")).hasValue("1");
        assertThat(controls.calls).isEmpty();
    }

    /** The second node has not heard of the recovery yet, and the third has only just started. */
    @Test
    void aRelayedAnswerStatesTheLeadersEpochAndANodeThatKnowsNoneStatesNone() throws IOException, InterruptedException {
        controls.epochs = List.of(1L, 0L, -1L);
        String token = controls.token(Role.READER);

        for (int node = 0; node < 3; node++) {
            var answer = controls.send(node, "/v1/overview", token, "{}");
            assertThat(answer.statusCode()).isEqualTo(HttpURLConnection.HTTP_OK);
            assertThat(answer.headers().allValues("Shardproof-Epoch")).containsExactly("1");
        }
        assertThat(controls.send(2, "/v1/node", token, null).headers().allValues("Shardproof-Epoch"))
                .isEmpty();
    }

    /** The client learns of no other node that it can reach, as behind a forwarded port. */
    @Test
    void goesThroughAFollowerWhileTheLeaderIsOutOfReach() {
        controls.advertised = List.of();
        ClusterClient outside = ClusterClient.connect(controls.url(1), controls.credential(Role.OPERATOR));
        assertThat(outside.call(OVERVIEW)).isEqualTo(FakeControls.DEPLOYMENT);

        controls.answer =
                _ -> new CompletableFuture<>().completeOnTimeout(FakeControls.DEPLOYMENT, 2, TimeUnit.SECONDS);
        assertThat(outside.call(OVERVIEW)).isEqualTo(FakeControls.DEPLOYMENT);
        assertThat(controls.calls).extracting(FakeControls.Call::caller).containsExactly("operator", "operator");
        assertThat(nodesAsked()).containsExactly(0, 0);
    }

    @Test
    void keepsItsConnection() {
        for (int i = 0; i < 50; i++) {
            client.call(OVERVIEW);
        }
        assertThat(controls.cables.getFirst().connections()).isLessThan(5);
    }

    @Test
    void aWorkerOfALargeFleetWaitsItsTurnAndThenFindsTheNewLeader() throws IOException {
        ClusterClient worker = controls.client(Role.WORKER);
        var poll = new Request.Poll("w", "w", "", 1, 1, 1, List.of(), Map.of(), null);
        controls.answer = _ -> new Reply.Assigned(List.of(), List.of(), List.of(), 100_000);
        worker.call(poll);
        controls.cables.getFirst().close();
        controls.leader = 1;

        Stopwatch waited = Stopwatch.createStarted();
        worker.call(poll);

        assertThat(waited.elapsed()).isGreaterThan(Duration.ofMillis(800));
        assertThat(nodesAsked()).containsExactly(0, 1);
    }

    @Test
    void leavesADeadLeader() throws IOException {
        client.call(OVERVIEW);
        controls.cables.getFirst().close();
        controls.leader = 1;
        assertThat(client.call(OVERVIEW)).isEqualTo(FakeControls.DEPLOYMENT);
        assertThat(nodesAsked()).containsExactly(0, 1);
    }

    @Test
    void leavesALeaderThatFallsSilentDuringARequest() {
        controls.answer = _ -> {
            if (controls.leader == 0) {
                controls.cables.getFirst().silence();
                controls.leader = 2;
            }
            return FakeControls.DEPLOYMENT;
        };
        assertThat(client.call(OVERVIEW)).isEqualTo(FakeControls.DEPLOYMENT);
        assertThat(nodesAsked()).containsExactly(0, 2);
    }

    @Test
    void leavesALeaderThatFallsSilentBeforeALargeRequestWhichArrivesWhole() {
        client.call(OVERVIEW);
        controls.cables.getFirst().silence();
        controls.leader = 1;
        controls.answer = _ -> new Reply.Started(7);
        byte[] map = new byte[40 << 20];
        new SplittableRandom(1).nextBytes(map);

        assertThat(client.call(new Request.Verify(Samples.JOB, map, List.of(0), false, false))
                        .run())
                .isEqualTo(7);
        assertThat(((Request.Verify) controls.calls.getLast().request()).map()).isEqualTo(map);
    }

    @Test
    void repeatsAWriteUnderItsOwnNameAndGivesTheNextAnother() {
        controls.answer = _ -> {
            if (controls.calls.size() == 1) {
                throw new NotLeaderException("the outcome is unknown");
            }
            return new Reply.Done();
        };

        client.call(new Request.Forget("notes"));
        client.call(new Request.Forget("notes"));

        List<String> names =
                controls.calls.stream().map(FakeControls.Call::name).toList();
        assertThat(names).hasSize(3).doesNotContainNull();
        assertThat(names.get(1)).isEqualTo(names.get(0)).isNotEqualTo(names.get(2));
    }

    @Test
    void saysThatARequestIsTooLarge() {
        Request.Import large = new Request.Import(new byte[40 << 20]);

        assertThatThrownBy(() -> controls.client(Role.READER).call(large))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("the limit is " + (4 << 20));
    }

    @Test
    void repeatsWhatADeposedLeaderCouldNotCommit() {
        controls.answer = _ -> {
            if (controls.leader == 0) {
                controls.leader = 1;
                throw new NotLeaderException("deposed");
            }
            return FakeControls.DEPLOYMENT;
        };
        assertThat(client.call(OVERVIEW)).isEqualTo(FakeControls.DEPLOYMENT);
        assertThat(nodesAsked()).containsExactly(0, 1);
    }

    /** The two halves share one wait, since each needs more than the client's patience. */
    @Test
    void waitsForASlowLeaderButNotForASilentOne(@TempDir Path otherFolder) throws Exception {
        controls.answer =
                _ -> new CompletableFuture<>().completeOnTimeout(FakeControls.DEPLOYMENT, 8, TimeUnit.SECONDS);
        var slow = new CompletableFuture<Reply.Deployment>()
                .completeAsync(() -> client.call(OVERVIEW), Thread::startVirtualThread);

        try (var other = new FakeControls(otherFolder)) {
            other.answer = _ -> {
                other.cables.getFirst().silence();
                other.leader = -1;
                return FakeControls.DEPLOYMENT;
            };
            assertThatThrownBy(() -> other.client(Role.READER).call(OVERVIEW))
                    .isInstanceOf(UnavailableException.class)
                    .hasMessageContainingAll("no majority", other.url(0) + ": ", other.url(1) + ": is as the test");
        }
        assertThat(slow.get()).isEqualTo(FakeControls.DEPLOYMENT);
        assertThat(nodesAsked()).containsExactly(0);
    }

    @Test
    void passesOnTheServicesRefusalsButNotItsCrashes() {
        controls.failWith(new BadInputException("no such job"));
        assertThatThrownBy(() -> client.call(OVERVIEW))
                .isInstanceOf(BadInputException.class)
                .hasMessage("no such job");
        controls.failWith(new BadInputException(Code.MANIFEST_LOST, "lost"));
        assertThatThrownBy(() -> client.call(OVERVIEW))
                .isInstanceOfSatisfying(
                        BadInputException.class, bad -> assertThat(bad.code()).isEqualTo(Code.MANIFEST_LOST));
        controls.failWith(new UnavailableException("no worker"));
        assertThatThrownBy(() -> client.call(OVERVIEW))
                .isInstanceOf(UnavailableException.class)
                .hasMessage("no worker");
        controls.failWith(new IllegalStateException("the hash key is 42"));
        assertThatThrownBy(() -> client.call(OVERVIEW))
                .isInstanceOf(UnavailableException.class)
                .hasMessageNotContaining("42");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "http://127.0.0.1:1", "127.0.0.1:1", "https://", "https://127.0.0.1:99999", "https:// x"})
    void refusesAWrongAddress(String servers) {
        assertThatThrownBy(() -> ClusterClient.connect(servers, controls.credential(Role.READER)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("--server");
    }

    private List<Integer> nodesAsked() {
        return controls.calls.stream().map(FakeControls.Call::node).toList();
    }
}
