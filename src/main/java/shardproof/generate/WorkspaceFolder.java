package shardproof.generate;

import org.jspecify.annotations.Nullable;

/** A workspace's directory. Its order is never the source's: keys fall, or are shuffled. */
final class WorkspaceFolder extends Folder {
    private final int workspace;
    private final @Nullable Shuffle shuffle;

    WorkspaceFolder(Rows rows, FileLayout layout, int workspace) {
        super(rows.count(workspace), rows.table(), layout);
        this.workspace = workspace;
        this.shuffle = layout.shuffledArchive()
                ? new Shuffle(rowCount(), Mix.of(Mix.of(rows.table().seed(), 3), workspace))
                : null;
    }

    int workspace() {
        return workspace;
    }

    @Override
    RowId rowAt(long slot) {
        return new RowId(workspace, shuffle == null ? rowCount() - 1 - slot : shuffle.apply(slot));
    }

    @Override
    long slotOf(RowId id) {
        return shuffle == null ? rowCount() - 1 - id.index() : shuffle.invert(id.index());
    }

    @Override
    String path(long file) {
        return "archive/workspace=" + workspace + "/" + partName(file) + ".parquet";
    }
}
