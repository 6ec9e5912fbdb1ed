package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.control.service.JobExport;
import shardproof.control.session.HeapBudget;
import shardproof.job.Job;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.scan.RowScanner;
import shardproof.task.JobContext;

class FullClusterTest extends OnSite {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    @Test
    void restoresPassTheBudgetButNotTheCeiling() throws IOException {
        Ledger ledger = new Ledger();
        try (var log = LocalLog.open(site.path("ledger"), ledger);
                var leader = ControlService.start(ledger, log, site.store, site.path("work") + "/", Duration.ZERO)) {
            var budget = new HeapBudget(ledger);

            assertThatThrownBy(() -> {
                        while (HEAP_BYTES / 2 - budget.freeBytes() < HEAP_BYTES) {
                            restore(leader, "job-" + ledger.jobNames().size());
                        }
                    })
                    .cause()
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("-Xmx");

            assertThat(HEAP_BYTES / 2 - budget.freeBytes()).isBetween(HEAP_BYTES / 8 * 5, HEAP_BYTES / 4 * 3);
            restore(leader, "job-0");
            leader.handle("ann", new Request.Forget("job-1")).join();
            restore(leader, "other");
        }
    }

    private void restore(ControlService leader, String name) {
        Job job = HeavyJobs.of(site.job(), name);
        String key = Base64.getEncoder().encodeToString(new byte[RowScanner.HASH_KEY_BYTES]);
        var export = new JobExport(2, new JobContext("id", job, key), null, Map.of());
        leader.handle("ann", new Request.Import(Json.bytes(export))).join();
    }
}
