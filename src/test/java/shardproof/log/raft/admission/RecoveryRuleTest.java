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
import shardproof.log.raft.Recovery;
import shardproof.log.raft.Roster;

/** The node a is told to recover, and b has an empty disk. */
class RecoveryRuleTest {
    private static final Epoch EPOCH = Epoch.first(UUID.randomUUID());
    private static final Position OWN = new Position(2, 10);
    private static final Position LATER = new Position(2, 11);
    private static final PeerState B = report("b", Position.EMPTY);
    private static final List<PeerState> ALL = List.of(B, report("c", Position.EMPTY));

    @Test
    void aSilentNodeMustBeNamed() {
        assertWaits(recover(List.of(B), Marks.NONE), "add --lost c ");
        assertWaits(recover(List.of(B), Marks.NONE, "b"), "add --lost c ");
        assertThat(recover(List.of(B), Marks.NONE, "c")).isInstanceOf(Admission.BeginEpoch.class);
    }

    @Test
    void aNodeWhoseMarkIsAheadMustBeNamed() {
        var marks = new Marks(Map.of("b", new Mark(0, OWN, 2L), "c", new Mark(0, LATER, 2L)));
        assertWaits(recover(ALL, marks), "add --lost c ");
        assertThat(recover(ALL, marks, "c")).isInstanceOf(Admission.BeginEpoch.class);
    }

    @Test
    void soMustOneThatTheSettingsLeaveOut() {
        var marks = new Marks(Map.of("x", new Mark(0, LATER, 2L), "y", new Mark(0, OWN, 2L)));
        assertWaits(recover(ALL, marks), "add --lost x ");
        assertThat(recover(ALL, marks, "x")).isInstanceOf(Admission.BeginEpoch.class);
    }

    @Test
    void settingsThatLeaveOutTheMembersAreSuspectedBeforeARecoveryIsAdvised() {
        var marks = new Marks(Map.of("x", new Mark(0, LATER, 2L)));
        PeerState own = report("a", Position.EMPTY);
        Roster alone = Roster.assumed(Map.of("a", ""));
        Admission.Outcome lost = Admission.byPeers(alone.quorum(), own, List.of(), List.of(), marks);

        assertWaits(Admission.checkSettings(lost, alone, own, marks), "knows the control nodes x. If this node is to");
        assertThat(Admission.checkSettings(lost, alone.confirmed(), own, marks)).isEqualTo(lost);
    }

    @Test
    void twoNodesFoundNoClusterButOneThatHasGrownToTwoOpens() {
        var admit = new Admission.Admit(new Floor(0, Position.EMPTY));
        PeerState own = report("a", Position.EMPTY);
        Roster two = Roster.assumed(Map.of("a", "", "b", ""));

        assertWaits(Admission.checkSettings(admit, two, own, Marks.NONE), "--controls lists 2");
        assertThat(Admission.checkSettings(admit, two.confirmed(), own, Marks.NONE))
                .isEqualTo(admit);
    }

    @Test
    void aRecoveryThatDropsNothingNeedsNoName() {
        assertThat(recover(ALL, new Marks(Map.of("c", new Mark(0, OWN, 2L))))).isInstanceOf(Admission.BeginEpoch.class);
    }

    @Test
    void noNameStandsInForUnreadMarksOrForANewerLogInSight() {
        assertWaits(recover(ALL, Marks.NOT_YET, "a", "b", "c"), "waits to read");
        assertThat(recover(List.of(B, report("c", LATER)), Marks.NONE, "c")).isEqualTo(new Admission.Yield("c"));
    }

    /** The founder c has stopped since the two joined its epoch, or has come back without its disk. */
    @Test
    void nodesThatJoinedARecoveryOpenWithNothingLessThanItsLog() {
        var epoch = new Epoch(1, UUID.randomUUID(), "fire", OWN, null);
        var old = new Mark(0, OWN, 2L);
        var marks = new Marks(Map.of("a", old, "b", old, "c", old));
        PeerState own = report("a", Position.EMPTY, epoch);
        PeerState b = report("b", Position.EMPTY, epoch);
        Function<List<PeerState>, Admission.Outcome> poll =
                others -> Admission.byPeers(Quorum.of(List.of("a", "b", "c")), own, others, others, marks);

        assertWaits(poll.apply(List.of(b)), "waits for c");
        assertWaits(poll.apply(List.of(b, report("c", Position.EMPTY, epoch))), "--recover");
        assertThat(poll.apply(List.of(b, report("c", OWN, epoch)))).isEqualTo(new Admission.Admit(new Floor(2, OWN)));
    }

    private static void assertWaits(Admission.Outcome outcome, String reason) {
        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Admission.Wait.class, wait -> assertThat(wait.reason()).contains(reason));
    }

    private static Admission.Outcome recover(List<PeerState> others, Marks marks, String... lost) {
        return Admission.byOperator(
                new Recovery("fire", Set.of(lost)),
                Roster.assumed(Map.of("a", "", "b", "", "c", "")),
                report("a", OWN),
                others,
                marks);
    }

    private static PeerState report(String name, Position last) {
        return report(name, last, EPOCH);
    }

    private static PeerState report(String name, Position last, Epoch epoch) {
        var presence = new Presence(name, 0, UUID.randomUUID());
        return new PeerState(
                name,
                UUID.randomUUID(),
                epoch,
                true,
                2,
                last,
                null,
                false,
                null,
                presence,
                true,
                StoreAccess.UNKNOWN,
                0,
                Set.of(),
                0,
                null,
                Roster.assumed(Map.of()));
    }
}
