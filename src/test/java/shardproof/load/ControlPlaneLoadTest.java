package shardproof.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import com.google.common.base.Suppliers;
import com.google.common.collect.ObjectArrays;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import shardproof.common.KnownBug;
import shardproof.job.FileRole;
import shardproof.manifest.Span;
import shardproof.store.PathRange;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.worker.runtime.TaskContext;

@Tag("slow")
class ControlPlaneLoadTest {
    @TempDir
    static Path yearsFolder;

    private static final Supplier<YearsLoad> YEARS = Suppliers.memoize(() -> {
        var load = new YearsLoad();
        String sizes = "--workers=8 --jobs=3 --files=750000 --shards=4 --live-shards=20 --wave=2 --only-counts";
        int status = new CommandLine(load).execute(ObjectArrays.concat("--dir=" + yearsFolder, sizes.split(" ")));
        Preconditions.checkState(status == 0, "the load exited with %s", status);
        return load;
    });

    @Test
    void aSmallFleetGetsItsVerdictsInFewEntriesAndChecksShareListings(@TempDir Path folder) {
        var load = new ControlPlaneLoad();
        String sizes =
                "--workers=8 --files=120000 --shards=4 --damaged=1 --compression=200 --readers=2 --checks=8 --release";
        String[] arguments = ObjectArrays.concat("--dir=" + folder, sizes.split(" "));

        // The tool itself fails on a wrong verdict, and on a check that passes or fails wrongly.
        assertThat(new CommandLine(load).execute(arguments)).isZero();

        assertThat(load.figures.get("ledger entries").intValue()).isBetween(1, 120_000 / 1000);
        assertThat(load.figures.get("listings for the checks").intValue()).isBetween(1, 3);
        // Two listings need 240 pages. The rest is what their ranges cost, whose number depends a little on the order
        // of replies.
        assertThat(load.figures.get("listings for the run").intValue()).isEqualTo(2);
        assertThat(load.figures.get("listing and probing requests for the run").intValue())
                .isBetween(240, 2000);
        assertThat(load.figures.get("tasks for the run").intValue()).isLessThan(4500);
        assertThat(load.figures.get("requests to the work store for the run").intValue())
                .isLessThan(36_000);
        // One listing, and each page of the manifests once. The archive's 1,000 are read again for their files'
        // encryption keys.
        assertThat(load.figures
                        .get("listing and probing requests for the release")
                        .intValue())
                .isBetween(120, 600);
        assertThat(load.figures.get("tasks for the release").intValue()).isLessThan(250);
        assertThat(load.figures
                        .get("requests to the work store for the release")
                        .intValue())
                .isBetween(2000, 2700);
    }

    @Test
    void aWaveIsReleasedBesideOtherJobsWhileItsArchiveTakesWritesAndARestartRepeatsNoScan() {
        YearsLoad load = YEARS.get();

        assertThat(load.figures.get("scans for a repair after the restart").intValue())
                .isOne();
        // Each of the two other archives has 42 pages, and is listed once, in six ranges.
        int ofOthers = load.figures
                .get("requests that list other jobs' archives for the wave's release")
                .intValue();
        assertThat(ofOthers).isEqualTo(2 * 65);
        assertThat(load.figures
                                .get("listing and probing requests for the wave's release")
                                .intValue()
                        - ofOthers)
                .isBetween(60, 400);
        assertThat(load.figures.get("tasks for the wave's release").intValue()).isLessThan(150);
    }

    @Test
    @KnownBug("a gate lists its own stores three times, and other tables' archives too")
    void thatReleaseTakesNoMoreRequestsThanOneListingNeeds() {
        assertThat(YEARS.get()
                        .figures
                        .get("listing and probing requests for the wave's release")
                        .intValue())
                .isBetween(60, 250);
    }

    @ParameterizedTest
    @ValueSource(strings = {Estate.SOURCE_ROOT, Estate.ARCHIVE_ROOT})
    void theModelledListerCutsAndSplitsLikeTheRealOne(String folder) {
        Estate estate = Estate.TARGET.scaledTo(180_000, 20);
        TaskContext taskContext = StepTimes.taskContext(estate, new MemoryStore(estate), Path.of(""));
        List<ListingTask.Known> realKnown = new ArrayList<>();
        List<ListingTask.Known> modelKnown = new ArrayList<>();
        // The second task meets the first one's chunks, and goes on past them.
        for (long bytesSeen : new long[] {0, estate.bytesPerSide()}) {
            List<Integer> keep = List.of(FileRole.ARCHIVE, 0);
            var real = (ListingResult.Listed) StepTimes.run(
                    new ListingTask.ListFiles("", folder, PathRange.ALL, realKnown, keep, bytesSeen), taskContext);
            ListingResult.Listed model = new ModelledLister(
                            estate, new ListingTask.ListFiles("", folder, PathRange.ALL, modelKnown, keep, bytesSeen))
                    .run();

            assertThat(shapes(model)).hasSizeGreaterThan(realKnown.size()).isEqualTo(shapes(real));
            assertThat(model.rest()).isNotEmpty().isEqualTo(real.rest());
            real.chunks()
                    .forEach(files ->
                            realKnown.add(new ListingTask.Known(files.chunk().span(), true)));
            model.chunks()
                    .forEach(files ->
                            modelKnown.add(new ListingTask.Known(files.chunk().span(), true)));
        }
    }

    private static List<List<Object>> shapes(ListingResult.Listed listed) {
        return listed.chunks().stream()
                .map(files -> {
                    Span span = files.chunk().span();
                    return List.<Object>of(
                            files.chunk().owner(),
                            files.chunk().bytes(),
                            span.first(),
                            span.last(),
                            files.list() == null);
                })
                .toList();
    }
}
