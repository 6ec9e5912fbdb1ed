package shardproof.control.custody.run;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.source;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;

/** A shard is released, one of its two files is deleted, and the work store is wiped. */
class WipedInMidDeletionTest extends OnSite {
    @BeforeEach
    void deleteHalfAndWipe() throws IOException {
        site.verify();
        assertThat(site.deletable(0)).containsExactly(source(0), source(3));
        site.delete(source(0));
        site.close();
        site.delete("state/work");
    }

    @Test
    void nothingIsPrintedBeforeAVerify() {
        assertThat(site.release(0, null).code()).isEqualTo(Code.MANIFEST_LOST);
    }

    @Test
    void theRestIsPrintedAfterOne() throws IOException {
        site.verify();
        site.close();

        assertThat(site.check(0, site.certificate(0)).refusal()).isNull();
        assertThat(site.deletable(0)).containsExactly(source(3));
    }

    @Test
    void butNoFileWhoseBytesHaveChangedUnderItsVersion() throws IOException {
        site.rot(source(3), Row.file(Row.altered(3)).bytes());
        site.verify();

        assertThat(site.release(0, null).code()).isEqualTo(Code.MANIFEST_LOST);
    }

    @Test
    void norOneThatChangesAfterThatVerify() throws IOException {
        site.verify();
        site.rot(source(3), Row.file(Row.altered(3)).bytes());

        assertThat(site.release(0, null).code()).isNotNull();
    }

    @Test
    void andNoRefusalAdvisesAnEarlierList() {
        assertThat(site.release(0, null).refusal()).contains("Delete nothing from an earlier list");
    }

    @Test
    void norALateFile() throws IOException {
        site.verify();
        site.write(source(0), Row.range(0, 7, 9));

        assertThat(site.release(0, null).code()).isEqualTo(Code.NOT_VERIFIED);
    }
}
