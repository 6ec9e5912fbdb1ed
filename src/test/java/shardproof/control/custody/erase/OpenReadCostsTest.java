package shardproof.control.custody.erase;

import static java.util.Collections.frequency;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.common.Given.given;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.job.Selection;
import shardproof.reconcile.Verdict;

/** Commands that read one archive file again for each shard, top-up or erasure, where a few reads would do. */
class OpenReadCostsTest extends OnErasures {
    private static final int MANY = 12;
    private static final int FEW_READS = 6;

    @Test
    @KnownBug("an audit reads a file once for each shard whose certified rows were compacted into it with later ones")
    void aSoundAuditReadsACompactedFileOnce() throws Exception {
        given(() -> {
            begin(MANY);
            add("first", inEachShard(1));
            site.verify();
            IntStream.range(0, MANY).forEach(site::certificate);
            compact(inEachShard(1, 2));
            site.takeReads();
            passes();
        });

        assertThat(readsOf("compacted")).isLessThanOrEqualTo(FEW_READS);
    }

    @Test
    @KnownBug("after an acceptance and a top-up, a failed audit reads the archive several times for each shard")
    void aFailedAuditSearchesForAllShardsAtOnce() throws Exception {
        given(() -> {
            begin(MANY);
            List<Row> kept = rows(MANY, 3 * MANY, 1);
            add("first", rows(0, 3 * MANY, 1));
            releaseAll();
            passes();
            site.write("archive/first", kept);
            recorded(retire(
                    recorded(accept(tenants(IntStream.range(0, MANY).boxed().toArray()), 0))));
            add("late", inEachShard(9));
            releaseAll();
            compact(Stream.concat(kept.stream().skip(MANY), inEachShard(9).stream())
                    .toList());
            site.takeReads();
            damaged();
        });

        assertThat(readsOf("compacted")).isLessThanOrEqualTo(2 * FEW_READS);
    }

    @Test
    @KnownBug("an audit that misses a file reads the others again for each top-up")
    void aFailedAuditReadsAFileOnceForAllTopUps() throws Exception {
        given(() -> {
            begin(1);
            for (int day = 0; day < MANY; day++) {
                add("day-" + day, Row.range(0, day, day));
                assertThat(site.verifyAndRelease().shards().getFirst().released())
                        .isTrue();
                site.delete("source");
            }
            site.delete("archive/day-1");
            site.takeReads();
            damaged();
        });

        assertThat(readsOf("day-0")).isLessThanOrEqualTo(FEW_READS);
    }

    @Test
    @KnownBug("an erasure reads the archive twice for each set of open erasures that share rows")
    void overlappingErasuresShareTheirReads() throws Exception {
        given(() -> {
            begin(1);
            add("first", rows(0, 16, 1));
            releaseAll();
            for (int bit = 0; bit < 4; bit++) {
                site.takeReads();
                erase(tenantsWith(bit));
            }
        });

        assertThat(readsOf("first")).isLessThanOrEqualTo(4 * FEW_READS);
    }

    @Test
    @KnownBug("a top-up reads the files of an open erasure once for each shard")
    void aTopUpDoesNotReadTheErasureOfAnotherShard() throws Exception {
        given(() -> {
            begin(MANY);
            add("erased", Row.all(0));
            add("first", rows(1, MANY, 1));
            releaseAll();
            erase(tenants(0));
            add("late", rows(1, MANY, 9));
            site.takeReads();
            assertThat(Site.verdicts(site.verify())).containsOnly(Verdict.VERIFIED);
        });

        assertThat(readsOf("erased")).isLessThanOrEqualTo(FEW_READS);
    }

    /** Leaves an empty table, whose archive's files mix the shards. */
    private void begin(int shards) throws IOException {
        site.delete("source");
        site.delete("archive");
        site.write("job.yaml", Site.JOB.replace("count: 3", "count: " + shards).replace("workspace={workspace}/", ""));
    }

    /** Gives the archive one file, and the source one for each shard. */
    private void add(String name, List<Row> rows) throws IOException {
        site.write("archive/" + name, rows);
        int shards = site.job().shardCount();
        for (int shard = 0; shard < shards; shard++) {
            int own = shard;
            List<Row> part =
                    rows.stream().filter(row -> row.workspace() % shards == own).toList();
            if (!part.isEmpty()) {
                site.write("source/shard=" + shard + "/" + name, part);
            }
        }
    }

    private void compact(List<Row> rows) throws IOException {
        site.delete("archive");
        site.write("archive/compacted", rows);
    }

    private int readsOf(String name) {
        return frequency(site.takeReads(), "archive/" + name);
    }

    private static List<Row> inEachShard(int... ids) {
        return rows(0, MANY, ids);
    }

    private static List<Row> rows(int firstTenant, int endTenant, int... ids) {
        return IntStream.range(firstTenant, endTenant)
                .boxed()
                .flatMap(tenant -> IntStream.of(ids).mapToObj(id -> Row.of(tenant, id)))
                .toList();
    }

    private static Selection tenantsWith(int bit) {
        return tenants(IntStream.range(0, 16)
                .filter(tenant -> (tenant >> bit & 1) == 1)
                .boxed()
                .toArray());
    }
}
