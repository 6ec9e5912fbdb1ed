package shardproof.input.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.input.InputException;
import shardproof.input.Inputs;
import shardproof.store.Listing;
import shardproof.store.PathRange;
import shardproof.store.S3Server;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;

class TableFolderTest {
    private final AtomicInteger visits = new AtomicInteger();

    @ParameterizedTest
    @CsvSource({
        "s3://lake/t/, s3a://lake/t/a, s3://lake/t/a",
        "/lake/t/, file:/lake/t/a%20b, /lake/t/a%20b",
        "/lake/t/, file:///lake/t/a, /lake/t/a",
        "/lake/t/, file://host/lake/t/a,",
        "/lake/t/, /lake/t2/a,",
        "s3://lake/t/, s3://lake/t/../source/a,",
        "s3://lake/t/, s3://lake/t//a,"
    })
    void aLocationMustLieInTheTable(String root, String location, String path) throws IOException {
        TableFolder table = new TableFolder(Inputs.LOCAL, listing(List.of()), root);
        if (path == null) {
            assertThatThrownBy(() -> table.pathOf(location)).isInstanceOf(InputException.class);
        } else {
            assertThat(table.pathOf(location)).isEqualTo(path);
        }
    }

    @Test
    @Tag("slow")
    @Tag("tools")
    void aFileThatOnlyTheListingLacksIsFound() throws IOException {
        try (S3Server minio = S3Server.minio();
                Store store = Stores.open(minio.environment())) {
            String path = minio.root() + "t/data/a.parquet";
            // MinIO lists nothing in a folder that has an object's name.
            for (String each : List.of(path, minio.root() + "t/data")) {
                store.write(each, MemorySegment.ofArray(new byte[] {7}), Store.Durability.SYNCED);
            }
            var table = new TableFolder(store, store.listing(), minio.root() + "t/");
            assertThat(table.find(path)).isNull();

            assertThat(table.read(table.require(path, 1))).containsExactly(7);

            assertThatThrownBy(() -> table.require(path, 2)).hasMessageContaining("the table says 2");
            store.delete(path);
            assertThatThrownBy(() -> table.require(path, 1)).hasMessageContaining("missing");
        }
    }

    @Test
    void findsExactlyTheFilesThatExistInEitherOrderOfListing() throws IOException {
        Random random = new Random(45);
        for (int round = 0; round < 500; round++) {
            List<String> stored = new ArrayList<>(names(random, round % 3 == 0 ? 20 : 70));
            if (round % 2 == 0) {
                stored.sort(PathRange.FOLDER_ORDER);
            }
            boolean byFolder = round % 2 == 0;
            Listing listing = (folder, range, visitor) -> stored.stream()
                    .filter(path -> path.startsWith(folder))
                    .filter(path -> byFolder
                            ? range.holdsInFolderOrder(path)
                            : (range.after() == null || path.compareTo(range.after()) > 0)
                                    && path.compareTo(range.upTo()) <= 0)
                    .takeWhile(path -> visitor.test(new StoredFile(path, 1, "v", true)))
                    .forEach(_ -> {});
            Set<String> wanted = names(random, round % 3 == 0 ? 20 : 4);
            assertThat(new TableFolder(Inputs.LOCAL, listing, "/t/")
                            .find(wanted)
                            .keySet())
                    .containsExactlyInAnyOrderElementsOf(
                            wanted.stream().filter(stored::contains).toList());
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "500, 1", "5000, 4"})
    void neighboursInS3ShareAListing(int step, int listings) throws IOException {
        List<String> stored = IntStream.range(0, 20_000)
                .mapToObj("s3://lake/t/%05d/part.parquet"::formatted)
                .toList();
        List<String> wanted = IntStream.iterate(0, at -> at < stored.size(), at -> at + step)
                .mapToObj(stored::get)
                .toList();
        assertThat(new TableFolder(Inputs.LOCAL, listing(stored), "s3://lake/t/").find(wanted))
                .hasSameSizeAs(wanted);
        assertThat(visits).hasValue(listings);
    }

    private Listing listing(List<String> stored) {
        return (_, range, visitor) -> {
            visits.incrementAndGet();
            for (String path : stored) {
                if (range.mayHold(path) && !visitor.test(new StoredFile(path, 1, "v", true))) {
                    return;
                }
            }
        };
    }

    /** The dash and the digit lie on either side of the slash. */
    private static Set<String> names(Random random, int count) {
        Set<String> names = new TreeSet<>();
        while (names.size() < count) {
            StringBuilder name = new StringBuilder("/t/a");
            random.ints(random.nextInt(4), 0, 4)
                    .forEach(pick -> name.append(List.of("-", "/a", "0", "a").get(pick)));
            names.add(name.toString());
        }
        return names;
    }
}
