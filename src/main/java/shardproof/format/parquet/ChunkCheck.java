package shardproof.format.parquet;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.parquet.StoredColumn.Meaning;

/**
 * Holds a chunk's values, as they are decoded, to all by which a query engine would skip, refuse or change them. It notes
 * read-back faults, and no statistic decides what is read.
 */
final class ChunkCheck {
    private static final String MISSES = ", so query engines miss rows";

    /** A page tries its bounds on the whole dictionary if it has this many rows for each entry. */
    private static final int LEAST_ROWS_PER_ENTRY = 4;

    private enum Check {
        PRECISION("a decimal has more digits than its precision, so query engines fail on it or change it"),
        UTF8("it is annotated as text and holds invalid UTF-8, which query engines refuse or change"),
        JSON("it is annotated as JSON and holds a value that is none, which DuckDB refuses"),
        PANDAS("in the footer, pandas' schema gives it a type that a value does not fit, so pandas fails or rounds it"),
        STATISTICS("its statistics give a minimum or maximum that leaves out a value" + MISSES),
        BLOOM_FILTER("its Bloom filter lacks a value" + MISSES),
        PAGE_INDEX("its page index gives a minimum or maximum that leaves out a value" + MISSES),
        /** Each {@link ValueTrap} has a cause of its own. */
        TRAPS("");

        final String cause;

        Check(String cause) {
            this.cause = cause;
        }
    }

    private static final List<Check> ALL = List.of(Check.values());
    private static final List<Check> OF_CHUNK = List.of(
            Check.PRECISION, Check.UTF8, Check.JSON, Check.PANDAS, Check.STATISTICS, Check.BLOOM_FILTER, Check.TRAPS);
    private static final List<Check> OF_PAGE = List.of(Check.PAGE_INDEX);

    private final ReadContext context;
    private final Dictionary dictionary;
    private final boolean flat;
    private final Memory.Buffer bloomBuffer;
    private final Memory.Buffer offsetIndexBuffer;
    private final Memory.Buffer columnIndexBuffer;

    /** Null if the chunk is not checked. */
    private @Nullable StoredChunk chunk;

    private @Nullable StoredColumn column;
    private boolean totalOrder;
    private boolean compared;
    private boolean text;
    private @Nullable Bounds precision;
    private List<PandasCast> casts = List.of();

    // These are read at the chunk's first value, when the reader has been admitted to its memory.
    private boolean loaded;
    private @Nullable Claims statistics;
    private @Nullable BloomFilter bloomFilter;
    private @Nullable PageIndex pageIndex;
    private @Nullable SortOrder sortOrder;

    /** The exact bounds that no value has reached yet. */
    private final List<HeldValue> unreached = new ArrayList<>();

    private long entriesSeen;

    /** The first page, until the indexes are loaded. */
    private @Nullable StoredPage firstPage;

    private @Nullable Claims pageClaims;
    private boolean pageWithinChunk;
    private boolean atPageStart;
    private long rows;

    // What the rows of a dictionary page need, because some entry fails it. Null until the entries have been tried.
    private @Nullable List<Check> chunkChecks;
    private @Nullable List<Check> pageChecks;

    ChunkCheck(ReadContext context, Dictionary dictionary, boolean flat) {
        this.flat = flat;
        this.context = context;
        this.dictionary = dictionary;
        bloomBuffer = context.memory.new Buffer();
        offsetIndexBuffer = context.memory.new Buffer();
        columnIndexBuffer = context.memory.new Buffer();
    }

    void open(StoredChunk newChunk, Conversion conversion, boolean inTotalOrder, List<PandasCast> pandasCasts) {
        openUncompared(newChunk, conversion.stored(), inTotalOrder);
        compared = true;
        casts = pandasCasts;
        text = conversion.stored().isText() && conversion.passesBytesOn();
    }

    /** Leaves out the checks of what only spoils the column's own values. */
    void openUncompared(StoredChunk newChunk, StoredColumn stored, boolean inTotalOrder) {
        chunk = context.checksReadBack() && newChunk.values > 0 ? newChunk : null;
        if (chunk != null && !stored.equals(column)) {
            column = stored;
            precision = Bounds.ofPrecision(stored);
        }
        totalOrder = inTotalOrder;
        compared = text = false;
        casts = List.of();
        rows = 0;
        entriesSeen = 0;
        context.memory.expect(chunk == null ? 0 : Math.clamp(newChunk.bloomFilterBytes, 0, Limits.PAGE_BYTES));
    }

    boolean isCompared() {
        return compared;
    }

    void release() {
        chunk = null;
        loaded = false;
        firstPage = null;
        statistics = null;
        bloomFilter = null;
        pageIndex = null;
        sortOrder = null;
        unreached.clear();
        pageClaims = null;
        pageChecks = chunkChecks = null;
    }

