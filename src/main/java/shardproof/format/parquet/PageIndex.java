package shardproof.format.parquet;

import static shardproof.format.parquet.Thrift.STOP;

import org.apache.parquet.format.BoundaryOrder;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;

/**
 * A chunk's page index, read page by page. Its column index has each page's statistics, and its offset index each page's
 * place and first row. Every method throws if the index contradicts itself or the pages. The numbers in the switches are
 * the field ids of parquet.thrift.
 */
final class PageIndex {
    private static final String WHAT = "its page index";

    private final StoredColumn column;
    private final boolean totalOrder;

    private final Thrift locations;
    private int pagesLeft;

    private @Nullable Cursor nullPages;
    private @Nullable Thrift minimums;
    private @Nullable Thrift maximums;
    private @Nullable Thrift nullCounts;
    private @Nullable Thrift nanCounts;
    private int order;
    private @Nullable Bounds previous;

    /** Readers cannot use a column index without an offset index. */
    PageIndex(
            StoredChunk chunk,
            StoredColumn column,
            boolean totalOrder,
            FileWindow file,
            Memory.Buffer offsets,
            Memory.Buffer statistics)
            throws FileFault {
        this.column = column;
        this.totalOrder = totalOrder;
        locations = new Thrift(read(file, chunk.offsetIndexStart, chunk.offsetIndexBytes, offsets));
        locations.cursor.require(locations.first() == 1);
        pagesLeft = locations.list(Thrift.STRUCT);
        if (chunk.columnIndexStart != 0) {
            readColumnIndex(new Thrift(read(file, chunk.columnIndexStart, chunk.columnIndexBytes, statistics)));
        }
    }

    /** Holds the next entry to its page, and returns what it claims of the page's values, if anything. */
    @Nullable
    Claims next(StoredPage page, long firstRow) throws FileFault {
        Thrift start = locations.copy();
        long offset = -1;
        long bytes = -1;
        long row = -1;
        for (int id = pagesLeft > 0 ? locations.first() : STOP; id != STOP; id = locations.next(id)) {
            switch (id) {
                case 1 -> offset = locations.i64();
                case 2 -> bytes = locations.i32();
                case 3 -> row = locations.i64();
                default -> locations.skip();
            }
        }
        if (page.values == 0 && offset != page.offset) {
            // An empty page need not be listed.
            locations.cursor.position = start.cursor.position;
            return null;
        }
        if (offset != page.offset || bytes != page.end() - page.offset || row != firstRow) {
            throw misplaces();
        }
        pagesLeft--;
        return nextClaims(page.values);
    }

    void requireEnd() throws FileFault {
        if (pagesLeft > 0) {
            throw misplaces();
        }
    }

    static FileFault misplaces() {
        return FileFault.damaged("its page index puts pages or rows where they are not");
    }

    private @Nullable Claims nextClaims(int entries) throws FileFault {
        if (nullPages == null || minimums == null || maximums == null) {
            return null;
        }
        boolean onlyNulls = nullPages.unsignedByte() == 1;
        Cursor min = minimums.binary();
        Cursor max = maximums.binary();
        long nulls = nullCounts == null ? -1 : nullCounts.i64();
        long nans = nanCounts == null ? -1 : nanCounts.i64();
        if (onlyNulls && column.repetition() > 0 && nulls > 0 && nulls < entries) {
            // parquet-rs marks a page of lists so if it has as many NULLs as rows. No engine skips lists by the mark.
            return null;
        }
        if (onlyNulls) {
            // With statistics off, parquet-java has marked every page so, with a count of -1. It ignores such an index.
            return nullCounts != null && nulls < 0 ? null : new Claims(column, null, entries, entries, -1);
        }
        Bounds bounds = Bounds.of(column, totalOrder, min, max);
        if (bounds != null && previous != null && order != 0 && nans != entries - Math.max(nulls, 0)) {
            // Readers search ordered bounds by halves.
            if (order * Integer.signum(previous.compare(bounds, true)) > 0
                    || order * Integer.signum(previous.compare(bounds, false)) > 0) {
                throw FileFault.damaged("its page index says that its pages are in order, and they are not");
            }
        }
        previous = bounds != null && nans != entries - Math.max(nulls, 0) ? bounds : previous;
        return new Claims(column, bounds, entries, nulls, nans);
    }

    private void readColumnIndex(Thrift in) throws FileFault {
        for (int id = in.first(); id != STOP; id = in.next(id)) {
            switch (id) {
                case 1 -> nullPages = in.bools();
                case 2 -> minimums = list(in, Thrift.BINARY);
                case 3 -> maximums = list(in, Thrift.BINARY);
                case 4 -> {
                    int number = in.i32();
                    order = number == BoundaryOrder.ASCENDING.getValue() ? 1 : 0;
                    order = number == BoundaryOrder.DESCENDING.getValue() ? -1 : order;
                }
                case 5 -> nullCounts = list(in, Thrift.I64);
                case 8 -> nanCounts = list(in, Thrift.I64);
                default -> in.skip();
            }
        }
        in.cursor.require(
                nullPages != null && nullPages.remaining() == pagesLeft && minimums != null && maximums != null);
    }

    private Thrift list(Thrift in, int elementType) throws FileFault {
        Thrift elements = in.later();
        in.cursor.require(elements.list(elementType) == pagesLeft);
        return elements;
    }

    private static Cursor read(FileWindow file, long start, int length, Memory.Buffer buffer) throws FileFault {
        if (start < 0 || length < 0 || length > Math.min(file.size() - start, Limits.PAGE_BYTES)) {
            throw FileFault.damaged("its page index lies outside the file");
        }
        return file.read(start, length, WHAT, buffer);
    }
}
