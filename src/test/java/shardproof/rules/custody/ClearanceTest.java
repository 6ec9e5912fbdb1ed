package shardproof.rules.custody;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Predicates;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Silence clears no shard. */
class ClearanceTest {
    private static final Obligation OWED = Owings.owed(Owings.job("notes", ""), Obligation.Kind.RELEASE, 0);
    private static final List<Custody> LEDGER = List.of(Custody.NONE.plus(List.of(OWED)));
    private static final Map<Integer, String> VERDICTS = Map.of(0, "first", 1, "second");
    private static final Set<Clearance.Test> ALL = EnumSet.allOf(Clearance.Test.class);
    private static final Predicate<Obligation> NONE = Predicates.alwaysFalse();

    @ParameterizedTest
    @EnumSource
    void eachTestMustHaveEnded(Clearance.Test skipped) {
        var others = EnumSet.complementOf(EnumSet.of(skipped));

        assertThat(new Clearance(others, true, Map.of()).refusals(VERDICTS, List.of(), Map.of(), NONE))
                .containsOnlyKeys(0, 1);
        assertThat(new Clearance(ALL, true, Map.of()).refusals(VERDICTS, List.of(), Map.of(), NONE))
                .isEmpty();
    }

    @Test
    void theListingMustFollowThem() {
        assertThat(new Clearance(ALL, false, Map.of()).refusals(VERDICTS, List.of(), Map.of(), NONE))
                .containsOnlyKeys(0, 1);
    }

    @Test
    void anObligationNeedsAGroundForEachShard() {
        assertThat(new Clearance(ALL, true, Map.of()).refusals(VERDICTS, LEDGER, Map.of(), NONE))
                .containsOnlyKeys(0, 1);
        assertThat(ofShardZero(Clearance.Grounds::kept).refusals(VERDICTS, LEDGER, Map.of(), NONE))
                .containsOnlyKeys(1);
        assertThat(ofShardZero(Clearance.Grounds::read).refusals(VERDICTS, LEDGER, Map.of(), NONE))
                .containsOnlyKeys(1);
    }

    @Test
    void aWaiverIsSuchAGround() {
        var clearance = new Clearance(ALL, true, Map.of());

        assertThat(clearance.refusals(VERDICTS, LEDGER, Map.of(1, OWED::equals), NONE))
                .containsOnlyKeys(0);
    }

    @Test
    void unchangedVersionsProveNothingInDoubt() {
        Clearance listed = ofShardZero(Clearance.Grounds::unchanged);

        assertThat(listed.refusals(VERDICTS, LEDGER, Map.of(), NONE)).containsOnlyKeys(1);
        assertThat(listed.refusals(VERDICTS, LEDGER, Map.of(), OWED::equals)).containsOnlyKeys(0, 1);
        assertThat(ofShardZero(Clearance.Grounds::read).refusals(VERDICTS, LEDGER, Map.of(), OWED::equals))
                .containsOnlyKeys(1);
    }

    private static Clearance ofShardZero(Function<Clearance.Grounds, BitSet> ground) {
        var grounds = new Clearance.Grounds();
        ground.apply(grounds).set(0);
        return new Clearance(ALL, true, Map.of(OWED.id(), grounds));
    }
}
