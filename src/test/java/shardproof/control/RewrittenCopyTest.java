package shardproof.control;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.code;
import static shardproof.control.Site.offenders;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.common.KnownBug;

/** Released rows are known by their digest in a copy of the archive that shares no file with it. */
class RewrittenCopyTest extends OnSite {
    private static final String NEXT = Site.JOB
            .replace("name: notes", "name: next")
            .replace("archive/", "copy/")
            .replace("source/", "export/");

    @BeforeEach
    void releaseAndRewrite() throws IOException {
        site.verifyAndRelease();
        site.delete("source");
        site.write("copy/workspace=1/part", Row.all(1).reversed());
        site.write("copy/workspace=4/part", Row.all(4).reversed());
    }

    @Test
    void besideTheRowsOfALaterExport() throws IOException {
        site.write("export/shard=1/part", List.of(Row.of(1, 9)));
        site.write("copy/workspace=1/later", List.of(Row.of(1, 9)));

        assertThat(code(site.verifyAs(NEXT), 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void orUnderAnExportThatLacksSomeOfThem() throws IOException {
        site.write("export/shard=1/part", Row.range(1, 1, 2));

        assertThat(code(site.verifyAs(NEXT), 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void anotherTableWithTheSameKeysAndCountsGetsItsList() throws IOException {
        site.write("copy/workspace=4/part", Row.altered(4));
        site.write("export/shard=1/part", Row.all(1).reversed());

        assertThat(offenders(site.verifyAs(NEXT), 1)).containsExactly("extra 4/1", "extra 4/2", "extra 4/3");
    }

    /** Its counts are those of the known bug below: only the released rows themselves could tell the two apart. */
    @Test
    void soDoesOneWithMoreRows() throws IOException {
        site.write("copy/workspace=4/part", Row.altered(4));
        site.write("export/shard=1/part", List.of(Row.of(1, 1), Row.of(1, 9)));
        site.write("copy/workspace=1/later", List.of(Row.of(1, 9)));

        assertThat(offenders(site.verifyAs(NEXT), 1)).contains("extra 4/1", "extra 4/2", "extra 4/3");
    }

    @Test
    void andUnderAnyExportOnceTheOriginalHasLostAFile() throws IOException {
        site.write("export/shard=1/part", List.of(Row.of(1, 1), Row.of(1, 9)));
        site.write("copy/workspace=1/later", List.of(Row.of(1, 9)));
        site.delete(Site.archive(4));

        assertThat(code(site.verifyAs(NEXT), 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void orHasFailedAnAudit() throws IOException {
        site.write("export/shard=1/part", List.of(Row.of(1, 1), Row.of(1, 9)));
        site.write("copy/workspace=1/later", List.of(Row.of(1, 9)));
        site.rot(Site.archive(4), Row.file(Row.altered(4)).bytes());
        site.audit();

        assertThat(code(site.verifyAs(NEXT), 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    @KnownBug("a rewritten copy is not recognised under an export that has some released rows and some new ones")
    void releasedRowsAreKnownUnderAnyExport() throws IOException {
        site.write("export/shard=1/part", List.of(Row.of(1, 1), Row.of(1, 9)));
        site.write("copy/workspace=1/later", List.of(Row.of(1, 9)));

        assertThat(code(site.verifyAs(NEXT), 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    @KnownBug("a rewritten copy that has lost a row is not recognised")
    void andInADamagedCopy() throws IOException {
        site.write("copy/workspace=4/part", Row.range(4, 1, 2).reversed());
        site.write("export/shard=1/part", Row.all(1).reversed());

        assertThat(code(site.verifyAs(NEXT), 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    @KnownBug("a rewritten copy is not recognised by a job that shards it otherwise")
    void andUnderAnotherShardRule() throws IOException {
        site.write("export/shard=1/part", Row.range(1, 1, 2));
        checkState(NEXT.contains("count: 3"));

        assertThat(code(site.verifyAs(NEXT.replace("count: 3", "count: 2")), 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    @KnownBug("released rows that were erased on purpose count as lost for good, and so stop other tables' lists")
    void anotherTableGetsItsListAfterAnErasure() throws IOException {
        site.write(Site.archive(4), Row.range(4, 1, 2));
        site.write("again/shard=1/first", Row.all(1).reversed());
        site.write("again/shard=1/second", Row.range(4, 1, 2).reversed());
        site.verifyAs(Site.JOB.replace("name: notes", "name: erased").replace("source/", "again/"));
        checkState(site.release(1, null).refusal() == null);
        site.delete("copy");
        site.write("export/shard=1/part", List.of(Row.of(7, 70)));
        site.write("copy/workspace=7/part", Row.range(7, 70, 71));

        assertThat(code(site.verifyAs(NEXT), 1)).isNull();
    }
}
