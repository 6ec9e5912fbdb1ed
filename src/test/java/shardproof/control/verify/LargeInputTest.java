package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.source;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.worker.Worker;

/** Input that is large enough to take the paths that small tests never reach. */
@Tag("slow")
class LargeInputTest extends OnSite {
    @Test
    void aFileThatIsSharedAmongThreadsCountsEachRowOnce() throws IOException {
        String body = "x".repeat(1000);
        List<Row> rows = new ArrayList<>(
                Row.range(1, 1, 72_000).stream().map(row -> row.withBody(body)).toList());
        Integer[] groups = Collections.nCopies(8, 9000).toArray(Integer[]::new);
        site.write(source(1), Row.file(rows).rowGroups(groups).bytes());
        site.write(archive(1), Row.file(rows.reversed()).rowGroups(groups).bytes());

        assertThat(site.verify().shards().get(1))
                .returns(VERIFIED, ShardStatus::verdict)
                .returns(72_003L, ShardStatus::archiveRows);
        assertThat(site.path("state/spool")).doesNotExist();

        // The copies lie in different row groups, and are on both sides.
        rows.set(71_000, rows.get(5));
        site.write(source(1), Row.file(rows).rowGroups(groups).bytes());
        rows.set(40_000, rows.get(40_000).withBody("other"));
        site.write(archive(1), Row.file(rows).rowGroups(groups).bytes());

        assertThat(offenders(site.verify(), 1)).containsExactly("duplicate 1/6", "altered 1/40001");
    }

    @Test
    void aSecondReadOfSeveralChunksReadsEachFileOnce() throws IOException {
        // Makes the job so large that the archive's files are one chunk.
        writeMarker("archive/_SUCCESS", 16L << 30);
        String body = "x".repeat(1000);
        for (int file = 0; file < 6; file++) {
            List<Row> rows = new ArrayList<>(Row.range(1, 100 + 5000 * file, 5099 + 5000 * file).stream()
                    .map(row -> row.withBody(body))
                    .toList());
            site.write("source/shard=1/more-" + file, rows);
            rows.set(7, rows.get(7).withBody("other"));
            site.write("archive/workspace=1/more-" + file, rows);
        }

        assertThat(offenders(site.verify(), 1))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 6)
                        .mapToObj(file -> "altered 1/" + (107 + 5000 * file))
                        .toList());
        assertThat(site.counter("filesRead")).isEqualTo(2 * 12 + 2 * Site.WORKSPACES);
    }

    @Test
    void aRepairOfOneShardReadsNoSourceFileOfAnotherThatStillDisagrees() throws IOException {
        writeMarker("archive/_SUCCESS", 2L << 40);
        writeMarker("archive/workspace=1/_SUCCESS", 100 << 20);
        // Too large for one chunk, so it parts the two damaged workspaces.
        writeMarker("archive/workspace=2/_SUCCESS", 5L << 30);
        writeMarker("archive/workspace=5/_SUCCESS", 3900L << 20);
        for (int id = 100; id < 106; id++) {
            for (int workspace : List.of(1, 5)) {
                Row row = Row.of(workspace, id);
                site.write(source(workspace) + id, List.of(row));
                site.write(archive(workspace) + id, List.of(row.withBody("other")));
            }
        }
        assertThat(Site.verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, MISMATCH);
        site.takeReads();

        for (int id = 100; id < 106; id++) {
            site.write(archive(5) + id, List.of(Row.of(5, id)));
        }

        assertThat(Site.verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertThat(site.takeReads()).isNotEmpty().noneMatch(path -> path.contains("source/"));
    }

    @Test
    void aLargeFleetGetsFinerChunksWhichThenKeepTheirBounds() throws IOException {
        writeMarker("archive/_SUCCESS", 64L << 30);
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            writeMarker("archive/workspace=" + workspace + "/_SUCCESS", 20 << 20);
        }
        try (var _ = Worker.start("large", site::call, site.store, site.path("spool"), 100)) {
            Site.await(() -> site.call(new Request.Overview()).workers().size() == 2);

            assertThat(Site.verdicts(site.verify())).containsOnly(VERIFIED);
            assertThat(site.takeReads()).hasSize(2 * Site.WORKSPACES).doesNotHaveDuplicates();
            assertThat(site.counter("splitTasks")).isEqualTo(1);
            // The sources, the large marker, and the workspaces.
            assertThat(site.counter("scanTasks")).isEqualTo(Site.SHARDS + 1 + Site.WORKSPACES);
        }
        site.close();
        site.write(archive(4), Row.range(4, 1, 2));

        assertThat(offenders(site.verify(), 1)).containsExactly("missing 4/3");
        assertThat(site.counter("scanTasks")).isEqualTo(Site.SHARDS + 1 + Site.WORKSPACES + 1);
    }

    /** A file that counts toward the job's size, but takes no room and is never read. */
    private void writeMarker(String name, long bytes) throws IOException {
        try (var sparse = new RandomAccessFile(site.path(name).toFile(), "rw")) {
            sparse.setLength(bytes);
        }
    }

    @Test
    void anArchiveOfManySmallFilesIsScannedWhileItIsStillBeingListed() throws IOException {
        for (int marker = 0; marker < 9000; marker++) {
            writeMarker("archive/workspace=5/.part-" + marker + ".crc", 0);
        }
        var archiveRead = new AtomicBoolean();
        site.store.always(Moment.AFTER_READ, "archive/workspace=0/", () -> archiveRead.set(true));
        var readMeanwhile = new AtomicBoolean();
        site.store.once(Moment.BEFORE_LISTING, "archive", 2, () -> {
            Site.await(archiveRead::get);
            readMeanwhile.set(true);
        });

        assertThat(Site.verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(readMeanwhile).isTrue();
        assertThat(site.takeReads()).hasSize(2 * Site.WORKSPACES).doesNotHaveDuplicates();
    }

    @Test
    void aListingThatIsSplitIntoRangesCountsEachFileOnceAndKeepsItsTasks() throws IOException {
        int workspaces = 9000;
        List<List<Row>> shards = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int workspace = Site.WORKSPACES; workspace < workspaces; workspace++) {
            site.write(archive(workspace), List.of(Row.of(workspace, 1)));
            shards.get(workspace % Site.SHARDS).add(Row.of(workspace, 1));
        }
        for (int shard = 0; shard < Site.SHARDS; shard++) {
            site.write("source/shard=" + shard + "/rest", shards.get(shard));
        }

        assertThat(site.verify().shards())
                .extracting(ShardStatus::verdict, ShardStatus::archiveRows)
                .containsOnly(tuple(VERIFIED, 3004L));
        assertThat(site.takeReads()).hasSize(workspaces + 9).doesNotHaveDuplicates();
        String certificate = site.certificate(0);
        site.close();
        assertThat(site.check(0, certificate).refusal()).isNull();

        long scans = site.counter("scanTasks");
        site.write(archive(4000), List.of(Row.of(4000, 1).withBody("other")));
        site.delete(archive(999));
        JobStatus status = site.verify();

        assertThat(offenders(status, 0)).containsExactly("missing 999/1");
        assertThat(offenders(status, 1)).containsExactly("altered 4000/1");
        assertThat(site.counter("scanTasks") - scans).isEqualTo(2);
    }
}
