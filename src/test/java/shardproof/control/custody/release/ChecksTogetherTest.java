package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Reply;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;

/** The releases of shards 0 and 1 prepare at the same time, and so wait for one listing. */
class ChecksTogetherTest extends OnSite {
    private final CountDownLatch preparing = new CountDownLatch(2);
    private final CompletableFuture<Void> prepared = new CompletableFuture<>();
    private List<CompletableFuture<Reply.Outcome>> together;

    @BeforeEach
    void holdTwoReleasesBeforeTheirListing() throws Exception {
        site.verifyAs(Site.JOB.replace("source:", "  live: true\nsource:"));
        for (int shard = 0; shard < 2; shard++) {
            site.store.once(Moment.BEFORE_STATUS, archive(shard), 1, () -> {
                preparing.countDown();
                prepared.join();
            });
        }
        together = List.of(release(0), release(1));
        preparing.await();
    }

    @Test
    void aListingThatBeganWhileTheyPreparedServesNeither() throws IOException {
        site.verify(2);
        site.write(archive(3), Row.altered(3));
        site.write(archive(4) + ".again", Row.all(4));
        prepared.complete(null);

        assertThat(together).allMatch(each -> each.join().refusal() != null);
    }

    @Test
    void theirListingServesNoReleaseThatIsAskedForAfterItHasBegun() {
        var third = new CompletableFuture<CompletableFuture<Reply.Outcome>>();
        var thirdPrepares = new CountDownLatch(1);
        site.store.once(Moment.BEFORE_STATUS, archive(2), 1, thirdPrepares::countDown);
        site.store.once(Moment.AFTER_LISTING, "/archive/", 1, () -> {
            site.delete(archive(5));
            third.complete(release(2));
            Uninterruptibles.awaitUninterruptibly(thirdPrepares);
        });
        prepared.complete(null);

        assertThat(together).allMatch(each -> each.join().refusal() == null);
        assertThat(third.join().join().refusal()).isNotNull();
    }

    private CompletableFuture<Reply.Outcome> release(int shard) {
        return CompletableFuture.supplyAsync(() -> site.release(shard, null), Thread::startVirtualThread);
    }
}
