package shardproof.control.custody.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.custody.erase.OnErasures;

/** {@code retire} and {@code withdraw} name a shard that the job does not have. */
class AbsentShardTest extends OnErasures {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMistypedShardEndsNothing(boolean retire) throws IOException {
        site.verify();
        site.certificate(0);

        assertThatThrownBy(() -> end(retire, 0, 3))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("shard 3");

        assertThat(ledger().state("notes").custody().open(0)).hasSize(1);
        assertThat(recorded(end(retire, 0, 2)).obligations()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardThatHasLeftTheJobCanStillBeNamed(boolean retire) throws IOException {
        site.verify();
        site.certificate(2);
        recorded(end(false, 2));
        site.delete("source");
        site.write("source/shard=0/all.parquet", Row.all(0));
        site.delete("archive");
        site.write(Site.archive(0), Row.all(0));
        site.verifyAs(Site.JOB.replace("count: 3", "count: 1"));
        site.certificate(0);

        assertThat(recorded(end(retire, 0, 2)).obligations()).hasSize(1);
    }

    private Reply.Acted end(boolean retire, Integer... shards) {
        return site.call(
                retire
                        ? new Request.Retire("notes", List.of(shards), List.of(), "expired", false)
                        : new Request.Withdraw("notes", List.of(shards), List.of(), "a trial", false));
    }
}
