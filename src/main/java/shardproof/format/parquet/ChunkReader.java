package shardproof.format.parquet;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;

/**
 * Reads one leaf's entries, chunk after chunk, with one page in memory. An entry is a value, a NULL or an empty list. A
 * page is decompressed only when one of its entries is read. Call {@link #available}, then {@link #read} or {@link #skip}.
 */
final class ChunkReader {
    /** A batch of long values is cut to this, so that it stays in the processor's cache from its checks to its hash. */
    private static final int CACHED_BYTES = 256 << 10;

    /** Fewer rows would not repay the cost of a batch. */
    private static final int LEAST_ROWS = 16;

    private final ReadContext context;
    private final Memory.Buffer pageBuffer;
    private final Memory.Buffer assemblyBuffer;
    private final Dictionary dictionary;
    private final ChunkCheck check;
    private final boolean flat;

    private @Nullable StoredColumn column;
    private @Nullable StoredChunk chunk;
    private boolean expands;
    private long nextPageOffset;
    private long entriesInPages;
    private @Nullable StoredPage dictionaryPage;
    private boolean dictionaryLoaded;

    private @Nullable StoredPage page;
    private int entriesLeft;
    private int entriesSkipped;
    private @Nullable DataPage content;
    private @Nullable PageWindow window;

    /** For a leaf of a nested column. */
    ChunkReader(ReadContext context) {
        this(context, false);
    }

    /** A {@code flat} column gives the rows that have a value, in place of levels. */
    ChunkReader(ReadContext context, boolean flat) {
        this.flat = flat;
        this.context = context;
        pageBuffer = context.memory.new Buffer();
        assemblyBuffer = context.memory.new Buffer();
        dictionary = new Dictionary(context.memory);
        check = new ChunkCheck(context, dictionary, flat);
    }

    /** Goes to the chunk's first page, and tells the reader's memory what it will take. It takes none yet. */
    void open(StoredChunk newChunk, Conversion conversion, boolean totalOrder, List<PandasCast> casts)
            throws FileFault {
        check.open(newChunk, conversion, totalOrder, casts);
        start(newChunk, conversion.stored(), conversion.expands());
    }

    /** The same for values that are only checked. */
    void openUncompared(StoredChunk newChunk, StoredColumn stored, boolean totalOrder) throws FileFault {
        check.openUncompared(newChunk, stored, totalOrder);
        start(newChunk, stored, false);
    }

    private void start(StoredChunk newChunk, StoredColumn stored, boolean expanding) throws FileFault {
        chunk = newChunk;
        column = stored;
        expands = expanding;
        nextPageOffset = newChunk.start;
        entriesInPages = 0;
        dictionaryPage = null;
        dictionaryLoaded = false;
        entriesLeft = 0;
        if (hasEntries()) {
            context.memory.expect(
                    requireNonNull(page).suitsWindow(column, newChunk) ? PageWindow.BYTES : page.contentBytes);
            if (dictionaryPage != null) {
                Dictionary.expect(dictionaryPage, column, context.memory);
            }
        }
    }

    /** Lets go of the chunk's arrays, before the reader's memory stops counting them. */
    void release() {
        chunk = null;
        closePage();
        dictionary.release();
        check.release();
    }

    /** Goes on to the next page if this one is used up, and so makes the last values that were read invalid. */
    boolean hasEntries() throws FileFault {
        while (entriesLeft == 0) {
            if (nextPageOffset == requireNonNull(chunk).end) {
                return false;
            }
            nextPage();
        }
        return true;
    }

    /** How many entries the next call may take, if that is no more than a batch; at least one. */
    int available() throws FileFault {
        if (!hasEntries()) {
            throw countsDisagree();
        }
        int most = entriesLeft;
        if (requireNonNull(page).encoding() == Encoding.DELTA_BYTE_ARRAY) {
            most = Math.min(most, content().mostEntries());
        }
        if (flat && !isIndexed()) {
            most = fittingCache(most);
        }
        return expands ? Math.clamp(ColumnReader.BATCH_BYTES / Math.max(1, valueBytes()), 1, most) : most;
    }

    private int fittingCache(int most) throws FileFault {
        return Math.clamp(CACHED_BYTES / Math.max(1, valueBytes()), Math.min(most, LEAST_ROWS), most);
    }

    /** Whether the current page gives dictionary indexes in place of values. */
    boolean isIndexed() {
        return requireNonNull(page).isIndexed();
    }

    /** The bytes of the current page's longest value if it has a dictionary, and else of its average one. */
    private int valueBytes() throws FileFault {
        StoredPage current = requireNonNull(page);
        return isIndexed() && dictionaryPage != null ? dictionary().longest() : current.contentBytes / current.values;
    }

    Dictionary dictionary() throws FileFault {
        if (!dictionaryLoaded) {
            if (dictionaryPage == null) {
                throw FileFault.damaged("a page needs a dictionary, and its column chunk has none");
            }
            dictionary.load(dictionaryPage, requireNonNull(column), requireNonNull(chunk), context);
            dictionaryLoaded = true;
        }
        return dictionary;
    }

