package shardproof.generate;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.parquet.io.api.Binary;

/**
 * The undamaged table. Each row is a pure function of the {@link GeneratedTable}, the source's order and its {@link RowId}.
 *
 * <p>The shard of a row is chosen first, and its document's UUID is then made to fit the rule. So a shard's rows can be
 * counted and reached by position without a pass over the table.
 */
final class Rows {
    /** A document's revisions; the last document of a workspace may have fewer. */
    static final int REVISIONS = 16;

    static final int YEAR_HOURS = 365 * 24;

    private static final long START_MICROS = 1_577_836_800_000_000L;
    private static final long HOUR_MICROS = 3_600_000_000L;
    private static final long SPAN_MICROS = 7 * YEAR_HOURS * HOUR_MICROS;
    private static final List<Binary> OPS = Stream.of(
                    "insert", "update", "update", "update", "format", "move", "delete", "comment")
            .map(Binary::fromString)
            .toList();
    private static final ThreadLocal<byte[]> SCRATCH = ThreadLocal.withInitial(Prose::scratch);

    private final GeneratedTable table;
    private final long[] sizes;
    private final long twoTo64ModShards;
    private final FileLayout layout;
    private final Map<Integer, ShardFolder> sources = new ConcurrentHashMap<>();

    Rows(GeneratedTable table, FileLayout layout) {
        this.table = table;
        this.layout = layout;
        this.sizes = zipfSizes(table);
        this.twoTo64ModShards = (Long.remainderUnsigned(-1L, table.shards()) + 1) % table.shards();
    }

    GeneratedTable table() {
        return table;
    }

    long count(int workspace) {
        return sizes[workspace - 1];
    }

    int shard(RowId id) {
        return table.shardBy() == GeneratedTable.ShardBy.WORKSPACE
                ? id.workspace() % table.shards()
                : (int) ((id.workspace() + id.index() / REVISIONS) % table.shards());
    }

    /** How many of a workspace's rows belong to a shard. */
    long count(int workspace, int shard) {
        long rows = count(workspace);
        if (table.shardBy() == GeneratedTable.ShardBy.WORKSPACE) {
            return workspace % table.shards() == shard ? rows : 0;
        }
        long turnRows = (long) REVISIONS * table.shards();
        long firstIndex = (long) REVISIONS * Math.floorMod(shard - workspace, table.shards());
        return rows / turnRows * REVISIONS + Math.clamp(rows % turnRows - firstIndex, 0, REVISIONS);
    }

    /** The row at {@code position} among those that {@link #count(int, int)} counts. */
    RowId find(int workspace, int shard, long position) {
        if (table.shardBy() == GeneratedTable.ShardBy.WORKSPACE) {
            return new RowId(workspace, position);
        }
        long document = position / REVISIONS * table.shards() + Math.floorMod(shard - workspace, table.shards());
        return new RowId(workspace, document * REVISIONS + position % REVISIONS);
    }

    /** The inverse of {@link #find(int, int, long)}. */
    long positionInWorkspaceAndShard(RowId id) {
        return table.shardBy() == GeneratedTable.ShardBy.WORKSPACE
                ? id.index()
                : id.index() / REVISIONS / table.shards() * REVISIONS + id.index() % REVISIONS;
    }

    /** The row with this key, if the table has one. */
    Optional<RowId> find(int workspace, UUID document, int revision) {
        if (workspace < 1 || workspace > table.workspaces() || revision < 1 || revision > REVISIONS) {
            return Optional.empty();
        }
        long number = (document.getMostSignificantBits() >>> 16) / documentSpacing(workspace);
        return Optional.of(new RowId(workspace, number * REVISIONS + revision - 1))
                .filter(id ->
                        id.index() < count(workspace) && row(id).document().equals(document));
    }

    Row row(RowId id) {
        long workspaceBits = Mix.of(Mix.of(table.seed(), 0), id.workspace());
        long documentBits = Mix.of(workspaceBits, id.index() / REVISIONS);
        int revision = 1 + (int) (id.index() % REVISIONS);
        long bits = Mix.of(documentBits, revision);
        long createdMicros = START_MICROS
                + (layout.timeOrder()
                        ? microsIntoTheYear(id)
                        : Mix.below(Mix.of(documentBits, -2), SPAN_MICROS)
                                + revision * HOUR_MICROS
                                + Mix.below(bits, HOUR_MICROS));
        boolean titled = (bits & 3) != 0;
        long payloadBits = Mix.of(bits, 0);
        return new Row(
                id.workspace(),
                document(id, documentBits),
                revision,
                Mix.below(workspaceBits, 100_000_000) + (int) (documentBits & 63) + (int) (bits >>> 2 & 3),
                createdMicros,
                OPS.get((int) (bits >>> 4 & 7)),
                titled ? Prose.words(Mix.of(documentBits, -3), table.narrow() ? 1 : 4) : null,
                table.narrow() ? Prose.words(payloadBits, 1) : Prose.payload(payloadBits, SCRATCH.get()));
    }

    /** In the order of time, each shard's rows are spread evenly over a year. */
    private long microsIntoTheYear(RowId id) {
        ShardFolder source = sources.computeIfAbsent(shard(id), shard -> new ShardFolder(this, layout, shard));
        return source.slotOf(id) * (YEAR_HOURS * HOUR_MICROS / source.rowCount());
    }

    /** A version 4 UUID whose first 48 bits rise with the document's number, so that index order is key order. */
    private UUID document(RowId id, long documentBits) {
        long spacing = documentSpacing(id.workspace());
        long first48 = id.index() / REVISIONS * spacing + Mix.below(documentBits, spacing);
        long high = first48 << 16 | 0x4000 | (documentBits & 0xfff);
        // Bit 32 is clear, so that the addition below cannot carry into the variant.
        long low = (Mix.of(documentBits, -4) >>> 2 | Long.MIN_VALUE) & ~(1L << 32);
        if (table.shardBy() == GeneratedTable.ShardBy.DOCUMENT) {
            int shards = table.shards();
            long residue =
                    Long.remainderUnsigned(high, shards) * twoTo64ModShards + Long.remainderUnsigned(low, shards);
            low += Math.floorMod(shard(id) - residue, shards);
        }
        return new UUID(high, low);
    }

    private long documentSpacing(int workspace) {
        return (1L << 48) / Math.ceilDiv(count(workspace), REVISIONS);
    }

    /** One row each; then the whale's share; then the rest in proportion to 1/2, 1/3 and so on, in a random order. */
    private static long[] zipfSizes(GeneratedTable table) {
        long[] sizes = new long[table.workspaces()];
        Arrays.fill(sizes, 1);
        long spare = table.rows() - sizes.length;
        long shared = (long) (spare * (1 - table.whaleShare()));
        double totalWeight = 0;
        for (int rank = 1; rank < sizes.length; rank++) {
            totalWeight += 1.0 / (rank + 1);
        }
        Shuffle order = new Shuffle(sizes.length, Mix.of(table.seed(), 1));
        double weight = 0;
        long dealt = 0;
        for (int rank = 1; rank < sizes.length; rank++) {
            weight += 1.0 / (rank + 1);
            long due = (long) (shared * (weight / totalWeight));
            sizes[(int) order.apply(rank)] += due - dealt;
            dealt = due;
        }
        sizes[(int) order.apply(0)] += spare - dealt;
        return sizes;
    }
}
