package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.code;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import shardproof.api.Event;
import shardproof.api.JobStatus;
import shardproof.api.ShardStatus;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;

/** A job that compares only the rows below a cut-off, here on the id. */
class RangeTest extends OnSite {
    private static final String LIVE = Site.JOB.replace("source:", "  live: true\nsource:");
    private static final String FIRST = LIVE + "range: {column: id, before: 4}";
    private static final String NEXT = LIVE.replace("notes", "next") + "range: {column: id, from: 4}";

    @Test
    void onlyFilesWithoutARowOutsideArePrintedAndTheOthersMayGoToo() throws IOException {
        site.write(source(4), Row.range(4, 1, 6));

        assertThat(site.verifyAs(FIRST).shards()).map(ShardStatus::sourceRows).containsOnly(6L);
        assertThat(site.status().shards()).map(ShardStatus::sourceRowsOutside).containsExactly(0L, 3L, 0L);
        assertThat(site.status().shards()).map(ShardStatus::sourceRowsNull).containsOnly(0L);
        assertThat(site.deletable(1)).containsExactly(source(1));

        site.delete("source/shard=1");
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.history(1)).map(Event::what).containsExactly("VERIFIED", "RELEASED");
    }

    @Test
    void twoRangesShareAnArchiveAndBothAudit() throws IOException {
        site.verifyAs(FIRST);
        site.verifyAndRelease();
        String certificate = site.certificate(1);
        site.delete("source");
        site.write("next/shard=1/part", Row.range(1, 4, 5));
        site.write("archive/workspace=1/next", Row.range(1, 4, 6));
        assertThat(site.check(1, certificate).refusal()).isNull();

        JobStatus status = site.verifyAs(NEXT.replace("source/", "next/"));
        assertThat(offenders(status, 1)).containsExactly("extra 1/6");
        assertThat(reason(status, 1)).contains("outside the range").doesNotContain("keep");
        site.write("archive/workspace=1/next", Row.range(1, 4, 5));
        site.verify();
        assertThat(site.deletable(1)).containsExactly("next/shard=1/part");
        site.delete("next");
        assertThat(verdicts(site.audit()).get(1)).isEqualTo(VERIFIED);

        site.write("job.yaml", FIRST);
        assertThat(verdicts(site.audit())).containsOnly(VERIFIED);
    }

    @Test
    void noEditOfTheRangeHidesTheLossOfAReleasedRow() throws IOException {
        site.verifyAs(FIRST);
        site.verifyAndRelease();
        site.write(archive(1), Row.range(1, 1, 2));

        assertThatThrownBy(() -> site.verifyAs(FIRST.replace("before: 4", "before: 3")))
                .isInstanceOf(BadInputException.class);
        assertThat(code(site.verifyAs(FIRST), 1)).isEqualTo(Code.RELEASED_ROWS_DIFFER);
    }
}
