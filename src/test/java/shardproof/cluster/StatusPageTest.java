package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.cluster.SampleJob.MARKUP;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Role;
import shardproof.api.UnavailableException;

class StatusPageTest {
    /** One visit, since starting a browser takes longer than all of it. */
    @Test
    void aReaderLogsInAtAFollowerAndSeesEverythingAsText(@TempDir Path folder) throws Exception {
        try (var controls = new FakeControls(folder.resolve("credentials"));
                var browser = new Browser(folder.resolve("profile"))) {
            controls.answer = new SampleJob();
            browser.driver.get(controls.url(1));
            browser.logIn(controls.token(Role.WORKER));
            assertThat(browser.find("#problem:not([hidden])").getText()).contains("Not let in", "role reader");
            assertThat(controls.calls).isEmpty();

            browser.logIn(controls.token(Role.READER));
            assertThat(browser.find("#status:not([hidden])").getText())
                    .contains("Running: scanning", "600 of 1,000", "271,000 rows/s", "12 min 34 s", "Workers: 4");
            assertThat(browser.driver.getCurrentUrl()).isEqualTo(controls.url(1) + "/");
            assertThat(browser.count("#grid button")).isEqualTo(150);
            assertThat(browser.count("#grid .released")).isEqualTo(20);
            assertThat(browser.count("#grid .MISMATCH")).isEqualTo(3);
            assertThat(browser.find("#grid .MISMATCH").getCssValue("background-color"))
                    .isNotEqualTo(browser.find("#grid .VERIFIED").getCssValue("background-color"));
            assertThat(browser.find("#workers").getText()).contains(MARKUP);
            assertThat(browser.find("#notes").getText())
                    .contains(
                            MARKUP + ": the footer is cut short",
                            "No certificate passes",
                            MARKUP + ": connection reset");

            assertThat(browser.open(SampleJob.REFUSED)).contains("Shard 77", "REFUSED", MARKUP, "None: only");
            assertThat(browser.open(30)).contains("VERIFIED", "91,234", "ana", "\"snapshot\": \"été " + MARKUP);
            assertThat(browser.open(SampleJob.MISMATCHED))
                    .contains("at least 1,001 missing", "title=\"" + MARKUP + "\\u{202e}\"", "source: source/" + MARKUP)
                    .doesNotContain("Download");
            assertThat(browser.count("img, b")).isZero();
            assertThat(browser.driver.getTitle()).isEqualTo("shardproof");
            assertThat(controls.calls).allMatch(call -> call.request().role() == Role.READER);
            assertThat(controls.send(1, "/", null, null).headers().firstValue("Content-Security-Policy"))
                    .hasValueSatisfying(policy -> assertThat(policy).contains("default-src 'none'"));

            controls.failWith(new UnavailableException("no majority"));
            browser.find("#status.stale");
            assertThat(browser.find("#problem").getText()).contains("out of date", "no majority");

            browser.find("#log-out").click();
            browser.find("#log-in:not([hidden])");
            assertThat(browser.count("#grid button")).isZero();
        }
    }
}
