package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.cluster.SampleJob.MARKUP;
import static shardproof.cluster.SampleJob.fields;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import shardproof.api.Role;
import shardproof.api.UnavailableException;

/** The tests share one browser, since starting it takes longer than most of them. */
@Tag("slow")
class StatusPageTest {
    private static FakeControls controls;
    private static Browser browser;

    private final SampleJob job = new SampleJob();

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        controls = new FakeControls(folder.resolve("credentials"));
        browser = new Browser(folder.resolve("profile"), controls.credential(Role.READER));
    }

    @AfterAll
    static void stop() throws IOException {
        try (FakeControls _ = controls;
                Browser _ = browser) {
            // Both are closed.
        }
    }

    @BeforeEach
    void reset() {
        browser.newTab(1440, 1000);
        controls.answer = job;
        controls.calls.clear();
    }

    @Test
    void aReaderLogsInAtAFollowerAndSeesEverythingAsText() throws Exception {
        job.job.put("doubt", MARKUP + ": connection reset");
        browser.driver.get(controls.url(1));
        browser.logIn(controls.token(Role.WORKER));
        assertThat(browser.find("#problem:not([hidden])").getText()).contains("Not let in", "role reader");
        assertThat(controls.calls).isEmpty();

        browser.logIn(controls.token(Role.READER));
        assertThat(browser.find("#status:not([hidden])").getText())
                .contains("Running: scanning", "600 of 1,000", "271,000 rows/s", "12 min 34 s", "Workers: 4");
        assertThat(browser.driver.getCurrentUrl()).isEqualTo(controls.url(1) + "/#job=" + SampleJob.NAME);
        assertThat(browser.count("#grid button")).isEqualTo(150);
        assertThat(browser.count("#grid .MISMATCH")).isEqualTo(3);
        assertThat(browser.find("#workers").getText())
                .contains(MARKUP)
                .containsPattern("worker-1.*Slow")
                .containsPattern("worker-9.*Silent");
        assertThat(browser.find("#notes").getText())
                .contains(MARKUP + ": the footer is cut short", "No certificate passes", MARKUP + ": connection reset");

        assertThat(browser.open(SampleJob.REFUSED)).contains("REFUSED", "file-damaged", MARKUP, "None: only");
        assertThat(browser.open(30)).contains("VERIFIED", "91,234", "ana", "\"snapshot\": \"été " + MARKUP);
        assertThat(browser.open(SampleJob.MISMATCHED))
                .contains("at least 1,001 missing", "title=\"" + MARKUP + "\\u{202e}\"", "source: source/" + MARKUP)
                .doesNotContain("Download");
        assertThat(browser.count("img, b")).isZero();
        assertThat(browser.driver.getTitle()).isEqualTo("shardproof");
        assertThat(controls.calls).allMatch(call -> call.request().role() == Role.READER);
        assertThat(controls.send(1, "/", null, null).headers().firstValue("Content-Security-Policy"))
                .hasValueSatisfying(policy -> assertThat(policy).contains("default-src 'none'"));

        browser.find("#log-out").click();
        browser.find("#log-in:not([hidden])");
        assertThat(browser.count("#grid button")).isZero();
    }

    @Test
    void aReleaseStaysVisibleUnderEveryVerdict() throws IOException {
        job.shards.put(
                0,
                fields(
                        "{\"verdict\": \"VOID\", \"released\": true, \"releases\": 1, \"mismatchedSinceRelease\": true}"));
        job.shards.put(
                1,
                fields(
                        "{\"verdict\": \"MISMATCH\", \"released\": true, \"releases\": 1, \"obligations\": [{\"id\": \"7f\", \"kind\": \"release\", \"rows\": 1200, \"home\": \"/archive/\", \"state\": \"unproved\"}]}"));
        job.shards.put(2, fields("{\"verdict\": \"VERIFIED\", \"releases\": 1}"));
        visit(0, "");

        assertThat(browser.find("#count-ever-released").getText()).isEqualTo("3");
        assertThat(browser.find("#count-released").getText()).isEqualTo("17");
        assertThat(browser.find("#findings").getText()).contains("Delete only the source files that release prints");
        assertThat(browser.count(
                        "#grid .VOID.ever-released, #grid .MISMATCH.ever-released, #grid .VERIFIED.ever-released"))
                .isEqualTo(3);
        assertThat(browser.find("#grid .MISMATCH").getCssValue("background-color"))
                .isNotEqualTo(browser.find("#grid .VERIFIED").getCssValue("background-color"));
        assertThat(browser.find("#findings .alarm").getText()).contains("not found in the archive: shard 1.");
        assertThat(browser.find("#findings").getText())
                .contains("after the release: shard 2. Keep them", "not VERIFIED since: shard 0.");
        assertThat(browser.open(2)).contains("Source files came after the release. Keep them");
        assertThat(browser.open(3)).contains("Released files not yet deleted\n7");
        assertThat(browser.open(1)).contains("Their source may be gone");
        assertThat(browser.find("#obligations").getText()).contains("release", "1,200", "unproved", "7f");
        assertThat(browser.count("#shard h2 .badge:not(.MISMATCH)")).isZero();
        browser.keepPicture("released");

        job.job.put(
                "lastAudit",
                fields(
                        "{\"id\": \"1\", \"by\": \"ana\", \"at\": \"2027-01-05T10:00:00Z\", \"archivePath\": \"/archive/\", \"passed\": false}"));
        assertThat(browser.find("#notes .alarm").getText()).contains("did not pass at 2027-01-05 10:00:00 UTC");

        job.job.put("doubt", "archive/a.parquet: connection reset");
        browser.find("#grid .doubt.ever-released");
        assertThat(browser.count("#grid .VERIFIED, #grid .released")).isZero();
        browser.keepPicture("doubt");
    }

    @Test
    void noShardWithAnAlarmLooksSafe() throws IOException {
        job.shards.put(0, fields("""
                {"verdict": "VERIFIED", "released": true, "releases": 1, "releasedFilesLeft": 1,
                 "alarms": [{"code": "released-rows-at-risk", "reason": "keep the <b>source</b>"}],
                 "damaged": [{"value": "acme", "expectedRows": 0, "foundRows": 10}],
                 "obligations": [{"id": "7f", "kind": "release", "rows": 20, "rowsAfterErasures": 10, "home": "/a/", "state": "proved"}]}"""));
        job.job.putAll(fields("""
                {"erasures": [{"id": "e1", "reason": "ticket 7", "rowsLeft": 10, "auditedAt": "2027-01-05T10:00:00Z"}],
                 "lastAudit": {"id": "1", "by": "ana", "at": "2027-01-05T10:00:00Z", "archivePath": "/backup/", "passed": false,
                  "shardCount": 3, "failureCount": 1, "failures": [{"shard": 2, "verdict": "REFUSED", "code": "unaccounted", "reason": "why"}]}}"""));
        visit(0, "");

        assertThat(browser.cell(0).getDomAttribute("class")).isEqualTo("alarmed ever-released");
        assertThat(browser.find("#findings .alarm").getText()).contains("shard 0. Stop deleting the source");
        assertThat(browser.find("#findings").getText()).contains("keep the <b>source</b>");
        assertThat(browser.count("#other-alarms:not([hidden])")).isZero();
        assertThat(browser.find("#notes").getText())
                .contains(
                        "covered 3 of 150 shards",
                        "Shard 2 was REFUSED: unaccounted",
                        "(ticket 7) is open",
                        "UTC: 10.");
        assertThat(browser.find("#job").getText())
                .contains(SampleJob.NAME + " (alarm)")
                .containsOnlyOnce("(alarm)");
        assertThat(browser.open(0))
                .contains("Released files that must now stay", "10 after erasures (20 before)", "acme")
                .doesNotContain("not yet deleted", "Download");
        browser.keepPicture("alarm");
        assertThat(browser.open(3)).contains("not yet deleted", "Download");
    }

    @Test
    void anotherJobsAlarmShowsWithoutOpeningTheListOfJobs() {
        visit(0, "");
        browser.find("#job option[value='" + SampleJob.LARGE + "']").click();

        assertThat(browser.find("#other-alarms:not([hidden]) a").getText()).isEqualTo(SampleJob.NAME);
    }

    @Test
    void rowsThatAreBackAfterAnAcceptedLossAreNotToBeDeleted() {
        job.shards.put(0, fields("""
                {"verdict": "MISMATCH", "released": true, "releases": 1,
                 "obligations": [{"id": "7f", "kind": "release", "rows": 20, "rowsAfterErasures": 10, "home": "/a/", "state": "unproved"}]}"""));
        visit(0, "");

        assertThat(List.of(browser.find("#findings .alarm").getText(), browser.open(0)))
                .allSatisfy(text -> assertThat(text)
                        .contains("remove nothing from the archive.")
                        .doesNotContain("again"));
    }

    @Test
    void rangesTopUpsAndKeysReadAsOnTheCommandLine() {
        job.shards.put(4, fields("""
                {"verdict": "VERIFIED", "manifest": "sha256:ef", "sourceRowsOutside": 1200, "topUp": {}}"""));
        job.shards.put(5, fields("""
                {"verdict": "MISMATCH", "offenders": [
                 {"kind": "missing", "key": {"title": "a\\\\b\\"c"}, "sourceFiles": [], "archiveFiles": []}]}"""));
        visit(0, "");

        assertThat(browser.find("#findings").getText()).contains("no verdict here covers: 1,200, in shard 4");
        assertThat(browser.open(4)).contains("This is a top-up", "The files that hold them must stay");
        assertThat(browser.open(5)).contains("a\\b\"c");
    }

    @Test
    void theWarningComesWhileClicksKeepReplacingRequestsThatHang() {
        visit(0, "");
        var never = new CompletableFuture<>();
        controls.answer = _ -> never;
        try {
            for (int shard = 0; browser.count("#status.stale") == 0; shard++) {
                assertThat(shard).as("clicks, one a second").isLessThan(12);
                browser.cell(shard).click();
                browser.pause(1000);
            }
            assertThat(browser.find("#problem").getText()).containsPattern("No answer since 2.* UTC");

            browser.find("#job option:nth-child(2)").click();
            assertThat(browser.count("#grid button")).isZero();
            assertThat(browser.find("#status").getText()).doesNotContain("scanning", "footer");
        } finally {
            controls.answer = job;
            never.completeExceptionally(new UnavailableException("no majority"));
        }
        browser.find("#status:not(.stale) #grid button:nth-child(2000)");
        controls.failWith(new UnavailableException("no majority"));
        browser.awaitText("#problem", "no majority");
    }

    @Test
    void aPageWhoseNodeHasDiedLinksToTheOthers() throws IOException {
        visit(2, "#job=" + SampleJob.NAME + "&shard=5");
        controls.cables.get(2).close();

        browser.awaitText("#problem", "This control node does not answer");
        assertThat(browser.count("#problem a")).isEqualTo(2);
        browser.keepPicture("dead-node");
        browser.find("#problem a").click();
        browser.logIn(controls.token(Role.READER));
        browser.awaitText("#shard h2", "Shard 5");
    }

    @Test
    void anOpenPanelFollowsItsShardAndOffersNoOtherVerdictsCertificate() {
        visit(0, "");
        assertThat(browser.open(3)).contains("Download");
        job.events = 2;
        browser.find("#shard tbody tr:nth-child(2)");

        job.shards.put(3, Map.of("verdict", "VERIFIED", "released", true, "manifest", "sha256:" + "cd".repeat(32)));
        browser.awaitText("#shard", "cdcdcd");
        assertThat(browser.find("#shard").getText()).doesNotContain("Download");
    }

    @Test
    void aLinkLeadsToAJobAndAShardOnAPhoneAndOutlastsAReload() throws IOException {
        browser.newTab(390, 800);
        visit(0, "#job=wide+%26+void&shard=1999");
        browser.awaitText("#shard h2", "Shard 1999");
        assertThat(browser.isInView("#shard h2")).isTrue();
        assertThat(browser.find("#findings").getText()).contains("2,000 VOID: archive/a.parquet changed");

        browser.open(1000);
        assertThat(browser.isInView("#shard h2")).isTrue();
        browser.keepPicture("phone");
        browser.driver.navigate().refresh();
        browser.awaitText("#shard h2", "Shard 1000");
        assertThat(browser.find("#job").getDomProperty("value")).isEqualTo(SampleJob.LARGE);

        browser.driver.get(controls.url(0) + "/#job=gone");
        browser.awaitText("#phase", "keeps no job named gone");
        assertThat(browser.count("#grid button")).isZero();
    }

    @Test
    void theGridIsOneTabStopWithArrowKeys() {
        visit(0, "");
        browser.driver.findElements(By.cssSelector("#legend a")).getLast().sendKeys(Keys.TAB);
        for (Keys key : new Keys[] {Keys.ARROW_DOWN, Keys.ARROW_RIGHT, Keys.ARROW_RIGHT, Keys.ARROW_LEFT, Keys.ENTER}) {
            browser.driver.switchTo().activeElement().sendKeys(key);
        }
        browser.awaitText("#shard h2", "Shard 16");
        assertThat(browser.count("#grid button:not([tabindex='-1'])")).isOne();
    }

    @Test
    void totalsShowWithoutKeysAndACutListSaysSo() {
        job.shards.put(5, fields("""
                {"verdict": "MISMATCH", "offenders": [], "truncated": true, "totals": {"extra": 40}, "totalsExact": true}"""));
        visit(0, "");
        assertThat(browser.open(5)).contains("Offending keys: 40 extra", "More keys offend than the 0");
        assertThat(browser.find("#findings").getText()).contains("at least 40 extra", "at least 3,003 missing");
        assertThat(browser.find("#notes").getText()).contains("The first 1 of 12.");
    }

    private static void visit(int node, String fragment) {
        browser.driver.get(controls.url(node) + "/" + fragment);
        browser.logIn(controls.token(Role.READER));
        browser.find("#grid button");
    }
}
