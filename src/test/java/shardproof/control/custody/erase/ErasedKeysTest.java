package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.control.Site;
import shardproof.rules.custody.AdviceRule;

/** No list of keys lets a repair copy erased rows back without a word. */
class ErasedKeysTest extends OnErasures {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void notAfterTheErasingJobWasForgotten(boolean withdrawn) throws Exception {
        site.verify();
        site.certificate(0);
        ActRecord act = erase(tenants(3));
        if (withdrawn) {
            recorded(withdraw(act));
        }
        site.delete(Site.archive(3));
        audit();
        site.call(new Request.Forget("notes"));
        site.close();
        assertThat(String.valueOf(Site.reason(site.verifyAs(Site.JOB.replace("notes", "real")), 0))
                        .contains(AdviceRule.ERASED))
                .isEqualTo(!withdrawn);
    }

    @Test
    void norIfTheListIsOlderThanTheErasure() throws Exception {
        site.delete(Site.archive(3));
        assertThat(Site.reason(site.verify(), 0)).isNull();
        erase(tenants(3));
        assertThat(Site.reason(site.status(), 0)).contains(AdviceRule.ERASED);
    }
}
