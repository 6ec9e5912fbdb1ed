package shardproof.cluster;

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
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Role;
import shardproof.cli.Result;
import shardproof.cluster.access.Authority;
import shardproof.cluster.access.Credential;
import shardproof.cluster.access.RecordedRevocations;
import shardproof.cluster.http.Routes;
import shardproof.common.FileTrees;
import shardproof.common.Ports;
import shardproof.log.raft.Recovery;

/** A control node that has lost its folder, among three in this process. The time limit only turns a hang into a failure. */
@Tag("slow")
@Timeout(300)
class BlankNodeTest {
    @TempDir
    Path root;

    private byte[] oldRecord = {};

    @Test
    void aloneItTrustsNoPeerUntilTheAuthorityHasVouched() throws IOException, InterruptedException {
        revokeAndRestoreAnOldList();
        FileTrees.deleteIfExists(root.resolve("work"));
        List<Member> again = onFreePorts();
        Member blank = again.getFirst();
        Credential sound = credentials().of(again.get(1));
        Credential revoked = credentials().of(again.getLast());

        try (var _ = start(blank, again, root.resolve("new-disk"))) {
            assertThat(ask(blank, Routes.NODE, revoked)).isEqualTo(HTTP_UNAVAILABLE);
            assertThat(ask(blank, Routes.NODE, sound)).isEqualTo(HTTP_UNAVAILABLE);

            assertThat(vouch(challengeOf(blank)).expect(0).out()).contains("vouched for: c");
            assertThat(ask(blank, Routes.NODE, sound)).isEqualTo(HTTP_OK);
            assertThat(ask(blank, Routes.NODE, revoked)).isEqualTo(HTTP_UNAUTHORIZED);
        }
        try (var _ = start(blank, again, root.resolve("another-disk"))) {
            assertThat(ask(blank, Routes.NODE, sound))
                    .as("a voucher serves one process")
                    .isEqualTo(HTTP_UNAVAILABLE);
        }
    }

    @Test
    void aVoucherThatLeavesANameOutIsNotBelieved() throws IOException, InterruptedException {
        List<Member> members = onFreePorts();
        credentials().complete(members);
        Member blank = members.getFirst();
        Path safe = Files.createDirectory(root.resolve("safe"));
        Files.move(credentials().folder().resolve("authority"), safe.resolve("authority"));
        Authority.open(safe).revoke("c");

        try (var _ = start(blank, members, root.resolve("a"))) {
            String voucher = Files.readString(Authority.open(safe).vouch(challengeOf(blank)));
            Path copy = credentials().of(blank).folder().resolve("voucher");
            Files.writeString(copy, voucher.replace(" c ", " "));
            assertThat(ask(blank, Routes.NODE, credentials().of(members.getLast())))
                    .isEqualTo(HTTP_UNAVAILABLE);

            Files.writeString(copy, "\uFEFF" + voucher.replace("\n", "\r\n"));
            assertThat(ask(blank, Routes.NODE, credentials().of(members.getLast())))
                    .isEqualTo(HTTP_UNAUTHORIZED);
        }
        Result.run("credentials", "vouch", "--dir", safe, "--challenge", "a").expect(2);
    }

    /** The peer's word keeps the revoked node out, but could itself come from a revoked one. */
    @Test
    void onePeerOfTwoIsHeededAndStillNotEnough() throws IOException, InterruptedException {
        revokeAndRestoreAnOldList();
        List<Member> again = onFreePorts();
        Member blank = again.getFirst();
        Member peer = again.get(1);

        try (var _ = start(peer, again, root.resolve(peer.name()));
                var _ = start(blank, again, root.resolve("new-disk"))) {
            while (ask(blank, Routes.NODE, credentials().of(again.getLast())) != HTTP_UNAUTHORIZED) {
                Thread.sleep(100);
            }
            String challenge = challengeOf(blank);
            assertThat(new RecordedRevocations(root.resolve("new-disk")).exists())
                    .isFalse();

            vouch(challenge).expect(0);
            while (!new RecordedRevocations(root.resolve("new-disk")).exists()) {
                Thread.sleep(100);
            }
            assertThat(new RecordedRevocations(root.resolve("new-disk")).names())
                    .containsExactly("c");
        }
    }

    @Test
    void aNodeThatKeptItsFolderNeedsNobodysWord() throws IOException, InterruptedException {
        revokeAndRestoreAnOldList();
        List<Member> again = onFreePorts();

        try (var _ = start(again.getFirst(), again, root.resolve("a"))) {
            assertThat(ask(again.getFirst(), Routes.NODE, credentials().of(again.get(1))))
                    .isEqualTo(HTTP_OK);
            assertThat(ask(again.getFirst(), Routes.NODE, credentials().of(again.getLast())))
                    .isEqualTo(HTTP_UNAUTHORIZED);
        }
    }

