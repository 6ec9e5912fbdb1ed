package shardproof.worker.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import shardproof.job.Job;
import shardproof.job.ShardRule;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.scan.RowScanner;

@Timeout(300)
class ScannersTest {
    private static final Job JOB = new Job(
            "notes",
            List.of(new Column("id", ColumnType.INT)),
            List.of("id"),
            "id",
            null,
            List.of(new Job.Source("/source/", null, null)),
            "/archive/",
            10);

    /** It has room for two scanners of the widest table. */
    private final Scanners scanners = new Scanners(512 << 20);

    @Test
    void aJobsIdleScannerServesAgainUntilAnotherJobNeedsOne() throws IOException {
        Scanners.Pool first = pool(1);
        RowScanner scanner = first.borrow();
        first.giveBack(scanner);
        assertThat(first.borrow()).isSameAs(scanner);
        first.giveBack(scanner);

        assertThat(pool(1).borrow()).isNotSameAs(scanner);
        assertThat(first.borrow()).isNotSameAs(scanner);
    }

    @Test
    void aTaskWaitsWhileBusyScannersFillTheBudget() throws Exception {
        Scanners.Pool wide = pool(Job.MAX_COLUMNS);
        List<RowScanner> busy = List.of(wide.borrow(), wide.borrow());
        var third = new FutureTask<>(wide::borrow);
        Thread thread = Thread.ofPlatform().start(third);
        while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            thread.join(1);
        }

        wide.giveBack(busy.getFirst());

        assertThat(third.get()).isSameAs(busy.getFirst());
    }

    @Test
    void oneScannerIsAllowedOnAnyHeapAndOneThatFailedCostsNothing() throws IOException {
        Scanners tiny = new Scanners(1);
        Scanners.Pool failing = tiny.new Pool(1, () -> {
            throw new IOException("the map is lost");
        });
        Scanners.Pool sound = tiny.new Pool(1, ScannersTest::newScanner);
        assertThatThrownBy(failing::borrow).hasMessage("the map is lost");

        assertThat(sound.borrow()).isNotNull();

        Thread.currentThread().interrupt();
        assertThatThrownBy(sound::borrow).isInstanceOf(InterruptedIOException.class);
        assertThat(Thread.interrupted()).isTrue();
    }

    private Scanners.Pool pool(int columns) {
        return scanners.new Pool(columns, ScannersTest::newScanner);
    }

    private static RowScanner newScanner() {
        return new RowScanner(JOB, ShardRule.of(JOB, null), new byte[RowScanner.HASH_KEY_BYTES]);
    }
}
