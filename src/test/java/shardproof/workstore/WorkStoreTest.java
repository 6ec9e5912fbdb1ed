package shardproof.workstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.store.Store;

class WorkStoreTest {
    private final MemoryStore store = new MemoryStore();
    private final Scratch scratch = new Scratch(store, "/store/", "job");
    private final EvidenceStore evidence = new EvidenceStore(store, "/store/");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anyRangeOfBlocksCanBeReadAlone(boolean loaded) throws IOException {
        Ref ref = scratch.put(List.of(block(-1, "a"), block(3, ""), block(4, "bc"), block(9, "def")));
        Scratch.Index index = loaded ? scratch.load(ref) : scratch.open(ref);

        assertThat(texts(index.read(-1, 9))).containsExactly("-1:a", "3:", "4:bc", "9:def");
        assertThat(texts(index.read(0, 8))).containsExactly("3:", "4:bc");
        assertThat(index.read(5, 8)).isEmpty();
        assertThat(index.bytes(4, 9)).isEqualTo(5);
        assertThat(List.of(index.floor(0, 8), index.floor(4, 4), index.floor(5, 8), index.floor(0, 2)))
                .containsExactly(4, 4, 8, 2);
        assertThatThrownBy(() -> scratch.put(List.of(block(1, ""), block(1, ""))))
                .hasMessageContaining("ascend");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyChangedByteAndEveryTruncationIsALoss(boolean loaded) throws IOException {
        Ref ref = scratch.put(List.of(block(0, "first"), block(1, "second")));
        String path = "/store/scratch/job/" + ref.sha256().charAt(0) + "/" + ref.sha256();
        byte[] whole = store.objects.get(path);

        for (int at = 0; at < whole.length; at++) {
            byte[] changed = whole.clone();
            changed[at] ^= 1;
            for (byte[] damaged : List.of(changed, Arrays.copyOf(whole, at))) {
                store.objects.put(path, damaged);
                assertThatExceptionOfType(LostObjectException.class)
                        .isThrownBy(() -> (loaded ? scratch.load(ref) : scratch.open(ref)).read(0, 1))
                        .returns(List.of(ref.sha256()), LostObjectException::names);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/store/", "s3://bucket/store/"})
    void allLossesAreReportedTogether(String folder) throws IOException {
        Scratch anywhere = new Scratch(store, folder, "job");
        List<Ref> refs = new ArrayList<>();
        for (int number = 0; number < 200; number++) {
            refs.add(anywhere.put(List.of(block(0, "object " + number))));
        }
        List<String> read = new ArrayList<>();
        anywhere.forEach(anywhere.open(refs), 0, 0, (index, blocks) -> read.addAll(texts(blocks)));
        assertThat(read)
                .isEqualTo(IntStream.range(0, 200)
                        .mapToObj(number -> "0:object " + number)
                        .toList());

        List<String> lost = List.of(refs.get(3).sha256(), refs.get(150).sha256());
        lost.forEach(name -> store.delete(folder + "scratch/job/" + name.charAt(0) + "/" + name));

        assertThatExceptionOfType(LostObjectException.class)
                .isThrownBy(() -> anywhere.open(refs))
                .returns(lost, LostObjectException::names);
    }

    @Test
    void aSweepTakesOnlyItsJobsDeadObjectsWithThePrefix() throws IOException {
        List<String> kept = List.of(
                "/store/evidence/a1",
                "/store/scratch/job/a/a1",
                "/store/scratch/job/a1",
                "/store/scratch/job/b2",
                "/store/scratch/job2/a2");
        Lists.asList("/store/scratch/job/a2", kept.toArray(String[]::new))
                .forEach(path -> store.objects.put(path, new byte[1]));

        store.objects.put("/store/scratch/job/a/a3", new byte[1]);

        scratch.delete(scratch.dead("a", "a1"::equals));

        assertThat(store.objects.keySet()).containsExactlyElementsOf(kept);
    }

    @Test
    void anObjectOfAnEarlierVersionIsFoundInTheJobsOwnFolder() throws IOException {
        Ref ref = scratch.putWhole(new byte[] {7});
        store.objects.put(
                "/store/scratch/job/" + ref.sha256(),
                store.objects.remove(store.objects.keySet().iterator().next()));

        assertThat(scratch.readWhole(new Ref(ref.sha256(), ref.indexBytes()))).containsExactly(7);
        assertThat(scratch.readWhole(ref.sha256())).containsExactly(7);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 100})
    void aDraftSortsItsBlocksAndTheyAreReadInPiecesOfAnySize(int bytes, @TempDir Path folder) throws IOException {
        var remote = new Scratch(store, "s3://bucket/", "job");
        try (var draft = new Draft(remote, 1, bytes, folder)) {
            for (Block block : List.of(block(1, "a"), block(5, "bc"), block(-1, "d"), block(1, "ef"), block(1, "g"))) {
                draft.add(block);
            }
            Ref ref = draft.store();
            List<Block> read = new ArrayList<>();
            remote.forEach(ref, bytes, read::add);

            assertThat(texts(read)).containsExactly("-1:d", "1:a", "1:ef", "1:g", "5:bc");
            assertThat(texts(remote.open(ref).read(1, 1))).containsExactly("1:a", "1:ef", "1:g");
            assertThat(texts(remote.open(ref, bytes).read(2, 9))).containsExactly("5:bc");
        }
    }

    @Test
    void evidenceIsSyncedAndCheckedAgainstItsName() throws IOException {
        String name = evidence.put("a page".getBytes(UTF_8));
        assertThat(evidence.get(name)).asString(UTF_8).isEqualTo("a page");
        assertThat(store.durabilities).containsExactly(entry("/store/evidence/" + name, Store.Durability.SYNCED));

        store.objects.put("/store/evidence/" + name, "a Page".getBytes(UTF_8));
        assertThatThrownBy(() -> evidence.get(name)).isInstanceOf(LostObjectException.class);
        store.objects.clear();
        assertThatThrownBy(() -> evidence.get(name)).isInstanceOf(LostObjectException.class);
        assertThatThrownBy(() -> evidence.get("../ledger")).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void readingAheadKeepsToItsBytesAndPassesOnAFailure() {
        AtomicInteger held = new AtomicInteger();
        AtomicInteger mostHeld = new AtomicInteger();
        List<Integer> consumed = new ArrayList<>();
        ReadAhead.Fetch<Integer, Integer> fetch = item -> {
            mostHeld.accumulateAndGet(held.incrementAndGet(), Math::max);
            if (item == 90) {
                throw new IOException("item 90");
            }
            return item;
        };

        assertThatThrownBy(() -> new ReadAhead(50, 35)
                        .forEach(IntStream.range(0, 100).boxed().toList(), item -> 10, fetch, (item, value) -> {
                            held.decrementAndGet();
                            consumed.add(value);
                        }))
                .hasMessage("item 90");

        assertThat(consumed).hasSize(90).isSorted();
        assertThat(mostHeld).hasValueLessThanOrEqualTo(3);
    }

    private static Block block(int id, String text) {
        return new Block(id, ByteBuffer.wrap(text.getBytes(UTF_8)));
    }

    private static List<String> texts(List<Block> blocks) {
        return blocks.stream()
                .map(block -> block.id() + ":" + UTF_8.decode(block.content()))
                .toList();
    }
}
