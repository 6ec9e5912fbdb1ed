package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import shardproof.cluster.access.Credential;

/** Headless Chromium, from the PATH. Without it the test is skipped. */
final class Browser implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    final ChromeDriver driver;

    /** The browser trusts the credential's authority, and checks certificates as ever. */
    Browser(Path profile, Credential credential) throws IOException {
        Optional<String> chromium = NodeProcesses.onPath("chromium");
        Optional<String> chromedriver = NodeProcesses.onPath("chromedriver");
        assumeTrue(chromium.isPresent() && chromedriver.isPresent(), "chromium and chromedriver are on the PATH");
        ChromeOptions options = new ChromeOptions()
                .setBinary(chromium.get())
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                        "--window-size=1440,1100",
                        "--user-data-dir=" + profile);
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        String authority = Files.readString(credential.folder().resolve("authority.pem"));
        options.setExperimentalOption(
                "prefs", Map.of("certificates.ca_certificates", List.of(authority.replaceAll("-----.*-----|\\s", ""))));
        // Given both programs' paths, Selenium downloads nothing.
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(new File(chromedriver.get()))
                        .build(),
                options);
        driver.manage().timeouts().implicitlyWait(PATIENCE);
    }

    void logIn(String token) {
        find("#log-in:not([hidden]) #token").sendKeys(token, Keys.ENTER);
    }

    /** Waits for the element. */
    WebElement find(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    long count(String selector) {
        return (Long) driver.executeScript("return document.querySelectorAll(arguments[0]).length", selector);
    }

    WebElement cell(int shard) {
        return find("#grid button:nth-child(" + (shard + 1) + ")");
    }

    /** Clicks a shard, and returns the text of its details. */
    String open(int shard) {
        cell(shard).click();
        awaitText("#shard h2", "Shard " + shard);
        return find("#shard").getText();
    }

    void awaitText(String selector, String part) {
        awaitText(selector, part, PATIENCE);
    }

    void awaitText(String selector, String part, Duration patience) {
        var waited = Stopwatch.createStarted();
        while (!text(selector).contains(part)) {
            assertThat(waited.elapsed())
                    .as("waiting for '%s' in: %s", part, text("body"))
                    .isLessThan(patience);
            pause(50);
        }
    }

    boolean isInView(String selector) {
        return (Boolean) driver.executeScript(
                "const box = arguments[0].getBoundingClientRect(); return box.top >= 0 && box.bottom <= innerHeight",
                find(selector));
    }

    /** Closes the last page, and with it its token. */
    void newTab(int width, int height) {
        String old = driver.getWindowHandle();
        String fresh = driver.switchTo().newWindow(WindowType.TAB).getWindowHandle();
        driver.switchTo().window(old).close();
        driver.switchTo().window(fresh);
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
    }

    /** For a person to look at, in {@code target/screenshots}. */
    void keepPicture(String name) throws IOException {
        Path folder = Files.createDirectories(Path.of("target", "screenshots"));
        Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    void pause(long millis) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millis));
    }

    private String text(String selector) {
        return (String) driver.executeScript("return document.querySelector(arguments[0])?.innerText ?? ''", selector);
    }

    @Override
    public void close() {
        driver.quit();
    }
}
