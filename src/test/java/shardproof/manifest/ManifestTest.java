package shardproof.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import shardproof.common.Sha256;
import shardproof.store.StoredFile;

class ManifestTest {
    private static final String ODD = "/a/tab\t new\n return\r slash\\n \\t \u2028 é";

    private final Map<String, byte[]> nodes = new HashMap<>();

    @Test
    void aPageKeepsAnyName() {
        List<FileEntry> entries = List.of(
                new FileEntry(new StoredFile(ODD, 5, "v\\1", true), "ab", 7, 3),
                FileEntry.unread(new StoredFile("/a/link", 0, "v2", false)));

        byte[] page = FileEntry.page(entries);

        assertThat(new String(page, UTF_8)).hasLineCount(3);
        assertThat(FileEntry.parsePage(page)).isEqualTo(entries);
    }

    @Test
    void aNodeIsTheSameInWhateverOrderItsPagesCame() {
        Page first = new Page("11", new Span("x", 2, "/a", ODD));
        Page second = new Page("22", new Span("y", 1, "/b", "/b"));
        Node node = new Node(Map.of("job", ODD), List.of(second, first));

        assertThat(node.bytes()).isEqualTo(new Node(Map.of("job", ODD), List.of(first, second)).bytes());
        assertThat(Node.parse(node.bytes())).isEqualTo(node);
    }

    @Test
    void anotherFormatIsNotRead() {
        assertThatThrownBy(() -> Node.parse(FileEntry.page(List.of()))).hasMessageContaining("not in the format");
        assertThatThrownBy(() -> FileEntry.parsePage("shardproof-manifest-page 12\n".getBytes(UTF_8)))
                .hasMessageContaining("not in the format");
    }

    @Test
    void aSpanDiffersWithAnyPartOfAnyFile() {
        StoredFile file = new StoredFile("/a1", 23, "v", true);
        List<List<StoredFile>> lists = List.of(
                List.of(file),
                List.of(file, file),
                List.of(new StoredFile("/b1", 23, "v", true)),
                List.of(new StoredFile("/a12", 3, "v", true)),
                List.of(new StoredFile("/a1", 24, "v", true)),
                List.of(new StoredFile("/a1", 23, "w", true)),
                List.of(new StoredFile("/a1", 23, "v", false)));

        assertThat(lists).map(files -> Span.of(files).id()).doesNotHaveDuplicates();
    }

    @Test
    void aWalkChecksEveryNodeAgainstItsName() throws IOException {
        String archive = store(new Node(Map.of(), List.of(page("/archive/a", "/archive/b"))).bytes());
        String root = store(new Node(Map.of(Node.ARCHIVE, archive), List.of(page("/source/a"))).bytes());
        assertThat(walk(root)).containsExactly("/source/a", "/archive/a", "/archive/b");

        for (byte[] node : nodes.values()) {
            node[node.length - 2] ^= 1;
            assertThatThrownBy(() -> walk(root)).hasMessageContaining("another SHA-256");
            node[node.length - 2] ^= 1;
        }
    }

    @Test
    void aWalkReadsSeveralPagesAtOnceAndKeepsTheirOrder() throws IOException {
        List<String> paths = IntStream.range(0, 10 * Manifest.READS_AT_ONCE)
                .mapToObj(number -> "/" + number)
                .toList();
        List<String> pages = paths.stream().map(path -> page(path).sha256()).toList();
        var together = new CountDownLatch(Manifest.READS_AT_ONCE);
        Manifest.Nodes waiting = name -> {
            together.countDown();
            assertThat(Uninterruptibles.awaitUninterruptibly(together, Duration.ofMinutes(1)))
                    .isTrue();
            return nodes.get(name);
        };
        List<String> visited = new ArrayList<>();

        Manifest.forEachFile(pages, waiting, entry -> visited.add(entry.path()));

        assertThat(visited).isEqualTo(paths);
    }

    @Test
    void changesAreNamedHoweverTheListsAreCut() throws IOException {
        List<Changes.Part> before = List.of(
                part(entry("/a", "1", "x"), entry("/b", "1", "x")),
                part(entry("/c", "1", "x"), entry("/e", "1", "x")),
                part(entry("/f", "1", "x")));
        List<Changes.Part> now = List.of(
                part(entry("/a", "1", null)),
                part(entry("/b", "2", null), entry("/c", "1", "y"), entry("/d", "1", null), entry("/d.crc", "1", null)),
                part(entry("/f", "1", "x")));
        Changes changes = new Changes(before, now, entry -> !entry.path().endsWith(".crc"));

        changes.findArrivals();
        changes.findLosses(() -> false);

        assertThat(changes.arrivals()).containsExactly("/b was changed", "/c was changed", "/d was added");
        assertThat(changes.removals()).containsExactly("/e was removed");
    }

