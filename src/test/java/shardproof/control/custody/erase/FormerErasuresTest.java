package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.control.MemorySite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.reconcile.Verdict;

/** Goes on from the states that 0.8.0 has left in the {@link FormerErasures}. Their erasures have selections, and no lists. */
class FormerErasuresTest {
    @TempDir
    Path state;

    @AutoClose
    private FileSystem stories;

    @AutoClose
    private MemorySite site;

    @BeforeEach
    void openStories() throws IOException {
        stories = FileSystems.newFileSystem(Path.of("src/test/resources/erasures-of-0.8.0.zip"));
    }

    @Test
    void anOpenErasureGetsAListOfItsRemainingRowsAndLosesItsValues() throws IOException {
        open("half-done");
        assertThat(selections()).hasSize(1);

        JobStatus.OpenErasure open = passes().erasures().getFirst();

        assertThat(open.rowsLeft()).isEqualTo(1);
        assertThat(selections()).isEmpty();
        assertThat(site.erase(5)).isEqualTo(open.id());
        site.delete("archive/5-");
        assertThat(passes().erasures()).isEmpty();
        site.putLate(1);
        for (String side : List.of("source", "archive")) {
            site.store.objects.put(
                    "s3://example/" + side + "/again.parquet",
                    Row.file(Row.range(5, 7, 7)).bytes());
        }
        assertThat(Site.code(site.verify(), 0)).isEqualTo(Code.RELEASED_ROWS_DIFFER);
    }

    @Test
    void itGetsNoListWhileAPartOfTheArchiveIsMissing() throws IOException {
        open("half-done");
        site.delete("archive/5-");
        site.delete("archive/2-");
        assertThat(Site.verdicts(site.audit())).containsExactly(Verdict.MISMATCH);

        site.put("archive", 2, 5);

        assertThat(passes().erasures().getFirst().rowsLeft()).isEqualTo(3);
        assertThat(selections()).isEmpty();
    }

    @Test
    void itCanStillBeWithdrawn() throws IOException {
        open("half-done");

        site.withdraw(passes().erasures().getFirst().id());

        assertThat(Site.verdicts(site.audit())).containsExactly(Verdict.MISMATCH);
        site.put("archive", 5);
        passes();
    }

    @Test
    void oneFromAnExportHasNoValuesAndStaysOpenUntilItIsRetired() throws IOException {
        site = new MemorySite(state, null);
        site.put("archive", 1, 2);
        site.restore(Files.readAllBytes(stories.getPath("half-done", "export.json")));
        String id = passes().erasures().getFirst().id();
        site.putLate(1);
        assertThat(Site.reason(site.verify(), 0)).contains("retire --id " + id);

        site.service.call(new Request.Retire(null, List.of(), List.of(id), "it is done", false));
        allowNewRows();

        assertThat(site.gate(true, null).outcomes().getFirst().refusal()).isNull();
        assertThat(passes().erasures()).isEmpty();
    }

    @Test
    void oneThatWasRepeatedAfterAWipeIsWithdrawnOnlyWithItsRepeat() throws IOException {
        open("repeated");
        List<String> ids =
                passes().erasures().stream().map(JobStatus.OpenErasure::id).toList();

        assertThat(ids).hasSize(2).allMatch(id -> withdraw(List.of(id)).code() == Code.ERASURE_OPEN);
        assertThat(withdraw(ids).refusal()).isNull();

        passes();
        site.delete("archive/5-late");
        assertThat(Site.verdicts(site.audit())).containsExactly(Verdict.MISMATCH);
    }

    @Test
    void theWithdrawalOfSuchARepeatNamesTheErasureThatHasEndedOtherwise() throws IOException {
        open("repeated");
        List<String> ids =
                passes().erasures().stream().map(JobStatus.OpenErasure::id).toList();
        site.service.call(new Request.Retire(null, List.of(), List.of(ids.getFirst()), "it is lost", false));

        assertThat(withdraw(List.of(ids.getLast())).warnings())
                .singleElement()
                .asString()
                .contains(ids.getFirst());
    }

