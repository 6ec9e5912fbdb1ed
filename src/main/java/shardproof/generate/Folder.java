package shardproof.generate;

import java.util.Locale;

/** A shard's or a workspace's folder in the undamaged set: its rows in slots, and the slots cut evenly into files. */
abstract sealed class Folder permits ShardFolder, WorkspaceFolder {
    private static final int WIDE_FILE_ROWS = 32_000;
    private static final int NARROW_FILE_ROWS = 160_000;

    private final long rowCount;
    private final long fileRows;

    Folder(long rowCount, GeneratedTable table, FileLayout layout) {
        Integer chosen = layout.fileRows();
        int mostRows = chosen != null ? chosen : table.narrow() ? NARROW_FILE_ROWS : WIDE_FILE_ROWS;
        this.rowCount = rowCount;
        this.fileRows = rowCount == 0 ? 1 : Math.ceilDiv(rowCount, Math.ceilDiv(rowCount, mostRows));
    }

    abstract RowId rowAt(long slot);

    abstract long slotOf(RowId id);

    /** Relative to the output folder. */
    abstract String path(long file);

    final long rowCount() {
        return rowCount;
    }

    /** At least one: a shard without rows still needs a file, or it would be refused. */
    final long fileCount() {
        return Math.max(1, Math.ceilDiv(rowCount, fileRows));
    }

    final long firstSlot(long file) {
        return Math.min(rowCount, file * fileRows);
    }

    final String pathOf(RowId id) {
        return path(slotOf(id) / fileRows);
    }

    static String partName(long file) {
        return String.format(Locale.ROOT, "part-%05d", file);
    }
}
