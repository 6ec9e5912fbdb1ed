package shardproof.log.raft.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.Position;
import shardproof.log.raft.Quorum;
import shardproof.log.raft.Roster;

/** The rules whose races a test on real servers would meet only by luck. */
class AdmissionTest {
    private static final Epoch EPOCH = Epoch.first(UUID.randomUUID());
    private static final List<String> NAMES = List.of("a", "b", "c");

    @Test
    void theFloorTakesTermAndLogFromDifferentNodes() {
        var others = List.of(report("b", 9, new Position(3, 50)), report("c", 4, new Position(4, 20)));
        assertThat(Admission.byPeers(Quorum.of(NAMES), report("a", 1, Position.EMPTY), others, others, Marks.NONE))
                .isEqualTo(new Admission.Admit(new Floor(9, new Position(4, 20))));
    }

    @Test
    void aPeerThatRestartedBetweenTheRoundsDoesNotCount() {
        var last = new Position(1, 5);
        PeerState b = report("b", 1, last);
        var first = List.of(b, report("c", 1, last));
        var second = List.of(b, report("c", 1, last));
        assertThat(Admission.byPeers(Quorum.of(NAMES), report("a", 1, last), first, second, Marks.NONE))
                .isInstanceOfSatisfying(
                        Admission.Wait.class, wait -> assertThat(wait.reason()).contains("waits for c."));
    }

    @Test
    void aMajorityNeedsACompleteMarkOfEveryNodeAndTakesItsTermFromThem() {
        var last = new Position(3, 50);
        var others = List.of(report("b", 3, last));
        var complete = new Mark(0, last, 3L);
        Function<Mark, Admission.Outcome> withMarkOfC = mark -> Admission.byPeers(
                Quorum.of(NAMES),
                report("a", 1, Position.EMPTY),
                others,
                others,
                new Marks(Map.of("a", complete, "b", complete, "c", mark)));

        assertThat(withMarkOfC.apply(new Mark(0, Position.EMPTY, 9L)))
                .isEqualTo(new Admission.AdmitByMarks(new Floor(9 + HighWaterMarkStore.TERM_MARGIN, last)));
        assertThat(withMarkOfC.apply(new Mark(0, last, null)))
                .as("as 0.3.0 wrote it")
                .isInstanceOf(Admission.Wait.class);
        assertThat(withMarkOfC.apply(new Mark(0, new Position(3, 51), 3L))).isInstanceOf(Admission.Wait.class);
        assertThat(withMarkOfC.apply(new Mark(1, Position.EMPTY, 1L))).isInstanceOf(Admission.Wait.class);
    }

    @Test
    void aLoneNodeThatElectedItselfOnAnEmptyDiskHasNoPast() {
        PeerState own = report("a", false, 3, new Position(3, 2));
        Function<Marks, Admission.Outcome> with =
                marks -> Admission.byPeers(Quorum.of(List.of("a")), own, List.of(), List.of(), marks);

        assertThat(with.apply(Marks.NONE)).isEqualTo(new Admission.Admit(new Floor(3, Position.EMPTY)));
        assertThat(with.apply(Marks.NOT_YET)).isInstanceOf(Admission.Wait.class);
        assertThat(with.apply(new Marks(Map.of("a", new Mark(0, new Position(1, 50), 1L)))))
                .isInstanceOfSatisfying(
                        Admission.Wait.class,
                        wait -> assertThat(wait.needsRecovery()).isTrue());
    }

    @Test
    void aFloorCountsAsAVoteInItsTermAndAsALog() {
        var floor = new Floor(5, new Position(4, 20));
        assertThat(floor.allowsVote(6, new Position(4, 20))).isTrue();
        assertThat(floor.allowsVote(5, new Position(4, 20))).isFalse();
        assertThat(floor.allowsVote(6, new Position(3, 99))).isFalse();
        assertThat(floor.allowsFollowing(5)).isTrue();
        assertThat(floor.allowsFollowing(4)).isFalse();
    }

    @Test
    void anAbandonedRecoveryDisplacesNoLog() {
        var last = new Position(1, 5);
        var abandoned = new Epoch(7, UUID.randomUUID(), "by mistake", last, null);
        var stray = new PeerState(
                "b",
                UUID.randomUUID(),
                abandoned,
                true,
                1,
                last,
                null,
                false,
                null,
                new Presence("b", 0, UUID.randomUUID()),
                false,
                StoreAccess.UNKNOWN,
                0,
                Set.of(),
                0,
                null,
                Roster.assumed(Map.of()));
        assertThat(Admission.superseding(2, report("a", 2, new Position(2, 9)), List.of(stray)))
                .isEmpty();
    }

    @Test
    void aRestartWithinTheProcessRemembersWhatTheDiskLost() {
        var restartState = new RestartState(new Floor(1, new Position(1, 2)), 4, 30);
        assertThat(restartState.floorFor(new Position(3, 30))).isEqualTo(new Floor(4, new Position(3, 30)));
        assertThat(restartState.floorFor(Position.EMPTY)).isEqualTo(new Floor(4, new Position(4, 30)));
    }

    private static PeerState report(String name, long term, Position last) {
        return report(name, true, term, last);
    }

    private static PeerState report(String name, boolean joined, long term, Position last) {
        return new PeerState(
                name,
                UUID.randomUUID(),
                EPOCH,
                joined,
                term,
                last,
                null,
                false,
                null,
                new Presence(name, 0, UUID.randomUUID()),
                false,
                StoreAccess.UNKNOWN,
                0,
                Set.of(),
                0,
                null,
                Roster.assumed(Map.of()));
    }
}
