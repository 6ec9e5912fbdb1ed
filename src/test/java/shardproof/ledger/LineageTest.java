package shardproof.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.ledger.TestLedger.STAMP;

import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Checkpoint;
import shardproof.api.Checkpoint.Comparison;
import shardproof.api.Checkpoint.Standing;
import shardproof.common.Json;
import shardproof.common.Sha256;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Obligation;
import tools.jackson.databind.node.ObjectNode;

/** A ledger tells its own past from a history that it has lost. */
class LineageTest {
    private static final Comparison SUPERSEDED = new Comparison(Standing.SUPERSEDED, List.of(), List.of());
    private static final Comparison LACKS_NOTES = new Comparison(Standing.AHEAD, List.of("notes"), List.of());

    private final TestLedger test = new TestLedger();

    @BeforeEach
    void releaseTheFirstShard() {
        test.apply(new Command.Bootstrap(new Deployment("ours", "a secret")));
        test.submit(TestLedger.job("notes", 40, 10));
        release(0);
    }

    @Test
    void aCheckpointOfAnyAgeIsRecognised() {
        List<Checkpoint> seen = new ArrayList<>();
        for (int shard = 1; shard < 40; shard++) {
            seen.add(current());
            release(shard);
        }
        test.apply(new Command.Recover("nothing was lost", STAMP));

        Checkpoint.Compared compared = test.ledger.compare(seen, List.of());

        assertThat(compared.seen()).hasSize(39).containsOnly(SUPERSEDED);
        assertThat(compared.rolledBack()).isFalse();
    }

    @Test
    void aForkIsToldThoughItHasGrownPastTheCheckpoint() {
        Runnable rollBack = backUp();
        release(1);
        Checkpoint seen = current();
        rollBack.run();
        release(2);
        release(3);

        assertCompares(seen, LACKS_NOTES, true);
    }

    @Test
    void aRollbackIsRecordedOnceButTheLossStays() {
        Runnable rollBack = backUp();
        release(1);
        Checkpoint seen = current();
        rollBack.run();
        test.apply(new Command.Recover("a client has seen more", STAMP));

        assertCompares(seen, LACKS_NOTES, false);
    }

    @Test
    void aLostVerdictShowsARollbackThatNeedsNoBundle() {
        Runnable rollBack = backUp();
        test.decide("notes", 1, Verdict.MISMATCH);
        Checkpoint seen = current();
        rollBack.run();

        assertCompares(seen, SUPERSEDED, true);
    }

    @Test
    void soDoesOneAfterWhichOthersHaveWritten() {
        Runnable rollBack = backUp();
        test.decide("notes", 1, Verdict.MISMATCH);
        Checkpoint seen = current();
        rollBack.run();
        test.decide("notes", 2, Verdict.VERIFIED);

        assertCompares(seen, SUPERSEDED, true);
    }

    @Test
    void soDoesOneOfAnyAge() {
        Runnable rollBack = backUp();
        test.decide("notes", 1, Verdict.MISMATCH);
        Checkpoint seen = current();
        rollBack.run();
        for (int shard = 1; shard < 40; shard++) {
            test.decide("notes", shard, Verdict.VERIFIED);
        }

        assertCompares(seen, SUPERSEDED, true);
    }

    @Test
    void theTimelineKnowsEachPositionAcrossItsBlocks() {
        List<Checkpoint.Position> seen = new ArrayList<>();
        Timeline own = Timeline.EMPTY;
        Timeline fork = Timeline.EMPTY;
        for (int entry = 0; entry < 2100; entry++) {
            seen.add(own.end());
            own = own.extendedBy(new byte[] {1});
            fork = fork.extendedBy(new byte[] {(byte) (entry == 1023 ? 2 : 1)});
        }

        assertThat(seen).allMatch(own::hasPassed);
        assertThat(seen.stream().filter(fork::hasPassed)).isEqualTo(seen.subList(0, 1024));
    }

    @Test
    void aCheckpointFromElsewhereShowsALossButNoRollback() {
        Runnable rollBack = backUp();
        release(1);
        Checkpoint copy = current();
        rollBack.run();

        Checkpoint.Compared compared = test.ledger.compare(List.of(), List.of(copy.beyond(current())));

        assertThat(compared.seen()).containsExactly(LACKS_NOTES);
        assertThat(compared.rolledBack()).isFalse();
    }

    @Test
    void aLostRevocationIsNamedUntilItIsRepeated() {
        Runnable rollBack = backUp();
        test.apply(new Command.Revoke("ben", STAMP));
        Checkpoint seen = current();
        rollBack.run();
        release(1);
        assertCompares(seen, new Comparison(Standing.AHEAD, List.of(), List.of("ben")), true);

        test.apply(new Command.Revoke("ben", STAMP));
        assertCompares(seen, SUPERSEDED, false);
    }

