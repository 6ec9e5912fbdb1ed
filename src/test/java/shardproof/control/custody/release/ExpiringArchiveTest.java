package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.store.FileChangedException;
import shardproof.store.UnknownExpiryException;

/** The store is given a lifecycle rule after the release. */
class ExpiringArchiveTest extends OnSite {
    private static final Instant DELETION = Instant.parse("2090-06-01T00:00:00Z");

    @ParameterizedTest
    @ValueSource(strings = {"", "  live: true\n"})
    void theAuditFailsThatShardAndChangesNoVerdict(String setting) throws Exception {
        releaseWith(setting);
        expire(archive(4));

        assertThat(auditor().findings()).containsExactly("0 VERIFIED", "1 archive-expires", "2 VERIFIED");
        assertThat(verdicts(site.status())).containsOnly(VERIFIED);
        assertThat(site.status().auditedAt()).isNull();
        assertThat(site.status().lastAudit().passed()).isFalse();

        site.store.expiries.clear();
        assertThat(verdicts(auditor().audit(null))).containsOnly(VERIFIED);
        assertThat(site.status().auditedAt()).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({"2090-06-02,archive-expires", "2090-06-01,VERIFIED", "2001-01-01,VERIFIED"})
    void onlyAnActShortensHowLongTheArchiveMustLast(String keptUntil, String finding) throws Exception {
        releaseWith("");
        expire(archive(4));
        site.write("job.yaml", withArchive("  keptUntil: " + keptUntil + "\n"));
        assertThat(auditor().findings()).contains("1 archive-expires");
        site.verify();
        Path edited = auditor().bundle();
        assertThat(auditor().findings()).contains("1 archive-expires");

        var shorten =
                new Request.Retire("notes", List.of(1), List.of(), "a new policy", false, LocalDate.parse(keptUntil));
        assertThat(site.call(shorten).act().keptUntil()).isEqualTo(keptUntil);

        assertThat(site.call(shorten).code()).isEqualTo(Code.NOTHING_OWED);
        assertThat(auditor().findings()).contains("1 " + finding);
        Path shortened = auditor().bundle();
        site.close();
        site.delete("state");
        auditor().restore(edited);
        assertThat(auditor().findings()).contains("1 archive-expires");
        auditor().restore(shortened);
        auditor().restore(edited);
        assertThat(auditor().findings()).contains("1 " + finding);
        site.delete(archive(4));
        assertThat(auditor().findings()).contains("1 released-rows-differ");
    }

    @ParameterizedTest
    @CsvSource({"2090-06-02,archive-expires", "2090-06-01,VERIFIED", "2001-01-01,VERIFIED"})
    void aJobFileCanAskForLongerThanWasPromised(String keptUntil, String finding) throws Exception {
        releaseWith("  keptUntil: 2080-01-01\n");
        expire(archive(4));
        site.write("job.yaml", withArchive("  keptUntil: " + keptUntil + "\n"));

        assertThat(auditor().findings()).contains("1 " + finding);
    }

    @Test
    void aKnownDateStopsACertificateButSilenceOnlyACheck() throws Exception {
        site.verify();
        expire(archive(4));
        site.store.always(Moment.BEFORE_STATUS, archive(2), () -> {
            throw new UnknownExpiryException("the rules may not be read");
        });

        assertThat(site.fetch(1).code()).isEqualTo(Code.ARCHIVE_EXPIRES);
        assertThat(site.status().shards().get(1).obligations()).isEmpty();
        assertThat(site.fetch(2).code()).isNull();
        assertThat(site.check(2, null).code()).isEqualTo(Code.ARCHIVE_EXPIRES);

        site.store.behave();
        site.verifyAs(withArchive("  keptUntil: 2001-01-01\n"));
        assertThat(site.fetch(0).code()).isEqualTo(Code.ARCHIVE_EXPIRES);
        site.verifyAs(withArchive("  keptUntil: 2090-06-01\n"));
        assertThat(site.fetch(1).code()).isNull();
    }

    @Test
    void aStoreThatDoesNotTellFailsNoAuditButIsNamed() throws Exception {
        releaseWith("");
        site.store.always(Moment.BEFORE_STATUS, archive(4), () -> {
            throw new UnknownExpiryException("the rules may not be read");
        });

        JobStatus result = auditor().audit(null);

        assertThat(verdicts(result)).containsOnly(VERIFIED);
        assertThat(result.warnings()).singleElement().asString().contains("the rules may not be read");
    }

    @Test
    void aFileThatIsReplacedBeforeTheQuestionHidesNoDate() throws Exception {
        releaseWith("  live: true\n");
        expire(archive(4));
        site.store.once(Moment.BEFORE_STATUS, archive(1), 1, () -> {
            site.write(archive(1), Row.all(1));
            throw new FileChangedException(archive(1));
        });

        assertThat(auditor().findings()).containsExactly("0 VERIFIED", "1 archive-expires", "2 VERIFIED");
    }

    @Test
    void aDayThatHasPassedEndsNoObligation() throws Exception {
        releaseWith("");
        assertThat(verdicts(site.verifyAs(withArchive("  keptUntil: 2001-01-01\n"))))
                .containsOnly(VERIFIED);
        site.delete(archive(4));

        assertThat(auditor().findings()).contains("1 released-rows-differ");
    }

    @Test
    void theFilesOfAFormerRangeCountToo() throws Exception {
        site.verifyAs(Site.JOB + "range: {column: id, before: 10}\n");
        site.check(2, null);
        site.write(Site.source(2), Row.range(2, 11, 12));
        site.write(archive(2) + ".next", Row.range(2, 11, 12));
        site.write("job.yaml", Site.JOB + "range: {column: id, from: 10}\n");
        site.finish(site.start(List.of(2), false, true));
        assertThat(auditor().findings()).containsExactly("2 VERIFIED");

        expire(archive(2));
        assertThat(auditor().findings()).containsExactly("2 archive-expires");
        site.write(archive(2), Row.all(2));
        assertThat(auditor().findings()).containsExactly("2 archive-expires");
    }

    private void releaseWith(String setting) throws IOException {
        site.write("job.yaml", withArchive(setting));
        site.verifyAndRelease();
        site.delete("source");
    }

    private static String withArchive(String setting) {
        return Site.JOB.replace("archive:\n", "archive:\n" + setting);
    }

    private void expire(String file) {
        site.store.expiries.put(site.path(file).toString(), DELETION);
    }

    private Auditor auditor() {
        return new Auditor(site);
    }
}
