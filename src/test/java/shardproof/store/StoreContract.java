package shardproof.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import shardproof.store.Store.Durability;

/** What every store must do. */
public abstract class StoreContract {
    /** Names on which the two listing orders differ, at several depths. */
    private static final List<String> TRICKY = List.of(
            "0/x", "a/x", "a/y/1", "a/y/2", "a/y-1", "a/z", "a-1/x", "a.b/x", "a b/x", "a0/x", "a00", "b/c/d/e",
            "b/c/f", "b/c.g", "w=1/p", "w=10/p", "w=100/p", "w=2/p", "é/x", "\uFF5E", "😀");

    protected Store store;
    protected String folder;

    protected abstract Store store();

    /** An empty folder that no other test uses. */
    protected abstract String newFolder();

    @BeforeEach
    void start() {
        store = store();
        folder = newFolder();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aMappedFileThatIsStoredDoesNotStayResident(@TempDir Path own) throws IOException {
        byte[] content = new byte[33 << 20];
        new Random(1).nextBytes(content);
        Path file = Files.write(own.resolve("draft"), content).toRealPath();
        try (FileChannel channel = FileChannel.open(file);
                Arena arena = Arena.ofShared()) {
            MemorySegment mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, content.length, arena);

            store.write(folder + "large", mapped, Durability.CACHED);

            String resident = Files.readAllLines(Path.of("/proc/self/smaps")).stream()
                    .dropWhile(line -> !line.endsWith(file.toString()))
                    .filter(line -> line.startsWith("Rss:"))
                    .findFirst()
                    .orElseThrow();
            assertThat(Long.parseLong(resident.replaceAll("[^0-9]", "")))
                    .as("kB")
                    .isLessThan(16 << 10);
        }
        assertThat(store.read(folder + "large")).isEqualTo(content);
    }

    @Test
    void readsWhatWasWrittenAndForgetsWhatWasDeleted() throws IOException {
        write("a/b", "first");
        store.write(folder + "a/b", MemorySegment.ofArray("0123456789".getBytes(UTF_8)), Durability.SYNCED);

        assertThat(store.read(folder + "a/b")).asString(UTF_8).isEqualTo("0123456789");
        assertThat(store.read(folder + "a/b", 3, 4)).asString(UTF_8).isEqualTo("3456");
        assertThat(store.read(folder + "a/b", 0, 10)).asString(UTF_8).isEqualTo("0123456789");
        assertThat(store.read(folder + "a/b", 10, 0)).isEmpty();
        assertThat(names(PathRange.ALL)).containsExactly("a/b");

        store.delete(folder + "a/b");
        store.delete(folder + "a/b");
        assertThat(names(PathRange.ALL)).isEmpty();
    }

    @Test
    void namesAnAbsentOrShortFile() throws IOException {
        write("short", "123");
        write("empty", "");
        String absent = folder + "absent";

        assertThatThrownBy(() -> store.read(absent))
                .isInstanceOf(NoSuchFileException.class)
                .hasMessageContaining(absent);
        assertThatThrownBy(() -> store.read(absent, 0, 1)).isInstanceOf(NoSuchFileException.class);
        assertThatThrownBy(() -> store.read(absent, 0, 0)).isInstanceOf(NoSuchFileException.class);
        assertThatThrownBy(() -> store.read(folder + "short", 2, 2))
                .isInstanceOf(EOFException.class)
                .hasMessageContaining(folder + "short");
        assertThatThrownBy(() -> store.read(folder + "short", 3, 1)).isInstanceOf(EOFException.class);
        assertThatThrownBy(() -> store.read(folder + "empty", 0, 1)).isInstanceOf(EOFException.class);
    }

    @Test
    void keepsOddNamesAsTheyAre() throws IOException {
        List<String> names = List.of(
                "a b+c%2Fd",
                "é/ü😀", "e\u0301", "<&>\"'", "?#=;,*~", "new\nline", "tab\t", ".hidden", "_temporary/x", "\uFFFD");
        for (String name : names) {
            write(name, name);
        }

        List<String> listed = names(PathRange.ALL);

        assertThat(listed).containsExactlyInAnyOrderElementsOf(names);
        for (StoredFile file : list(PathRange.ALL)) {
            String name = file.path().substring(folder.length());
            assertThat(file.version()).matches("[!-~]+");
            assertThat(read(file)).asString(UTF_8).isEqualTo(name);
            assertThat(names(new PathRange(file.path(), null)))
                    .isEqualTo(listed.subList(listed.indexOf(name) + 1, listed.size()));
        }
    }

    @Test
    protected void backslashIsNoSeparator() throws IOException {
        write("back\\slash", "x");

        assertThat(names(PathRange.ALL)).containsExactly("back\\slash");
    }

