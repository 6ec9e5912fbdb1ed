package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RereadRuleTest {
    private static final List<RereadRule.Read> READS = List.of(
            new RereadRule.Read("c", 50, 3),
            new RereadRule.Read("a", 10, 1),
            new RereadRule.Read("d", 20, 4),
            new RereadRule.Read("b", 20, 2));

    @Test
    void theOldestReadsAreDueUntilTheyMakeUpTheShare() {
        assertThat(RereadRule.due(READS, 0.001, 9, 9)).containsExactly("a");
        assertThat(RereadRule.due(READS, 0.25, 9, 9)).containsExactly("a", "b");
        assertThat(RereadRule.due(READS, 1, 9, 9)).containsExactly("a", "b", "c", "d");
    }

    @Test
    void whatTheAuditHasReadAlreadyCountsTowardsIt() {
        assertThat(RereadRule.due(READS, 0.125, 4, 9)).isEmpty();
        assertThat(RereadRule.due(READS, 0.25, 4, 9)).containsExactly("a");
    }

    @Test
    void readsThatAWrongClockHasDatedAreAllDue() {
        assertThat(RereadRule.due(READS, 0.001, 2, 2)).containsExactly("c", "d");
    }
}
