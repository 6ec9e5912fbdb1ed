package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.control.Row;
import shardproof.control.Site;

/** Rows that were gone before anything could list them become owed again only with the operator's consent. */
class UnlistedRowsTest extends OnErasures {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noTopUpBringsThemBack(boolean byTenant) throws Exception {
        releaseAll();
        passes();
        site.delete(archive(3));
        String id = recorded(accept(byTenant ? tenants(3) : null, 0)).id();
        passes();

        writeLate(3, 1);
        writeLate(0, 4);
        writeLate(1, 4);

        assertThat(site.verifyAndRelease().shards()).map(ShardStatus::code).startsWith(Code.UNACCOUNTED, null);
        assertThat(idsToRetire()).containsExactly(id);
    }

    @Test
    void theShardTakesNewRowsOnceTheAcceptanceIsRetiredAndStillOwesTheRest() throws Exception {
        releaseAll();
        site.delete(archive(3));
        UnlistedAdvice.follow(accept(null, 0), site::call);
        writeLate(0, 4);

        releaseAll();
        passes();

        site.delete(archive(0));
        assertThat(audit().lastAudit().passed()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aWholeExportThatHasThemAllIsRefusedEvenThen(boolean byTenant, boolean late) throws Exception {
        site.verifyAndRelease();
        passes();
        site.delete(archive(3));
        UnlistedAdvice.follow(accept(byTenant ? tenants(3) : null, 0), site::call);

        site.delete("source");
        site.write(
                "source/shard=0/again",
                Stream.concat(Row.all(0).stream(), Row.all(3).stream()).toList());
        site.write(archive(3), Row.all(3));
        if (late) {
            writeLate(0, 4);
        }
        site.verify();

        assertThat(site.check(0, null).refusal()).isNotNull();
    }

    @Test
    void anAcceptanceThatOnlyAddsRowsStopsNothing() throws Exception {
        releaseAll();
        site.write(archive(3) + "-more", Row.range(3, 8, 9));
        assertThat(accept(null, 0).warnings()).isEmpty();
        writeLate(0, 4);

        releaseAll();
    }

    @Test
    void oneEntryStandsForAllAcceptances() throws Exception {
        releaseAll();
        site.delete(archive(3));
        accept(null, 0);
        site.delete(archive(4));
        Reply.Acted second = accept(null, 1);
        String last = recorded(second).id();
        assertThat(second.warnings()).singleElement().asString().contains("frees every shard");
        writeLate(3, 1);

        assertThat(ledger().state("notes").custody().closedLists().all()).hasSize(1);
        assertThat(idsToRetire()).containsExactly(last);
    }

    @Test
    void anAuditDoesNotTakeOneForALateRowOfAnUnreleasedShard() throws Exception {
        site.verify();
        site.certificate(0);
        site.delete(archive(3));
        accept(null, 0);
        site.delete("state/work/scratch");
        site.write(archive(3), Row.range(3, 1, 1));

        assertThat(audit().shards().getFirst().code()).isEqualTo(Code.UNACCOUNTED);
    }

    @Test
    void aBundleCarriesTheStopAndItsEnd() throws Exception {
        releaseAll();
        site.delete(archive(3));
        Reply.Acted accepted = accept(null, 0);
        byte[] stopped = export();
        UnlistedAdvice.follow(accepted, site::call);
        byte[] ended = export();
        writeLate(3, 1);
        site.close();
        site.delete("state");

        site.call(new Request.Import(stopped));
        assertThat(idsToRetire()).containsExactly(accepted.act().id());

        site.call(new Request.Import(ended));
        site.call(new Request.Import(stopped));
        assertThat(idsToRetire()).isEmpty();
    }

    private byte[] export() {
        return site.call(new Request.Export("notes")).bytes();
    }

    private List<String> idsToRetire() throws Exception {
        return UnlistedAdvice.idsIn(String.valueOf(Site.reason(site.verify(), 0)));
    }
}
