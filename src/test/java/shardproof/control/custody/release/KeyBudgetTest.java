package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KeyBudgetTest {
    /** Each shard of a live archive has a node of its own, and the manual gives the limit for the whole gate. */
    @Test
    void allNodesOfAGateShareTheManualsLimit() {
        KeyBudget budget = KeyBudget.ofGate();

        assertThat(budget.pays(300_001)).isFalse();
        assertThat(budget.pays(200_000)).isTrue();
        assertThat(budget.pays(100_001)).isFalse();
        assertThat(budget.pays(100_000)).isTrue();
        assertThat(budget.pays(1)).isFalse();
    }
}
