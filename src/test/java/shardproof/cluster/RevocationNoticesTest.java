package shardproof.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Role;
import shardproof.cluster.access.Authority;
import shardproof.cluster.access.Credential;
import shardproof.cluster.access.RecordedRevocations;
import shardproof.cluster.http.Routes;
import shardproof.common.FileTrees;
import shardproof.common.KnownBug;
import shardproof.common.Ports;

/** Three control nodes in this process. The time limit only turns a hang into a failure. */
@Tag("slow")
@Timeout(300)
class RevocationNoticesTest {
    @TempDir
    Path root;

    @Test
    void aNodeThatHasNotCaughtUpAcceptsNoRevokedOne() throws IOException, InterruptedException {
        revokeAndRestoreAnOldList();

        assertThat(askAloneAsTheRevokedNode()).isEqualTo(HTTP_UNAUTHORIZED);
    }

    /** The marks are gone too, so the two nodes elect no leader from whose ledger the new one could learn. */
    @Test
    void aPeerTellsWhatAWipedWorkStoreCannot() throws IOException, InterruptedException {
        revokeAndRestoreAnOldList();
        FileTrees.deleteIfExists(root.resolve("work"));
        List<Member> again = onFreePorts();
        Member blank = again.getFirst();
        Member peer = again.get(1);

        try (var _ = start(peer, again, root.resolve(peer.name()));
                var _ = start(blank, again, root.resolve("new-disk"))) {
            while (!get(blank, Routes.NODE, credentials().of(peer)).body().contains("no high-water mark")) {
                Thread.sleep(100);
            }

            assertThat(ask(blank, Routes.NODE, credentials().of(again.getLast())))
                    .isEqualTo(HTTP_UNAUTHORIZED);
        }
        assertThat(new RecordedRevocations(root.resolve("new-disk")).names()).isEmpty();
    }

    @Test
    @KnownBug(
            "a control node accepts a revoked node if its folder, its list and the work store lack the revocation, and no peer answers")
    void norDoesOneWhoseWorkStoreWasWipedToo() throws IOException, InterruptedException {
        revokeAndRestoreAnOldList();
        FileTrees.deleteIfExists(notice("c"));

        assertThat(askAloneAsTheRevokedNode()).isNotEqualTo(HTTP_OK);
    }

    @Test
    void aNoticeThatTheLedgerDoesNotBearOutRevokesNobody() throws IOException, InterruptedException {
        List<Member> members = Member.parseAll("a=127.0.0.1:" + Ports.take(2));
        credentials().complete(members);
        Path forged = notice(credentials().of(Role.READER).token().name());
        Files.createDirectories(forged.getParent());
        Files.createFile(forged);

        try (var _ = start(members.getFirst(), members, root.resolve("a"))) {
            while (ask(members.getFirst(), Routes.NODE, credentials().of(Role.READER)) != HTTP_OK) {
                Thread.sleep(50);
            }
        }

        assertThat(new RecordedRevocations(root.resolve("a")).names()).isEmpty();
    }

    private void revokeAndRestoreAnOldList() throws IOException, InterruptedException {
        List<Member> members = onFreePorts();
        credentials().complete(members);
        Path list = credentials().of(members.getFirst()).folder().resolve("revoked");
        byte[] outdated = Files.readAllBytes(list);
        try (Closer nodes = Closer.create()) {
            for (Member member : members) {
                nodes.register(start(member, members, root.resolve(member.name())));
            }
            // The other two go on without the revoked node only once they have joined.
            for (Member member : members) {
                while (ask(member, Routes.HEALTH, credentials().of(Role.READER)) != HTTP_OK) {
                    Thread.sleep(100);
                }
            }
            Authority.open(credentials().folder()).revoke("c");
            while (Files.notExists(notice("c"))
                    || new RecordedRevocations(root.resolve("b")).names().isEmpty()) {
                Thread.sleep(50);
            }
        }
        Files.write(list, outdated);
    }

    /** The node runs alone on a new disk, so it cannot catch up. */
    private int askAloneAsTheRevokedNode() throws IOException, InterruptedException {
        List<Member> again = onFreePorts();
        try (var _ = start(again.getFirst(), again, root.resolve("new-disk"))) {
            int status = ask(again.getFirst(), Routes.NODE, credentials().of(again.getLast()));

            checkState(List.of(HTTP_OK, HTTP_UNAUTHORIZED, HTTP_UNAVAILABLE).contains(status), status);
            checkState(ask(again.getFirst(), Routes.NODE, credentials().of(again.get(1))) == HTTP_OK);
            return status;
        }
    }

    private Path notice(String name) {
        return root.resolve("work/evidence/witness/revoked-"
                        + credentials().of(Role.READER).clusterId())
                .resolve(name);
    }

    private static int ask(Member node, String path, Credential caller) throws IOException, InterruptedException {
        return get(node, path, caller).statusCode();
    }

    private static HttpResponse<String> get(Member node, String path, Credential caller)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(node.url() + path))
                .header("Authorization", "Bearer " + caller.token().secret())
                .build();
        try (HttpClient http = HttpClient.newBuilder()
                .sslContext(caller.clientTls())
                .proxy(HttpClient.Builder.NO_PROXY)
                .build()) {
            return http.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }

    private static List<Member> onFreePorts() throws IOException {
        return Member.parseAll(
                "a=127.0.0.1:%d,b=127.0.0.1:%d,c=127.0.0.1:%d".formatted(Ports.take(2), Ports.take(2), Ports.take(2)));
    }

    private ControlNode start(Member member, List<Member> members, Path folder) throws IOException {
        return ControlNode.start(new ControlNode.Config(
                folder, credentials().of(member), members, null, root.resolve("work") + "/", Duration.ZERO, null));
    }

    private CredentialSet credentials() {
        return new CredentialSet(root.resolve("credentials"));
    }
}
