package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.reconcile.Verdict;

/** A late row arrives while an erasure is open. */
class TopUpDuringErasureTest extends OnErasures {
    private static final String LATE = "source/shard=0/late";

    @ParameterizedTest
    @CsvSource({"taken out, VERIFIED", "altered, REFUSED"})
    void aRedactionHidesNoDifferenceInIt(String archived, Verdict verdict) throws Exception {
        releaseAll();
        erase(setting(tenants(3), "body", "taken out"));
        site.write(LATE, List.of(Row.of(3, 4).withBody("taken out")));
        site.write(archive(3) + ".late", List.of(Row.of(3, 4).withBody(archived)));

        assertThat(site.verify(0).shards().getFirst().verdict()).isEqualTo(verdict);
    }

    @Test
    void norMayASelectedKeyRepeat() throws Exception {
        releaseAll();
        erase(tenants(3));
        site.write(archive(3) + ".again", Row.range(3, 1, 1));
        site.write(archive(0), Row.range(0, 1, 4));
        site.write(LATE, Row.range(0, 4, 4));

        assertThat(site.verify(0).shards().getFirst().verdict()).isEqualTo(Verdict.REFUSED);
    }

    @Test
    void aShardThatWasWhollyErasedTakesLateRows() throws Exception {
        releaseAll();
        erase(idsBefore(4));
        site.delete(archive(3));
        site.write(archive(0), Row.range(0, 4, 4));
        site.write(LATE, Row.range(0, 4, 4));
        site.verify(0);

        assertThat(site.deletable(0)).containsExactly(LATE);
    }

    @Test
    void itIsReleasedWhileTheErasureIsHalfDoneAndStaysOwed() throws Exception {
        releaseAll();
        erase(tenants(3));
        site.write(archive(3), Row.range(3, 3, 4));
        site.write(LATE, Row.range(3, 4, 4));
        site.verify(0);
        assertThat(site.deletable(0)).containsExactly(LATE);

        site.delete(LATE);
        site.delete(archive(3));
        assertThat(new Auditor(site).findings()).startsWith("0 released-rows-differ");
        site.write(archive(3), Row.range(3, 4, 4));

        passes();
    }
}