    /** Takes each page, a dictionary too. */
    void header(StoredPage page) throws FileFault {
        if (chunk != null && context.checksReadBack() && !page.isRegular(context.file)) {
            note(FileFault.damaged("a page's header breaks the format's rules, so query engines cannot read it"));
        }
    }

    /** Takes each data page, whether or not it will be decoded. */
    void page(StoredPage page) throws FileFault {
        if (chunk != null && context.checksReadBack()) {
            if (context.engines != null) {
                defer(context.engines.pageFault(requireNonNull(column).name(), chunk.codec(), page.encoding()));
            }
            try {
                if (!loaded && firstPage == null) {
                    firstPage = page;
                } else {
                    load();
                    checkPage(page);
                }
            } catch (FileFault e) {
                note(e);
            }
        }
    }

    /** Takes entries of the last page, of which {@code count} have a value or a dictionary index. */
    void entries(StoredPage page, int entries, int count, StoredValues decoded) throws FileFault {
        if (chunk != null && context.checksReadBack()) {
            try {
                load();
                checkLevels(entries, count, decoded);
                if (!flat && count < entries && context.engines != null) {
                    defer(context.engines.levelFault(chunk.leaf, decoded.definitions, entries));
                }
                if (page.nulls == 0 && count < entries && flat) {
                    throw FileFault.damaged("a page's header wrongly counts no NULLs, so Polars shifts its values");
                }
                if (count > 0 && page.isIndexed()) {
                    checkIndexes(page, decoded.indexes, count);
                } else if (count > 0) {
                    check(ALL, decoded, count);
                }
                checkSequence(page, entries, count, decoded);
            } catch (FileFault e) {
                note(e);
            }
        }
    }

    void finish() throws FileFault {
        if (chunk != null && context.checksReadBack()) {
            try {
                if (pageIndex != null) {
                    pageIndex.requireEnd();
                }
            } catch (FileFault e) {
                note(e);
            }
        }
    }

    /** Another thread counts these entries, which precede this one's first in its page. */
    void discount(int entries) {
        entriesSeen -= entries;
    }

    void checkBounds(SharedFile.Rows read) throws FileFault {
        if (chunk != null && context.checksReadBack() && statistics != null) {
            int bits = 0;
            for (HeldValue bound : unreached) {
                bits |= 1 << statistics.exactBounds.indexOf(bound);
            }
            if (read.missBounds(chunk, entriesSeen, bits)) {
                note(
                        FileFault.damaged(
                                "its statistics give an exact minimum or maximum that no row holds, and DuckDB answers with it"));
            }
        }
    }

    /** Damage to what only engines read is a read-back fault. A lack of memory is not. */
    private void note(FileFault fault) throws FileFault {
        if (fault.code() != Code.FILE_DAMAGED) {
            throw fault;
        }
        context.deferReadBack(requireNonNull(column).name(), String.valueOf(fault.getMessage()));
    }

    private void load() throws FileFault {
        if (loaded) {
            return;
        }
        loaded = true;
        StoredChunk pages = requireNonNull(chunk);
        StoredColumn stored = requireNonNull(column);
        if (pages.dictionaryStart != 0 && pages.dictionaryStart != pages.start) {
            throw FileFault.damaged("the footer puts its dictionary where it is not, and query engines start there");
        }
        if (pages.sortingColumns != null && flat) {
            sortOrder = SortOrder.read(pages.sortingColumns.copy(), pages.leaf, stored);
        }
        if (pages.statistics != null) {
            try {
                statistics = Claims.read(pages.statistics, stored, totalOrder, pages.values);
                unreached.addAll(flat && compared ? statistics.exactBounds : List.of());
            } catch (FileFault e) {
                throw FileFault.damaged("its statistics are damaged");
            }
        }
        if (pages.bloomFilterStart != 0) {
            bloomFilter = BloomFilter.read(context.file, pages.bloomFilterStart, stored, bloomBuffer);
        }
        if (pages.offsetIndexStart != 0) {
            pageIndex = new PageIndex(pages, stored, totalOrder, context.file, offsetIndexBuffer, columnIndexBuffer);
        }
        checkPage(requireNonNull(firstPage));
    }

    private void checkPage(StoredPage page) throws FileFault {
        StoredChunk pages = requireNonNull(chunk);
        if (!page.isIndexed() && page.values > 0 && page.offset > pages.start && pages.claimsOnlyDictionary()) {
            throw FileFault.damaged(
                    "the footer says that all its values are in its dictionary, and they are not" + MISSES);
        }
        pageClaims = pageIndex == null ? null : pageIndex.next(page, rows);
        pageWithinChunk = pageClaims != null && statistics != null && pageClaims.implies(statistics);
        atPageStart = true;
        rows += requireNonNull(column).repetition() == 0 ? page.values : 0;
        pageChecks = null;
    }

