package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Caller;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.Position;
import shardproof.log.raft.Quorum;
import shardproof.log.raft.Roster;
import shardproof.log.raft.ratis.RatisServer;
import shardproof.log.raft.replica.TestCluster.Node;

/** Every node restarts with the settings that it first had, which name no later member. */
@Tag("slow")
class MembersTest {
    private TestCluster cluster;
    private Node a;
    private Node b;
    private Node c;

    @BeforeEach
    void start(@TempDir Path root) throws IOException {
        cluster = new TestCluster(root, 3, 3).start();
        cluster.write("verdict");
        cluster.agreed();
        cluster.awaitMarks();
        a = cluster.nodes.get(0);
        b = cluster.nodes.get(1);
        c = cluster.nodes.get(2);
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    @Execution(CONCURRENT)
    void everyFounderIsReplacedAndTheirOldDisksOpenNothing() throws IOException {
        cluster.writeUntilSnapshot(cluster.write());
        List<Node> founders = List.of(a, b, c);
        for (Node founder : founders) {
            founder.backUp();
        }
        List<Node> heirs = List.of(added(), added(), added());
        Node leader = cluster.write();
        assertThat(founders).contains(leader);
        cluster.remove(leader);
        leader.awaitDetail("has been removed");
        founders.forEach(cluster::remove);
        cluster.writeUntilSnapshot(cluster.write("void"));
        cluster.stop();

        for (Node founder : founders) {
            founder.rollBack();
            founder.start();
        }
        founders.forEach(founder -> founder.awaitDetail("has been removed"));
        assertThat(cluster.anyLeader()).isEmpty();
        cluster.stop();

        heirs.get(0).start();
        heirs.get(1).wipe();
        heirs.get(1).start();
        heirs.get(2).start();
        assertThat(cluster.agreed()).contains("verdict", "void");
        assertVoters(heirs);
    }

    @Test
    @Execution(CONCURRENT)
    void aNodeThatMissedTheChangesVotesForTheNewcomer() throws IOException {
        c.stop();
        Node d = added();
        Node e = added();
        cluster.remove(a);
        cluster.remove(b);
        cluster.write("void");
        cluster.stop();

        c.start();
        d.start();

        assertThat(cluster.agreed()).contains("verdict", "void");
        assertThat(c.replica.roster().members()).containsOnlyKeys(c.name, d.name, e.name);
    }

    @Test
    @Execution(CONCURRENT)
    void twoOldMembersDoNotOutvoteTheNewOnes() throws IOException {
        a.backUp();
        b.stop();
        Node d = added();
        Node e = added();
        cluster.write("void");
        cluster.stop();
        cluster.wipeWork();
        a.rollBack();
        a.start();
        b.start();
        a.awaitDetail("waits for " + c.name);
        c.start();
        a.awaitDetail("waits for " + d.name + ", " + e.name);
        assertThat(cluster.anyLeader()).isEmpty();

        assertThat(cluster.start().agreed()).contains("verdict", "void");
        assertVoters(cluster.nodes);
    }

    @Test
    @Execution(CONCURRENT)
    void aRevokedNodeIsReplacedAndOneMoreMayFail() throws IOException {
        c.stop();
        cluster.revoked.add(c.name);
        Node d = added();
        cluster.remove(c);
        cluster.write("void");
        a.stop();

        assertThat(cluster.agreed()).contains("verdict", "void");
        assertThat(d.replica.roster().members()).containsOnlyKeys(a.name, b.name, d.name);
    }

    @Test
    @Execution(CONCURRENT)
    void unsafeChangesAreRefused() throws IOException {
        assertRefused(() -> cluster.remove(a), "add its successor first");
        assertRefused(
                () -> cluster.change(members -> members.remove("x", TestCluster.ANA)),
                "the control nodes are control-0");
        assertRefused(
                () -> cluster.change(members -> members.add(a.name, "127.0.0.1:1", TestCluster.ANA)),
                "a member already");
        Node d = added();
        assertThat(cluster.add(d).roster().past()).hasSize(1);
        cluster.remove(d);
        assertThat(cluster.remove(d).roster().past()).hasSize(2);
        assertRefused(() -> cluster.add(d), "never be used again");
        d.stop();
        assertThat(cluster.agreed()).containsExactly("verdict");
    }

    @Test
    @Execution(CONCURRENT)
    void aRemovalThatWouldLeaveNoMajorityIsRefused() throws IOException {
        Node d = added();
        Node e = added();
        d.stop();
        e.stop();

        assertRefused(() -> cluster.remove(a), "down or catching up: control-3, control-4");

        assertThat(cluster.remove(e).silent()).containsExactly(d.name);
    }

    @Test
    @Execution(CONCURRENT)
    void aNewcomerThatNeverAnswersOrThatRefusesChangesNothing() throws IOException {
        Node d = cluster.newcomer();
        String address = cluster.link(d, d).address();

        assertRefused(() -> cluster.add(d), "no control node of that name answers");
        d.release = "another";
        d.start();
        assertRefused(
                () -> cluster.change(members -> members.add(d.name, address, TestCluster.ANA, Duration.ofDays(1))),
                "it refuses the cluster: it runs the release another");

        assertThat(a.replica.roster().followsAChange()).isFalse();
    }

    @Test
    @Execution(CONCURRENT)
    void theAdditionOfANodeThatDiesWhileItCatchesUpIsUndoneAndCanBeRepeated() throws IOException {
        cluster.writeUntilSnapshot(cluster.write());
        Node d = cluster.newcomer();
        cluster.link(d, d).limit(100_000);
        d.start();
        var adding = CompletableFuture.runAsync(() -> cluster.add(d), Thread::startVirtualThread);
        cluster.await("the change", () -> a.replica.roster().change() != null);
        d.stop();
        cluster.write("void");

        assertThatThrownBy(adding::join).rootCause().hasMessageContaining("undone");

        assertVoters(List.of(a, b, c));
        cluster.link(d, d).limit(Long.MAX_VALUE);
        d.start();
        assertThat(cluster.add(d).roster().past())
                .extracting(Roster.Change::undone)
                .containsExactly(true, false);
        assertThat(cluster.agreed()).contains("verdict", "void");
    }

    @Test
    @Execution(CONCURRENT)
    void aRecoveryFromABackupGoesOnWithThePresentMembers() throws IOException {
        c.backUp();
        Node d = added();
        Node e = added();
        cluster.remove(a);
        cluster.remove(b);
        cluster.stop();
        c.rollBack();
        d.wipe();
        e.wipe();
        d.start();
        e.start();

        c.start("a fire", c, d, e);

        assertThat(cluster.agreed()).contains("verdict");
        assertVoters(List.of(c, d, e));
        cluster.remove(added());
    }

    @Test
    @Execution(CONCURRENT)
    void noChangeIsLoggedBeforeTheWorkStoreAndAMajorityHaveItsRoster() throws IOException {
        Node d = added();
        cluster.agreed();
        Node leader = cluster.write();
        List<Node> others = cluster.besides(leader, d);
        hookAll((method, arguments, request) -> {
            if (isRosterWrite(method, arguments)) {
                throw new IOException("no room");
            }
            return request.call();
        });
        assertRefused(() -> cluster.remove(d), "the work store takes no write");

        var announcing = new CompletableFuture<Void>();
        var deaf = new CompletableFuture<Void>();
        hookAll((method, arguments, request) -> {
            if (isRosterWrite(method, arguments)
                    && !Thread.currentThread().getName().equals("log-mark-reader")) {
                announcing.complete(null);
                deaf.join();
            }
            return request.call();
        });
        var removing = CompletableFuture.runAsync(() -> cluster.remove(d), Thread::startVirtualThread);
        cluster.await("the announcement", announcing::isDone);
        // These locks keep the two from hearing a roster, while their logs go on.
        synchronized (others.getFirst().awaitLoaded().membership()) {
            synchronized (others.getLast().awaitLoaded().membership()) {
                deaf.complete(null);
                TestCluster.sleep(2000);
                assertThat(leader.awaitLoaded().ratis().voters().after()).contains(d.name);
            }
        }

        removing.join();
        assertVoters(List.of(a, b, c));
    }

    private void hookAll(TestCluster.StoreHook hook) {
        cluster.nodes.forEach(node -> node.hook = hook);
    }

    private static boolean isRosterWrite(String method, Object[] arguments) {
        return method.equals("write") && arguments[0].toString().endsWith(".roster");
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(booleans = {false, true})
    void theLeaderDiesWhileOnlyTheLeaverHoldsTheChange(boolean othersRestart) throws IOException {
        added();
        cluster.agreed();
        Node leader = cluster.write();
        Node leaver = cluster.besides(leader).getFirst();

        dieAfterTellingOnly(leader, leaver, null, othersRestart);

        assertThat(cluster.agreed()).containsExactly("verdict");
        cluster.remove(leaver);
        assertVoters(cluster.besides(leader, leaver), cluster.besides(leaver));
    }

    @Test
    @Execution(CONCURRENT)
    void allNodesDieWhileOnlyTheNewcomerHoldsTheChangeAndTheLeaderStaysAway() throws IOException {
        Node leader = cluster.write();
        Node d = cluster.newcomer();
        String address = cluster.link(d, d).address();
        leader.awaitLoaded().membership().invite(d.name, address);
        d.start();
        cluster.awaitMarks();

        dieAfterTellingOnly(leader, d, address, true);

        assertThat(cluster.agreed()).containsExactly("verdict");
        assertVoters(cluster.besides(leader), cluster.nodes);
    }

    @Test
    @Execution(CONCURRENT)
    void aRecoveryFromTheNewcomersLogKeepsThatLog() throws IOException {
        Node leader = cluster.write();
        Node dead = cluster.besides(leader).getFirst();
        Node d = cluster.newcomer();
        String address = cluster.link(d, d).address();
        leader.awaitLoaded().membership().invite(d.name, address);
        d.start();
        cluster.awaitMarks();
        tellOnly(leader, d, address);
        cluster.await("the roster", () -> d.awaitLoaded().state().roster().includes(d.name));
        cluster.stop();
        cluster.heal();
        leader.wipe();
        dead.wipe();

        d.start("two disks lost", leader, dead);

        assertThat(cluster.start().agreed()).containsExactly("verdict", "recovered: two disks lost");
        assertVoters(cluster.nodes);
    }

    @Test
    @Execution(CONCURRENT)
    void aChangeWhoseCallerLeavesWhileItWaitsIsNotMade() throws IOException {
        Node d = added();
        cluster.agreed();
        Node leader = cluster.write();
        Node leaver = cluster.besides(leader, d).getFirst();
        Node absent = cluster.newcomer();
        var left = new AtomicBoolean();
        var caller = new Caller("eve", left::get);
        MemberChanges members = leader.replica.members();
        var adding = members.add(absent.name, cluster.link(absent, absent).address(), caller, Duration.ofDays(1));
        cluster.await("the invitation", () -> leader.awaitLoaded().membership().welcomes(absent.name));
        var removing = members.remove(leaver.name, caller);

        left.set(true);

        assertThat(List.of(adding, removing))
                .allSatisfy(change -> assertThat(change)
                        .failsWithin(Duration.ofMinutes(1))
                        .withThrowableThat()
                        .withCauseInstanceOf(UnavailableException.class));
        assertThat(leader.replica.roster().removed()).isEmpty();
        assertThat(cluster.remove(leaver).roster().removed()).containsExactly(leaver.name);
    }

    @Test
    @Execution(CONCURRENT)
    void aLeaderThatStopsWhileItWaitsForItsMarkDoesNotBlameTheWorkStore() throws IOException {
        Node d = added();
        d.stop();
        cluster.nodes.forEach(node -> cluster.holdWrites(node, true));
        Node leader = cluster.write();
        Replica leading = leader.awaitLoaded();
        Position before = leading.ratis().last();
        var removing = leader.replica.members().remove(d.name, TestCluster.ANA);
        cluster.await(
                "the change's barrier", () -> !before.reaches(leading.ratis().last()));

        leading.shut();

        assertThatThrownBy(removing::join).hasCauseInstanceOf(NotLeaderException.class);
        cluster.nodes.forEach(node -> cluster.holdWrites(node, false));
        leader.stop();
        leader.start();
        d.start();
        cluster.agreed();
        assertThat(cluster.remove(d).roster().removed()).containsExactly(d.name);
    }

    private void dieAfterTellingOnly(Node leader, Node subject, String joinsAt, boolean othersRestart)
            throws IOException {
        tellOnly(leader, subject, joinsAt);
        leader.stop();
        if (othersRestart) {
            cluster.stop();
        }
        for (Node node : cluster.besides(leader)) {
            cluster.besides(leader).forEach(peer -> cluster.link(node, peer).freeze(false));
            if (othersRestart) {
                node.start();
            }
        }
    }

    /** Takes the leader's steps by hand, since the instant after the announcement is too short to strike in. */
    private void tellOnly(Node leader, Node subject, String joinsAt) {
        Replica leading = leader.awaitLoaded();
        RatisServer ratis = leading.ratis();
        List<Node> others = cluster.besides(leader, subject);
        leader.log.barrier().join();
        Position barrier = ratis.applied();
        cluster.await(
                "the barrier",
                () -> others.stream()
                        .allMatch(node -> node.awaitLoaded().ratis().last().reaches(barrier)));
        others.forEach(node -> node.isolate(true));
        Roster next = leader.replica
                .roster()
                .beginning(new Roster.Change(subject.name, joinsAt, "ana", "", false), 0, barrier);
        cluster.nodes.forEach(node -> node.awaitLoaded().membership().hear(next));
        var members =
                Maps.filterKeys(leading.membership().addresses(), next.quorum().after()::contains);
        var _ = CompletableFuture.runAsync(
                () -> ratis.reconfigure(barrier.term(), members, Duration.ofMinutes(1)), Thread::startVirtualThread);
        cluster.await("the change's entry", () -> {
            ratis.extendTimeouts(Duration.ofMinutes(1));
            return !subject.awaitLoaded().ratis().voters().isStable();
        });
    }

    private Node added() throws IOException {
        Node node = cluster.newcomer();
        node.start();
        assertThat(cluster.add(node).roster().members()).containsKey(node.name);
        return node;
    }

    private void assertVoters(List<Node> members) {
        assertVoters(members, members);
    }

    private void assertVoters(List<Node> running, List<Node> members) {
        Quorum expected = Quorum.of(members.stream().map(node -> node.name).toList());
        cluster.await(
                "the voters " + expected,
                () -> running.stream()
                        .allMatch(node -> node.replica.roster().quorum().equals(expected)
                                && node.awaitLoaded().ratis().voters().equals(expected)));
    }

    private static void assertRefused(Runnable change, String reason) {
        assertThatThrownBy(change::run).isInstanceOf(BadInputException.class).hasMessageContaining(reason);
    }
}
