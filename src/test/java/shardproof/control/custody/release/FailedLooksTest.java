package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.api.UnavailableException;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.ShownRisks;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.store.Place;
import shardproof.store.WorkerFaultException;

/** A look that fails shows neither that rows are there nor that they are gone, so it leads to no pass and to no advice to give them up. */
class FailedLooksTest extends OnSite {
    private static final String[] ADVICE = {"retire", "withdraw", "--waive"};
    private static final String SLIM = """
            name: slim
            columns: {workspace: int, id: int, title: string}
            key: [workspace, id]
            source: {path: copy/, uncompared: [body]}
            archive: {path: slim/, uncompared: [body]}
            """;

    @Test
    void anOutageElsewhereGetsNoAnswerUntilItEndsOrIsWaivedByName() throws IOException {
        verifyAnotherTable();
        site.store.always(Moment.BEFORE_LISTING, "/archive/", () -> {
            throw new WorkerFaultException(Code.CREDENTIALS, "403 InvalidAccessKeyId");
        });

        var outage = catchThrowableOfType(UnavailableException.class, () -> site.check(0, null));

        assertThat(outage).hasMessageContaining("InvalidAccessKeyId").hasMessageNotContainingAny(ADVICE);
        var certify = new Request.Check(site.job(), List.of(new Request.Claim(0, null, null)), false, true);
        Reply.Checked waived =
                site.call(certify.withWaiver("gone for good", ShownRisks.in(String.valueOf(outage.getMessage()))));
        assertThat(waived.outcomes().getFirst().refusal()).isNull();
    }

    @Test
    void aVolumeThatIsNotMountedIsNoLoss() throws IOException {
        verifyAnotherTable();
        site.store.places.put(site.path("archive") + "/", new Place("/ (ext4) on another"));

        Reply.Outcome outcome = site.check(0, null);

        assertThat(outcome.code()).isEqualTo(Code.PLACE_DIFFERS);
        assertThat(outcome.refusal()).doesNotContain(ADVICE);
    }

    @Test
    void aFileThatIsCompactedUnderTheProofCallsForAnotherTry() throws IOException {
        verifyAnotherTable();
        site.write(Site.archive(3), Row.all(3).reversed());
        site.store.always(Moment.BEFORE_READ, Site.archive(3), () -> site.write(Site.archive(3), Row.all(3)));

        Reply.Outcome outcome = site.check(0, null);

        assertThat(outcome.code()).isEqualTo(Code.TRY_AGAIN);
        assertThat(outcome.refusal()).doesNotContain(ADVICE);
        site.store.behave();
        assertThat(site.check(0, null).code()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReleaseThatCannotLookForMovedRowsIsNotRecorded(boolean fails) throws IOException {
        site.verifyAndRelease();
        site.delete("source");
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write("cold/" + workspace, Row.all(workspace).reversed());
        }
        site.verifyAs("""
                name: migration
                columns: {workspace: int, id: int, title: string, body: string}
                key: [workspace, id]
                source: {path: archive/}
                archive: {path: cold/}
                """);
        if (fails) {
            site.store.once(Moment.BEFORE_LISTING, "/cold/", 1, () -> {
                throw new IOException("403 AccessDenied");
            });
            assertThat(catchThrowableOfType(UnavailableException.class, () -> site.release(0, null)))
                    .isNotNull();
        }

        assertThat(site.release(0, null).code()).isNull();

        assertThat(site.call(new Request.Status("notes", null, null, false)).shards())
                .flatMap(ShardStatus::obligations)
                .isNotEmpty()
                .allSatisfy(owed -> assertThat(owed.home()).contains("/cold/"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusalTellsLateRowsFromALoss(boolean late) throws IOException {
        verifyAnotherTable();
        site.delete("state/work/scratch");
        site.write(Site.archive(3), late ? Row.range(3, 1, 50) : Row.range(3, 1, 1));

        Reply.Outcome outcome = site.check(0, null);

        assertThat(outcome.code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(String.valueOf(outcome.refusal()).contains("top-up")).isEqualTo(late);
    }

    private void verifyAnotherTable() throws IOException {
        site.verifyAndRelease();
        site.write("copy/all", Row.range(3, 100, 101));
        site.write("slim/all", Row.range(3, 100, 101).reversed());
        site.verifyAs(SLIM);
        assertThat(site.fetch(0).code()).isNull();
    }
}
