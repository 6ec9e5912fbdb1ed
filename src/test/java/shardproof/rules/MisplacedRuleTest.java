package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;

class MisplacedRuleTest {
    @Test
    void theCopyOfAMisplacedSourceRowIsToBeKept() {
        List<Offender> offenders = List.of(
                offender(Offender.Kind.MISPLACED, "1", Offender.Copy.EQUAL),
                offender(Offender.Kind.MISPLACED, "2", Offender.Copy.ABSENT),
                offender(Offender.Kind.EXTRA, "3", null));
        Decision decision = Samples.decision(Verdict.MISMATCH, Samples.basis(Samples.ROWS), "", 1);

        assertThat(MisplacedRule.values(offenders, "id")).containsExactly("1");
        assertThat(MisplacedRule.whyKeep(offenders, "id", Set.of("1"))).isNull();
        assertThat(MisplacedRule.whyKeep(offenders, "id", Set.of("3"))).contains("id 3", "keep");
        assertThat(decision.withAdvice("a").withAdvice("b").reason()).isEqualTo("a. Also, b");
    }

    @Test
    void whereKeysMayRepeatEachMisplacedSourceRowMayHaveACopy() {
        var row = new Offender(
                Offender.Kind.MISPLACED, Map.of("id", "1"), List.of("a"), List.of(), null, null, null, null, 1L, 0L);

        assertThat(MisplacedRule.values(List.of(row), "id")).containsExactly("1");
    }

    private static Offender offender(Offender.Kind kind, String id, Offender.@Nullable Copy copy) {
        return new Offender(kind, Map.of("id", id), List.of(), List.of(), copy, null, null, null, null, null);
    }
}
