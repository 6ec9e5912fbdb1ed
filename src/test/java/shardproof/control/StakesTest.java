package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.api.Request;
import shardproof.log.Log;

class StakesTest extends OnSite {
    @ParameterizedTest
    @CsvSource({"true, DELETION", "false, ANSWER"})
    void aRunThatReleasesPermitsADeletion(boolean release, Log.Stake stake) {
        assertThat(Stakes.of(new Request.Verify(site.job(), null, List.of(0), false, release)))
                .isEqualTo(stake);
    }
}
