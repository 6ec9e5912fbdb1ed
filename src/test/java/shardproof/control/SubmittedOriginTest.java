package shardproof.control;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.job.Job;

class SubmittedOriginTest extends OnSite {
    @Test
    void theApiRefusesARangeOnTheOrigin() throws IOException {
        site.write("job.yaml", Site.JOB.replace("modulo", "origin"));
        Job ranged = site.job().withRange(new Job.Range("workspace", null, "1"));

        assertThatThrownBy(() -> site.call(new Request.Verify(ranged, null, List.of(0), false, false)))
                .hasMessageContaining("the range cannot be on the column of the rule origin");
    }
}
