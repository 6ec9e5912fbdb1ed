package shardproof.cluster.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Role;

/** The node a of five, on an empty folder. */
class PeerRevocationsTest {
    private Path root;
    private Authority authority;
    private Credential credential;
    private boolean noticesRead = true;

    @BeforeEach
    void issue(@TempDir Path temporary) throws IOException {
        root = temporary;
        authority = Authority.create(root.resolve("credentials"));
        credential = authority.issue(Role.CONTROL, "a", List.of("127.0.0.1"));
    }

    @Test
    void aPeersWordThatTheLedgerDoesNotBearOutRevokesNobody() throws IOException {
        PeerRevocations node = start();
        node.hear("b", Set.of("reader"));
        assertThat(node.refuses("reader")).isTrue();

        node.follow(Set.of(), true);

        assertThat(node.refuses("reader")).isFalse();
        assertThat(start().refuses("reader")).isFalse();
    }

    @Test
    void accusingTheOthersDoesNotMakeUpForThem() throws IOException {
        PeerRevocations node = start();
        node.hear("b", Set.of("c", "d", "e"));
        node.hear("c", Set.of());
        assertThat(node.distrust()).isPresent();

        node.hear("d", Set.of());
        assertThat(node.distrust()).isEmpty();
    }

    @Test
    void aPeerThatItsOwnListNamesIsNotWaitedFor() throws IOException {
        authority.revokeUnrecorded("e");
        PeerRevocations node = start();
        node.hear("b", Set.of());
        assertThat(node.distrust()).isPresent();

        node.hear("c", Set.of());
        assertThat(node.distrust()).isEmpty();
    }

    @Test
    void onlyALedgerThatHasCaughtUpInformsTheNextStart() throws IOException {
        start().follow(Set.of("ana"), false);
        assertThat(start().distrust()).isPresent();

        start().follow(Set.of("ana"), true);
        assertThat(start().distrust()).isEmpty();
        assertThat(start().refuses("ana")).isTrue();
    }

    @Test
    void aFolderMayBeOldSoItsNodeNeedsTheNoticesOrMostPeers() throws IOException {
        start().follow(Set.of(), true);
        noticesRead = false;
        PeerRevocations byPeers = start();
        PeerRevocations byNotices = start();
        assertThat(byNotices.distrust()).isPresent();

        List.of("b", "c", "d").forEach(peer -> byPeers.hear(peer, Set.of()));
        assertThat(byPeers.distrust()).isEmpty();
        noticesRead = true;
        assertThat(byNotices.distrust()).isEmpty();
    }

    private PeerRevocations start() throws IOException {
        return new PeerRevocations(
                credential,
                () -> Set.of("b", "c", "d", "e"),
                new RevocationList(credential),
                new RecordedRevocations(root),
                () -> noticesRead ? Optional.of(List.of()) : Optional.empty());
    }
}
