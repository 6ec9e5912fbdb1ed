package shardproof.rules;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.TopFolders;
import shardproof.store.Place;
import shardproof.store.Store;
import shardproof.store.Stores;

class PlaceRuleTest {
    private static final String SOURCE = "s3://in/source/";
    private static final String ARCHIVE = "s3://in/archive/";
    private static final String JOB = """
            name: notes
            columns: {ws: int, id: int}
            key: [ws, id]
            shards: {count: 3, column: ws, rule: modulo}
            archive:
              path: s3://in/archive/
            source:
              path: s3://in/source/shard={shard}/
            """;
    private static final Map<String, String> PINS = Map.of(SOURCE, "https://a", ARCHIVE, "https://a");

    @TempDir
    Path folder;

    /** Each letter is one node's place, and a dash abstains. */
    @ParameterizedTest
    @CsvSource({
        "a, aaa, a",
        "a, aab, a",
        "a, ---, a",
        "-, a--, a",
        "-, bab, b",
        "-, aabb-, dispute",
        "a, abb, dispute",
        "a, b--, dispute",
        "a, ab-, dispute",
        "-, abc, dispute",
        "ab, aaa, dispute",
        "-, ---, nothing"
    })
    void aPlaceNeedsEveryClientAndMostControlNodesThatVote(String clients, String controls, String expected)
            throws IOException {
        PlaceRule.Folder source = new PlaceRule(job(JOB), Map.of()).folderOf(0).orElseThrow();

        PlaceRule.Vote vote = PlaceRule.vote(source, nodes("client", clients), nodes("control", controls));

        assertThat(vote.dispute() != null).isEqualTo(expected.equals("dispute"));
        assertThat(vote.place()).isEqualTo(expected.length() == 1 ? new Place("https://" + expected) : null);
    }

    @Test
    void aNodeMustBeAtEveryRelevantPinOrAbstain() throws IOException {
        PlaceRule rule = new PlaceRule(job(JOB), PINS);

        assertThat(rule.refusal(nodes("worker", "a-"), _ -> true)).isNull();
        assertThat(rule.refusal(nodes("worker", "ab"), _ -> true))
                .extracting(Refusal::code)
                .isEqualTo(Code.PLACE_DIFFERS);
        assertThat(rule.refusal(nodes("worker", "b"), PlaceRule.Folder::isArchive))
                .isNull();
        assertThat(rule.isAtArchive(Map.of(SOURCE, new Place("https://b")))).isTrue();
        assertThat(rule.isAtArchive(Map.of(ARCHIVE, new Place("https://b")))).isFalse();
    }

    @Test
    void atReplacesThePinForItsOwnWaveAlone() throws IOException {
        PlaceRule rule = new PlaceRule(job(JOB + "  shards:\n    2: {at: [https://b, https://c]}\n"), PINS);

        assertThat(rule.of(1)).containsExactly(new Place("https://a"));
        assertThat(rule.of(2)).containsExactly(new Place("https://b"), new Place("https://c"));
        assertThat(rule.of(FileRole.ARCHIVE)).containsExactly(new Place("https://a"));
        assertThat(rule.refusal(nodes("worker", "a"), _ -> true)).isNotNull();
        assertThat(rule.refusal(nodes("worker", "b"), _ -> true)).isNotNull();
    }

    @Test
    void theLineThatARefusalPrintsAdmitsAllThatItNamesAndEveryFurtherMachine() throws IOException {
        PlaceRule rule = new PlaceRule(job(JOB), Map.of(SOURCE, "http://localhost:9000 on first"));
        var two = Map.of(
                "one", Map.of(SOURCE, new Place("http://localhost:9000 on second")),
                "other", Map.of(SOURCE, new Place("https://b")));
        String reason = requireNonNull(rule.refusal(two, _ -> true)).reason();

        PlaceRule pasted = new PlaceRule(job(JOB + "  " + reason.substring(reason.indexOf("at: ["))), Map.of());

        assertThat(pasted.refusal(two, _ -> true)).isNull();
        assertThat(pasted.of(0)).containsExactly(new Place("http://localhost:9000"), new Place("https://b"));
    }

    @ParameterizedTest
    @CsvSource({
        "'', '[https://b]', true",
        "'', '[https://a, https://b]', false",
        "'[https://a, https://b]', '[https://b]', true",
        "'[https://b on one]', '[https://b]', false",
        "'[https://b]', '', true",
        "'', '', false"
    })
    void aSideHasMovedIfItLosesOneOfItsNames(String from, String to, boolean moved) throws IOException {
        Job before = job(JOB + (from.isEmpty() ? "" : "  at: " + from));
        Job after = job(JOB + (to.isEmpty() ? "" : "  at: " + to));
        var pins = new TreeMap<>(from.isEmpty() ? PINS : Map.of(ARCHIVE, "https://a"));

        assertThat(PinRule.moved(pins, before, after)).isEqualTo(moved ? Set.of(0, 1, 2) : Set.of());
    }

    @Test
    void aClientWithoutKeysAbstainsButStillDeletesAtItsOwnEndpoint() throws IOException {
        TopFolders folders = TopFolders.of(job(JOB));
        // No request is sent.
        try (Store store = Stores.open(Map.of("AWS_ENDPOINT_URL", "http://127.0.0.1:1"))) {
            assertThat(folders.vote(store)).isEmpty();
            assertThat(new PlaceRule(job(JOB), PINS).refusal(Map.of("client", folders.ofDeletions(store)), _ -> true))
                    .isNotNull();
        }
    }

    private static Map<String, Map<String, Place>> nodes(String kind, String places) {
        Map<String, Map<String, Place>> nodes = new TreeMap<>();
        for (String place : Splitter.fixedLength(1).split(places)) {
            nodes.put(
                    kind + nodes.size(), place.equals("-") ? Map.of() : Map.of(SOURCE, new Place("https://" + place)));
        }
        return nodes;
    }

    private Job job(String text) throws IOException {
        return JobFile.load(Files.writeString(folder.resolve("job.yaml"), text)).job();
    }
}
