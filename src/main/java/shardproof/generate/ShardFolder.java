package shardproof.generate;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A shard's export. It takes 12 bytes of memory for each workspace in the shard, and none for a row. */
final class ShardFolder extends Folder {
    private final Rows rows;
    private final int shard;
    private final int[] workspaces;
    private final long[] firstPositions;
    private final @Nullable Shuffle shuffle;
    private final String extension;

    ShardFolder(Rows rows, FileLayout layout, int shard) {
        int[] members = workspaces(rows, shard).toArray();
        long[] positions = new long[members.length + 1];
        for (int member = 0; member < members.length; member++) {
            positions[member + 1] = positions[member] + rows.count(members[member], shard);
        }
        super(positions[members.length], rows.table(), layout);
        this.rows = rows;
        this.shard = shard;
        this.workspaces = members;
        this.firstPositions = positions;
        this.shuffle = layout.shuffledSource() || layout.timeOrder()
                ? new Shuffle(rowCount(), Mix.of(Mix.of(rows.table().seed(), 2), shard))
                : null;
        this.extension = layout.sourceCodec() == FileLayout.Codec.GZIP ? ".gz.parquet" : ".parquet";
    }

    /** The same as {@link #rowCount()}, without building the folder. */
    static long rowCount(Rows rows, int shard) {
        return workspaces(rows, shard)
                .mapToLong(workspace -> rows.count(workspace, shard))
                .sum();
    }

    private static IntStream workspaces(Rows rows, int shard) {
        GeneratedTable table = rows.table();
        int step = table.shardBy() == GeneratedTable.ShardBy.WORKSPACE ? table.shards() : 1;
        return IntStream.iterate(
                        shard % step, workspace -> workspace <= table.workspaces(), workspace -> workspace + step)
                .filter(workspace -> workspace > 0 && rows.count(workspace, shard) > 0);
    }

    @Override
    RowId rowAt(long slot) {
        long position = shuffle == null ? slot : shuffle.apply(slot);
        int found = Arrays.binarySearch(firstPositions, position);
        int member = found >= 0 ? found : -found - 2;
        return rows.find(workspaces[member], shard, position - firstPositions[member]);
    }

    @Override
    long slotOf(RowId id) {
        long position =
                firstPositions[Arrays.binarySearch(workspaces, id.workspace())] + rows.positionInWorkspaceAndShard(id);
        return shuffle == null ? position : shuffle.invert(position);
    }

    @Override
    String path(long file) {
        return String.format(Locale.ROOT, "source/shard=%03d/", shard) + partName(file) + extension;
    }
}
