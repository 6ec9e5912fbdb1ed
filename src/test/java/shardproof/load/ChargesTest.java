package shardproof.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.Json;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.reconcile.RandomRows;
import shardproof.reconcile.Slice;
import shardproof.reconcile.SourceIndex;
import shardproof.reconcile.Uniqueness;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.store.s3.AsAmazon;
import shardproof.store.server.Bucket;
import shardproof.store.server.LoopbackS3;
import shardproof.store.server.ServedObject;
import shardproof.task.CompareTask;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;
import shardproof.task.ProbeTask;
import shardproof.task.Result;
import shardproof.task.Task;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.EvidenceStore;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** Holds what the load charges a task to the requests that the real task makes. */
class ChargesTest {
    private static final Estate ESTATE = Estate.TARGET.scaledTo(72_000, 6);

    private final AtomicLong sent = new AtomicLong();
    private final AtomicLong heads = new AtomicLong();
    private final InputRequests model = new InputRequests(new Answers(ESTATE, Set.of()));

    @ParameterizedTest
    @ValueSource(strings = {Estate.SOURCE_ROOT, Estate.ARCHIVE_ROOT})
    void aListingIsChargedEveryRequestOfEveryRange(String folder) throws IOException {
        try (LoopbackS3 server = serve(folder);
                Store store = Stores.open(server.environment("http://127.0.0.1"))) {
            TaskContext context = StepTimes.taskContext(ESTATE, store, Path.of(""));
            long charged = 0;
            int tasks = 0;
            for (Deque<PathRange> ranges = new ArrayDeque<>(List.of(PathRange.ALL)); !ranges.isEmpty(); tasks++) {
                // A worker remembers its probes for a whole listing, but in a large fleet it seldom gets a second range
                // of one folder.
                var task = new ListingTask.ListFiles("pass " + tasks, folder, ranges.remove(), List.of(), List.of(), 0);
                var listed = (ListingResult.Listed) StepTimes.run(task, context);
                ranges.addAll(listed.rest());
                charged += model.of(task, listed).all();
            }

            assertThat(tasks).isGreaterThan(1);
            assertThat(charged).isBetween(sent.get(), sent.get() * 11 / 10);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theQuestionOfExpiryIsChargedItsRequestsToTheInput(int part) throws IOException {
        try (LoopbackS3 server = serve(Estate.SOURCE_ROOT);
                Store store = Stores.open(server.environment("http://127.0.0.1"))) {
            String node = new EvidenceStore(store, StepTimes.WORK).put(new Node(Map.of(), List.of()).bytes());
            var task = new ProbeTask.Expiry(node, List.of(0), part, 2, part == 0, null);

            Result result = StepTimes.run(task, StepTimes.taskContext(ESTATE, store, Path.of("")));

            assertThat(model.of(task, result).all()).isEqualTo(sent.get());
        }
    }

    /** A gate that permits a deletion asks each file, in its own archive and in any on which it relies. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onAmazonItIsChargedItsHeads(boolean eachFile) throws IOException {
        try (LoopbackS3 server = serve(Estate.ARCHIVE_ROOT);
                Store store = AsAmazon.open(server.environment("http://127.0.0.1"))) {
            TaskContext context = StepTimes.taskContext(ESTATE, store, Path.of(""));
            var seal = new ManifestTask.Seal(new Node(Map.of(), pagesOfArchive(store, 3600, 600)));
            StepTimes.run(seal, context);
            String node = ((ManifestResult.Sealed) model.answers().of(seal)).sha256();
            var task = new ProbeTask.Expiry(node, List.of(0, 4), 1, 2, false, null, eachFile);

            StepTimes.run(task, context);

            assertThat(heads).hasValue(eachFile ? 600 : 6);
            assertThat(model.aboutFiles(task).all()).isEqualTo(heads.get());
        }
    }

    @Test
    void aLookAtAnotherJobsArchiveIsChargedItsListing() throws IOException {
        try (LoopbackS3 server = serve(Estate.ARCHIVE_ROOT);
                Store store = Stores.open(server.environment("http://127.0.0.1"))) {
            List<Page> pages = pagesOfArchive(store, Integer.MAX_VALUE, 1000);
            String node = new EvidenceStore(store, StepTimes.WORK).put(new Node(Map.of(), pages).bytes());
            var task = new CustodyTask.Remains(
                    ImmutableSortedMap.of(node, ESTATE.job().shards()),
                    Estate.ARCHIVE_ROOT,
                    Map.of(),
                    ESTATE.job(),
                    List.of());
            sent.set(0);

            var found =
                    (CustodyResult.Recognized) StepTimes.run(task, StepTimes.taskContext(ESTATE, store, Path.of("")));
            assertThat(found.all()).isTrue();
            assertThat(model.of(task, found).all()).isBetween(sent.get(), sent.get() * 11 / 10);
        }
    }

    @Test
    void tasksOnAManifestAreChargedEachPageThatTheyRead() throws IOException {
        MemoryStore store = new MemoryStore(ESTATE);
        TaskContext context = StepTimes.taskContext(ESTATE, store, Path.of(""));
        var seal = new ManifestTask.Seal(new Node(
                Map.of(),
                StepTimes.pages(new EvidenceStore(store, StepTimes.WORK), ESTATE.side(Estate.ARCHIVE_ROOT), 40, 4000)));
        Costs costs = new Costs(new Answers(ESTATE, Set.of()), 1);
        String node = ((ManifestResult.Sealed) costs.answers().of(seal)).sha256();

        for (Task<?> task : List.of(
                seal,
                new ManifestTask.Inspect(node, 0, 3),
                new ProbeTask.Expiry(node, List.of(0), 1, 3, false, null),
                new CustodyTask.FindTables(Estate.ARCHIVE_ROOT, List.of(), node, 1, 3),
                new ManifestTask.InspectObjects(List.of(node)))) {
            store.requests.reset();
            Result result = StepTimes.run(task, context);

            assertThat(costs.of(task, result).workRequests())
                    .as(task.getClass().getSimpleName())
                    .isEqualTo((double) store.requests.sum());
        }
    }

    @Test
    void tasksOnScratchAreChargedTheirRequestsToWithinTwo(@TempDir Path folder) throws IOException {
        Estate estate = Estate.TARGET;
        var store = new MemoryStore(estate);
        var scratch = new Scratch(store, StepTimes.WORK, StepTimes.JOB_ID);
        var dice = new SplittableRandom(1);
        List<Ref> runs = new ArrayList<>();
        for (int scan = 0; scan < 20; scan++) {
            var index = new SourceIndex(scratch, 1 << 20);
            RandomRows.forEach(5000, 1, 0, dice, batch -> index.add(0, 0, batch));
            runs.addAll(index.finish());
        }
        List<Ref> packs = List.of(scratch.pack(runs, false));
        Slice slice = Slice.ALL.split(8, 1).getFirst();
        TaskContext context = StepTimes.taskContext(estate, store, folder);
        Costs costs = new Costs(new Answers(estate, Set.of()), 1);

        for (Task<?> task : List.of(
                new CompareTask.Pack(runs, false),
                new CompareTask.Regroup(runs, 0, slice, 4, packs),
                new CompareTask.CheckUnique(0, new Uniqueness.Subject(runs, 1 << 27, slice, false, true), 1000, packs),
                new CompareTask.Merge(Collections.nCopies(20, StepTimes.summary(scratch, 1, 100_000)), 0, 1, true),
                new CompareTask.Merge(Collections.nCopies(4, StepTimes.summary(scratch, 150, 4_000_000)), 0, 150))) {
            store.requests.reset();
            Result result = StepTimes.run(task, context);

            assertThat(costs.of(task, result).workRequests())
                    .as(task.getClass().getSimpleName())
                    .isCloseTo((double) store.requests.sum(), within(2.0));
        }
    }

    /** Stores the pages of the archive's first files, which go round the shards and have no key that could be lost. */
    private static List<Page> pagesOfArchive(Store store, int mostFiles, int pageFiles) throws IOException {
        List<FileEntry> files = new ArrayList<>();
        store.listing().visit(Estate.ARCHIVE_ROOT, PathRange.ALL, file -> {
            files.add(new FileEntry(file, Json.sha256(0), 1, files.size() % ESTATE.shards(), 0, "no-key"));
            return files.size() < mostFiles;
        });
        var evidence = new EvidenceStore(store, StepTimes.WORK);
        List<Page> pages = new ArrayList<>();
        for (List<FileEntry> page : Lists.partition(files, pageFiles)) {
            pages.add(new Page(evidence.put(FileEntry.page(page)), Span.of(Lists.transform(page, FileEntry::file))));
        }
        return pages;
    }

    /** Serves one side's names, and counts the listings and the reads of rules, and apart from them the HEADs of its files. */
    private LoopbackS3 serve(String folder) throws IOException {
        Bucket side = new Bucket();
        Bucket others = new Bucket();
        ServedObject content = ServedObject.of(new byte[1]);
        String top = folder.substring(0, folder.indexOf('/', Stores.S3_SCHEME.length()) + 1);
        ESTATE.side(folder)
                .paths(0, ESTATE.side(folder).files())
                .forEach(path -> side.objects().put(path.substring(top.length()), content));
        return new LoopbackS3(ServerSocketFactory.getDefault(), 1, request -> {
            if (request.isListing() || request.query().containsKey("lifecycle")) {
                sent.incrementAndGet();
            }
            boolean ofSide = top.equals(Stores.S3_SCHEME + request.bucket() + "/");
            if (ofSide && request.method().equals("HEAD")) {
                heads.incrementAndGet();
            }
            return (ofSide ? side : others).answer(request);
        });
    }
}
