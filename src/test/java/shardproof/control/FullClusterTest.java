package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.common.Jvm;
import shardproof.common.Sha256;
import shardproof.control.custody.export.JobExport;
import shardproof.control.service.HeapBudget;
import shardproof.job.Job;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.scan.RowScanner;
import shardproof.task.JobContext;

/** The leader of a cluster, in a process with a small heap. */
@Tag("slow")
@Timeout(600)
class FullClusterTest {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    @ParameterizedTest
    @ValueSource(strings = {"restore", "export"})
    void itRefusesWhatWouldExhaustItsHeap(String request, @TempDir Path folder) throws Exception {
        Jvm.runOnSmallHeap(200, FullClusterTest.class, folder, request).assertSucceeded();
    }

    static void main(String[] arguments) throws IOException {
        Ledger ledger = new Ledger();
        try (var site = new Site(Path.of(arguments[0]));
                var log = LocalLog.open(site.path("ledger"), ledger);
                var leader = ControlService.start(ledger, log, site.store, site.path("work") + "/", Duration.ZERO)) {
            if (arguments[1].equals("restore")) {
                restoresPassTheBudgetButNotTheCeiling(site.job(), ledger, leader);
            } else {
                assertThat(exportWithMap(site.job(), HEAP_BYTES / 8, leader)).isPositive();
                assertNoRoom(() -> exportWithMap(site.job(), HEAP_BYTES / 9 * 2, leader));
            }
        }
    }

    private static void restoresPassTheBudgetButNotTheCeiling(Job model, Ledger ledger, ControlService leader) {
        var budget = new HeapBudget(ledger);
        assertNoRoom(() -> {
            while (HEAP_BYTES / 4 * 3 - budget.freeBytes() < HEAP_BYTES) {
                restore(HeavyJobs.of(model, "job-" + ledger.jobNames().size()), leader);
            }
        });

        assertThat(HEAP_BYTES / 4 * 3 - budget.freeBytes()).isBetween(HEAP_BYTES / 8 * 5, HEAP_BYTES / 4 * 3);
        restore(HeavyJobs.of(model, "job-0"), leader);
        List<Integer> blank = ledger.state("job-1").job().shards();
        leader.handle("ann", new Request.Withdraw("job-1", blank, List.of(), "a trial", false))
                .join();
        leader.handle("ann", new Request.Forget("job-1")).join();
        restore(HeavyJobs.of(model, "other"), leader);
    }

    /** Returns the export's length. No worker runs, so nobody parses the map. */
    private static int exportWithMap(Job model, long mapBytes, ControlService leader) {
        byte[] map = new byte[(int) mapBytes];
        var job = new Job(
                "map-" + mapBytes,
                model.columns(),
                model.key(),
                model.shardColumn(),
                Sha256.hex(map),
                model.sources(),
                model.archivePath(),
                10);
        leader.handle("ann", new Request.Verify(job, map, List.of(0), false, false))
                .join();
        return leader.handle("ann", new Request.Export(job.name())).join().bytes().length;
    }

    private static void restore(Job job, ControlService leader) {
        String key = Base64.getEncoder().encodeToString(new byte[RowScanner.HASH_KEY_BYTES]);
        var export = new JobExport(2, new JobContext("id", job, key), null, Map.of(), null, Map.of(), Map.of());
        leader.handle("ann", new Request.Import(Json.bytes(export))).join();
    }

    private static void assertNoRoom(Runnable request) {
        assertThatThrownBy(request::run)
                .cause()
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("-Xmx");
    }
}