    @Test
    void aNodeWhoseFolderAndListAreBothOldLearnsFromTheWorkStore() throws IOException, InterruptedException {
        revokeAndRestoreAnOldList();
        Files.write(root.resolve("a/node.revoked"), oldRecord);
        List<Member> again = onFreePorts();

        try (var _ = start(again.getFirst(), again, root.resolve("a"))) {
            assertThat(ask(again.getFirst(), Routes.NODE, credentials().of(again.getLast())))
                    .isEqualTo(HTTP_UNAUTHORIZED);
            assertThat(ask(again.getFirst(), Routes.NODE, credentials().of(again.get(1))))
                    .isEqualTo(HTTP_OK);
        }
    }

    @Test
    void aWipedWorkStoreDoesNotTellAnOldFolderThatNobodyIsRevoked() throws IOException, InterruptedException {
        revokeAndRestoreAnOldList();
        Files.write(root.resolve("a/node.revoked"), oldRecord);
        FileTrees.deleteIfExists(root.resolve("work"));
        List<Member> again = onFreePorts();
        Member old = again.getFirst();
        Credential revoked = credentials().of(again.getLast());

        try (var _ = start(old, again, root.resolve("a"))) {
            assertThat(ask(old, Routes.NODE, revoked)).isEqualTo(HTTP_UNAVAILABLE);

            vouch(challengeOf(old)).expect(0);
            assertThat(ask(old, Routes.NODE, revoked)).isEqualTo(HTTP_UNAUTHORIZED);
            assertThat(ask(old, Routes.NODE, credentials().of(again.get(1)))).isEqualTo(HTTP_OK);
        }
    }

    @Test
    void aNoticeThatTheLedgerDoesNotBearOutRevokesNobody() throws IOException, InterruptedException {
        List<Member> members = onFreePorts().subList(0, 1);
        credentials().complete(members);
        Path stray = notice(credentials().of(Role.READER).token().name());
        Files.createDirectories(stray.getParent());
        Files.createFile(stray);

        try (var _ = start(members.getFirst(), members, root.resolve("a"))) {
            while (ask(members.getFirst(), Routes.NODE, credentials().of(Role.READER)) != HTTP_OK) {
                Thread.sleep(50);
            }
        }

        assertThat(new RecordedRevocations(root.resolve("a")).names()).isEmpty();
    }

    /** The node comes back from an image, with the list that it was first given. */
    @Test
    void aRecoveryFromNothingLetsNoRevokedCallerBackIn() throws IOException, InterruptedException {
        List<Member> members = onFreePorts().subList(0, 1);
        Member node = members.getFirst();
        credentials().complete(members);
        Credential reader = credentials().of(Role.READER);
        Path list = credentials().of(node).folder().resolve("revoked");
        byte[] outdated = Files.readAllBytes(list);
        try (var _ = start(node, members, root.resolve("a"))) {
            Authority.open(credentials().folder()).revoke(reader.token().name());
            while (Files.notExists(notice(reader.token().name()))) {
                Thread.sleep(50);
            }
        }
        Files.write(list, outdated);

        try (var _ = start(node, members, root.resolve("new-disk"), new Recovery("fire", Set.of("a")))) {
            while (!new RecordedRevocations(root.resolve("new-disk")).exists()
                    || ask(node, Routes.HEALTH, credentials().of(Role.OPERATOR)) != HTTP_OK) {
                Thread.sleep(50);
            }
            assertThat(ask(node, Routes.NODE, reader)).isEqualTo(HTTP_UNAUTHORIZED);
            assertThat(ask(node, Routes.NODE, credentials().of(Role.OPERATOR))).isEqualTo(HTTP_OK);

            // A notice is never recorded, so one that somebody has planted can be removed.
            Files.delete(notice(reader.token().name()));
            while (ask(node, Routes.NODE, reader) != HTTP_OK) {
                Thread.sleep(100);
            }
        }
    }

    private Path notice(String name) {
        return root.resolve("work/evidence/witness/revoked-"
                        + credentials().of(Role.READER).clusterId())
                .resolve(name);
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
            while (!new RecordedRevocations(root.resolve("a")).exists()) {
                Thread.sleep(50);
            }
            oldRecord = Files.readAllBytes(root.resolve("a/node.revoked"));
            Authority.open(credentials().folder()).revoke("c");
            while (Files.notExists(notice("c"))
                    || new RecordedRevocations(root.resolve("a")).names().isEmpty()
                    || new RecordedRevocations(root.resolve("b")).names().isEmpty()) {
                Thread.sleep(50);
            }
        }
        Files.write(list, outdated);
    }

    private String challengeOf(Member node) throws IOException, InterruptedException {
        while (true) {
            Matcher advice = Pattern.compile("--challenge ([^']+)")
                    .matcher(get(node, Routes.NODE, credentials().of(Role.READER))
                            .body());
            if (advice.find()) {
                return advice.group(1);
            }
            Thread.sleep(100);
        }
    }

    private Result vouch(String challenge) {
        return Result.run("credentials", "vouch", "--dir", credentials().folder(), "--challenge", challenge);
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
        return start(member, members, folder, null);
    }

    private ControlNode start(Member member, List<Member> members, Path folder, Recovery recovery) throws IOException {
        return ControlNode.start(new ControlNode.Config(
                folder, credentials().of(member), members, null, root.resolve("work") + "/", Duration.ZERO, recovery));
    }

    private CredentialSet credentials() {
        return new CredentialSet(root.resolve("credentials"));
    }
}
