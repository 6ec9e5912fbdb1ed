package shardproof.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import shardproof.store.StoredFile;
import shardproof.task.Signs;

/** Sums up the files of a range in parts, so that two nodes which differ need name only a few files to find out where. */
final class RangeSums {
    private static final int PARTS = 64;

    /** More than a range holds, unless another node sees only a sliver of that range. */
    private static final int MOST_SIGNS = 50_000;

    private final long[] sums = new long[PARTS];
    private final List<Integer> named;
    private final List<String> signs = new ArrayList<>();

    RangeSums(List<Integer> named) {
        this.named = named;
    }

    void add(StoredFile file) {
        int part = Math.floorMod(hash(file.path()), PARTS);
        String sign = Signs.ofVersion(file);
        sums[part] += hash(sign);
        if (named.contains(part) && signs.size() < MOST_SIGNS) {
            signs.add(sign);
        }
    }

    /** The files of the named parts. */
    List<String> signs() {
        return signs;
    }

    List<Long> sums() {
        return List.copyOf(Longs.asList(sums));
    }

    private static long hash(String text) {
        return Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong();
    }
}
