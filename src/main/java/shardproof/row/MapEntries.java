package shardproof.row;

import static shardproof.row.Encoding.length;

import java.util.Arrays;

/** Puts the entries of an encoded map in the order of their keys' encodings, so that equal maps have equal bytes. */
final class MapEntries {
    /** Up to this many entries, counting the keys below each one beats sorting, since it has no branch to mispredict. */
    private static final int MOST_COUNTED = 32;

    /** A key of this length or more has no bytes in its head. */
    private static final int LONG_KEY_BYTES = 127;

    private byte[] copy = new byte[0];

    /** Where each entry starts, and then where the last one ends. */
    private int[] starts = new int[MOST_COUNTED + 1];

    /** Each key's length and first bytes, and in the lowest bits its entry's number. */
    private final long[] heads = new long[MOST_COUNTED];

    private final int[] counted = new int[MOST_COUNTED];

    /** The keys have one type, and slack follows the map. */
    void sort(byte[] bytes, int from, int to) {
        int count = findStarts(bytes, from, to);
        if (count < 2) {
            return;
        }
        if (count <= MOST_COUNTED && findHeads(bytes, count)) {
            return;
        }
        int[] order = count <= MOST_COUNTED ? orderByHeads(bytes, count) : orderByKeys(bytes, count);
        copy = copy.length < to - from ? new byte[to - from] : copy;
        System.arraycopy(bytes, from, copy, 0, to - from);
        for (int place = 0, at = from; place < count; place++) {
            int start = starts[order[place]];
            int entryBytes = starts[order[place] + 1] - start;
            System.arraycopy(copy, start - from, bytes, at, entryBytes);
            at += entryBytes;
        }
    }

    private int findStarts(byte[] bytes, int from, int to) {
        int count = 0;
        for (int at = from; at < to; count++) {
            if (Encoding.isNull(bytes, at)) {
                throw InvalidValueException.of("holds a map with a NULL key");
            }
            starts = count + 1 < starts.length ? starts : Arrays.copyOf(starts, 2 * starts.length);
            starts[count] = at;
            at += length(bytes, at);
            at += length(bytes, at);
        }
        starts[count] = to;
        return count;
    }

    /** Returns whether the heads show that the keys are in order, as PostgreSQL prints them. */
    private boolean findHeads(byte[] bytes, int count) {
        long previous = -1;
        long signs = 0;
        for (int entry = 0; entry < count; entry++) {
            int length = Encoding.payloadLength(bytes, starts[entry]);
            long head = length < LONG_KEY_BYTES
                    ? ColumnVector.word(bytes, starts[entry] + Encoding.HEADER_BYTES - 1, length + 1) & -MOST_COUNTED
                    : Long.MAX_VALUE & -MOST_COUNTED;
            heads[entry] = head | entry;
            signs |= head - previous - 1;
            previous = head;
        }
        return signs >= 0;
    }

    private int[] orderByHeads(byte[] bytes, int count) {
        for (int entry = 0; entry < count; entry++) {
            int below = 0;
            for (int other = 0; other < count; other++) {
                below += (int) ((heads[other] - heads[entry]) >>> (Long.SIZE - 1));
            }
            counted[below] = entry;
        }
        // An insertion sort orders the keys whose heads are alike.
        for (int next = 1; next < count; next++) {
            int entry = counted[next];
            int place = next;
            for (; place > 0 && (heads[counted[place - 1]] ^ heads[entry]) < MOST_COUNTED; place--) {
                int order = compareKeys(bytes, counted[place - 1], entry);
                if (order == 0) {
                    throw repeatedKey();
                } else if (order < 0) {
                    break;
                }
                counted[place] = counted[place - 1];
            }
            counted[place] = entry;
        }
        return counted;
    }

    private int[] orderByKeys(byte[] bytes, int count) {
        Integer[] sorted = new Integer[count];
        Arrays.setAll(sorted, entry -> entry);
        Arrays.sort(sorted, (left, right) -> compareKeys(bytes, left, right));
        int[] order = new int[count];
        for (int place = 0; place < count; place++) {
            order[place] = sorted[place];
            if (place > 0 && compareKeys(bytes, order[place - 1], order[place]) == 0) {
                throw repeatedKey();
            }
        }
        return order;
    }

    private static InvalidValueException repeatedKey() {
        return InvalidValueException.of("repeats a key of a map, or a member of a JSON object");
    }

    private int compareKeys(byte[] bytes, int leftEntry, int rightEntry) {
        int left = starts[leftEntry];
        int right = starts[rightEntry];
        return Arrays.compareUnsigned(
                bytes, left, left + length(bytes, left), bytes, right, right + length(bytes, right));
    }
}
