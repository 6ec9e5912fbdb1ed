package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;

/** The repair of a small archive file that holds many workspaces. */
@Tag("slow")
class MixedFileRepairTest extends OnSite {
    /** With 30 workspaces the digests lie in the file's record, and with 400 in blocks of their own. */
    @ParameterizedTest
    @CsvSource({"6, 30", "6, 400", "50, 100"})
    void onlyThatFileIsReadAgain(int files, int workspaces) throws IOException {
        site.delete("source");
        site.write(
                "job.yaml", Site.JOB.replace("count: 3", "count: 1").replace("archive/workspace={workspace}", "mixed"));
        for (int file = 0; file < files; file++) {
            site.write("source/shard=0/" + file + ".parquet", rows(file, workspaces));
            site.write(
                    "mixed/" + file + ".parquet",
                    rows(file, workspaces).stream().skip(file == 2 ? 1 : 0).toList());
        }
        assertThat(Site.offenders(site.verify(), 0)).containsExactly("missing 0/200");
        site.write("mixed/2.parquet", rows(2, workspaces));
        site.takeReads();

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED);
        assertThat(site.takeReads()).containsExactly("mixed/2.parquet");

        // The second scan has taken over the digests of the files that it did not read.
        site.write("mixed/4.parquet", rows(4, workspaces).stream().skip(1).toList());
        assertThat(Site.offenders(site.verify(), 0)).containsExactly("missing 0/400");
        site.write("mixed/4.parquet", rows(4, workspaces));
        site.write("source/shard=0/1.parquet", rows(1, workspaces).reversed());
        site.takeReads();

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED);
        assertThat(site.takeReads()).containsExactlyInAnyOrder("mixed/4.parquet", "source/shard=0/1.parquet");
    }

    private static List<Row> rows(int file, int workspaces) {
        return IntStream.range(0, workspaces)
                .mapToObj(workspace -> Row.range(workspace, 100 * file, 100 * file + 99))
                .flatMap(List::stream)
                .toList();
    }
}
