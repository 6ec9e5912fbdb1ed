package shardproof.control.offenders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import shardproof.api.FullList;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;

/** Other commands come while {@code offenders --all} is under way. */
class FullListBesideAuditsTest extends OnSite {
    private Request.ListOffenders request;

    @BeforeEach
    void findAMismatch() throws IOException {
        site.write(Site.archive(0), Row.range(0, 1, 1));
        request = new Request.ListOffenders(
                "notes", Map.of(0, site.verify().shards().getFirst().generation()));
    }

    @Test
    void theListIsMadeAgain() {
        site.store.once(Moment.BEFORE_READ, Site.source(0), 1, () -> site.start(true, false));

        assertThat(site.call(request).list().shards()).hasSize(1);
    }

    @Test
    void butNotOfFilesThatHaveChanged() {
        site.store.once(Moment.BEFORE_READ, Site.source(0), 1, () -> {
            site.write(Site.archive(0), Row.range(0, 1, 2));
            site.start(true, false);
        });

        assertThat(site.call(request).list()).isNull();
    }

    @Test
    void norAfterACancel() {
        site.store.once(Moment.BEFORE_READ, Site.source(0), 1, () -> site.call(new Request.Cancel("notes")));

        assertThatThrownBy(() -> site.call(request)).isInstanceOf(UnavailableException.class);
    }

    @Test
    void aListThatAnotherTablesGateHasOutdatedGoesAheadOfItsNextOne() throws IOException {
        site.write(Site.archive(0), Row.range(0, 1, 9));
        var generations = Map.of(0, site.verify().shards().getFirst().generation());
        site.write("other/source/all", Row.all(100));
        site.write("other/archive/all", Row.all(100).reversed());
        site.verifyAs("""
                name: other
                columns: {workspace: int, id: int, title: string, body: string}
                key: [title, id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: other/source/}
                archive: {path: other/archive/}
                """);
        FullList outdated =
                site.call(new Request.ListOffenders("notes", generations)).list();
        site.certificate(0);
        assertThat(end(outdated).get(0).code()).isEqualTo(Code.TRY_AGAIN);

        FullList list =
                site.call(new Request.ListOffenders("notes", generations, true)).list();
        var release = CompletableFuture.supplyAsync(() -> site.release(0, null), Thread::startVirtualThread);
        Site.await(() -> !site.call(new Request.Overview()).waits().isEmpty());

        assertThat(end(list)).isEmpty();
        assertThat(release.join().refusal()).isNull();
    }

    @Test
    @Timeout(120)
    void suchAListHoldsUpNoGateOnceItHasEndedAfterAnAudit() {
        FullList list = site.call(new Request.ListOffenders("notes", request.generations(), true))
                .list();
        site.finish(site.start(true, false));
        assertThat(end(list)).isEmpty();

        assertThat(site.release(1, null).refusal()).isNull();
    }

    @Test
    void aListWithTheCopyOfARowThatIsFoundMisplacedMeanwhileIsNotHandedOver() throws IOException {
        site.move(Site.source(3), "source/shard=2/leftover");
        var generations = Map.of(0, site.verify(0).shards().getFirst().generation());
        FullList outdated =
                site.call(new Request.ListOffenders("notes", generations)).list();
        assertThat(outdated.keptKeys()).isZero();

        site.verify(2);

        assertThat(end(outdated).get(0).code()).isEqualTo(Code.TRY_AGAIN);
        FullList list =
                site.call(new Request.ListOffenders("notes", generations)).list();
        assertThat(list.keptKeys()).isPositive();
        assertThat(end(list)).isEmpty();
    }

    private Map<Integer, Refusal> end(FullList list) {
        return site.call(new Request.EndOffenders("notes", list.id(), list.generations(), list.advice()))
                .refusals();
    }

    @Test
    void aListThatIsBeingFetchedIsNotSweptAway() throws IOException {
        FullList list = site.call(request).list();
        List<Path> objects = site.filesBelow("state/work/scratch").stream()
                .filter(file -> file.toString().contains(list.id()))
                .toList();

        site.finish(site.start(true, false));

        assertThat(objects).isNotEmpty().allSatisfy(file -> assertThat(file).exists());
        assertThat(end(list)).isEmpty();
        assertThat(objects).allSatisfy(file -> assertThat(file).doesNotExist());
    }
}
