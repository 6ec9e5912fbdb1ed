package shardproof.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import javax.net.ssl.X509KeyManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.cli.Result;
import shardproof.cluster.access.Authenticator;
import shardproof.cluster.access.Authority;
import shardproof.cluster.access.Credential;
import shardproof.cluster.http.ApiServer;
import shardproof.cluster.http.Routes;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;

@Timeout(120)
@Tag("slow")
class AccessTest {
    @TempDir
    Path folder;

    private FakeControls controls;

    @BeforeEach
    void start() throws IOException {
        controls = new FakeControls(folder.resolve("credentials"));
        controls.answer = AccessTest::sampleReply;
    }

    private static Object sampleReply(Request<?> request) {
        return request instanceof Request.ManifestNode
                ? new Reply.Content(new Node(Map.of(), List.of()).bytes())
                : Samples.of(request.replyType());
    }

    @AfterEach
    void stop() throws IOException {
        controls.close();
    }

    @ParameterizedTest
    @EnumSource
    void eachRoleCanDoItsOwnPartAndNoMore(Role role) throws Exception {
        Set<Role> rights = role == Role.OPERATOR ? Set.of(Role.OPERATOR, Role.READER) : Set.of(role);
        ClusterClient client = controls.client(role);
        for (Request<?> request : Samples.requests()) {
            controls.calls.clear();
            if (rights.contains(request.role())) {
                assertThat(Json.bytes(client.call(request))).isEqualTo(Json.bytes(sampleReply(request)));
                assertThat(controls.calls).singleElement().satisfies(call -> {
                    assertThat(call.caller())
                            .isEqualTo(controls.credential(role).token().name());
                    assertThat(Json.bytes(call.request())).isEqualTo(Json.bytes(request));
                });
            } else {
                assertThatThrownBy(() -> client.call(request))
                        .isInstanceOf(BadInputException.class)
                        .hasMessageContaining("does not allow this");
                assertThat(post(1, request, controls.token(role)))
                        .as("through a follower")
                        .isEqualTo(403);
                assertThat(controls.calls).isEmpty();
            }
        }
        assertThat(controls.send(0, Routes.METRICS, controls.token(role), null).statusCode())
                .isEqualTo(rights.contains(Role.READER) ? 200 : 403);
    }

    @Test
    void aReaderGetsNoOtherObjectOfTheEvidenceThanThePartsOfManifests() throws Exception {
        var request = new Request.ManifestNode("0".repeat(64));
        for (int node : List.of(0, 1)) {
            controls.answer = _ -> new Reply.Content(FileEntry.page(List.of()));
            assertThat(post(node, request, controls.token(Role.READER))).isEqualTo(200);

            for (String object : List.of("acme,0\n", "{\"slices\":[]}", "DELETE FROM notes", "")) {
                controls.answer = _ -> new Reply.Content(object.getBytes(UTF_8));
                assertThat(post(node, request, controls.token(Role.OPERATOR))).isEqualTo(200);
                assertThat(post(node, request, controls.token(Role.READER))).isEqualTo(403);
            }
        }
    }

    @Test
    void whatChangesTheLedgerTakesAnOperator() {
        assertThat(Stream.of(Request.Verify.class, Request.Check.class, Request.Cancel.class))
                .allSatisfy(type ->
                        assertThat(((Request<?>) Samples.of(type)).role()).isEqualTo(Role.OPERATOR));
    }

    @Test
    void withoutAGenuineTokenNothingReachesTheService() throws Exception {
        String reader = controls.token(Role.READER);
        String foreign = Authority.create(folder.resolve("other"))
                .issue(Role.OPERATOR, "operator", List.of())
                .token()
                .secret();
        for (String token : new String[] {
            null,
            "secret",
            foreign,
            reader.replaceFirst("reader", "operator"),
            reader.replace(".reader.reader.", ".reader.alice."),
            reader.substring(0, reader.length() - 4)
        }) {
            for (Request<?> request : Samples.requests()) {
                assertThat(post(0, request, token)).isEqualTo(401);
            }
            assertThat(controls.send(0, Routes.METRICS, token, null).statusCode())
                    .isEqualTo(401);
            assertThat(controls.send(0, Routes.NODE, token, null).statusCode()).isEqualTo(401);
        }
        assertThat(controls.calls).isEmpty();
    }