    @Test
    void onlyTheDeploymentsOwnCheckpointShowsARollback() {
        Checkpoint real = current();
        var lost = List.of(new Checkpoint.Head(
                "notes", real.heads().getFirst().root(), List.of("0".repeat(16)), false, List.of()));
        var forged = new Comparison(Standing.FORGED, List.of(), List.of());

        assertCompares(
                new Checkpoint(
                        "ours", real.entries() + 1, 0, current().position(), real.heads(), List.of(), real.mac()),
                forged,
                false);
        assertCompares(
                new Checkpoint("ours", real.entries(), 0, current().position(), lost, List.of(), real.mac()),
                forged,
                false);
        assertCompares(
                new Checkpoint(
                        "ours", real.entries(), 0, current().position(), real.heads(), List.of("ben"), real.mac()),
                forged,
                false);
        assertCompares(
                new Checkpoint("theirs", 1000, 0, current().position(), lost, List.of(), real.mac()),
                LACKS_NOTES,
                false);
    }

    /** The bytes are as the first builds of format 12 saved them, for a deployment with this key. */
    @Test
    void aCheckpointWithoutAPositionStillCounts() {
        String heads = "[{\"job\":\"notes\",\"root\":\"a\",\"links\":[\"b\"]}]";
        String content = Sha256.hex("[\"shardproof checkpoint 1\",\"ours\",1,0," + heads + ",[]]");
        String saved =
                "{\"deployment\":\"ours\",\"entries\":1,\"recoveries\":0,\"heads\":%s,\"revoked\":[],\"mac\":\"%s\"}"
                        .formatted(
                                heads,
                                Hashing.hmacSha256("a secret".getBytes(UTF_8)).hashString(content, UTF_8));

        assertCompares(Json.parse(saved.getBytes(UTF_8), Checkpoint.class), LACKS_NOTES, true);
    }

    @Test
    void aNodeWhoseSnapshotHadNoTimelineTakesTheLeaders() {
        ObjectNode stored = (ObjectNode) Json.MAPPER.readTree(OldLedger.snapshot(test.ledger));
        stored.withObjectProperty("lineage").remove("timeline");
        Ledger follower = OldLedger.restore(Json.bytes(stored));
        Checkpoint earlier = current();
        assertThat(follower.compare(List.of(earlier), List.of()).rolledBack()).isTrue();

        byte[] alignment = Ledger.encode(requireNonNull(test.ledger.alignment()));
        test.ledger.apply(alignment);
        follower.apply(alignment);

        Ledger restarted = OldLedger.restore(OldLedger.snapshot(follower));
        assertThat(restarted.compare(List.of(earlier, current()), List.of()).rolledBack())
                .isFalse();
        assertThat(restarted.alignment()).isNull();
    }

    @Test
    void anotherDeploymentsJobOfTheSameNameIsAnotherJob() {
        var head = new Checkpoint.Head("notes", "0".repeat(16), List.of("0".repeat(16)), false, List.of());

        assertCompares(
                new Checkpoint("theirs", 1000, 0, current().position(), List.of(head), List.of(), ""),
                new Comparison(Standing.FOREIGN, List.of("notes"), List.of()),
                false);
    }

    @Test
    void aRevocationBindsTheNextLedgerOfItsClusterButNoOtherCluster() {
        var lost = new Checkpoint("theirs", 1000, 0, current().position(), List.of(), List.of("ben"), "");

        assertThat(test.ledger.compare(List.of(lost), List.of(lost)).seen())
                .containsExactly(new Comparison(Standing.AHEAD, List.of(), List.of("ben")), SUPERSEDED);

        test.apply(new Command.Revoke("ben", STAMP));
        assertCompares(lost, SUPERSEDED, false);
    }

    @Test
    void joinedChainsHaveAHeadForEachFork() {
        HashChain common = HashChain.EMPTY.extendedBy(Set.of("a"));
        HashChain left = common.extendedBy(Set.of("b"));
        HashChain right = common.extendedBy(Set.of("c"));
        HashChain both = left.union(right);

        assertThat(left.union(common)).isEqualTo(common.union(left)).isEqualTo(left);
        assertThat(both.heads()).hasSize(2);
        assertThat(both.contains(right.head("notes", false))).isTrue();
        assertThat(left.contains(both.head("notes", false))).isFalse();
        assertThat(both.extendedBy(Set.of("d")).heads())
                .hasSize(1)
                .isNotEqualTo(left.extendedBy(Set.of("d")).heads());
    }

    private void assertCompares(Checkpoint seen, Comparison expected, boolean rolledBack) {
        Checkpoint.Compared compared = test.ledger.compare(List.of(seen), List.of());
        assertThat(compared.seen()).containsExactly(expected);
        assertThat(compared.rolledBack()).isEqualTo(rolledBack);
    }

    private Checkpoint current() {
        return test.ledger.compare(List.of(), List.of()).current();
    }

    private void release(int shard) {
        test.decide("notes", shard, Verdict.VERIFIED);
        test.owe("notes", shard, Obligation.Kind.RELEASE);
    }

    private Runnable backUp() {
        var snapshot = new ByteArrayOutputStream();
        test.ledger.snapshot(snapshot);
        return () -> test.ledger.restore(new ByteArrayInputStream(snapshot.toByteArray()));
    }
}
