package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.control.OnNodes;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.task.ListingTask;
import shardproof.task.ScanTask;
import shardproof.task.Task;

/** The leader fails between a slow listing and its scans. */
@Tag("slow")
class KeptListingTest extends OnNodes {
    enum Meanwhile {
        NOTHING,
        A_SOURCE_FILE_ARRIVES,
        AN_ARCHIVE_FILE_ARRIVES,
        SCRATCH_IS_DAMAGED
    }

    @ParameterizedTest
    @EnumSource
    void theNextLeaderScansAtOnceButJudgesTheFilesAsTheyAreNow(Meanwhile event) throws Exception {
        long run = listAndFail();
        switch (event) {
            case NOTHING -> {}
            case A_SOURCE_FILE_ARRIVES -> site.write(LATE, Row.range(1, 11, 12));
            case AN_ARCHIVE_FILE_ARRIVES -> site.write(Site.archive(1) + ".copy", Row.all(1));
            case SCRATCH_IS_DAMAGED -> {
                for (Path file : site.filesBelow("work/scratch")) {
                    Files.writeString(file, "damaged");
                }
            }
        }
        List<Task<?>> tasks = new CopyOnWriteArrayList<>();
        beforeTask = (_, task) -> tasks.add(task);

        restart();
        join("second", sound);

        boolean changed = event == Meanwhile.A_SOURCE_FILE_ARRIVES || event == Meanwhile.AN_ARCHIVE_FILE_ARRIVES;
        assertThat(verdicts(site.finish(run))).containsExactly(VERIFIED, changed ? MISMATCH : VERIFIED, VERIFIED);
        assertThat(tasks)
                .filteredOn(task -> task instanceof ListingTask.ListFiles || task instanceof ScanTask.Scan)
                .first()
                .isInstanceOf(
                        event == Meanwhile.SCRATCH_IS_DAMAGED ? ListingTask.ListFiles.class : ScanTask.Scan.class);
    }

    private long listAndFail() throws IOException {
        CountDownLatch kept = new CountDownLatch(1);
        site.store.once(Moment.AFTER_WRITE, "", 1, kept::countDown);
        beforeTask = (_, task) -> {
            if (task instanceof ListingTask.ListFiles) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
            } else if (task instanceof ScanTask.Scan) {
                throw new CancellationException("the scan is held back");
            }
        };
        join("first", sound);
        long run = site.start(List.of(0, 1, 2), false, false);
        Site.await(() -> kept.getCount() == 0);
        dismissWorkers();
        return run;
    }
}