    @Test
    void anAddedCredentialWorksAtOnceAndARevokedOneSoonDoesNot() throws Exception {
        Path all = controls.credentials.folder();
        Result added = Result.run(
                        "credentials", "add", "--dir", all, "--name", "ana@tally.example", "--role", "operator")
                .expect(0);
        var ana = new Credential(all.resolve("ana@tally.example"));
        assertThat(added.out()).doesNotContain(ana.token().signature());
        assertThat(ana.token().toString()).doesNotContain(ana.token().signature());
        assertThat(post(1, new Request.Cancel("x"), ana.token().secret())).isEqualTo(200);
        assertThat(controls.calls).extracting(FakeControls.Call::caller).containsExactly("ana@tally.example");

        assertThat(Result.run("credentials", "revoke", "--dir", all, "--name", "anna")
                        .expect(2)
                        .err())
                .contains("no credential named 'anna'");
        Result.run("credentials", "revoke", "--dir", all, "--name", "ana@tally.example")
                .expect(0);
        while (post(0, new Request.Cancel("x"), ana.token().secret()) != 401) {
            Thread.sleep(100);
        }
        assertThat(post(0, new Request.Cancel("x"), controls.token(Role.OPERATOR)))
                .isEqualTo(200);

        Credential laterControl = controls.authority().issue(Role.CONTROL, "d", List.of("127.0.0.1"));
        assertThat(new Authenticator(laterControl).admit(ana.token().secret())).isEmpty();
    }

    @Test
    void aMissingListLetsNobodyBackInAndARevokedNameIsNeverIssuedAgain() throws Exception {
        Path all = controls.credentials.folder();
        String reader = controls.token(Role.READER);
        controls.authority().revoke("reader");
        while (post(0, new Request.Overview(), reader) != 401) {
            Thread.sleep(100);
        }
        Files.delete(all.resolve("a/revoked"));
        Files.delete(all.resolve("authority/revoked"));
        Thread.sleep(1200);

        assertThat(post(0, new Request.Overview(), reader)).isEqualTo(401);
        assertThat(post(0, new Request.Overview(), controls.token(Role.OPERATOR)))
                .isEqualTo(200);
        assertThatThrownBy(() -> new Authenticator(controls.credential(Role.CONTROL)))
                .hasMessageContaining(all.resolve("a/revoked") + " is missing");
        Files.move(all.resolve("reader"), folder.resolve("old reader"));
        assertThat(Result.run("credentials", "add", "--dir", all, "--name", "reader", "--role", "reader")
                        .expect(2)
                        .err())
                .contains("revoked");
    }

    @Test
    void oldAndRenewedCertificatesTrustEachOther() throws Exception {
        Path all = folder.resolve("renewed");
        Result.run("credentials", "init", "--dir", all, "--controls", "a=[::1]", "--host", "balancer.test")
                .expect(0);
        var control = new Credential(all.resolve("a"));
        X509Certificate[] old = chain(control);
        var oldTrust = new Authenticator(control).peerTrust();
        UUID cluster = control.clusterId();
        Instant expiry = control.expiry();
        Thread.sleep(1100);

        Result.run("credentials", "renew", "--dir", all).expect(0);

        assertThat(control.expiry()).isAfter(expiry);
        assertThat(control.clusterId()).isEqualTo(cluster);
        assertThat(List.copyOf(chain(control)[0].getSubjectAlternativeNames()))
                .containsExactly(List.of(7, "0:0:0:0:0:0:0:1"), List.of(2, "balancer.test"));
        oldTrust.checkClientTrusted(chain(control), "EC");
        var trust = new Authenticator(control);
        trust.peerTrust().checkClientTrusted(old, "EC");
        assertThat(trust.admit(new Credential(all.resolve("reader")).token().secret()))
                .isPresent();
    }