    private void checkLevels(int entries, int count, StoredValues decoded) throws FileFault {
        if (statistics != null && !statistics.countsNulls(entries, count)) {
            throw FileFault.damaged("its statistics wrongly count none or all of its rows as NULL" + MISSES);
        }
        if (pageClaims != null && !pageClaims.countsNulls(entries, count)) {
            throw FileFault.damaged("its page index wrongly counts none or all of a page's rows as NULL" + MISSES);
        }
        if (pageIndex != null && requireNonNull(column).repetition() > 0) {
            if (atPageStart && decoded.repetitions.get(0) != 0) {
                throw PageIndex.misplaces();
            }
            rows += entries - decoded.repetitions.countReaching(0, entries, 1);
        }
        atPageStart = false;
    }

    /** The claims that no single value can break. */
    private void checkSequence(StoredPage page, int entries, int count, StoredValues decoded) throws FileFault {
        entriesSeen += entries;
        if (sortOrder == null && unreached.isEmpty()) {
            return;
        }
        StoredValues values = page.isIndexed() ? context.entries : decoded;
        if (count > 0 && page.isIndexed()) {
            if (sortOrder == null) {
                unreached.removeIf(bound -> bound.isAmong(decoded.indexes, count, dictionary, values));
                return;
            }
            dictionary.gather(decoded.indexes, count, values);
        }
        unreached.removeIf(bound -> bound.isAmong(values, count));
        if (sortOrder != null
                && !(sortOrder.placesNulls(entries, count, decoded.presentRows)
                        && sortOrder.continuesWith(values, count))) {
            throw FileFault.damaged("the footer says that the rows are sorted by it, and they are not" + MISSES);
        }
    }

    /** An entry that no row uses may fail, so a check that the dictionary fails is repeated on the rows. */
    private void checkIndexes(StoredPage page, int[] indexes, int count) throws FileFault {
        if (chunkChecks == null) {
            chunkChecks = failedByDictionary(OF_CHUNK, unreached);
        }
        if (pageChecks == null) {
            Claims claims = pageClaims;
            if (claims == null
                    || (statistics != null && !chunkChecks.contains(Check.STATISTICS) && statistics.implies(claims))) {
                pageChecks = List.of();
            } else {
                pageChecks = dictionary.size() <= page.values / LEAST_ROWS_PER_ENTRY
                        ? failedByDictionary(OF_PAGE, List.of())
                        : OF_PAGE;
            }
        }
        if (!chunkChecks.isEmpty() || !pageChecks.isEmpty()) {
            dictionary.gather(indexes, count, context.entries);
            check(chunkChecks, context.entries, count);
            check(pageChecks, context.entries, count);
        }
    }

    /** The same pass finds the entries that hold some values. */
    private List<Check> failedByDictionary(List<Check> checks, List<HeldValue> sought) {
        List<Check> failed = new ArrayList<>(0);
        for (int first = 0, count; first < dictionary.size(); first += count) {
            count = dictionary.read(first, context.entries);
            for (HeldValue value : sought) {
                value.search(context.entries, first, count);
            }
            for (Check check : checks) {
                if (!failed.contains(check) && !passes(check, context.entries, count)) {
                    failed.add(check);
                }
            }
        }
        return failed;
    }

    /** Takes values of the current page. */
    private void check(List<Check> checks, StoredValues values, int count) throws FileFault {
        for (Check check : checks) {
            if (check == Check.TRAPS) {
                defer(trapFault(values, count));
            } else if (!(check == Check.STATISTICS && pageWithinChunk) && !passes(check, values, count)) {
                throw new FileFault(Code.FILE_DAMAGED, check.cause);
            }
        }
    }

    private boolean passes(Check check, StoredValues values, int count) {
        return switch (check) {
            case PRECISION -> !compared || precision == null || precision.contains(values, count);
            case UTF8 -> !text || Utf8.isValid(values, count);
            case JSON -> !text || requireNonNull(column).meaning() != Meaning.JSON || JsonSyntax.isValid(values, count);
            case PANDAS -> casts.isEmpty() || casts.stream().allMatch(cast -> cast.keeps(values, count));
            case STATISTICS -> statistics == null || statistics.holdFor(values, count);
            case BLOOM_FILTER -> bloomFilter == null || bloomFilter.containsAll(values, count);
            case PAGE_INDEX -> pageClaims == null || pageClaims.holdFor(values, count);
            case TRAPS ->
                context.engines == null
                        || !context.engines.catchesAny(
                                requireNonNull(chunk).leaf, statistics, values, count, context.warnings);
        };
    }

    private @Nullable FileFault trapFault(StoredValues values, int count) {
        return context.engines == null
                ? null
                : context.engines.valueFault(requireNonNull(chunk).leaf, statistics, values, count, context.warnings);
    }

    private void defer(@Nullable FileFault fault) {
        if (fault != null) {
            context.defer(fault);
        }
    }
}
