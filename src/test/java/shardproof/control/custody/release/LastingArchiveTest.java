package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Reply;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.reconcile.Verdict;
import shardproof.store.ListedButAbsentException;
import shardproof.store.UnknownExpiryException;

/** A release rests on no sample of the archive's files, and on no folder that could not be looked into. */
class LastingArchiveTest extends OnSite {
    @Test
    void eachOfAShardsManyFilesIsAskedWhenItExpires() throws IOException {
        int files = 2100;
        site.write(Site.source(0), Row.range(0, 1, 3 + files));
        for (int id = 4; id < 4 + files; id++) {
            site.write(extra(id), List.of(Row.of(0, id)));
        }
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        for (int id = 4; id < 4 + files; id += 161) {
            site.store.expiries.clear();
            site.store.expiries.put(site.path(extra(id)).toString(), Instant.parse("2091-01-01T00:00:00Z"));
            assertThat(site.release(0, null).code()).as(extra(id)).isEqualTo(Code.ARCHIVE_EXPIRES);
        }
        assertThat(site.check(0, null).code())
                .as("a check without a certificate")
                .isEqualTo(Code.ARCHIVE_EXPIRES);

        site.store.expiries.clear();
        assertThat(site.deletable(0)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"archive", "source"})
    void aClosedFolderAboveEitherSideAllowsAVerdictButNoRelease(String side) throws IOException {
        site.move(side, "lake/" + side);
        String log = site.path("lake") + "/_delta_log/";
        site.store.always(Moment.BEFORE_LISTING, log, () -> {
            throw new IOException(log + ": Permission denied", new AccessDeniedException(log));
        });
        assertThat(verdicts(site.verifyAs(Site.JOB.replace("path: " + side, "path: lake/" + side))))
                .containsOnly(VERIFIED);

        Reply.Outcome refused = site.release(0, null);
        assertThat(refused.code()).isEqualTo(Code.FILE_UNREADABLE);
        assertThat(refused.refusal()).contains(log, "Grant");

        site.store.behave();
        assertThat(site.deletable(0)).hasSize(2);
    }

    @Test
    void aStoreThatDoesNotTellWhenAFileExpiresStopsTheRelease() {
        site.verify();
        site.store.always(Moment.BEFORE_STATUS, Site.archive(0), () -> {
            throw new UnknownExpiryException("grant the right");
        });

        assertThat(site.release(0, null).code()).isEqualTo(Code.ARCHIVE_EXPIRES);
        assertThat(site.deletable(1)).hasSize(2);
    }

    @Test
    void aFileThatIsListedButGoneVoidsTheVerdictAndCountsAsAFailedRead() {
        site.verify();
        String path = site.path(Site.archive(0)).toString();
        for (Moment moment : List.of(Moment.BEFORE_STATUS, Moment.BEFORE_READ)) {
            site.store.always(moment, path, () -> {
                throw new ListedButAbsentException(path);
            });
        }

        assertThat(site.release(0, null).refusal()).contains(path);
        assertThat(site.status().doubt()).contains(path);
        assertThat(verdicts(site.status()).getFirst()).isEqualTo(Verdict.VOID);
        assertThat(site.check(1, null).code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);
        assertThat(verdicts(site.verify()).getFirst()).isEqualTo(Verdict.REFUSED);

        site.store.behave();
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.deletable(0)).hasSize(2);
    }

    private static String extra(int id) {
        return "archive/workspace=0/" + id + ".parquet";
    }
}
