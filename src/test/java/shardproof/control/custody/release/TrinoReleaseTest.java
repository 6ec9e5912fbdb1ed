package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.time.LocalDate;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.control.Auditor;
import shardproof.control.OnSite;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import tools.jackson.databind.node.ObjectNode;

/** 0.6.0, whose exports have format 4, took Trino's 0000-12-30 for 0001-01-01. Only its releases may be audited so. */
class TrinoReleaseTest extends OnSite {
    private static final int JULIAN_DAY_OF_EPOCH = 2_440_588;
    private static final String SOURCE = "export/shard=0/a";

    @ParameterizedTest
    @CsvSource({
        "true, 0000-12-30, read-back",
        "true, 0001-01-01, VERIFIED",
        "true, 0000-12-31, released-rows-differ",
        "false, 0001-01-01, VERIFIED",
        "false, 0000-12-30, released-rows-differ"
    })
    void aReleaseIsAuditedAsItWasRead(boolean earlier, LocalDate byTrino, String finding)
            throws IOException, InterruptedException {
        byte[] export = releaseAndExport(earlier);

        archiveByTrino(byTrino);

        assertThat(new Auditor(site).findings(export)).containsExactly("0 " + finding);
    }

    @Test
    void butNotOnceTodaysReadingHasFoundItsRows() throws IOException, InterruptedException {
        byte[] export = releaseAndExport(true);
        site.close();
        site.delete("state");
        site.call(new Request.Import(export));
        assertThat(new Auditor(site).findings()).containsExactly("0 VERIFIED");

        archiveByTrino(LocalDate.of(0, 12, 30));

        assertThat(new Auditor(site).findings()).containsExactly("0 released-rows-differ");
    }

    @Test
    void rowsThatOnlyThatReadingFindsStopTheGate() throws IOException {
        byte[] export = releaseAndExport(true);
        site.close();
        site.move("state/work/evidence", "evidence");
        site.delete("state");
        site.call(new Request.Import(export));
        if (Files.exists(site.path("state/work/evidence"))) {
            site.delete("state/work/evidence");
        }
        site.move("evidence", "state/work/evidence");
        archiveByTrino(LocalDate.of(0, 12, 30));

        assertThat(Auditor.findings(site.verify())).containsExactly("0 read-back");
        assertThat(site.release(0, null).code()).isEqualTo(Code.READ_BACK);
    }

    private byte[] releaseAndExport(boolean earlier) throws IOException {
        site.write("job.yaml", """
                name: notes
                columns: {id: int, seen: timestamp}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: 'export/shard={shard}/'}
                archive: {path: history/}
                """);
        site.write(
                SOURCE,
                new TestFile(TestColumn.longs("id", 1), TestColumn.text("seen", "0001-01-01 00:00:00")).bytes());
        archiveByTrino(LocalDate.of(1, 1, 1));
        assertThat(site.verifyAndRelease().shards().getFirst().released()).isTrue();
        site.delete(SOURCE);
        var export = (ObjectNode)
                Json.MAPPER.readTree(site.call(new Request.Export("notes")).bytes());
        if (earlier) {
            export.put("version", 4).remove("custody");
        }
        return Json.bytes(export);
    }

    private void archiveByTrino(LocalDate day) throws IOException {
        byte[] int96 = ByteBuffer.allocate(12)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(0)
                .putInt((int) day.toEpochDay() + JULIAN_DAY_OF_EPOCH)
                .array();
        site.write(
                "history/a",
                new TestFile(TestColumn.longs("id", 1), new TestColumn("seen", Type.INT96, int96))
                        .metadata("writer.time.zone", "UTC")
                        .editFooter(footer -> footer.setCreated_by("parquet-mr-trino version 476 (build n/a)"))
                        .bytes());
    }
}
