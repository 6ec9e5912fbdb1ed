package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.task.Task;

class ResumedRunTest extends OnSite {
    @Test
    @Timeout(60)
    void aNewLeaderRepeatsNoSealAndNoTaskOfTheDrillDown() throws Exception {
        site.write(Site.archive(1), Row.range(1, 1, 5));
        var lastListing = new CountDownLatch(1);
        // The next listing is the one before the verdicts.
        site.store.once(
                WatchedStore.Moment.AFTER_READ,
                Site.archive(1),
                1,
                () -> site.store.once(WatchedStore.Moment.BEFORE_LISTING, "archive/", 1, () -> hang(lastListing)));
        site.start(List.of(1), false, false);
        lastListing.await();
        // Results linger for a few ticks before they are committed.
        Thread.sleep(1500);
        Map<String, Long> before = keptKinds();
        assertThat(before).containsEntry("sealTasks", 2L).hasSizeGreaterThan(4);
        site.close();
        site.takeReads();

        assertThat(Site.offenders(site.verify(1), 1)).isNotEmpty();
        assertThat(site.takeReads()).isEmpty();
        assertThat(keptKinds()).isEqualTo(before);
    }

    private Map<String, Long> keptKinds() {
        List<String> counters = Stream.of(Task.Kept.class.getPermittedSubclasses())
                .map(Task::counterOf)
                .toList();
        return new HashMap<>(Maps.filterKeys(site.status().counters(), counters::contains));
    }

    private static void hang(CountDownLatch reached) throws IOException {
        reached.countDown();
        try {
            new CountDownLatch(1).await();
        } catch (InterruptedException closed) {
            throw new InterruptedIOException();
        }
    }
}
