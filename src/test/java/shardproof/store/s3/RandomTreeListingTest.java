package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.store.Listing;
import shardproof.store.PathRange;
import shardproof.store.S3Server;
import shardproof.store.Store;
import shardproof.store.Store.Durability;
import shardproof.store.Stores;

/** On real servers, a listing is the set of keys that were put and not deleted, however it is cut into ranges. */
@Tag("slow")
@Tag("tools")
class RandomTreeListingTest {
    private static final int KEYS = Integer.getInteger("listing.keys", 20_000);
    private static final int SEED = Integer.getInteger("listing.seed", 0);

    /** What follows a folder's name in the names beside it: below the slash, the next letter, and far above. */
    private static final List<String> ENDINGS = List.of("", "", "", "-backfill", "-", ".old", " 2", "+", "0", "_b");

    /** Around the sizes at which MinIO's allowance for a probe or a page runs out. */
    private static final List<Integer> SIZES = List.of(1, 2, 3, 9, 40, 66, 67, 100, 300, 1065, 1200);

    private interface Change {
        void apply(String path) throws IOException;
    }

    @ParameterizedTest
    @CsvSource({"minio, false, 1", "minio, true, 2", "seaweedfs, false, 3", "seaweedfs, true, 4"})
    void listsExactlyTheKeysThatWerePut(String vendor, boolean versioned, int seed) throws Exception {
        Random random = new Random(seed + 4L * SEED);
        try (S3Server server = vendor.equals("minio") ? S3Server.minio() : S3Server.seaweedFs();
                BucketAdmin admin = new BucketAdmin(server);
                Store store = Stores.open(server.environment())) {
            String root = admin.create();
            if (versioned) {
                admin.enableVersioning(root);
            }
            String top = root + "top/";
            List<String> put = tree(top, random);
            forAll(put, path -> store.write(path, MemorySegment.ofArray(new byte[0]), Durability.CACHED));
            List<String> deleted = someOf(put, random);
            forAll(deleted, store::delete);
            Set<String> expected = Sets.difference(Set.copyOf(put), Set.copyOf(deleted));

            List<String> whole = new ArrayList<>();
            store.listing().visit(top, PathRange.ALL, file -> whole.add(file.path()));
            assertThat(Sets.symmetricDifference(Set.copyOf(whole), expected)).isEmpty();
            assertThat(whole).hasSameSizeAs(expected);

            assertSame(bySplitting(store.listing(), top, PathRange.ALL, random), whole);
            assertSame(byBounds(store.listing(), top, put, random), whole);
        }
    }

    private static void assertSame(List<String> listed, List<String> whole) {
        assertThat(Sets.symmetricDifference(Set.copyOf(listed), Set.copyOf(whole)))
                .isEmpty();
        assertThat(listed).isEqualTo(whole);
    }

    /** No key is also a folder's name, since MinIO would hide that folder from every client. */
    private static List<String> tree(String top, Random random) {
        Set<String> folders = new HashSet<>();
        List<String> keys = new ArrayList<>();
        while (keys.size() < KEYS) {
            String folder = top;
            for (int depth = 1 + random.nextInt(3); depth > 0; depth--) {
                folder += (2023 + random.nextInt(2)) + pick(ENDINGS, random) + "/";
            }
            if (folders.add(folder)) {
                for (int part = pick(SIZES, random); part > 0; part--) {
                    keys.add(folder + "1-" + part + ".parquet");
                    if (random.nextInt(50) == 0) {
                        keys.add(folder + "1-" + part + ".parquet.md5");
                    }
                }
                keys.add(folder + "_SUCCESS");
            }
        }
        // The key that directly follows a folder in byte order.
        keys.addAll(List.of(top + "a-1/x", top + "a/x", top + "a/y", top + "a0", top + "a00"));
        return keys;
    }

    /** Scattered keys, and a run that is longer than a page. */
    private static List<String> someOf(List<String> keys, Random random) {
        int run = random.nextInt(keys.size() / 2);
        List<String> some = new ArrayList<>();
        for (int index = 0; index < keys.size() - 5; index++) {
            if (random.nextInt(50) == 0 || (index >= run && index < run + 1100)) {
                some.add(keys.get(index));
            }
        }
        return some;
    }

    /** As workers list: a visit stops somewhere, and hands back its rest in parts. */
    private static List<String> bySplitting(Listing listing, String top, PathRange range, Random random)
            throws IOException {
        int most = 2 + random.nextInt(3000);
        List<String> paths = new ArrayList<>();
        listing.visit(top, range, file -> paths.add(file.path()) && paths.size() < most);
        if (paths.size() == most) {
            for (PathRange part : new PathRange(paths.getLast(), range.upTo()).split(top, List.copyOf(paths), 3)) {
                paths.addAll(bySplitting(listing, top, part, random));
            }
        }
        return paths;
    }

    /** Bounds at keys, at deleted keys, and at any beginning of a key. */
    private static List<String> byBounds(Listing listing, String top, List<String> keys, Random random)
            throws IOException {
        List<String> bounds = new ArrayList<>(List.of(top + "a/x"));
        for (int count = 0; count < 30; count++) {
            String key = pick(keys, random);
            bounds.add(random.nextBoolean() ? key : key.substring(0, random.nextInt(top.length(), key.length()) + 1));
        }
        bounds.sort(PathRange.FOLDER_ORDER);
        List<String> paths = new ArrayList<>();
        String after = null;
        for (String bound : bounds) {
            if (after == null || PathRange.precedes(after, bound)) {
                paths.addAll(withoutBlindSpots(listing, top, new PathRange(after, bound)));
                after = bound;
            }
        }
        paths.addAll(withoutBlindSpots(listing, top, new PathRange(after, null)));
        return paths;
    }

    private static List<String> withoutBlindSpots(Listing listing, String top, PathRange range) throws IOException {
        List<String> paths = new ArrayList<>();
        listing.visit(top, range, file -> paths.add(file.path()));
        // MinIO could hide a folder behind the keys a0, a00, x and y, and takes a request to clear each data file.
        assertThat(listing.blindSpots(
                        top, range, paths, folder -> !folder.matches(".*/(a00?|x|y|1-[^/]*)/"), _ -> false))
                .isEmpty();
        return paths;
    }

    private static void forAll(List<String> paths, Change change) throws Exception {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Callable<Boolean>> shares = Lists.partition(paths, Math.ceilDiv(paths.size(), 32)).stream()
                    .<Callable<Boolean>>map(share -> () -> {
                        for (String path : share) {
                            change.apply(path);
                        }
                        return true;
                    })
                    .toList();
            for (Future<Boolean> share : threads.invokeAll(shares)) {
                share.get();
            }
        }
    }

    private static <T> T pick(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
