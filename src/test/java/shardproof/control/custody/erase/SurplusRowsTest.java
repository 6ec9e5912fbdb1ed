package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import com.google.common.collect.Lists;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.reconcile.Verdict;

/** Rows that were erased for good, or that an erasure hid from a top-up, are surplus until a verdict or an act admits them. */
class SurplusRowsTest extends OnErasures {
    private static final String SURPLUS = "archive/workspace=3/surplus.parquet";

    enum Origin {
        RESTORED,
        RESTORED_BESIDE_AN_OPEN_ERASURE,
        HIDDEN
    }

    @ParameterizedTest
    @EnumSource
    void theyFailTheAuditUntilTheyGo(Origin origin) throws Exception {
        addSurplus(origin);
        assertThat(new Auditor(site).findings()).startsWith("0 released-rows-differ");

        site.delete(SURPLUS);

        assertThat(new Auditor(site).findings()).isEqualTo(PASSED);
    }

    @ParameterizedTest
    @EnumSource
    void orUntilTheyAreAccepted(Origin origin) throws Exception {
        addSurplus(origin);

        recorded(ask(null, true, false, 0));

        assertThat(new Auditor(site).findings()).isEqualTo(PASSED);
        erase(tenants(3));
        site.delete("archive/workspace=3");
        assertThat(new Auditor(site).findings()).isEqualTo(PASSED);
    }

    @ParameterizedTest
    @EnumSource
    void noErasureOfOtherRowsAdmitsThem(Origin origin) throws Exception {
        addSurplus(origin);

        ask(matching("body", "body 0/2"), false, false);

        assertThat(new Auditor(site).findings()).startsWith("0 released-rows-differ");
    }

    @ParameterizedTest
    @EnumSource
    void norDoesATopUp(Origin origin) throws Exception {
        addSurplus(origin);
        writeLate(0, 5);
        assertThat(site.verify(0).shards().getFirst().verdict()).isEqualTo(Verdict.REFUSED);

        site.delete(SURPLUS);

        assertThat(site.verify(0).shards().getFirst().verdict()).isEqualTo(Verdict.VERIFIED);
    }

    @Test
    void redactedValuesThatComeBackFailTheAudit() throws Exception {
        releaseAll();
        erase(setting(tenants(3), "body", null));
        site.write(archive(3), Lists.transform(Row.all(3), row -> row.withBody(null)));
        passes();

        site.write(archive(3), Row.all(3));

        assertThat(damaged()).containsExactly("3 3 3");
    }

    private void addSurplus(Origin origin) throws Exception {
        releaseAll();
        if (origin == Origin.RESTORED_BESIDE_AN_OPEN_ERASURE) {
            erase(matching("body", "body 0/1"));
        }
        if (origin == Origin.HIDDEN) {
            site.write(SURPLUS, Row.range(3, 9, 9));
        }
        ActRecord erasure = erase(tenants(3));
        if (origin == Origin.HIDDEN) {
            writeLate(0, 4);
            releaseAll();
            assertThat(withdraw(erasure).code()).isEqualTo(Code.OBLIGATION_RELEASED);
            site.delete(archive(3));
            recorded(retire(erasure));
        } else {
            site.delete(archive(3));
            assertThat(new Auditor(site).findings()).isEqualTo(PASSED);
            site.write(SURPLUS, Row.all(3));
        }
    }
}
