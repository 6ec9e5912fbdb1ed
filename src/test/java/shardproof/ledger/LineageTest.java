package shardproof.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.ledger.TestLedger.STAMP;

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
import shardproof.common.KnownBug;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Obligation;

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

        Checkpoint.Compared compared = test.ledger.compare(seen);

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
    @KnownBug("a lost verdict or void is missed once the ledger has as many entries as before")
    void soDoesOneAfterWhichOthersHaveWritten() {
        Runnable rollBack = backUp();
        test.decide("notes", 1, Verdict.MISMATCH);
        Checkpoint seen = current();
        rollBack.run();
        test.decide("notes", 2, Verdict.VERIFIED);

        assertCompares(seen, SUPERSEDED, true);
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
        var lost = List.of(new Checkpoint.Head("notes", real.heads().getFirst().root(), List.of("0".repeat(16))));
        var forged = new Comparison(Standing.FORGED, List.of(), List.of());

        assertCompares(
                new Checkpoint("ours", real.entries() + 1, 0, real.heads(), List.of(), real.mac()), forged, false);
        assertCompares(new Checkpoint("ours", real.entries(), 0, lost, List.of(), real.mac()), forged, false);
        assertCompares(
                new Checkpoint("ours", real.entries(), 0, real.heads(), List.of("ben"), real.mac()), forged, false);
        assertCompares(new Checkpoint("theirs", 1000, 0, lost, List.of(), real.mac()), LACKS_NOTES, false);
    }

    @Test
    void anotherDeploymentsJobOfTheSameNameIsNotMissed() {
        var head = new Checkpoint.Head("notes", "0".repeat(16), List.of("0".repeat(16)));

        assertCompares(
                new Checkpoint("theirs", 1000, 0, List.of(head), List.of("ben"), ""),
                new Comparison(Standing.FOREIGN, List.of(), List.of()),
                false);
    }

    @Test
    void joinedChainsHaveAHeadForEachFork() {
        HashChain common = HashChain.EMPTY.extendedBy(Set.of("a"));
        HashChain left = common.extendedBy(Set.of("b"));
        HashChain right = common.extendedBy(Set.of("c"));
        HashChain both = left.union(right);

        assertThat(left.union(common)).isEqualTo(common.union(left)).isEqualTo(left);
        assertThat(both.heads()).hasSize(2);
        assertThat(both.contains(right.head("notes"))).isTrue();
        assertThat(left.contains(both.head("notes"))).isFalse();
        assertThat(both.extendedBy(Set.of("d")).heads())
                .hasSize(1)
                .isNotEqualTo(left.extendedBy(Set.of("d")).heads());
    }

    private void assertCompares(Checkpoint seen, Comparison expected, boolean rolledBack) {
        Checkpoint.Compared compared = test.ledger.compare(List.of(seen));
        assertThat(compared.seen()).containsExactly(expected);
        assertThat(compared.rolledBack()).isEqualTo(rolledBack);
    }

    private Checkpoint current() {
        return test.ledger.compare(List.of()).current();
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