    @Test
    void listsOnlyItsFolder() throws IOException {
        writeAll(List.of("a/x", "a-1/x", "a0", "ab/x"));
        List<String> paths = new ArrayList<>();

        for (PathRange range : List.of(
                PathRange.ALL,
                new PathRange(folder + "0", folder + "b"),
                new PathRange(folder + "a", null),
                new PathRange(folder + "b", null),
                new PathRange(null, folder + "a"))) {
            store.listing().visit(folder + "a/", range, file -> paths.add(file.path()));
        }
        store.listing().visit(folder + "absent/", PathRange.ALL, file -> paths.add(file.path()));

        assertThat(paths).containsExactly(folder + "a/x", folder + "a/x", folder + "a/x");
    }

    @Test
    void anyBoundCutsTheListingInTwo() throws IOException {
        writeAll(TRICKY);
        List<String> all = names(PathRange.ALL);
        assertThat(all).containsExactlyInAnyOrderElementsOf(TRICKY);

        for (String bound : bounds()) {
            List<String> joined = new ArrayList<>();
            for (PathRange range : List.of(new PathRange(null, bound), new PathRange(bound, null))) {
                List<String> names = names(range);
                assertThat(names).as("%s", range).allMatch(name -> range.mayHold(folder + name));
                joined.addAll(names);
            }
            assertThat(joined).as(bound).isEqualTo(all);
        }
    }

    @Test
    void ascendingBoundsVisitEachFileOnceHoweverOftenVisitsStop() throws IOException {
        writeAll(TRICKY);
        List<String> all = names(PathRange.ALL);
        List<String> candidates = bounds();
        Random random = new Random(1);

        for (int round = 0; round < 10; round++) {
            List<String> cuts = new ArrayList<>();
            for (String bound : candidates) {
                if (random.nextInt(6) == 0 && (cuts.isEmpty() || PathRange.precedes(cuts.getLast(), bound))) {
                    cuts.add(bound);
                }
            }
            List<String> joined = new ArrayList<>();
            for (int index = 0; index <= cuts.size(); index++) {
                String after = index == 0 ? null : cuts.get(index - 1);
                String upTo = index == cuts.size() ? null : cuts.get(index);
                for (int before = -1; before < joined.size(); ) {
                    before = joined.size();
                    store.listing()
                            .visit(
                                    folder,
                                    new PathRange(after, upTo),
                                    file -> joined.add(file.path().substring(folder.length())) && random.nextBoolean());
                    after = before < joined.size() ? folder + joined.getLast() : after;
                }
            }
            assertThat(joined).as("%s", cuts).isEqualTo(all);
        }
    }

    @Test
    void splitRangesVisitEachOfManyFilesOnce() throws IOException {
        List<String> written = IntStream.range(0, 2_100)
                .mapToObj(index -> "workspace=" + index + "/part-0")
                .toList();
        writeAll(written);
        Listing listing = store.listing();

        assertThat(names(PathRange.ALL)).containsExactlyInAnyOrderElementsOf(written);
        assertThat(visitBySplitting(listing, PathRange.ALL))
                .isEqualTo(written.stream().sorted().map(folder::concat).toList());
    }

    @Test
    void pinnedReadFillsAnyKindOfSegment() throws IOException {
        for (int size : new int[] {0, 1, 70_000, 2 * (16 << 20) + 5}) {
            byte[] content = new byte[size];
            new Random(size).nextBytes(content);
            try (Arena arena = Arena.ofConfined()) {
                store.write(folder + "file", arena.allocateFrom(JAVA_BYTE, content), Durability.CACHED);
                StoredFile file = list(PathRange.ALL).getFirst();
                for (MemorySegment into : List.of(
                        arena.allocate(size),
                        MemorySegment.ofArray(new byte[size + 3]).asSlice(3))) {
                    store.read(file, into);
                    assertThat(into.mismatch(MemorySegment.ofArray(content))).isEqualTo(-1);
                }
            }
        }
    }

    @Test
    void aSecondReadShowsEveryByteOfTheListedVersionOnce() throws IOException {
        for (int size : new int[] {0, 1, 70_000, 1 << 20, (16 << 20) + 5}) {
            byte[] content = new byte[size];
            new Random(size).nextBytes(content);
            store.write(folder + "file", MemorySegment.ofArray(content), Durability.CACHED);
            StoredFile file = list(PathRange.ALL).getFirst();
            byte[] seen = new byte[size];
            LongAdder count = new LongAdder();

            assertThat(store.readsAs(file, (offset, bytes) -> {
                        MemorySegment.ofArray(seen).asSlice(offset).copyFrom(bytes);
                        count.add(bytes.byteSize());
                        return true;
                    }))
                    .isTrue();

            assertThat(seen).isEqualTo(content).hasSize(count.intValue());
            assertThat(store.readsAs(file, (offset, bytes) -> size == 0 || offset + bytes.byteSize() < size))
                    .isEqualTo(size == 0);
            write("file", "other");
            assertThatThrownBy(() -> store.readsAs(file, (_, _) -> true)).isInstanceOf(FileChangedException.class);
        }
    }

