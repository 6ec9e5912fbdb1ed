package shardproof.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Api;
import shardproof.api.Caller;
import shardproof.api.Event;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.api.Service;
import shardproof.api.UnavailableException;
import shardproof.cluster.CredentialSet;
import shardproof.cluster.Member;
import shardproof.cluster.access.Authenticator;
import shardproof.cluster.access.Credential;
import shardproof.cluster.access.Token;
import shardproof.cluster.http.ApiServer;
import shardproof.cluster.http.Backend;
import shardproof.cluster.http.ControlTransport;
import shardproof.cluster.http.Exchange;
import shardproof.cluster.http.NodeHealth;
import shardproof.cluster.http.Routes;
import shardproof.control.WatchedStore.Moment;
import shardproof.job.JobFile;
import shardproof.worker.Worker;

/** A leader behind its HTTPS port, and a caller whose connection ends while the gate lists the source. */
@Tag("slow")
@Timeout(300)
class KilledCallerTest extends OnSite {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private final Closer parts = Closer.create();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final CompletableFuture<Caller> asking = new CompletableFuture<>();
    private Service control;
    private Credential operator;
    private int port;

    @BeforeEach
    void leadAndVerify() throws IOException {
        LoneLeader leader = new LoneLeader(site);
        parts.register(leader::close);
        control = leader.control;
        Api api = new DirectApi(leader.control, request -> request);
        site.use(api);
        parts.register(Worker.start("worker", api, site.store, site.path("spool"), 2)::close);
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        var credentials = new CredentialSet(site.path("credentials"));
        List<Member> members = Member.parseAll("control=127.0.0.1");
        credentials.complete(members);
        operator = credentials.of(Role.OPERATOR);
        Credential own = credentials.of(members.getFirst());
        port = parts.register(ApiServer.start(
                        new InetSocketAddress(LOOPBACK, 0),
                        own,
                        new Authenticator(own),
                        new Leading(),
                        site.path("credentials")))
                .port();
    }

    @AfterEach
    void stop() throws IOException {
        parts.close();
    }

    @Test
    void aReleaseEndsWithItsCaller() throws IOException, InterruptedException {
        assertAbandonedCheckRecordsNothing(true);
    }

    @Test
    void soDoesACheck() throws IOException, InterruptedException {
        assertAbandonedCheckRecordsNothing(false);
    }

    private void assertAbandonedCheckRecordsNothing(boolean release) throws IOException, InterruptedException {
        var listing = new CountDownLatch(1);
        var killed = new CountDownLatch(1);
        site.store.always(Moment.BEFORE_LISTING, "/source/", () -> {
            listing.countDown();
            Uninterruptibles.awaitUninterruptibly(killed);
        });
        try {
            try (var connection = new Socket(LOOPBACK, port)) {
                send(connection, check(release));
                listing.await();
            }
            // The end of the stream is still on its way, perhaps.
            while (!asking.join().left().getAsBoolean()) {
                Thread.sleep(5);
            }
        } finally {
            killed.countDown();
        }

        ended.join();

        assertThat(site.history(0)).map(Event::what).containsExactly("VERIFIED");
        // This check's listing comes after that of the abandoned one. A job that had passed could not be forgotten.
        assertThat(control.handle("test", new Request.Check(site.job(), List.of(), false))
                        .join()
                        .outcomes())
                .isEmpty();
        assertThat(control.handle("test", new Request.Forget(site.job().name())))
                .succeedsWithin(Duration.ofMinutes(2));
    }

    @Test
    void aCallerThatWaitsGetsItsRelease() throws IOException {
        var transport = new ControlTransport(operator);

        Reply.Checked reply = transport
                .post(
                        URI.create("https://127.0.0.1:" + port),
                        Routes.path(Request.Check.class),
                        transport.body(check(true)),
                        true,
                        null,
                        new Exchange())
                .parse(Reply.Checked.class);

        assertThat(reply.outcomes())
                .singleElement()
                .extracting(Reply.Outcome::refusal)
                .isNull();
        assertThat(site.history(0)).map(Event::what).containsExactly("VERIFIED", "RELEASED");
    }

    @Test
    void aChangeThatHasOutwaitedItsCallerIsNotBegun() {
        assertThat(control.handle(
                        new Caller("gone", () -> true),
                        new Request.Forget(site.job().name())))
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableOfType(ExecutionException.class)
                .withCauseInstanceOf(UnavailableException.class);

        assertThat(site.history(0)).map(Event::what).containsExactly("VERIFIED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"verify", "audit", "import"})
    void norIsOneRecordedWhoseCallerLeavesWhileItsMapIsStored(String command) throws IOException {
        site.write("map.csv", "value,shard\n0,0\n1,1\n2,2\n3,0\n4,1\n5,2\n");
        site.verifyAs(Site.JOB.replace("rule: modulo", "rule: map, map: map.csv"));
        assertThat(site.release(0, null).refusal()).isNull();
        JobFile file = JobFile.load(site.path("job.yaml"));
        Request<?> request = switch (command) {
            case "verify" -> new Request.Verify(file.job(), file.map(), List.of(1), false, true);
            case "audit" -> new Request.Audit(file.job(), file.map(), null, false);
            default -> new Request.Import(site.call(new Request.Export("notes")).bytes());
        };
        long runs = site.status().finishedRun();
        var left = new AtomicBoolean();
        for (Moment moment : List.of(Moment.BEFORE_EVIDENCE_READ, Moment.AFTER_WRITE)) {
            site.store.always(moment, file.job().mapSha256(), () -> left.set(true));
        }

        assertThat(control.handle(new Caller("leaving", left::get), request))
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableOfType(ExecutionException.class)
                .withCauseInstanceOf(UnavailableException.class);

        assertThat(verdicts(site.status())).containsOnly(VERIFIED);
        assertThat(site.verify().finishedRun()).isEqualTo(runs + 1);
    }

    private Request.Check check(boolean release) {
        return new Request.Check(site.job(), List.of(new Request.Claim(0, null, null)), release);
    }

    private void send(Socket connection, Request<?> request) throws IOException {
        byte[] body = new ControlTransport(operator).body(request);
        OutputStream out = operator.clientTls()
                .getSocketFactory()
                .createSocket(connection, LOOPBACK.getHostAddress(), port, false)
                .getOutputStream();
        out.write("POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(Routes.path(request.getClass()), operator.token().secret(), body.length)
                .getBytes(UTF_8));
        out.write(body);
    }

    private final class Leading implements Backend, Service {
        @Override
        public <R> CompletableFuture<R> handle(Caller caller, Request<R> request) {
            asking.complete(caller);
            CompletableFuture<R> reply = control.handle(caller, request);
            var _ = reply.whenComplete((_, _) -> ended.complete(null));
            return reply;
        }

        @Override
        public NodeHealth health() {
            return new NodeHealth("control", NodeHealth.State.LEADER, null, null, null);
        }

        @Override
        public Service service() {
            return this;
        }

        @Override
        public Api leader(Token caller, LongConsumer answeredIn) {
            throw new IllegalStateException("a leader forwards nothing");
        }
    }
}
