package shardproof.worker.custody;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Reply;
import shardproof.common.Sha256;
import shardproof.job.Job;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.scan.RowScanner;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.task.JobContext;
import shardproof.task.ProbeResult;
import shardproof.task.ProbeTask;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.Ref;

class TwinSearchTest {
    private static final int PAGES = 7;
    private static final int PAGE_FILES = 5;
    private static final int SCREENS = 3;

    private final Store store = Stores.open(Map.of());
    private final List<Page> archive = new ArrayList<>();

    @TempDir
    private Path folder;

    private TaskContext context;
    private List<String> nodes;

    @BeforeEach
    void storeTheArchivesManifest() throws IOException {
        var sources = List.of(new Job.Source("/source/{shard}/", null, null));
        var columns = List.of(new Column("id", ColumnType.INT));
        Job job = new Job("notes", columns, List.of("id"), "id", null, sources, "/archive/", 10);
        String key = Base64.getEncoder().encodeToString(new byte[RowScanner.HASH_KEY_BYTES]);
        context = new TaskContext(
                new Reply.Context(new JobContext("id", job, key), "", folder + "/"), store, folder, 1, 64 << 20);
        for (int page = 0; page < PAGES; page++) {
            archive.add(page("/archive/", IntStream.range(page * PAGE_FILES, (page + 1) * PAGE_FILES)));
        }
        nodes = node(archive);
    }

    @AfterEach
    void closeTheStore() {
        store.close();
    }

    @Test
    void screensHideNoTwin() throws IOException {
        List<Ref> screens = screens(nodes);

        for (int content = 0; content < PAGES * PAGE_FILES; content++) {
            assertThat(twinsOf(content, screens)).containsExactly(Map.entry(0, path("/archive/", content)));
        }
        assertThat(twinsOf(99, screens)).isEmpty();
    }

    @Test
    void onlyThePageOfATwinIsRead() throws IOException {
        List<Ref> screens = screens(nodes);
        for (Page page : archive.subList(1, PAGES)) {
            delete(page.sha256());
        }

        assertThat(twinsOf(2, screens)).containsValue(path("/archive/", 2));
    }

    @Test
    void aLostScreenOrThatOfAnotherManifestClearsNoPage() throws IOException {
        List<Ref> lost = screens(nodes);
        delete(lost.getFirst().sha256());

        assertThat(twinsOf(2, lost)).containsValue(path("/archive/", 2));
        assertThat(twinsOf(2, screens(node(archive.reversed())))).containsValue(path("/archive/", 2));
    }

    private Map<Integer, String> twinsOf(int content, List<Ref> screens) throws IOException {
        var source = new TreeMap<>(Map.of(0, List.of(page("/source/0/", IntStream.of(content, 100)))));
        var task = new ProbeTask.FindTwins(source, nodes, false, screens);
        return ((ProbeResult.Twins) ProbeRunner.run(task, context, context.newStores())).paths();
    }

    private List<Ref> screens(List<String> of) throws IOException {
        List<Ref> screens = new ArrayList<>();
        for (int part = 0; part < SCREENS; part++) {
            var task = new ProbeTask.ScreenContents(of, part, SCREENS);
            screens.add(((ProbeResult.Screen) ProbeRunner.run(task, context, context.newStores())).object());
        }
        return screens;
    }

    private List<String> node(List<Page> pages) throws IOException {
        return List.of(context.evidence.put(new Node(Map.of(), pages).bytes()));
    }

    private Page page(String side, IntStream contents) throws IOException {
        List<FileEntry> entries = contents.mapToObj(content -> new FileEntry(
                        new StoredFile(path(side, content), 9, "1", true),
                        Sha256.hex(Integer.toString(content).getBytes(UTF_8)),
                        1,
                        0))
                .toList();
        return new Page(
                context.evidence.put(FileEntry.page(entries)),
                Span.of(entries.stream().map(FileEntry::file).toList()));
    }

    private static String path(String side, int content) {
        return "%s%03d.parquet".formatted(side, content);
    }

    private void delete(String name) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            Files.delete(files.filter(file -> file.endsWith(name)).findAny().orElseThrow());
        }
    }
}
