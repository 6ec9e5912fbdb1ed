package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.control.Row;
import shardproof.control.WatchedStore;
import shardproof.store.Place;

/** No act rests on a listing that has missed some of the archive's rows, or has met them twice. */
class ErasureDuringCompactionTest extends OnErasures {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsThatOneListingHasMissedAreNotAcceptedAsLost(boolean byTenant) throws Exception {
        releaseAll();
        passes();
        hideFromOneListing();

        ActRecord act = recorded(byTenant ? ask(tenants(3), true, false) : ask(null, true, false, 0));

        assertThat(act.obligations()).isEmpty();
        passes();
        site.delete(archive(3) + "-compacted");
        assertThat(damaged()).containsExactly("3 3 0");
    }

    @Test
    void norDoTheyCloseTheirErasure() throws Exception {
        site.verify();
        site.check(0, null);
        ActRecord mistake = erase(tenants(3));
        hideFromOneListing();

        audit();

        passes(3);
        recorded(withdraw(mistake));
    }

    @Test
    void rowsThatOneListingHasMetTwiceCountOnce() throws Exception {
        releaseAll();
        site.write(archive(3) + "-compacted", Row.all(3));
        site.store.once(
                WatchedStore.Moment.AFTER_READ,
                "-compacted",
                1,
                () -> site.store.once(
                        WatchedStore.Moment.BEFORE_LISTING, "archive/", 1, () -> site.delete(archive(3))));

        assertThat(erase(tenants(3)).rows()).isEqualTo(3);

        passes(3);
    }

    @Test
    void writersInOtherShardsHoldUpNoAct() throws Exception {
        site.verify();
        site.deletable(0);
        site.delete(archive(3));
        keepWriting(1);

        assertThat(recorded(ask(null, true, false, 0)).rows()).isEqualTo(3);
        assertThat(erase(tenants(0)).rows()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "6, true"})
    void theWritersOfOtherShardsOrTenantsHoldUpNoAct(int written, boolean byTenant) throws Exception {
        checkAndAudit();
        site.delete(archive(3));
        keepWriting(written);

        assertThat(recorded(byTenant ? ask(tenants(3), true, false) : ask(null, true, false, 0))
                        .rows())
                .isEqualTo(3);
    }

    @Test
    void norDoAnyHoldUpOneThatAcceptsNoLoss() throws Exception {
        checkAndAudit();
        site.write(archive(0) + "-4", Row.range(0, 4, 4));
        keepWriting(0);

        assertThat(recorded(ask(null, true, false, 0)).obligations()).isNotEmpty();
        assertThat(erase(tenants(0)).rows()).isGreaterThan(4);
    }

    @Test
    void aMountThatHoldsOnlyTheSelectedRowsIsMissedByItsPlace() throws Exception {
        var mounted = new Place("/ (ext4) + " + site.path("archive/workspace=3") + " (xfs)");
        site.store.places.put(site.path("archive") + "/", mounted);
        releaseAll();
        ActRecord mistake = erase(tenants(3));
        site.store.places.put(site.path("archive") + "/", new Place("/ (ext4)"));
        site.close();
        site.store.hides = path -> path.contains("workspace=3");

        assertThat(audit().warnings()).singleElement().asString().contains(mounted.name());
        site.verify();
        assertThat(ask(null, true, false, 0).code()).isEqualTo(Code.PLACE_DIFFERS);

        assertThat(ledger().hasOpenErasures()).isTrue();
        recorded(withdraw(mistake));
    }

    private void checkAndAudit() throws InterruptedException {
        site.verify();
        site.check(0, null);
        passes();
    }

    private void keepWriting(int tenant) {
        var id = new AtomicInteger(10);
        site.store.always(WatchedStore.Moment.AFTER_LISTING, "archive/", () -> {
            int next = id.incrementAndGet();
            site.write("staged-" + next, Row.range(tenant, next, next));
            site.move("staged-" + next, archive(tenant) + "-" + next);
        });
    }

    private void hideFromOneListing() throws IOException {
        site.delete(archive(3));
        site.store.once(
                WatchedStore.Moment.AFTER_LISTING,
                "archive/",
                1,
                () -> site.write(archive(3) + "-compacted", Row.all(3)));
    }
}
