package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.custody.erase.FormerLists.EARLY;
import static shardproof.control.custody.erase.FormerLists.LATE;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.control.MemorySite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.reconcile.Verdict;

/** Goes on from the states that 0.9.0 has left in the {@link FormerLists}. Their entries do not cover the range. */
class FormerListsTest {
    @TempDir
    Path state;

    @AutoClose
    private FileSystem stories;

    @AutoClose
    private MemorySite site;

    @ParameterizedTest
    @ValueSource(strings = {"sound-open", "sound-closed"})
    void aSoundStateNeedsNoAcceptance(String story) throws IOException {
        FormerLists lists = open(story);
        passes(lists);
        site.delete("archive/3-");
        passes(lists);
        assertThat(lists.audit(EARLY).erasures()).isEmpty();

        lists.put("archive/3-again", new Row(3, 1, "a", "early"));
        assertThat(Site.code(lists.audit(EARLY), 0)).isEqualTo(Code.RELEASED_ROWS_DIFFER);
    }

    @Test
    void aWithdrawalMakesTheRowOwedThatAnOpenListHasFreed() throws IOException {
        FormerLists lists = open("twin-open");
        assertThat(Site.verdicts(lists.audit(EARLY))).containsExactly(Verdict.VERIFIED);
        assertThat(Site.code(lists.audit(LATE), 0)).isEqualTo(Code.UNACCOUNTED);

        site.withdraw(lists.audit(LATE).erasures().getFirst().id());
        passes(lists);
        site.delete("archive/3-late");
        assertThat(Site.code(lists.audit(LATE), 0)).isEqualTo(Code.RELEASED_ROWS_DIFFER);
    }

    @Test
    void theLossOfSuchARowNeedsAnAcceptanceAfterTheClosing() throws IOException {
        FormerLists lists = open("twin-closed");
        assertThat(Site.code(lists.audit(LATE), 0)).isEqualTo(Code.UNACCOUNTED);

        site.service.call(new Request.Erase(lists.job(LATE), "lost", null, true, List.of(0), false, Map.of()));
        passes(lists);
    }

    private FormerLists open(String story) throws IOException {
        stories = FileSystems.newFileSystem(Path.of("src/test/resources/lists-of-0.9.0.zip"));
        site = new MemorySite(state, stories.getPath(story));
        return new FormerLists(site);
    }

    private static void passes(FormerLists lists) {
        for (String job : List.of(EARLY, LATE)) {
            assertThat(Site.verdicts(lists.audit(job))).as(job).containsExactly(Verdict.VERIFIED);
        }
    }
}
