package shardproof.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.util.List;
import shardproof.store.StoredFile;
import shardproof.task.Signs;

/** Sums up the files of a range in parts, so that two nodes which differ need name only a few files to find out where. */
final class RangeSums {
    private static final int PARTS = 64;

    private final long[] sums = new long[PARTS];

    /** Returns the file's part. */
    int add(StoredFile file) {
        int part = Math.floorMod(hash(file.path()), PARTS);
        sums[part] += hash(Signs.ofVersion(file));
        return part;
    }

    List<Long> sums() {
        return List.copyOf(Longs.asList(sums));
    }

    private static long hash(String text) {
        return Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong();
    }
}