    @Test
    void rangedReadGivesTheListedVersionOrFails() throws IOException {
        write("file", "0123456789");
        StoredFile listed = list(PathRange.ALL).getFirst();

        for (int[] span : new int[][] {{0, 10}, {0, 1}, {3, 4}, {9, 1}, {10, 0}}) {
            byte[] into = new byte[span[1]];
            store.read(listed, span[0], MemorySegment.ofArray(into));
            assertThat(into).asString(UTF_8).isEqualTo("0123456789".substring(span[0], span[0] + span[1]));
        }
        assertThat(store.retention(folder).expires(listed)).isNull();

        write("file", "9876543210");
        assertThatThrownBy(() -> store.read(listed, 3, MemorySegment.ofArray(new byte[4])))
                .isInstanceOf(FileChangedException.class);
    }

    @Test
    void aFolderOverlapsOnlyThoseAboveAndBelowIt() throws IOException {
        writeAll(List.of("a/b/x", "ab/x"));
        FolderIdentity a = store.identify(folder + "a/");

        for (String other : List.of("", "a/", "a/b/", "a/absent/")) {
            assertThat(a.overlaps(store.identify(folder + other))).as(other).isTrue();
            assertThat(store.identify(folder + other).overlaps(a)).as(other).isTrue();
        }
        assertThat(a.overlaps(store.identify(folder + "ab/"))).isFalse();
        assertThat(a.overlaps(store.identify(folder + "absent/a/"))).isFalse();
    }

    @Test
    void aPlainFolderSyncsAndIsNoMount() throws IOException {
        write("a/x", "x");

        store.sync(folder);
        store.sync(folder + "absent/");

        assertThat(names(PathRange.ALL)).containsExactly("a/x");
        assertThat(store.fuseMount(folder)).isEmpty();
        assertThat(store.lacks(folder)).isFalse();
    }

    @Test
    void pinnedReadRefusesAnyOtherVersion() throws IOException {
        write("file", "one");
        StoredFile listed = list(PathRange.ALL).getFirst();
        assertThat(list(PathRange.ALL)).containsExactly(listed);

        for (String other : List.of("two", "longer", "")) {
            write("file", other);
            assertThat(list(PathRange.ALL).getFirst().version()).isNotEqualTo(listed.version());
            assertThatThrownBy(() -> read(listed))
                    .isInstanceOf(FileChangedException.class)
                    .hasMessageContaining(listed.path());
        }
        StoredFile empty = list(PathRange.ALL).getFirst();
        store.delete(listed.path());
        assertThatThrownBy(() -> read(listed)).isInstanceOf(FileChangedException.class);
        assertThatThrownBy(() -> read(empty)).isInstanceOf(FileChangedException.class);
    }

    @Test
    void noReaderSeesPartOfAWrite() throws IOException {
        List<String> contents = List.of("a".repeat(300_000), "b".repeat(200_000));
        write("file", contents.getFirst());
        CompletableFuture<Void> writer = CompletableFuture.runAsync(
                () -> IntStream.range(0, 20).forEach(round -> write("file", contents.get(round % 2))),
                task -> Thread.ofPlatform().start(task));

        do {
            assertThat(contents.contains(new String(store.read(folder + "file"), UTF_8)))
                    .isTrue();
        } while (!writer.isDone());
        writer.join();
    }

    /** Every beginning of every name, so also each folder's name, and text between the names. */
    private List<String> bounds() {
        return TRICKY.stream()
                .flatMap(name -> IntStream.rangeClosed(0, name.codePointCount(0, name.length()))
                        .mapToObj(length -> name.substring(0, name.offsetByCodePoints(0, length))))
                .flatMap(stem -> Stream.of(stem, stem + "0"))
                .distinct()
                .sorted(PathRangeTest.BYTE_ORDER)
                .map(folder::concat)
                .toList();
    }

    private List<String> visitBySplitting(Listing listing, PathRange range) throws IOException {
        List<String> paths = new ArrayList<>();
        listing.visit(folder, range, file -> paths.add(file.path()) && paths.size() < 200);
        if (paths.size() == 200) {
            for (PathRange part : new PathRange(paths.getLast(), range.upTo()).split(folder, List.copyOf(paths), 4)) {
                paths.addAll(visitBySplitting(listing, part));
            }
        }
        return paths;
    }

    protected void write(String name, String content) {
        try {
            store.write(folder + name, MemorySegment.ofArray(content.getBytes(UTF_8)), Durability.CACHED);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    protected void writeAll(Collection<String> names) {
        names.parallelStream().forEach(name -> write(name, "x"));
    }

    protected byte[] read(StoredFile file) throws IOException {
        byte[] content = new byte[(int) file.size()];
        store.read(file, MemorySegment.ofArray(content));
        return content;
    }

    protected List<StoredFile> list(PathRange range) throws IOException {
        List<StoredFile> files = new ArrayList<>();
        store.listing().visit(folder, range, files::add);
        return files;
    }

    protected List<String> names(PathRange range) throws IOException {
        return list(range).stream()
                .map(file -> file.path().substring(folder.length()))
                .toList();
    }
}
