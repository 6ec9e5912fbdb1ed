package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The repair of a small archive file that holds many workspaces. */
@Tag("slow")
class MixedFileRepairTest extends OnSite {
    private static final int FILES = 6;

    @Test
    void onlyThatFileIsReadAgain() throws IOException {
        site.delete("source");
        site.write(
                "job.yaml", Site.JOB.replace("count: 3", "count: 1").replace("archive/workspace={workspace}", "mixed"));
        for (int file = 0; file < FILES; file++) {
            site.write("source/shard=0/" + file + ".parquet", rows(file));
            site.write(
                    "mixed/" + file + ".parquet",
                    rows(file).stream().skip(file == 2 ? 1 : 0).toList());
        }
        assertThat(Site.offenders(site.verify(), 0)).containsExactly("missing 0/200");
        site.write("mixed/2.parquet", rows(2));
        site.takeReads();

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED);
        assertThat(site.takeReads()).containsExactly("mixed/2.parquet");
    }

    private static List<Row> rows(int file) {
        return IntStream.range(0, 30)
                .mapToObj(workspace -> Row.range(workspace, 100 * file, 100 * file + 99))
                .flatMap(List::stream)
                .toList();
    }
}
