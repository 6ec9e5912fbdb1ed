package shardproof.format.parquet;

import com.google.common.annotations.VisibleForTesting;
import java.util.HashMap;
import java.util.Map;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.RowReader.RowGroups;

/**
 * Deals out the rows of one file's first read to several threads, in equal runs. A run may begin and end within a large
 * row group. Its thread then passes the earlier pages by their headers, and each page is decoded to its end by some thread.
 */
public final class SharedFile {
    /** A smaller row group goes whole to the run that has its first row. */
    private static final long LEAST_CUT_BYTES = 48 << 20;

    /** So does one whose cuts would together have more than this share of it decoded again. */
    private static final double MOST_REPEATED_SHARE = 0.25;

    private final int parts;
    private final long leastCutBytes;
    private final double mostRepeatedShare;

    /** By row group. One decision serves all threads. */
    private final Map<Integer, Boolean> cut = new HashMap<>();

    private final Map<Leaf, Sightings> sightings = new HashMap<>();

    private record Leaf(int rowGroup, int leaf) {}

    /** What the threads have seen of one chunk. */
    private static final class Sightings {
        long entries;
        int unreachedBounds = -1;
    }

    public SharedFile(int parts) {
        this(parts, LEAST_CUT_BYTES, MOST_REPEATED_SHARE);
    }

    @VisibleForTesting
    public SharedFile(int parts, long leastCutBytes, double mostRepeatedShare) {
        this.parts = parts;
        this.leastCutBytes = leastCutBytes;
        this.mostRepeatedShare = mostRepeatedShare;
    }

    /** One thread's rows, for one read. All parts must go to the same kind of source, since only this reader cuts row groups. */
    public RowGroups part(int number) {
        return new Part(number);
    }

    /**
     * Rows of a row group, counted from its first.
     *
     * @param file null if these are all of its rows
     */
    record Rows(int rowGroup, long from, long to, @Nullable SharedFile file) {
        /** Takes a chunk's entries among these rows, and a bit for each exact bound that none has. True if no row has one. */
        boolean missBounds(StoredChunk chunk, long entries, int unreachedBounds) {
            return file == null
                    ? entries == chunk.values && unreachedBounds != 0
                    : file.missBounds(rowGroup, chunk, entries, unreachedBounds);
        }
    }

    /** Null if the choice has none of the row group's rows. */
    static @Nullable Rows rows(RowGroups chosen, Footer footer, int rowGroup, long firstRow, ReadContext context) {
        if (chosen instanceof Part part) {
            return part.rows(footer, rowGroup, firstRow, context);
        }
        return chosen.includes(rowGroup, footer.rowGroups().size())
                ? new Rows(rowGroup, 0, footer.rowGroups().get(rowGroup).rows(), null)
                : null;
    }

    private final class Part implements RowGroups {
        private final int number;

        Part(int number) {
            this.number = number;
        }

        @Override
        public boolean includes(int rowGroup, int rowGroupsInFile) {
            return RowGroups.part(number, parts).includes(rowGroup, rowGroupsInFile);
        }

        @Nullable
        Rows rows(Footer footer, int rowGroup, long firstRow, ReadContext context) {
            long rows = footer.rowGroups().get(rowGroup).rows();
            long run = footer.rows() / parts + 1;
            int first = (int) (firstRow / run);
            int last = (int) ((firstRow + Math.max(0, rows - 1)) / run);
            if (number < first || number > last) {
                return null;
            }
            if (first == last || !isCut(footer, rowGroup, last - first, context)) {
                return number == first ? new Rows(rowGroup, 0, rows, null) : null;
            }
            long from = number == first ? 0 : number * run - firstRow;
            return new Rows(rowGroup, from, number == last ? rows : (number + 1) * run - firstRow, SharedFile.this);
        }
    }

    private synchronized boolean missBounds(int rowGroup, StoredChunk chunk, long entries, int unreachedBounds) {
        Sightings all = sightings.computeIfAbsent(new Leaf(rowGroup, chunk.leaf), _ -> new Sightings());
        all.entries += entries;
        all.unreachedBounds &= unreachedBounds;
        return all.entries == chunk.values && all.unreachedBounds != 0;
    }

    private synchronized boolean isCut(Footer footer, int rowGroup, int cuts, ReadContext context) {
        return cut.computeIfAbsent(
                rowGroup, _ -> repaysCutting(footer, footer.rowGroups().get(rowGroup), cuts, context));
    }

    private boolean repaysCutting(Footer footer, Footer.RowGroup group, int cuts, ReadContext context) {
        long bytes = group.chunks().stream()
                .mapToLong(chunk -> chunk.end - chunk.start)
                .sum();
        // Only one pass over all rows can hold an archive's rows to the order that it declares.
        if (bytes < leastCutBytes
                || (context.isArchive() && group.chunks().stream().anyMatch(chunk -> chunk.sortingColumns != null))) {
            return false;
        }
        long repeatedBytes = 0;
        try {
            for (StoredChunk chunk : group.chunks()) {
                // Only its levels say where a row of lists begins.
                boolean inList = footer.writer().leaves().get(chunk.leaf).repetition() > 0;
                repeatedBytes += (inList ? chunk.end : endOfFirstValues(chunk, context.file)) - chunk.start;
            }
        } catch (FileFault e) {
            // The one thread that reads the row group names the fault, if it needs that column.
            return false;
        }
        return (double) repeatedBytes * cuts <= bytes * mostRepeatedShare;
    }

    /** Each thread needs the dictionary, and shares one page with its neighbour. */
    private static long endOfFirstValues(StoredChunk chunk, FileWindow file) throws FileFault {
        StoredPage first = StoredPage.read(file, chunk.start, chunk.end);
        return first.is(PageType.DICTIONARY_PAGE)
                ? StoredPage.read(file, first.end(), chunk.end).end()
                : first.end();
    }
}