    void skip(int entries) {
        entriesLeft -= entries;
        entriesSkipped += entries;
    }

    /** Skips any number of entries, and reads only the headers of their pages. */
    void pass(long entries) throws FileFault {
        for (long left = entries; left > 0; ) {
            if (!hasEntries()) {
                throw countsDisagree();
            }
            int step = (int) Math.min(left, entriesLeft);
            skip(step);
            left -= step;
        }
        check.discount(entriesLeft > 0 ? entriesSkipped : 0);
    }

    /** Reads the entries' levels, and their values or dictionary indexes. Returns how many of them have a value. */
    int read(int entries, StoredValues out) throws FileFault {
        DataPage open = content();
        while (entriesSkipped > 0) {
            int step = Math.min(window != null ? fittingCache(entriesSkipped) : entriesSkipped, open.mostEntries());
            decode(open, step, out);
            entriesSkipped -= step;
        }
        int count = decode(open, entries, out);
        entriesLeft -= entries;
        if (entriesLeft == 0) {
            open.requireEnd();
            if (context.checksReadBack() && check.isCompared() && open.isIrregular()) {
                context.deferReadBack(
                        requireNonNull(column).name(),
                        "a page breaks the rules of its encoding, so query engines cannot read it");
            }
        }
        return count;
    }

    /** Walks the pages after the last row, so that a footer cannot hide any. */
    void finish() throws FileFault {
        if (hasEntries() || entriesInPages != requireNonNull(chunk).values) {
            throw countsDisagree();
        }
        if (dictionaryPage != null && !dictionaryLoaded) {
            checkUnused(dictionaryPage);
        }
        check.finish();
    }

    /** For a flat column, after the last of these rows. */
    void checkBounds(SharedFile.Rows rows) throws FileFault {
        check.checkBounds(rows);
    }

    /** Query engines also decode a page that no row needs. */
    private void checkUnused(StoredPage unused) throws FileFault {
        if (!context.checksReadBack()) {
            return;
        }
        try {
            var _ = unused.is(PageType.DICTIONARY_PAGE)
                    ? dictionary()
                    : unused.content(context, requireNonNull(chunk).codec(), pageBuffer);
        } catch (FileFault e) {
            if (e.code() == Code.FILE_OVER_LIMIT) {
                throw e;
            }
            context.deferReadBack(
                    requireNonNull(column).name(),
                    "query engines cannot read a page that no row needs: " + e.getMessage());
        }
    }

    private int decode(DataPage open, int entries, StoredValues out) throws FileFault {
        int count = flat ? open.readPresentRows(entries, out.presentRows) : open.readLevels(entries, out);
        if (count > 0 && isIndexed()) {
            open.readIndexes(count, dictionary().size(), out.indexes);
        } else if (count > 0) {
            open.readValues(count, out);
        }
        check.entries(requireNonNull(page), entries, count, out);
        return count;
    }

    private void nextPage() throws FileFault {
        StoredChunk pages = requireNonNull(chunk);
        StoredPage next = StoredPage.read(context.file, nextPageOffset, pages.end);
        check.header(next);
        if (!next.is(PageType.DICTIONARY_PAGE)) {
            entriesInPages += next.values;
            if (entriesInPages > pages.values) {
                throw countsDisagree();
            }
            if (next.is(PageType.DATA_PAGE_V2)
                    && requireNonNull(column).repetition() == 0
                    && next.rows != next.values) {
                throw FileFault.damaged("counts disagree: a page has %d values in %d rows", next.values, next.rows);
            }
            page = next;
            entriesLeft = next.values;
            entriesSkipped = 0;
            closePage();
            check.page(next);
            if (next.values == 0) {
                checkUnused(next);
            }
        } else if (nextPageOffset == pages.start) {
            dictionaryPage = next;
        } else {
            throw FileFault.damaged("a dictionary page is not the first of its column chunk");
        }
        nextPageOffset = next.end();
    }

    private FileFault countsDisagree() {
        long expected = requireNonNull(chunk).values;
        if (entriesInPages == expected) {
            return FileFault.damaged("counts disagree: the levels give another number of rows than the footer");
        }
        return FileFault.damaged(
                "counts disagree: the footer says %d values and the pages hold %s",
                expected, entriesInPages > expected ? "more" : entriesInPages);
    }

    private DataPage content() throws FileFault {
        if (content == null) {
            StoredPage header = requireNonNull(page);
            StoredColumn stored = requireNonNull(column);
            CompressionCodec codec = requireNonNull(chunk).codec();
            window = header.suitsWindow(stored, chunk)
                    ? header.window(context, codec, pageBuffer, assemblyBuffer)
                    : null;
            if (window != null && !window.passLevels(stored)) {
                closePage();
            }
            Cursor bytes = window != null ? window.start() : header.content(context, codec, pageBuffer);
            content = new DataPage(header, bytes, window, stored, assemblyBuffer);
        }
        return content;
    }

    private void closePage() {
        if (window != null) {
            window.close();
        }
        window = null;
        content = null;
    }
}
