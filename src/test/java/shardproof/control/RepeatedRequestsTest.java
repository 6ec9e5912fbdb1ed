package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import shardproof.api.Event;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.ledger.Command;
import shardproof.ledger.Ledger;

/** A client repeats a request whose reply is lost, perhaps to another leader, and after others have acted on its effect. */
class RepeatedRequestsTest extends OnSite {
    @Test
    void aForgetLeavesTheNextJobOfItsName() throws IOException {
        var forget = named(new Request.Forget("notes"));
        site.verify();
        site.call(forget);
        site.verify();
        site.close();

        site.call(forget);

        assertThat(verdicts(site.status())).containsOnly(VERIFIED);
    }

    @Test
    void soDoesOneThatFoundItsJobGone() throws IOException {
        var forget = named(new Request.Forget("notes"));
        site.verify();
        site.call(new Request.Forget("notes"));
        site.call(forget);
        site.verify();
        site.close();

        site.call(forget);

        assertThat(verdicts(site.status())).containsOnly(VERIFIED);
    }

    @Test
    void aKeyThatIsUsedAgainForOtherShardsGetsItsOwnRun() {
        Function<Integer, Long> verify = shard -> site.call(new Request.Named<>(
                        "nightly", new Request.Verify(site.job(), null, List.of(shard), false, false)))
                .run();
        long first = verify.apply(0);
        site.finish(first);

        assertThat(verdicts(site.finish(verify.apply(1))).get(1)).isEqualTo(VERIFIED);
        assertThat(verify.apply(0)).isEqualTo(first);
    }

    @Test
    void aRepeatedForgetGetsItsSignedWithdrawal() throws IOException {
        var forget = named(new Request.Forget("notes"));
        site.verify();
        site.certificate(0);
        Reply.Acted first = site.call(forget);
        site.close();

        assertThat(first.signed()).isNotNull();
        assertThat(site.call(forget)).isEqualTo(first);
    }

    @Test
    void anImportWithoutAReleaseIsNotRefusedForTheJobThatItMade() {
        site.verify();
        var restore =
                named(new Request.Import(site.call(new Request.Export("notes")).bytes()));
        site.call(new Request.Forget("notes"));
        Reply.Imported first = site.call(restore);

        assertThat(site.call(restore)).isEqualTo(first);
    }

    @Test
    void aForgetSucceedsAgainButNotForAJobThatNeverWas() {
        site.verify();
        site.call(new Request.Forget("notes"));

        assertThat(site.call(new Request.Forget("notes"))).isEqualTo(new Reply.Acted(null, null, null, null));
        assertThatThrownBy(() -> site.call(new Request.Forget("other"))).isInstanceOf(BadInputException.class);
    }

    @Test
    void theScratchOfAJobWhoseLeaderDiedAsItForgotItStillGoes() throws IOException {
        site.verify();
        site.append(new Command.Remove("notes"));
        assertThat(site.filesBelow("state/work/scratch")).isNotEmpty();

        site.call(new Request.Forget("notes"));

        assertThat(site.filesBelow("state/work/scratch")).isEmpty();
    }

    @Test
    void aVerifyUndoesNoLaterEdit() throws IOException {
        var verify = named(new Request.Verify(site.job(), null, List.of(0, 1, 2), false, false));
        long run = site.call(verify).run();
        site.finish(run);
        site.move("archive", "moved");
        site.verifyAs(Site.JOB.replace("archive/workspace", "moved/workspace"));
        site.close();

        assertThat(site.call(verify).run()).isEqualTo(run);
        assertThat(verdicts(site.status())).containsOnly(VERIFIED);
    }

    @Test
    void aCancelEndsNoLaterRun() {
        var cancel = named(new Request.Cancel("notes"));
        site.verify();
        site.call(cancel);
        var repeated = new CompletableFuture<Void>();
        site.store.always(WatchedStore.Moment.BEFORE_READ, "/archive/", repeated::join);
        long run = site.start(true, false);

        site.call(cancel);
        repeated.complete(null);

        assertThat(site.finish(run).note()).isNull();
    }

    @Test
    void aRestoreVoidsOnceAndTheHistoryTellsOfItsReleases() throws IOException {
        site.verifyAndRelease();
        Event released = site.history(0).getLast();
        var restore =
                named(new Request.Import(site.call(new Request.Export("notes")).bytes()));
        site.close();
        site.delete("state");
        site.call(restore);
        site.verify();

        site.call(restore);

        assertThat(verdicts(site.status())).containsOnly(VERIFIED);
        assertThat(site.history(0)).map(Event::what).containsExactly(Ledger.RELEASED, "VERIFIED");
        assertThat(site.history(0).getFirst())
                .usingRecursiveComparison()
                .ignoringFields("cause")
                .isEqualTo(released);
    }

    private static <R> Request<R> named(Request<R> request) {
        return new Request.Named<>("first", request);
    }
}