    @Test
    void aFileIsFoundWhicheverOrderItsStoreListsIn() throws IOException {
        // S3 lists a-b before a/b, and a walk through folders lists it after.
        Changes changes = new Changes(
                List.of(part(entry("/a/a", "1", "x"), entry("/a/b", "1", "x"), entry("/a-b", "1", "x"))),
                List.of(part(entry("/a/b", "1", null)), part(entry("/a-b", "1", null))),
                entry -> true);

        changes.findArrivals();

        assertThat(changes.arrivals()).isEmpty();
    }

    @Test
    void aFileIsLostOnlyIfItsContentIs() throws IOException {
        Changes changes = new Changes(
                List.of(part(entry("/a", "1", "x"), entry("/b", "1", "x"), entry("/c", "1", "x"))),
                List.of(part(entry("/a", "2", "x"), entry("/b", "1", "y"))),
                entry -> true);

        changes.findLosses(() -> false);

        assertThat(changes.overwrites()).containsExactly("/b was changed");
        assertThat(changes.removals()).containsExactly("/c was removed");
    }

    @Test
    void aRosterKnowsItsFilesAndNoOtherVersionOrPath() {
        FileFingerprints roster = new FileFingerprints(new byte[] {1});
        List<StoredFile> released = IntStream.range(10_000, 14_000)
                .mapToObj(number -> entry("/" + number, "1", null).file())
                .toList();
        List<StoredFile> late = released.stream()
                .flatMap(file -> Stream.of(entry(file.path(), "2", null), entry(file.path() + "-", "1", null)))
                .map(FileEntry::file)
                .toList();
        Map<StoredFile, Long> files = new HashMap<>();
        Stream.concat(released.stream(), late.stream()).forEach(file -> files.put(file, roster.fingerprint(file)));
        byte[] part = roster.part(released);

        FileFingerprints.strike(part, Lists.transform(Lists.partition(released, 2000), Span::of), files);

        assertThat(files.keySet()).isEqualTo(Set.copyOf(late));
        assertThat(part)
                .hasSize(1 + 5 * released.size())
                .isNotEqualTo(new FileFingerprints(new byte[] {2}).part(released));
        // Rosters are kept for as long as their sources, so this value may never change.
        assertThat(HexFormat.of().formatHex(part, 0, 6)).isEqualTo("010e52910a39");
    }

    @Test
    void onlyTheFirstFewChangesAreNamed() throws IOException {
        Changes changes = new Changes(
                List.of(),
                List.of(part(IntStream.range(10, 40)
                        .mapToObj(number -> entry("/" + number, "1", null))
                        .toArray(FileEntry[]::new))),
                entry -> true);

        changes.findArrivals();

        assertThat(changes.arrivals()).hasSize(Changes.MAX_NAMES);
    }

    private static FileEntry entry(String path, String version, @Nullable String sha256) {
        return new FileEntry(new StoredFile(path, 1, version, true), sha256, 1, 0);
    }

    private static Changes.Part part(FileEntry... entries) {
        return new Changes.Part(
                Sha256.hex(FileEntry.page(List.of(entries))), span(List.of(entries)), () -> List.of(entries));
    }

    private static Span span(List<FileEntry> entries) {
        return Span.of(Lists.transform(entries, FileEntry::file));
    }

    private Page page(String... paths) {
        List<FileEntry> entries =
                Stream.of(paths).map(path -> entry(path, "1", "x")).toList();
        return new Page(store(FileEntry.page(entries)), span(entries));
    }

    private String store(byte[] node) {
        nodes.put(Sha256.hex(node), node);
        return Sha256.hex(node);
    }

    private List<String> walk(String root) throws IOException {
        List<String> paths = new ArrayList<>();
        Manifest manifest = new Manifest(Manifest.PREFIX + root, nodes::get);
        manifest.forEachSourceFile(entry -> paths.add(entry.path()));
        manifest.forEachArchiveFile(entry -> paths.add(entry.path()));
        return paths;
    }
}
