package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import com.google.common.collect.Lists;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.KnownBug;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.job.MatchFile;
import shardproof.job.Selection;
import shardproof.reconcile.Verdict;

/** An acceptance of some tenants strands nothing, and gives up no row of any other. */
class AcceptedTenantsTest extends OnErasures {
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aCertificateOutlastsAnAcceptanceBesideAnotherTenantsLateRow(boolean topUp, boolean further) throws Exception {
        acceptBesideALateRow(topUp);
        if (further) {
            writeLate(0, 5);
        }
        passes();

        releaseAll();
        site.delete("archive/workspace=3");
        site.write(archive(3) + "-compacted", Row.range(3, 1, 4));

        passes();
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 3", "true, 0", "true, 3"})
    void butNoOtherRowTakesThePlaceOfAnOwedOne(boolean topUp, int tenant) throws Exception {
        acceptBesideALateRow(topUp);
        if (tenant == 0) {
            site.delete(archive(0) + "-4");
            site.delete(Site.source(0) + "-4");
            writeLate(0, 5);
        } else if (topUp) {
            site.write(archive(3), Row.range(3, 1, 2));
        } else {
            site.writeBoth(3, Row.range(3, 1, 2));
        }
        assertThat(new Auditor(site).findings()).containsExactly("0 unaccounted");

        assertThat(Site.verdicts(site.verify()).getFirst()).isEqualTo(topUp ? Verdict.MISMATCH : Verdict.VERIFIED);

        assertThat(new Auditor(site).findings()).containsExactly("0 unaccounted");
    }

    @Test
    void withoutATallyTheirFoldersTellTheTenantsApart() throws Exception {
        site.writeBoth(6, Row.all(6));
        releaseAll();
        site.loseTallies();
        site.delete(archive(3));
        site.write(archive(6), Row.range(6, 1, 1));

        assertThat(gone(3, 6).rows()).isEqualTo(5);

        passes();
        site.write(archive(0), Row.range(0, 1, 2));
        site.delete(archive(6));
        assertThat(damaged()).containsExactly("0 3 2", "6 1 0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "altered", "manifest lost"})
    void unlessAnotherTenantMayHaveLostARowToo(String other) throws Exception {
        releaseAll();
        site.loseTallies();
        site.delete(archive(3));
        switch (other) {
            case "deleted" -> site.delete(archive(0));
            case "altered" -> site.write(archive(0), Lists.transform(Row.all(0), row -> row.withBody("other")));
            default -> site.delete("state/work/evidence");
        }

        assertThat(ask(tenants(3), true, false).code()).isEqualTo(Code.TALLY_NEEDED);

        recorded(ask(null, true, false, 0));
        passes();
    }

    @Test
    void andItsUnverifiedRowIsNotTakenIn() throws Exception {
        releaseAll();
        site.delete(archive(3));
        site.write(archive(0) + "-4", Row.range(0, 4, 4));

        gone(3);

        assertThat(damaged()).containsExactly("0 3 4");
        site.delete(archive(0) + "-4");
        passes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTenantThatIsNotUtf8IsNamedAsAReportShowsIt(boolean gone) throws Exception {
        site.delete("source");
        site.delete("archive");
        for (String name : List.of("caf\u00e9", "caf?", "caf\\xe9")) {
            for (String side : List.of("source/shard=0/", "archive/")) {
                site.write(
                        side + name.hashCode() + ".parquet",
                        new TestFile(TestColumn.fixed(
                                        "title", name.length(), (Object) name.getBytes(StandardCharsets.ISO_8859_1)))
                                .bytes());
            }
        }
        site.write("job.yaml", """
                name: notes
                columns: {title: string}
                key: [title]
                shards: {count: 1, column: title, rule: crc32}
                archive: {path: archive/}
                source: {path: "source/shard={shard}/"}
                """);

        releaseAll();
        passes();
        site.write("left.csv", "title:escaped\ncaf\\xe9\n");
        MatchFile match = MatchFile.read(site.path("left.csv"), site.job());
        var sent =
                Json.parse(Json.bytes(new Selection(match.columns(), match.lines(), null, List.of())), Selection.class);

        if (!gone) {
            assertThat(erase(sent).rows()).isEqualTo(1);
        }
        site.delete("archive/" + "caf\u00e9".hashCode() + ".parquet");
        if (gone) {
            assertThat(recorded(ask(sent, true, false)).rows()).isEqualTo(1);
        }

        passes();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sound", "further row", "altered row", "missing row", "doubled row"})
    void aWholeExportPassesBesideAcceptedRowsAndNoOthers(String archived) throws Exception {
        site.verify();
        site.check(0, null);
        passes();
        site.write(Site.archive(3) + "-9", Row.range(3, 9, 9));
        site.write(Site.archive(3), Row.range(3, 2, 3));
        gone(3);

        site.write(
                Site.archive(3) + "-1",
                switch (archived) {
                    case "further row" -> List.of(Row.of(3, 1), Row.of(3, 8));
                    case "altered row" -> List.of(Row.of(3, 1).withBody("other"));
                    case "missing row" -> List.of(Row.of(3, 8));
                    case "doubled row" -> List.of(Row.of(3, 1), Row.of(3, 9));
                    default -> List.of(Row.of(3, 1));
                });

        assertThat(Site.verdicts(site.verify()).getFirst())
                .isEqualTo(archived.equals("sound") ? Verdict.VERIFIED : Verdict.MISMATCH);
    }

    @Test
    @KnownBug("accepted late rows are not found once they share a file with still later ones")
    void aTopUpOutlastsTheCompactionOfAcceptedLateRows() throws Exception {
        compactAcceptedRowsWithALaterOne();

        assertThat(Site.verdicts(site.verify()).getFirst()).isEqualTo(Verdict.VERIFIED);
    }

    @Test
    void itIsReleasedOnceTheTenantIsAcceptedAgain() throws Exception {
        compactAcceptedRowsWithALaterOne();

        gone(0);

        releaseAll();
        passes();
    }

    private void compactAcceptedRowsWithALaterOne() throws Exception {
        acceptBesideALateRow(true);
        writeLate(0, 5);
        site.delete("archive/workspace=0");
        site.write(archive(0), Row.range(0, 1, 5));
    }

    private void acceptBesideALateRow(boolean topUp) throws Exception {
        site.verify();
        site.certificate(0);
        passes();
        if (topUp) {
            site.delete("source/shard=0");
        }
        writeLate(0, 4);
        writeLate(3, 4);
        gone(0);
    }
}
