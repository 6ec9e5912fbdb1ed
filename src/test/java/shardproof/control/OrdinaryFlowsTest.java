package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.reconcile.Verdict;

/** Sound work needs no act, and each gate lists another table's archive once. */
class OrdinaryFlowsTest extends OnSite {
    private static final int TABLES = 30;

    private final AtomicInteger listings = new AtomicInteger();

    /** How each table's export is laid out. */
    enum Export {
        PLAIN,
        /** With a column that nobody compares, in the folders and with the status files of RDS. */
        RDS,
        /** With such a column, and no sign of where it came from. */
        LOSSY
    }

    @Test
    @Tag("slow")
    void thirtySixMonthlyWavesGoIntoOneArchive() throws IOException {
        for (int month = 1; month <= 36; month++) {
            byte[] file = new TestFile(TestColumn.longs("id", (long) month), TestColumn.longs("loaded", 1L)).bytes();
            site.write("exports/" + month + "/batch/all", file);
            site.write("kept/" + month, new TestFile(TestColumn.longs("id", (long) month)).bytes());
            release(job(
                            "month-" + month,
                            "id: int",
                            "exports/" + month + "/, uncompared: [loaded]",
                            "kept/, live: true")
                    + "range: {column: id, from: %d, before: %d}".formatted(month, month + 1));
        }
    }

    @ParameterizedTest
    @EnumSource(Export.class)
    @Tag("slow")
    void thirtyTablesShareOneLedger(Export export) throws IOException {
        site.store.always(WatchedStore.Moment.BEFORE_LISTING, "/kept/t0/", listings::incrementAndGet);
        for (int number = 0; number < TABLES; number++) {
            listings.set(0);
            release(table("t" + number, export));
        }

        // The certificate and the release each prove the first table's rows once.
        assertThat(listings.get()).isEqualTo(2);
    }

    @Test
    void aTableThatIsNamedAgainIsNoOtherTable() throws IOException {
        release(table("notes", Export.RDS));
        release(table("prices", Export.RDS));
        site.delete("kept/notes");

        String narrower = table("notes", Export.RDS)
                .replace("name: notes", "name: narrower")
                .replace(", notes_value: string", "")
                .replace("[loaded]", "[loaded, notes_value]");
        site.write("kept/notes/all", new TestFile(TestColumn.longs("id", 1L)).bytes());
        site.verifyAs(narrower);

        assertThat(site.fetch(0).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void norIsAnArchiveThatWasACopyOfAnExport() throws IOException {
        TestFile file = new TestFile(TestColumn.longs("id", 1L), TestColumn.text("body", "text"));
        site.write("export/all", file.bytes());
        site.write("kept/app/public.notes/1/all", file.bytes());
        statusFiles("kept", "notes");
        release(job("notes", "id: int, body: string", "export/", "kept/app/public.notes/"));
        site.move("kept", "moved");
        site.write("cold/all", new TestFile(TestColumn.longs("id", 1L)).bytes());

        site.verifyAs(job("lossy", "id: int", "moved/app/public.notes/, uncompared: [body]", "cold/"));

        assertThat(site.fetch(0).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aDiscardedTrialStopsNothing() throws IOException {
        site.verifyAs(table("trial", Export.LOSSY));
        site.certificate(0);
        site.call(new Request.Forget("trial"));
        site.delete("kept/trial");
        site.delete("exports");

        release(table("real", Export.LOSSY));
    }

    private String table(String name, Export export) throws IOException {
        TestColumn id = TestColumn.longs("id", 1L);
        TestColumn value = TestColumn.text(name + "_value", "text");
        String folder =
                export == Export.RDS ? "exports/" + name + "/app/public." + name + "/" : "exports/" + name + "/";
        TestFile source = export == Export.PLAIN
                ? new TestFile(id, value)
                : new TestFile(id, value, TestColumn.longs("loaded", 1L));
        site.write(folder + (export == Export.RDS ? "1/all" : "all"), source.bytes());
        site.write("kept/" + name + "/all", new TestFile(value, id).bytes());
        if (export == Export.RDS) {
            statusFiles("exports/" + name, name);
        }
        return job(
                name,
                "id: int, " + name + "_value: string",
                folder + (export == Export.PLAIN ? "" : ", uncompared: [loaded]"),
                "kept/" + name + "/");
    }

    private void statusFiles(String root, String table) throws IOException {
        site.write(root + "/export_info_a.json", "{\"status\": \"COMPLETE\"}");
        site.write(
                root + "/export_tables_info_a_from_1_to_1.json",
                "{\"perTableStatus\": [{\"status\": \"COMPLETE\", \"target\": \"app.public." + table + "\"}]}");
    }

    /** Verifies, fetches the certificate, releases, and deletes what that prints. */
    private void release(String job) throws IOException {
        assertThat(Site.verdicts(site.verifyAs(job))).as("%s", site.status()).containsExactly(Verdict.VERIFIED);
        site.certificate(0);
        for (String file : site.deletable(0)) {
            site.delete(file);
        }
    }

    private static String job(String name, String columns, String source, String archive) {
        return """
                name: %s
                columns: {%s}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: %s}
                archive: {path: %s}
                """.formatted(name, columns, source, archive);
    }
}