    @Test
    void theLogTrustsOnlyThisClustersUnrevokedControlNodes() throws Exception {
        Credential foreign = Authority.create(folder.resolve("other")).issue(Role.CONTROL, "b", List.of("127.0.0.1"));
        controls.authority().revoke("c");
        var trust = new Authenticator(controls.credential(Role.CONTROL)).peerTrust();

        trust.checkClientTrusted(
                chain(new Credential(controls.credentials.folder().resolve("b"))), "EC");
        assertThatThrownBy(() -> trust.checkClientTrusted(chain(foreign), "EC"))
                .isInstanceOf(CertificateException.class);
        assertThatThrownBy(() -> trust.checkClientTrusted(
                        chain(new Credential(controls.credentials.folder().resolve("c"))), "EC"))
                .hasMessageContaining("revoked");
    }

    @Test
    void aWorkersCredentialCannotServeAsAControlNode() throws IOException {
        Credential worker = controls.credential(Role.WORKER);
        try (Stream<Path> files = Files.list(worker.folder())) {
            assertThat(files.map(file -> file.getFileName().toString()))
                    .containsExactlyInAnyOrder("authority.pem", "token");
        }
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        assertThatThrownBy(() -> ApiServer.start(address, worker, new Authenticator(worker), null, worker.folder()))
                .isInstanceOf(BadInputException.class);
        assertThatThrownBy(() -> worker.token(Role.CONTROL)).hasMessageContaining("needs the role control");
    }

    @Test
    void aClientSendsNothingToAnotherClusterOrUnderAnotherHostName() throws IOException {
        Credential foreign = Authority.create(folder.resolve("other")).issue(Role.READER, "reader", List.of());
        for (ClusterClient client : List.of(
                ClusterClient.connect(controls.url(0), foreign),
                ClusterClient.connect(
                        controls.url(0).replace("127.0.0.1", "localhost"), controls.credential(Role.READER)))) {
            assertThatThrownBy(() -> client.call(new Request.Overview()))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("not from this credential's cluster, or not for this host");
        }
        assertThat(controls.calls).isEmpty();
    }

    @Test
    void credentialsAreForTheirOwnerAloneAndNeverOverwritten() throws IOException {
        Path made = folder.resolve("real");
        Object[] init = {"credentials", "init", "--dir", made, "--controls", "c0=c0.test,c1=10.0.0.1:9000,c2=[::1]"};
        Result.run(init).expect(0);
        try (Stream<Path> files = Files.walk(made)) {
            assertThat(files.skip(1))
                    .hasSizeGreaterThan(20)
                    .allSatisfy(file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .isEqualTo(Files.isDirectory(file) ? "rwx------" : "rw-------"));
        }
        assertThat(Result.run(init).expect(2).err()).contains("already holds");
        for (String name : List.of("operator", "authority", "../up")) {
            Result.run("credentials", "add", "--dir", made, "--name", name, "--role", "reader")
                    .expect(2);
        }
    }

    @Test
    void aTokenSavedByAnEditorStillWorksAndAMissingOneIsNamed() throws IOException {
        Path reader = controls.credential(Role.READER).folder();
        Map<String, String> environment = Map.of(Credential.VARIABLE, reader.toString());
        Files.writeString(reader.resolve("token"), "\uFEFF" + controls.token(Role.READER) + " \r\n");
        assertThat(ClusterClient.connect(controls.url(0), environment)
                        .call(new Request.Overview())
                        .id())
                .isEqualTo("x");

        Files.delete(reader.resolve("token"));
        assertThatThrownBy(() -> ClusterClient.connect(controls.url(0), environment))
                .hasMessage(reader.resolve("token") + ": no such file");
        assertThatThrownBy(() -> ClusterClient.connect(controls.url(0), Map.of()))
                .hasMessageContaining(Credential.VARIABLE + " is not set");
    }

    private int post(int node, Request<?> request, String token) throws IOException, InterruptedException {
        return controls.send(node, Routes.path(request.getClass()), token, Json.MAPPER.writeValueAsString(request))
                .statusCode();
    }

    private static X509Certificate[] chain(Credential control) {
        return ((X509KeyManager) control.keyManager()).getCertificateChain("node");
    }
}
