package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.common.Given.given;

import com.google.common.base.Verify;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.KnownBug;
import shardproof.control.Auditor;
import shardproof.control.DirectApi;
import shardproof.control.LoneLeader;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.oracle.DuckDb;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.SurplusRule;
import shardproof.workstore.RestoredKeys;

/** Limits that are reached sooner than the manual says, and work that grows too fast. */
@Tag("slow")
class OpenLimitsTest extends OnErasures {
    private static final String BY_TITLE = """
            name: notes
            columns: {workspace: int, id: int, title: string, body: string}
            key: [title]
            shards: {count: 1, column: title, rule: crc32}
            offenderCap: 2000
            source: {path: export/}
            archive: {path: copy/}
            """;

    @Test
    @KnownBug("a list of offenders is cut at 5.3 MiB, although its stated limit is 32 MiB")
    void offendersOfTwelveMegabytesAreAllListed() throws Exception {
        List<Row> rows = withLongTitles(2000);
        site.write("export/part", rows);
        site.write("copy/part", rows.stream().map(row -> row.withBody("other")).toList());

        ShardStatus shard = given(() -> site.verifyAs(BY_TITLE).shards().getFirst());

        assertThat(shard.offenders().size()).isEqualTo(rows.size());
    }

    /** A node refuses a large request unless its heap is six times as large. */
    @Test
    @KnownBug("a restore sends a tally in one request, however large it is")
    void aTallyIsRestoredInPiecesLikeAKeyIndex() throws Exception {
        List<Integer> sent = new ArrayList<>();
        given(() -> {
            List<Row> rows = withLongTitles(2000);
            site.write("export/part", rows);
            site.write("copy/part", rows.reversed());
            site.write("job.yaml", BY_TITLE);
            site.verifyAndRelease();
            passes();
            Path bundle = new Auditor(site).bundle();
            try (var leader = new LoneLeader(site)) {
                site.use(new DirectApi(leader.control, request -> {
                    if (request instanceof Request.ImportNode node) {
                        sent.add(node.bytes().length);
                    }
                    return request;
                }));
                new Auditor(site).restore(bundle);
            }
        });

        assertThat(sent).allMatch(bytes -> bytes <= 2 * RestoredKeys.PIECE_BYTES);
    }

    @Test
    @KnownBug("the limit of a million tenants holds for all shards of a task together")
    void eachShardWithFewerThanAMillionTenantsGetsATally() throws Exception {
        given(() -> {
            site.delete("source");
            site.delete("archive");
            site.write("job.yaml", Site.JOB.replace("workspace={workspace}/", ""));
            for (int shard = 0; shard < Site.SHARDS; shard++) {
                writeTenants("source/shard=" + shard, shard, Site.SHARDS);
            }
            writeTenants("archive", 0, 1);
            releaseAll();
            passes();
        });

        assertThat(site.tallies()).hasSize(Site.SHARDS);
    }

    /** The memory that the rule allocates stands for its steps. The loop itself grows with the square of the top-ups. */
    @Test
    @KnownBug("the leader walks a shard's whole history again for each record that a failed audit may look for")
    void judgingARecordTakesNoLongerAfterMoreTopUps() throws Exception {
        given(this::releaseAll);
        Custody young = given(() -> toppedUp(1, 2));
        Custody old = given(() -> toppedUp(3, 18));
        var _ = costOfARecord(old);

        long earlyBytes = costOfARecord(young);

        assertThat(costOfARecord(old)).isLessThan(2 * earlyBytes);
    }

    private Custody toppedUp(int firstDay, int lastDay) throws IOException {
        for (int day = firstDay; day <= lastDay; day++) {
            writeLate(0, 10 + day);
            assertThat(site.finish(site.start(List.of(0), false, true))
                            .shards()
                            .getFirst()
                            .released())
                    .isTrue();
            site.delete("source");
        }
        return ledger().state("notes").custody();
    }

    /** Judges the records of every obligation of the shard, as an audit's search does. */
    private static long costOfARecord(Custody custody) {
        var records = custody.open(0).stream()
                .flatMap(owed -> custody.lineage(owed).stream())
                .toList();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        Verify.verify(records.stream().allMatch(new SurplusRule(custody)::proves));
        return (threads.getCurrentThreadAllocatedBytes() - before) / records.size();
    }

    private void writeTenants(String folder, int first, int step) throws Exception {
        Path file = Files.createDirectories(site.path(folder)).resolve("part.parquet");
        try (var duck = new DuckDb(1)) {
            duck.execute(
                    "COPY (SELECT range AS workspace, 1 AS id, '' AS title, '' AS body FROM range(%d, 1020000, %d)) TO %s"
                            .formatted(first, step, DuckDb.quote(file)));
        }
    }

    /** Each title has 6,000 digits, which compress to half. */
    private static List<Row> withLongTitles(int count) {
        var random = new Random(1);
        return IntStream.range(0, count)
                .mapToObj(id -> {
                    byte[] bytes = new byte[3000];
                    random.nextBytes(bytes);
                    return new Row(0, id, HexFormat.of().formatHex(bytes), "text");
                })
                .toList();
    }
}
