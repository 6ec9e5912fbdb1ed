package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.certificate.ActRecord;
import shardproof.common.KnownBug;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.reconcile.Verdict;

/** Sound acts and archives that have been refused. Those that still are have the mark of a known bug. */
class OpenErasureRefusalsTest extends OnErasures {
    @Test
    void aTenantThatSharedItsFileIsAcceptedBeforeTheFirstAudit() throws Exception {
        site.write("job.yaml", Site.JOB.replace("workspace={workspace}/", ""));
        compact(Row.all(3));
        releaseAll();
        compact(List.of());

        assertThat(ask(tenants(3), true, false).refusal()).isNull();
    }

    @Test
    void aCertifiedLateRowOutlastsAnErasureThatBeginsAfterIt() throws Exception {
        releaseAll();
        erase(tenants(3));
        writeLate(0, 4);
        site.verify();
        site.certificate(0);
        site.delete("archive/workspace=0");
        site.write(archive(0) + "-compacted", Row.range(0, 1, 4));
        site.write(archive(3), Row.range(3, 2, 3));
        writeLate(0, 5);
        releaseAll();
        site.delete("archive/workspace=0");
        site.write(archive(0), Row.range(0, 1, 5));
        site.delete(archive(3));

        assertThat(new Auditor(site).findings()).isEqualTo(PASSED);
    }

    @Test
    void itIsNotFoundInATopUpThatLacksIt() throws Exception {
        releaseAll();
        erase(tenants(3));
        writeLate(0, 4);
        site.verify();
        site.certificate(0);
        site.delete("source");
        site.delete("archive/workspace=0");
        site.write(archive(0), Row.all(0));
        site.write(archive(3), Row.range(3, 2, 3));
        writeLate(0, 5);
        site.verify();

        assertThat(new Auditor(site).findings()).isNotEqualTo(PASSED);
    }

    @Test
    @KnownBug("a closed list stops every verdict once the files have lost a column that selected its rows")
    void aColumnThatHasSelectedRowsCanBeDropped() throws Exception {
        dropTheColumnOfAClosedErasure();

        assertThat(Site.verdicts(site.verify())).containsOnly(Verdict.VERIFIED);
    }

    @Test
    void itCanOnceTheListIsRetired() throws Exception {
        ActRecord erasure = dropTheColumnOfAClosedErasure();
        site.verify();

        recorded(retire(erasure));

        assertThat(Site.verdicts(site.verify())).containsOnly(Verdict.VERIFIED);
    }

    private ActRecord dropTheColumnOfAClosedErasure() throws IOException {
        site.verify();
        ActRecord erasure = erase(matching("body", "body 3/1"));
        site.writeBoth(3, Row.range(3, 2, 3));
        site.verify();
        for (long workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            byte[] file = new TestFile(TestColumn.longs("workspace", workspace), TestColumn.longs("id", 2L)).bytes();
            site.write(Site.source((int) workspace), file);
            site.write(archive((int) workspace), file);
        }
        site.write("job.yaml", Site.JOB.replace(", title: string, body: string", ""));
        return erasure;
    }

    /** Leaves one file, with these rows of workspace 3 and all of the others. */
    private void compact(List<Row> ofThree) throws IOException {
        site.delete("archive");
        site.write(
                "archive/all.parquet",
                Stream.concat(ofThree.stream(), Stream.of(0, 1, 2, 4, 5).flatMap(each -> Row.all(each).stream()))
                        .toList());
    }
}