    @ParameterizedTest
    @ValueSource(strings = {"ledger", "its bundle", "a new bundle"})
    void theRowsOfAClosedOneFailTheAuditAlthoughAnEarlierOneWasWithdrawn(String from) throws IOException {
        open("withdrawn");
        if (!from.equals("ledger")) {
            byte[] export = from.equals("its bundle")
                    ? Files.readAllBytes(stories.getPath("withdrawn/export.json"))
                    : site.export();
            site.close();
            MoreFiles.deleteRecursively(state.resolve("ledger"), RecursiveDeleteOption.ALLOW_INSECURE);
            var objects = site.store.objects;
            site = new MemorySite(state, null);
            site.store.objects.putAll(objects);
            site.restore(export);
        }
        passes();

        site.put("archive", 2);

        assertThat(Site.verdicts(site.audit())).containsExactly(Verdict.MISMATCH);
    }

    @Test
    void aShardFromWhichAWithdrawalHasDroppedAThirdErasureNeedsAnAcceptance() throws IOException {
        open("nested");
        site.put("archive", 2);
        assertThat(Site.reason(site.audit(), 0)).contains("--gone --shards 0");

        site.delete("archive/2-");
        site.accept();

        passes();
    }

    @ParameterizedTest
    @ValueSource(strings = {"closed", "closed-unreleased"})
    void theRowsOfAClosedOneStillFailTheAudit(String story) throws IOException {
        open(story);
        passes();
        site.putLate(1);
        allowNewRows();
        assertThat(Site.verdicts(site.verify())).containsExactly(Verdict.VERIFIED);
        passes();

        site.put("archive", 5);

        assertThat(site.audit().lastAudit().passed()).isFalse();
    }

    /** Any late row forces the operator to retire the act, so that is no consent to the erased tenant's return. */
    @ParameterizedTest
    @CsvSource({"closed, false", "closed, true", "closed-unreleased, false", "closed-unreleased, true"})
    void norDoesAnExportMakeThemOwedAgain(String story, boolean whole) throws IOException {
        open(story);
        site.putLate(1);
        allowNewRows();
        site.delete("source/1-late");
        site.delete("archive/1-late");

        site.put("source", 5);
        site.put("archive", 5);
        site.putLate(5);
        if (whole) {
            site.put("source", 1, 2);
            site.putLate(1);
        }

        assertThat(site.gate(true, null).outcomes().getFirst().refusal()).isNotNull();
    }

    @Test
    void norThoseThatAnOpenOneHadTakenBeforeItGotItsList() throws IOException {
        open("half-done");
        passes();

        for (String side : List.of("source", "archive")) {
            site.store.objects.put(
                    "s3://example/" + side + "/again.parquet",
                    Row.file(Row.range(5, 1, 1)).bytes());
        }

        assertThat(Site.code(site.verify(), 0)).isEqualTo(Code.UNACCOUNTED);
    }

    /** Nothing tells a late row from those that were erased without a list, so it takes the operator's word. */
    private void allowNewRows() {
        String refusal = String.valueOf(Site.reason(site.verify(), 0));
        assertThat(UnlistedAdvice.idsIn(refusal)).hasSize(1);
        UnlistedAdvice.follow(refusal, site.service::call);
    }

    private void open(String story) throws IOException {
        site = new MemorySite(state, stories.getPath(story));
    }

    private Reply.Acted withdraw(List<String> ids) {
        return site.service.call(new Request.Withdraw(null, List.of(), ids, "a mistake", false));
    }

    private List<String> selections() {
        return site.store.objects.keySet().stream()
                .filter(path -> path.contains("/5e1ec702"))
                .toList();
    }

    private JobStatus passes() {
        JobStatus audit = site.audit();
        assertThat(Site.verdicts(audit)).as("%s", audit).containsExactly(Verdict.VERIFIED);
        return audit;
    }
}
