package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.verdicts;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.SiteActs;
import shardproof.control.WatchedStore.Moment;
import shardproof.reconcile.Verdict;
import shardproof.store.FileChangedException;
import shardproof.store.UnknownExpiryException;

/** Owed rows count as kept somewhere only if they are kept there for as long as they are owed. */
class OwedLifetimeTest extends OnSite {
    private static final Instant EXPIRY = Instant.parse("2091-01-01T00:00:00Z");

    @ParameterizedTest
    @CsvSource({",false,true", ",true,true", "2091-01-02,false,true", "2091-01-01,false,false", "2091-01-01,true,false"
    })
    void aCopyGoesOnlyIfTheHomeOutlastsTheDebt(@Nullable String owedUntil, boolean rewritten, boolean refused)
            throws IOException {
        releaseFirstJob(owedUntil);
        if (rewritten) {
            site.write(archive(4), Row.all(4).reversed());
        }
        site.store.expiries.put(site.path(archive(4)).toString(), EXPIRY);
        verifyLossyCopy();

        Reply.Outcome outcome = site.release(0, null);

        assertThat(outcome.code()).isEqualTo(refused ? Code.RELEASED_ROWS_AT_RISK : null);
        if (refused) {
            assertThat(outcome.refusal()).contains(archive(4), "2091-01-01");
            assertThat(site.fetch(0).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
            site.store.expiries.clear();
            assertThat(site.release(0, null).code()).isNull();
        }
    }

    @Test
    void aHomeThatDoesNotTellKeepsNothing() throws IOException {
        releaseFirstJob(null);
        verifyLossyCopy();
        silence(archive(4));

        assertThat(site.release(0, null).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);

        site.store.behave();
        assertThat(site.release(0, null).code()).isNull();
    }

    /** Where keys repeat, the other job's rows are asked about for a possible shared copy, and otherwise for a last one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHomesFileThatChangesUnderTheQuestionCallsForAnotherTry(boolean keysRepeat) throws IOException {
        releaseFirstJob(null);
        if (keysRepeat) {
            site.write("copy/all", allRows());
            site.write("cold/all", allRows());
            site.verifyAs(
                    secondJob("copy/, rows: " + allRows().size(), ", body: string", "", null) + "unique: false\n");
        } else {
            verifyLossyCopy();
        }
        site.store.always(Moment.BEFORE_STATUS, archive(4), () -> {
            throw new FileChangedException(archive(4));
        });

        Reply.Outcome outcome = site.release(0, null);

        Site.assertRefused(outcome, Code.TRY_AGAIN, archive(4));
        assertThat(outcome.refusal()).doesNotContain("waive", "retire");
        site.store.behave();
        assertThat(site.release(0, null).code()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"2090-01-01,2095-01-01,true", "2095-01-01,2090-01-01,false", ",2090-01-01,false"})
    void anEditLengthensADebtButOnlyAnActShortensIt(@Nullable String then, String now, boolean refused)
            throws IOException {
        releaseFirstJob(then);
        site.verifyAs(firstJob(now));
        site.store.expiries.put(site.path(archive(4)).toString(), EXPIRY);
        verifyLossyCopy();
        assertThat(site.release(0, null).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);

        site.call(
                new Request.Retire("notes", List.of(0, 1, 2), List.of(), "a new policy", false, LocalDate.parse(now)));

        assertThat(site.release(0, null).code()).isEqualTo(refused ? Code.RELEASED_ROWS_AT_RISK : null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noEditTakesAnExtensionBack(boolean afterARetirement) throws IOException {
        releaseFirstJob(afterARetirement ? null : "2090-01-01");
        if (afterARetirement) {
            shortenTo("2090-01-01");
            site.verifyAs(firstJob("2090-01-01"));
        }
        site.verifyAs(firstJob("2095-01-01"));
        site.verifyAs(firstJob("2090-01-01"));
        site.close();
        verifyCopy("archive/", ", body: string", "", "2091-01-01");

        Site.assertRefused(site.release(0, null), Code.RELEASED_ROWS_AT_RISK, "until 2095-01-01");
        shortenTo("2090-01-01");
        assertThat(site.release(0, null).code()).isNull();
    }

    @Test
    void anEditBeforeTheJobFollowsARetirementExtendsNothing() throws IOException {
        releaseFirstJob(null);
        shortenTo("2090-01-01");
        site.verifyAs(firstJob("2095-01-01"));
        site.verifyAs(firstJob("2090-01-01"));
        verifyCopy("archive/", ", body: string", "", "2091-01-01");

        assertThat(site.release(0, null).code()).isNull();
    }

    @Test
    void aHomeInMemoryKeepsNothing() throws IOException {
        releaseFirstJob(null);
        verifyLossyCopy();
        site.store.inMemory.add(site.path("archive") + "/");

        assertThat(site.release(0, null).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @CsvSource({
        "workspace=4/renamed,false,false",
        "workspace=4/renamed,true,true",
        "workspace=7/part.parquet,false,true"
    })
    void aMovedFileIsJudgedWhereItLiesNow(String path, boolean expires, boolean refused) throws IOException {
        releaseFirstJob(null);
        verifyLossyCopy();
        site.move(archive(4), "archive/" + path);
        site.store.expiries.put(
                site.path(expires ? "archive/" + path : archive(4)).toString(), EXPIRY);

        assertThat(site.release(0, null).code()).isEqualTo(refused ? Code.RELEASED_ROWS_AT_RISK : null);
    }

    @ParameterizedTest
    @CsvSource({",2090-01-01,true", "2095-01-01,2090-01-01,true", "2090-01-01,2090-01-01,false", "2090-01-01,,false"})
    void aHomeMovesToAShorterLivedArchiveOnlyByAnAct(
            @Nullable String owedUntil, @Nullable String keptUntil, boolean needsAct) throws IOException {
        releaseFirstJob(owedUntil);
        verifyCopy("archive/", ", body: string", "", keptUntil);

        assertThat(site.release(0, null).code()).isEqualTo(needsAct ? Code.RELEASED_ROWS_AT_RISK : null);

        if (needsAct) {
            assertThat(firstHome()).contains("/archive/");
            assertThat(SiteActs.waive(site, 0).obligations()).hasSize(Site.SHARDS);
            assertThat(site.release(0, null).code()).isNull();
        }
        assertThat(firstHome()).contains("/cold/");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShorterLivedJobPassesWhileTheRowsAreStillAtHome(boolean homeIsGone) throws IOException {
        releaseFirstJob(null);
        site.write("copy/all", allRows());
        if (homeIsGone) {
            site.delete("archive");
        }
        verifyCopy("copy/", ", body: string", "", "2090-01-01");

        assertThat(site.release(0, null).code()).isEqualTo(homeIsGone ? Code.RELEASED_ROWS_AT_RISK : null);
        assertThat(firstHome()).contains("/archive/");
    }

    @Test
    void aListSaysToKeepRowsWhoseHomeWillExpire() throws IOException {
        site.verify(0);
        assertThat(site.check(0, null).refusal()).isNull();
        site.write("export/a", Row.range(0, 1, 2));
        site.write("cold/a", Row.all(0).reversed());
        assertThat(reason(site.verifyAs(secondJob("export/", ", body: string", "", null)), 0))
                .doesNotContain("obligation");

        site.store.expiries.put(site.path(archive(0)).toString(), EXPIRY);

        assertThat(reason(site.verify(), 0)).contains("obligation", "keep it");
    }

    @ParameterizedTest
    @CsvSource({"0,3", "3,0", "0,1"})
    void aFileOfUnknownExpiryHidesNoKnownDateFromAnAudit(int expiring, int unknown) throws IOException {
        releaseFirstJob(null);
        site.store.expiries.put(site.path(archive(expiring)).toString(), EXPIRY);
        silence(archive(unknown));

        Reply.Auditing audit = site.call(new Request.Audit(site.job(), null, null, false));
        var result = new Request.Status(audit.job().name(), null, null, false);
        Site.await(() -> site.call(result).finishedRun() >= audit.run());

        assertThat(site.call(result).shards()).map(ShardStatus::code).containsExactly(Code.ARCHIVE_EXPIRES, null, null);
    }

    private void shortenTo(String day) {
        var retirement =
                new Request.Retire("notes", List.of(0, 1, 2), List.of(), "a new policy", false, LocalDate.parse(day));
        assertThat(site.call(retirement).refusal()).isNull();
    }

    private void silence(String file) {
        site.store.always(Moment.BEFORE_STATUS, file, () -> {
            throw new UnknownExpiryException("grant the right");
        });
    }

    private String firstHome() {
        return site.call(new Request.Status("notes", null, null, true))
                .shards()
                .getFirst()
                .obligations()
                .getFirst()
                .home();
    }

    private void releaseFirstJob(@Nullable String keptUntil) throws IOException {
        site.write("job.yaml", firstJob(keptUntil));
        assertThat(verdicts(site.verifyAndRelease())).containsOnly(Verdict.VERIFIED);
        site.delete("source");
    }

    private void verifyLossyCopy() throws IOException {
        site.write("copy/all", allRows());
        verifyCopy("copy/", "", ", uncompared: [body]", null);
    }

    private void verifyCopy(String source, String columns, String settings, @Nullable String keptUntil)
            throws IOException {
        site.write("cold/all", allRows());
        assertThat(verdicts(site.verifyAs(secondJob(source, columns, settings, keptUntil))))
                .containsExactly(Verdict.VERIFIED);
    }

    private static String firstJob(@Nullable String keptUntil) {
        return keptUntil == null
                ? Site.JOB
                : Site.JOB.replace("archive:\n", "archive:\n  keptUntil: " + keptUntil + "\n");
    }

    private static String secondJob(String source, String columns, String settings, @Nullable String keptUntil) {
        return """
                name: second
                columns: {workspace: int, id: int, title: string%s}
                key: [workspace, id]
                shards: {count: 1, column: workspace, rule: modulo}
                source: {path: %s%s}
                archive: {path: cold/%s%s}
                """.formatted(columns, source, settings, settings, keptUntil == null ? "" : ", keptUntil: " + keptUntil);
    }

    private static List<Row> allRows() {
        return IntStream.range(0, Site.WORKSPACES)
                .boxed()
                .flatMap(workspace -> Row.all(workspace).stream())
                .toList();
    }
}
