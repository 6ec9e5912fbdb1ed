package shardproof.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static shardproof.scan.NhSums.TERM_WORDS;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import shardproof.common.Sha256;

/**
 * NH's keys for a job's columns. A column takes the key words of its place among the slots. One that has none was added
 * after a release. It takes words of its own and adds nothing where it is NULL, so the released rows keep their hashes.
 */
final class ColumnKeys {
    private static final int PAIRS = NhKernel.MOST_BYTES / NhKernel.PAIR_BYTES;
    private static final int COLUMN_WORDS = NhKey.words(1 + PAIRS);

    /** The keys take 4 KB a column and never change, so a job's scanners share them for as long as one lives. */
    private static final Cache<Origin, ColumnKeys> IN_USE =
            CacheBuilder.newBuilder().weakValues().build();

    private record Origin(String secretId, List<String> names, List<String> slots) {}

    /** For the pieces of a payload that has a stand-in. */
    final NhKey pieces;

    final List<OfColumn> columns = new ArrayList<>();

    /** The negative of what a NULL in every column without a slot would add. */
    final long[] minusAddedNulls = new long[TERM_WORDS];

    static final class OfColumn {
        /** For a value's first pair. */
        final NhKey head;

        final NhKey tail;
        final long[] nullTerm = new long[TERM_WORDS];
        final long[] minusNull;

        private OfColumn(LongBuffer words) {
            head = new NhKey(words, 1);
            tail = new NhKey(words, PAIRS);
            for (int pass = 0; pass < NhKey.PASSES; pass++) {
                NhSums.addProduct(nullTerm, pass, head.k(0, pass), head.l(0, pass));
            }
            minusNull = NhSums.negate(nullTerm);
        }
    }

    private ColumnKeys(Secrets secrets, List<String> names, List<String> slots) {
        LongBuffer words = secrets.words("nh", NhKey.words(PAIRS) + slots.size() * COLUMN_WORDS);
        pieces = new NhKey(words, PAIRS);
        for (String name : names) {
            int slot = slots.indexOf(name);
            if (slot >= 0) {
                columns.add(new OfColumn(words.position(NhKey.words(PAIRS) + slot * COLUMN_WORDS)));
            } else {
                columns.add(new OfColumn(secrets.words("column/" + Sha256.hex(name.getBytes(UTF_8)), COLUMN_WORDS)));
                NhSums.add(columns.getLast().minusNull, 0, minusAddedNulls, 0);
            }
        }
    }

    static ColumnKeys of(Secrets secrets, List<String> names, List<String> slots) {
        Origin origin = new Origin(secrets.id(), List.copyOf(names), List.copyOf(slots));
        return IN_USE.asMap().computeIfAbsent(origin, _ -> new ColumnKeys(secrets, names, slots));
    }
}
