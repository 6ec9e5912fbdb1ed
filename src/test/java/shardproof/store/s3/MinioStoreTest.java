package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.store.FaultyProxy;
import shardproof.store.PathRange;
import shardproof.store.S3Server;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;

@Tag("slow")
@Tag("tools")
class MinioStoreTest extends S3Contract {
    @Override
    S3Server startServer() throws IOException {
        return S3Server.minio();
    }

    @Test
    void aLifecycleRuleShowsInTheFilesThatItCovers() throws IOException {
        try (BucketAdmin admin = new BucketAdmin(server)) {
            folder = admin.create();
            writeAll(List.of("kept/x", "old/x"));
            List<StoredFile> files = list(PathRange.ALL);
            assertThat(store.retention(folder).expires(files.getLast())).isNull();

            admin.configure(folder, "lifecycle", """
                    <LifecycleConfiguration><Rule><ID>tidy</ID><Status>Enabled</Status>
                    <Filter><Prefix>old/</Prefix></Filter><Expiration><Days>10</Days></Expiration>
                    </Rule></LifecycleConfiguration>""");

            Instant written = S3Version.timeOf(files.getLast());
            assertThat(store.retention(folder).expires(files.getFirst())).isNull();
            assertThat(store.retention(folder).expires(files.getLast()))
                    .isBetween(written.plus(Duration.ofDays(10)), written.plus(Duration.ofDays(11)));
        }
    }

    @Test
    void theSearchForHiddenFoldersListsOnlyTheVersionsOfItsRange() throws IOException {
        try (BucketAdmin admin = new BucketAdmin(server)) {
            folder = admin.create();
            admin.enableVersioning(folder);
        }
        writeAll(List.of("year/early", "year/late", "year/late/_SUCCESS"));
        store.delete(folder + "year/late");
        Queue<String> versions = new ConcurrentLinkedQueue<>();

        try (FaultyProxy proxy = new FaultyProxy(server.environment());
                Store watched = Stores.open(proxy.environment())) {
            proxy.apply((request, real) -> {
                FaultyProxy.Answer answer = real.ask(request);
                versions.add(request.target().contains("versions") ? answer.text() : "");
                return answer;
            });
            var range = new PathRange(folder + "year/f", null);
            List<String> shown = new ArrayList<>();
            watched.listing().visit(folder, range, file -> shown.add(file.path()));

            assertThat(watched.listing().blindSpots(folder, range, shown, _ -> true, _ -> false))
                    .hasSize(1);
        }
        assertThat(String.join("", versions)).contains("late").doesNotContain("early");
    }

    /** Each case is the parts' numbers, their sizes in MiB, and whether the store tells enough to compute the checksum. */
    @ParameterizedTest
    @CsvSource({"1 2 3, 5 6 1, true", "1 3 5, 5 5 1, true", "1 3 5, 5 6 1, false", "1 3 5, 9 8 1, false"})
    void anObjectWithGapsInItsPartNumbersIsRead(String numbers, String sizes, boolean checked) throws IOException {
        SortedMap<Integer, byte[]> parts = new TreeMap<>();
        for (int index = 0; index < 3; index++) {
            byte[] part = new byte[Integer.parseInt(sizes.split(" ", -1)[index]) << 20];
            new Random(index).nextBytes(part);
            parts.put(Integer.valueOf(numbers.split(" ", -1)[index]), part);
        }
        try (BucketAdmin admin = new BucketAdmin(server)) {
            admin.uploadInParts(folder + "x", parts);
        }
        byte[] content = Bytes.concat(parts.values().toArray(byte[][]::new));
        byte[] into = new byte[content.length];

        var checksum = store.readChecked(list(PathRange.ALL).getFirst(), MemorySegment.ofArray(into), _ -> {});

        assertThat(Arrays.mismatch(into, content)).isEqualTo(-1);
        assertThat(checksum.isPresent()).isEqualTo(checked);
    }
}
