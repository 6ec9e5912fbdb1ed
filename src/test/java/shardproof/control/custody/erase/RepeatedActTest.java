package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Api;
import shardproof.api.Caller;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.DirectApi;
import shardproof.control.LoneLeader;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.job.Selection;
import shardproof.worker.Worker;

/** An act that is asked for again is the same act. */
class RepeatedActTest extends OnErasures {
    @Test
    void theSelectionOfAnOpenErasureGetsThatErasure() throws Exception {
        releaseAll();
        ActRecord first = erase(tenants(3, 4));
        assertThat(erase(tenants(4, 3))).isEqualTo(first);
        recorded(withdraw(first));
        site.delete(archive(3));
        assertThat(audit().lastAudit().passed()).isFalse();
        site.write(archive(3), Row.all(3));
        assertThat(erase(tenants(3, 4)).id()).isNotEqualTo(first.id());
    }

    @Test
    void anEraseWhoseCallerLeavesKeepsNoValue() throws Exception {
        var leader = new LoneLeader(site);
        Api api = new DirectApi(leader.control, request -> request);
        site.use(api);
        try (var _ = Worker.start("worker", api, site.store, site.path("spool"), 2)) {
            releaseAll();
            var left = new AtomicBoolean();
            site.store.always(WatchedStore.Moment.AFTER_LISTING, "archive/", () -> left.set(true));
            var request = new Request.Erase(
                    site.job(), "a request", matching("body", "body 3/2"), false, List.of(), false, Map.of());
            assertThat(leader.control.handle(new Caller("leaving", left::get), request))
                    .failsWithin(Duration.ofMinutes(1));
            assertThat(holding("work", "body 3/2")).isEmpty();
            recorded(site.call(request));
            assertThat(holding("work", "body 3/2")).isEmpty();
        } finally {
            leader.close();
        }
    }

    @Test
    void aKeyFindsItsActAfterThatHasBeenShelved() throws Exception {
        releaseAll();
        passes();
        site.write(archive(0), Row.range(0, 1, 2));
        gone(0);
        site.write(archive(3), Row.range(3, 1, 2));
        var request = named(tenants(3), true);
        Reply.Acted first = UnlistedAdvice.follow(site.call(request), site::call);
        for (int day = 0; day < 34; day++) {
            gone(0);
        }
        assertThat(ledger().findAct(first.act().id())).isNull();
        site.delete(archive(3));
        assertThat(site.call(request)).isEqualTo(first);
        site.delete("state/work/evidence");
        assertThat(site.call(request).code()).isEqualTo(Code.ALREADY_ANSWERED);
        assertThat(audit().lastAudit().passed()).isFalse();
    }

    @Test
    void aKeyThatGotAnOpenErasureOpensNoneAfterItsWithdrawal() throws Exception {
        releaseAll();
        ActRecord first = erase(tenants(3));
        var request = named(tenants(3), false);
        assertThat(List.of(site.call(request), site.call(request)))
                .map(Reply.Acted::act)
                .containsOnly(first);
        recorded(withdraw(first));
        assertThat(site.call(request).code()).isEqualTo(Code.ALREADY_ANSWERED);
        passes();
    }

    @ParameterizedTest
    @ValueSource(strings = {"withdraw", "retire", "erase"})
    void aKeyOutlivesItsJob(String act) throws Exception {
        Request<Reply.Acted> request = switch (act) {
            case "withdraw" ->
                new Request.Named<>("ticket", new Request.Withdraw("notes", List.of(0), List.of(), "a trial", false));
            case "retire" ->
                new Request.Named<>("ticket", new Request.Retire("notes", List.of(0), List.of(), "a trial", false));
            default -> named(tenants(3), false);
        };
        site.verify();
        site.certificate(0);
        ActRecord first = recorded(site.call(request));
        site.call(new Request.Forget("notes"));
        site.verify();
        site.certificate(0);
        assertThat(site.call(request).act()).isEqualTo(act.equals("erase") ? null : first);
        site.delete(archive(3));
        assertThat(new Auditor(site).findings()).containsExactly("0 unaccounted");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Tag("slow")
    void aSelectorThatCannotBeDeletedAtOnceGoesLater(boolean dryRun) throws Exception {
        releaseAll();
        Selection rows = matching("body", "body 3/2");
        site.store.always(WatchedStore.Moment.BEFORE_DELETE, "/scratch/", () -> {
            throw new IOException("no answer");
        });
        var _ = dryRun ? ask(rows, false, true) : withdraw(erase(rows));
        Path selector = holding("body 3/2").getFirst();
        site.store.behave();
        Site.await(() -> !Files.exists(selector));
    }

    @Test
    void withoutTheirSelectorsNeitherOfTwoErasuresClosesBeforeItHasBegun() throws Exception {
        releaseAll();
        erase(tenants(3));
        erase(setting(tenants(0), "body", null));
        site.delete("state/work/scratch");
        assertThat(audit().erasures()).hasSize(2);
    }

    private Request<Reply.Acted> named(Selection rows, boolean gone) {
        return new Request.Named<>(
                "ticket", new Request.Erase(site.job(), "a request", rows, gone, List.of(), false, Map.of()));
    }
}
