package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.common.Parallel;
import shardproof.common.Refusal;
import shardproof.job.JobFile;
import shardproof.job.Layout;
import shardproof.job.ListingCheck;
import shardproof.job.ListingRefusals;
import shardproof.store.BlindSpot;
import shardproof.store.Listing;
import shardproof.store.PathRange;
import shardproof.store.S3Server;
import shardproof.store.Store;
import shardproof.store.Stores;

/** Where a real server keeps files from every listing, the side is refused. Ordinary names and leftovers are not. */
@Tag("slow")
@Tag("tools")
class BlindSpotsTest {
    private static S3Server minio;
    private static S3Server seaweedFs;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() throws IOException {
        minio = S3Server.minio();
        seaweedFs = S3Server.seaweedFs();
    }

    @AfterAll
    static void stop() throws IOException {
        minio.close();
        seaweedFs.close();
    }

    /** Each case is the keys in the order of their writing, of which a minus deletes one, and the refused owners. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            arc/ws=0/a/_SUCCESS arc/ws=0/a | [-1]
            arc/ws=0/a/_SUCCESS arc/ws=0/a -arc/ws=0/a | [-1]
            arc/ws=0/t.parquet/part-0.parquet arc/ws=0/t.parquet/_SUCCESS arc/ws=0/t.parquet | [-1]
            src/a/shard=1/_SUCCESS src/a/shard=1 src/b/shard=1/x.parquet | [1]
            src/a/ src/a/shard=1/x.parquet src/a src/b/shard=1/x.parquet | [0, 1]
            src/a/shard=0/7/_SUCCESS src/a/shard=0/7 -src/a/shard=0/7 | [0]
            src/a/shard=0/x.parquet src/a/shard=0/_SUCCESS src/a/shard=0/.x.crc src/a/shard=0/ src/a/shard=0_$folder$ | []
            src/a/README src/notes.txt src/LOGS src/a/shard=0/LOGS src/_started arc/ws=0/LOGS | []
            arc/ws=0/000000_0 arc/ws=0/20270107_101500_00001_abcde_1 arc/ws=0/part-00000 arc/ws=0/t.snappy.parquet | []
            arc/ws=0/a.parquet.tmp -arc/ws=0/a.parquet.tmp arc/ws=0/b._COPYING_ -arc/ws=0/b._COPYING_ arc/ws=0/c.tmp-12 | []
            arc/ws=0/0000_part_00 arc/ws=0/t-000000000007 arc/ws=0/part-0-1 arc/ws=0/data_0_1_0 arc/ws=0/000001_0_copy_2 | []
            arc/ws=0/t.parquet/2024-01 | []
            src/a/shard=0/2024-01/x.parquet src/a/shard=0/2024-01 src/a/shard=2/2024-01 | [0]
            src/a/shard=1/batch/x.parquet src/a/shard=1/batch -src/a/shard=1/batch | [1]
            src/a/shard=0/2024-01.parquet src/a/shard=0/000000_0 src/a/shard=0/part-0-1 src/a/shard=1/0000_part_00 | []
            arc/ws=0/3f2c1b9e-1111-4222-8333-444455556666 arc/ws=0/3f2c1b9e-1111-4222-8333-444455556666-0.parquet | []
            arc/ws=0/3f2c1b9e-1111-4222-8333-444455556666/_SUCCESS arc/ws=0/3f2c1b9e-1111-4222-8333-444455556666 | [-1]
            src/a/shard=2/7/_SUCCESS src/a/shard=2/7 | []
            arc/ws=0/t.parquet -arc/ws=0/t.parquet arc/README -arc/README | []
            src/a/shard=0/x.parquet src | [0, 1]
            arc/ws=0/x.parquet arc -arc | [-1]
            arc/ws=0/x.parquet arc-1 arc.old -arc.old src0 | []
            arc/ws=0/t.parquet/ arc/ws=0/t.parquet/x.parquet arc/ws=0/t.parquet | [-1]
            arc/ws=0/part-00000/ arc/ws=0/part-00000/x arc/ws=0/part-00000 -arc/ws=0/part-00000 | [-1]
            arc/ws=0/ arc/ws=0/t.parquet/ arc/ws=0/t.parquet/x.parquet arc/ws=0/t.parquet.parquet | []
            """)
    void minioHidesAFolderBehindAnObjectOfItsName(String keys, String refused) throws IOException {
        try (Store store = Stores.open(minio.environment())) {
            String bucket = bucket(minio, keys.contains(" -"));
            for (String key : keys.split(" ", -1)) {
                if (key.startsWith("-")) {
                    store.delete(bucket + key.substring(1));
                } else {
                    write(store, bucket + key);
                }
            }
            assertThat(refusals(store, bucket).keySet()).hasToString(refused);
        }
    }

    @Test
    void minioShowsADeletedObjectAfterManyPagesOfVersions() throws IOException {
        try (Store store = Stores.open(minio.environment())) {
            String bucket = bucket(minio, true);
            Parallel.map(IntStream.range(0, 1100).boxed().toList(), 8, number -> {
                return write(store, bucket + "arc/ws=0/a b+c=é/part-" + number + ".parquet");
            });
            assertThat(refusals(store, bucket)).isEmpty();
            write(store, bucket + "arc/ws=0/z/_SUCCESS");
            store.delete(write(store, bucket + "arc/ws=0/z"));
            assertThat(refusals(store, bucket)).containsOnlyKeys(-1);
        }
    }

    @Test
    void minioShowsAHiddenFoldersMarkerInTheNextRange() throws IOException {
        try (Store store = Stores.open(minio.environment())) {
            String bucket = bucket(minio, false);
            String object = write(store, bucket + "t.parquet");
            var range = new PathRange(null, write(store, object + ".crc.parquet"));
            assertThat(blindSpots(store, bucket, range)).isEmpty();
            write(store, object + "/");
            assertThat(blindSpots(store, bucket, range)).containsExactly(object + "/");
        }
    }

    @Test
    void seaweedFsHidesAFolderThatIsNamedLikeItsUploads() throws IOException {
        try (Store store = Stores.open(seaweedFs.environment())) {
            String bucket = bucket(seaweedFs, false);
            for (String key : List.of("src/a/shard=0/x", "src/a/shard=1/b/x", "src/a/shard=1/c/x", "arc/ws=0/x")) {
                write(store, bucket + key);
            }
            assertThat(refusals(store, bucket)).isEmpty();
            write(store, bucket + "src/a/shard=1/.uploads/x");
            assertThat(refusals(store, bucket)).containsOnlyKeys(1);
            write(store, bucket + "src/a/shard=0/alone/.uploads/x");
            assertThat(refusals(store, bucket)).containsOnlyKeys(0, 1);
        }
    }

    @Test
    void seaweedFsHidesTheKeysBehindManyDeletedOnes() throws IOException {
        try (Store store = Stores.open(seaweedFs.environment())) {
            String bucket = bucket(seaweedFs, true);
            String files = bucket + "arc/ws=0/";
            write(store, files + "a");
            write(store, files + "z");
            deleteMany(store, files, 0, 1100);
            assertThat(refusals(store, bucket)).isEmpty();
            deleteMany(store, files, 1100, 20_100);
            assertThat(refusals(store, bucket).get(-1).reason()).contains(files + "z");
        }
    }

    /** The key {@code a} is filed under its own name, and again as {@code a.versions}, which ends the folder. */
    @Test
    void seaweedFsHidesTheKeysBetweenTheTwoEntriesOfOneKey() throws IOException {
        try (Store store = Stores.open(seaweedFs.environment());
                BucketAdmin admin = new BucketAdmin(seaweedFs)) {
            String bucket = admin.create();
            String twice = write(store, bucket + "arc/ws=0/a");
            admin.enableVersioning(bucket);
            write(store, twice);
            deleteMany(store, twice + "-", 0, 20_100);
            assertThat(refusals(store, bucket)).isEmpty();

            String hidden = write(store, twice + "-z");

            assertThat(refusals(store, bucket)).containsOnlyKeys(-1);
            assertThat(refusals(store, bucket).get(-1).reason()).contains(hidden);
        }
    }

