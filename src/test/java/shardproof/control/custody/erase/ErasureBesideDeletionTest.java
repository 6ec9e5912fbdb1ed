package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThatCode;
import static shardproof.control.Site.archive;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;
import shardproof.control.Row;
import shardproof.control.WatchedStore;

/** One tenant's files are being deleted, one after each listing, while a wider erasure is announced. */
class ErasureBesideDeletionTest extends OnErasures {

    @Test
    void aShortDeletionIsWaitedOut() throws Exception {
        eraseBesideTheDeletionOf(2);
    }

    @Test
    @KnownBug("erase gives up beside a running deletion")
    void soIsALongOne() throws Exception {
        eraseBesideTheDeletionOf(40);
    }

    private void eraseBesideTheDeletionOf(int files) throws Exception {
        for (int file = 1; file <= files; file++) {
            site.write(archive(3) + "-" + file, Row.range(3, 10 + file, 10 + file));
            site.write("source/shard=0/more-" + file, Row.range(3, 10 + file, 10 + file));
        }
        releaseAll();
        erase(tenants(3));
        var deleted = new AtomicInteger();
        site.store.always(WatchedStore.Moment.AFTER_LISTING, "archive/", () -> {
            int next = deleted.incrementAndGet();
            if (next <= files) {
                site.delete(archive(3) + "-" + next);
            }
        });

        assertThatCode(() -> erase(tenants(0, 3))).doesNotThrowAnyException();
    }
}
