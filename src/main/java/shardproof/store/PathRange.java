package shardproof.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The paths that a store lists later than {@code after} and no later than {@code upTo}; null leaves an end open.
 *
 * <p>S3 lists in UTF-8 byte order. Other stores list folder by folder, which is the same order with the slash before
 * every other character. Nothing here needs to know which of the two a store uses.
 */
public record PathRange(@Nullable String after, @Nullable String upTo) {
    public static final PathRange ALL = new PathRange(null, null);

    /** The order of a walk through sorted folders. */
    public static final Comparator<String> FOLDER_ORDER = (first, second) -> compare(first, second, -1);

    /** The order of S3. */
    public static final Comparator<String> BYTE_ORDER = (first, second) -> compare(first, second, '/');

    /** Bytes whose unsigned order is {@link #FOLDER_ORDER}. They sort several times as fast as long paths do. */
    public static byte[] folderOrderKey(String path) {
        byte[] key = path.getBytes(UTF_8);
        for (int index = 0; index < key.length; index++) {
            // No UTF-8 has the greatest byte.
            key[index] = (byte) (key[index] == '/' ? 0 : key[index] + 1);
        }
        return key;
    }

    /** Whether {@code first} comes strictly before {@code second} in both orders. */
    public static boolean precedes(String first, String second) {
        int index = mismatch(first, second);
        return compareAt(index, first, second, '/') < 0 && compareAt(index, first, second, -1) < 0;
    }

    /** Whether these ranges follow each other, and hold each path exactly once between them. */
    public static boolean tile(List<PathRange> ranges) {
        String after = null;
        for (PathRange range : ranges.subList(0, Math.max(0, ranges.size() - 1))) {
            if (!Objects.equals(range.after, after)
                    || range.upTo == null
                    || (after != null && !precedes(after, range.upTo))) {
                return false;
            }
            after = range.upTo;
        }
        return !ranges.isEmpty() && ranges.getLast().equals(new PathRange(after, null));
    }

    /** Whether the range holds {@code path} in either order. */
    public boolean mayHold(String path) {
        return holds(path, BYTE_ORDER) || holds(path, FOLDER_ORDER);
    }

    /** Whether the range holds {@code path} in both orders. */
    public boolean surelyHolds(String path) {
        return holds(path, BYTE_ORDER) && holds(path, FOLDER_ORDER);
    }

    /** Whether the range holds {@code path} on a store that lists folder by folder. */
    public boolean holdsInFolderOrder(String path) {
        return holds(path, FOLDER_ORDER);
    }

    /** The same for any path from {@code first} to {@code last}. */
    public boolean overlapsInFolderOrder(String first, String last) {
        return new PathRange(after, null).holdsInFolderOrder(last)
                && new PathRange(null, upTo).holdsInFolderOrder(first);
    }

    /**
     * Cuts this range, the rest of a visit that stopped, into at most {@code parts} ranges that tile it. The bounds
     * guess where the remaining paths lie, so some ranges may be empty and others worth cutting again. A rest that
     * looks small stays whole.
     *
     * @param seen the paths that the visit saw last, in order, ending with {@link #after}
     */
    public List<PathRange> split(String folder, List<String> seen, int parts) {
        List<String> bounds = seen.size() < 2 ? List.of() : new KeySpace(folder, seen).bounds(upTo, parts);
        List<PathRange> ranges = new ArrayList<>();
        String start = after;
        for (String bound : bounds) {
            if ((start == null || precedes(start, bound)) && (upTo == null || precedes(bound, upTo))) {
                ranges.add(new PathRange(start, bound));
                start = bound;
            }
        }
        ranges.add(new PathRange(start, upTo));
        return ranges;
    }

    /** This range with each bound outside {@code folder} left open, or null if it misses the folder. */
    public @Nullable PathRange within(String folder) {
        boolean startsOutside = after != null && !after.startsWith(folder);
        boolean endsOutside = upTo != null && !upTo.startsWith(folder);
        PathRange outside = new PathRange(startsOutside ? after : null, endsOutside ? upTo : null);
        return outside.holds(folder, FOLDER_ORDER)
                ? new PathRange(startsOutside ? null : after, endsOutside ? null : upTo)
                : null;
    }

    private boolean holds(String path, Comparator<String> order) {
        return (after == null || order.compare(after, path) < 0) && (upTo == null || order.compare(path, upTo) <= 0);
    }

    private static int compare(String first, String second, int rankOfSlash) {
        return compareAt(mismatch(first, second), first, second, rankOfSlash);
    }

    /** Where two texts first differ, or where the shorter ends. */
    private static int mismatch(String first, String second) {
        int shared = Math.min(first.length(), second.length());
        int index = 0;
        while (index < shared && first.charAt(index) == second.charAt(index)) {
            index++;
        }
        return index;
    }

    /** Code points order text as its UTF-8 bytes do; Java's own string order does not. */
    private static int compareAt(int mismatch, String first, String second, int rankOfSlash) {
        if (mismatch == first.length() || mismatch == second.length()) {
            return first.length() - second.length();
        }
        int left = first.codePointAt(mismatch);
        int right = second.codePointAt(mismatch);
        return (left == '/' ? rankOfSlash : left) - (right == '/' ? rankOfSlash : right);
    }
}
