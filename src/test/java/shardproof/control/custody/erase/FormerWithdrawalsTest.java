package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.control.MemorySite;
import shardproof.control.Site;
import shardproof.job.Selection;

/** Goes on from the snapshots and bundles of the {@link FormerWithdrawalStories}, in each of which tenant 2 has been erased. */
class FormerWithdrawalsTest {
    @TempDir
    Path state;

    @AutoClose
    private FileSystem stories;

    @AutoClose
    private MemorySite site;

    @BeforeEach
    void openStories() throws IOException {
        stories = FileSystems.newFileSystem(Path.of("src/test/resources/former-withdrawals.zip"));
    }

    @ParameterizedTest
    @CsvSource({
        "0.8.0/nested-shelved, false",
        "0.8.0/nested-shelved, true",
        "first-of-format-12/nested-upgraded, false",
        "first-of-format-12/nested, true",
        "second-of-format-12/nested-upgraded, true",
        "second-of-format-12/nested, false"
    })
    void theRowsOfADroppedErasureFailUntilTheShardIsAcceptedWithoutThem(String story, boolean bundled)
            throws IOException {
        open(story, bundled);
        site.put("archive", 2);
        asksForAnAcceptance();
        assertThat(Site.verdicts(site.verify())).doesNotContain(VERIFIED);

        site.delete("archive/2-");
        site.accept();

        passesOnlyWithoutTheErasedTenant();
    }

    @ParameterizedTest
    @CsvSource({
        "first-of-format-12/withdrawn-upgraded, true",
        "first-of-format-12/withdrawn, false",
        "second-of-format-12/withdrawn-upgraded, false",
        "second-of-format-12/withdrawn, true"
    })
    void aRevivedRemainderPassesNoErasedRow(String story, boolean bundled) throws IOException {
        open(story, bundled);

        passesOnlyWithoutTheErasedTenant();
    }

    @ParameterizedTest
    @ValueSource(strings = {"first-of-format-12/withdrawn-upgraded", "second-of-format-12/withdrawn"})
    void noFurtherErasureBuildsOnSuchARemainder(String story) throws IOException {
        open(story, false);
        site.put("archive", 2);
        var rows = new Selection(List.of("workspace"), List.of(List.of("5")), null, List.of());

        assertThat(site.service
                        .call(new Request.Erase(site.job(), "left", rows, false, List.of(), false, Map.of()))
                        .code())
                .isEqualTo(Code.RELEASED_ROWS_DIFFER);

        site.delete("archive/2-");
        site.erase(5);
        site.delete("archive/5-");
        passesOnlyWithoutTheErasedTenant();
    }

    @ParameterizedTest
    @CsvSource({
        "0.8.0/topped-up, false",
        "0.8.0/topped-up, true",
        "0.8.0/built-upon, false",
        "first-of-format-12/built-upon-upgraded, true",
        "second-of-format-12/built-upon-upgraded, false",
        "second-of-format-12/begun-upon-upgraded, false"
    })
    void whatAnEarlierBuildHasBuiltOnSuchARemainderNeedsAnAcceptance(String story, boolean bundled) throws IOException {
        open(story, bundled);
        asksForAnAcceptance();

        site.delete("archive/2-");
        site.accept();

        passesOnlyWithoutTheErasedTenant();
    }

    @ParameterizedTest
    @CsvSource({"first-of-format-12/built-upon, false", "second-of-format-12/built-upon, true"})
    void aListShowsTheRowsOnWhichItHasBuilt(String story, boolean bundled) throws IOException {
        open(story, bundled);
        assertThat(Site.verdicts(site.audit())).doesNotContain(VERIFIED);

        site.delete("archive/2-");

        passesOnlyWithoutTheErasedTenant();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anErasureFromBeforeTheWithdrawnOneNeedsNoAcceptance(boolean bundled) throws IOException {
        open("0.8.0/erased-before", bundled);

        passesOnlyWithoutTheErasedTenant();
    }

    @Test
    void todaysErasuresNeedNoAcceptanceOnceTheyAreShelved() throws IOException {
        open("second-of-format-12/withdrawn-upgraded", false);
        site.erase(5);
        site.delete("archive/5-");
        site.audit();

        IntStream.range(100, 133).forEach(site::erase);

        passesOnlyWithoutTheErasedTenant();
    }

    @Test
    void theRowsOfAnErasureThatAWithdrawnOneHadRemovedNeedAnAcceptance() throws IOException {
        open("second-of-format-12/half-done", false);
        site.put("archive", 2);
        asksForAnAcceptance();

        site.delete("archive/2-");
        site.accept();

        passesOnlyWithoutTheErasedTenant();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.8.0/in-turn-shelved", "second-of-format-12/apart"})
    void theActsOrAListCanShowThatNoneWasDropped(String story) throws IOException {
        open(story, false);

        passesOnlyWithoutTheErasedTenant();
    }

    @Test
    void lostActsCountAsDoubtfulUntilTheShardIsAccepted() throws IOException {
        open("0.8.0/nested-shelved", false);
        site.wipeWorkStore();
        asksForAnAcceptance();

        site.accept();

        assertThat(Site.verdicts(site.audit())).containsExactly(VERIFIED);
    }

    @Test
    void todaysWithdrawalsNeedNeitherActsNorLists() throws IOException {
        site = new MemorySite(state, null);
        List.of("source", "archive").forEach(side -> site.put(side, 1, 2, 5));
        site.gate(true, null);
        site.delete("source");
        FormerErasures.nested(site);
        IntStream.range(100, 132).forEach(site::erase);

        site.wipeWorkStore();

        passesOnlyWithoutTheErasedTenant();
    }

    private void asksForAnAcceptance() {
        JobStatus audit = site.audit();
        assertThat(Site.verdicts(audit)).doesNotContain(VERIFIED);
        assertThat(Site.reason(audit, 0)).contains("--gone --shards 0");
    }

    private void passesOnlyWithoutTheErasedTenant() {
        JobStatus audit = site.audit();
        assertThat(Site.verdicts(audit)).as("%s", audit).containsExactly(VERIFIED);
        site.put("archive", 2);
        assertThat(Site.verdicts(site.audit())).doesNotContain(VERIFIED);
    }

    private void open(String story, boolean bundled) throws IOException {
        Path saved = stories.getPath(story);
        site = new MemorySite(state, saved);
        if (bundled) {
            Map<String, byte[]> objects = Map.copyOf(site.store.objects);
            site.close();
            MoreFiles.deleteRecursively(state.resolve("ledger"), RecursiveDeleteOption.ALLOW_INSECURE);
            site = new MemorySite(state, null);
            site.store.objects.putAll(objects);
            site.restore(Files.readAllBytes(saved.resolve("export.json")));
        }
    }
}