    /** The key {@code a} belongs to the first range, but is filed as {@code a.versions}, after keys of the second. */
    @Test
    void seaweedFsHidesAKeyThatIsFiledBeyondItsRange() throws IOException {
        try (Store store = Stores.open(seaweedFs.environment())) {
            String top = bucket(seaweedFs, true) + "t/";
            var range = new PathRange(null, write(store, top + "a-0"));
            write(store, top + "a-1");
            write(store, top + "a");
            assertThat(blindSpots(store, top, range)).isEmpty();

            deleteMany(store, top + "a-", 0, 20_100);

            List<String> shown = new ArrayList<>();
            store.listing().visit(top, range, file -> shown.add(file.path()));
            assertThat(shown).containsExactly(top + "a-0");
            assertThat(blindSpots(store, top, range)).containsExactly(top);
        }
    }

    /** Each folder keeps an entry that no listing shows, since SeaweedFS removes a wholly empty one after a while. */
    @Test
    void seaweedFsHidesTheKeysBehindManyEmptyFolders() throws IOException {
        try (Store store = Stores.open(seaweedFs.environment())) {
            String bucket = bucket(seaweedFs, false);
            String files = bucket + "arc/ws=0/a b+c=é/";
            write(store, bucket + "arc/ws=0/a");
            write(store, bucket + "arc/ws=1/a");
            String hidden = write(store, files + "z/x+y");
            Parallel.map(
                    IntStream.range(0, 20_100).boxed().toList(),
                    8,
                    number -> write(store, files + "m" + number + "/.uploads/"));

            assertThat(refusals(store, bucket).get(-1).reason()).contains(hidden);
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 1100"})
    void aFileThatIsMerelyNewIsNotHidden(boolean versioned, int deleted) throws IOException {
        try (Store store = Stores.open(seaweedFs.environment())) {
            String bucket = bucket(seaweedFs, versioned);
            deleteMany(store, bucket, 0, deleted);
            List<String> shown = List.of(write(store, bucket + "a/x"));
            write(store, bucket + "b/x");

            assertThat(store.listing().blindSpots(bucket, PathRange.ALL, shown, _ -> true, _ -> false))
                    .isEmpty();
        }
    }

    @Test
    void versionsAreListedOnlyWhereDeletedKeysEndAFolder() throws IOException {
        try (Store store = Stores.open(seaweedFs.environment());
                BucketAdmin admin = new BucketAdmin(seaweedFs);
                var client = new S3Client(
                        S3Settings.fromVariables(seaweedFs.environment()).resolve(),
                        RetryPolicy.STANDARD,
                        Addresses.Resolver.system())) {
            String bucket = admin.create();
            write(store, bucket + "t/old/a");
            write(store, bucket + "t/old-cut/a");
            write(store, bucket + "t/both/a");
            admin.enableVersioning(bucket);
            for (String key : List.of("new/a", "new/0", "new-cut/a", "between/a", "z/a b+é", "both/a")) {
                write(store, bucket + "t/" + key);
            }
            for (String key :
                    List.of("old-cut/b", "new-cut/b", "new/1", "gone/a", "between/a-1", "between/a-2", "between/b")) {
                store.delete(bucket + "t/" + key);
            }

            var tree = new FolderWalk(client, PathRange.ALL, true).below(S3Path.parse(bucket + "t/"), _ -> true);

            assertThat(tree.files()).hasSize(8);
            assertThat(tree.uncertain())
                    .map(path -> path.substring(bucket.length()))
                    .containsExactlyInAnyOrder("t/old-cut/", "t/new-cut/", "t/gone/", "t/between/");
            var beyondAll = new FolderWalk(client, new PathRange(bucket + "t/zzz", null), true);
            assertThat(beyondAll.below(S3Path.parse(bucket + "t/"), _ -> true).uncertain())
                    .isEmpty();
        }
    }

    private static List<String> blindSpots(Store store, String top, PathRange range) throws IOException {
        List<String> shown = new ArrayList<>();
        store.listing().visit(top, range, file -> shown.add(file.path()));
        return store.listing().blindSpots(top, range, shown, _ -> true, _ -> false).stream()
                .map(BlindSpot::folder)
                .toList();
    }

    /** The deletion of an absent key leaves a marker too. */
    private static void deleteMany(Store store, String files, int from, int to) throws IOException {
        Parallel.map(IntStream.range(from, to).boxed().toList(), 8, number -> {
            store.delete(files + "m" + number);
            return number;
        });
    }

    private static String bucket(S3Server server, boolean versioned) throws IOException {
        try (BucketAdmin admin = new BucketAdmin(server)) {
            String bucket = admin.create();
            if (versioned) {
                admin.enableVersioning(bucket);
            }
            return bucket;
        }
    }

    private static String write(Store store, String path) throws IOException {
        store.write(path, MemorySegment.ofArray(new byte[0]), Store.Durability.SYNCED);
        return path;
    }

    private Map<Integer, Refusal> refusals(Store store, String bucket) throws IOException {
        Layout layout = new Layout(JobFile.load(Files.writeString(folder.resolve("job.yaml"), """
                        name: j
                        columns: {ws: int}
                        key: [ws]
                        shards: {count: 3, column: ws, rule: modulo}
                        source: {path: '%1$ssrc/{*}/shard={shard}/', skip: [LOGS], shards: {2: {rows: 1}}}
                        archive: {path: '%1$sarc/ws={ws}/', skip: [LOGS]}
                        """.formatted(bucket)))
                .job());
        var all = new ListingRefusals();
        for (String top : layout.roots()) {
            Listing listing = store.listing();
            List<String> shown = new ArrayList<>();
            listing.visit(top, PathRange.ALL, file -> shown.add(file.path()));
            var check = new ListingCheck(layout, store);
            check.findBlindSpots(listing, top, PathRange.ALL, shown);
            all.add(check.finish(top, false));
        }
        Map<Integer, Refusal> refusals = all.byOwner();
        assertThat(refusals.values()).allMatch(refusal -> refusal.code() == Code.PATH_HIDDEN);
        return refusals;
    }
}
