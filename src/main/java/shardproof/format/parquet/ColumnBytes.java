package shardproof.format.parquet;

import java.util.Set;
import shardproof.format.FileContent;
import shardproof.format.FileFault;

/** Asks a file for the bytes of some columns without decoding them, so that content which checks its reads checks those. */
public final class ColumnBytes {
    private static final int STEP_BYTES = 4 << 20;

    private ColumnBytes() {}

    /** Fetches the footer, and the chunks of those of the named columns that the file has. */
    public static void fetch(FileContent file, Set<String> names) throws FileFault {
        FileWindow window = new FileWindow();
        window.open(file);
        Footer footer = Footer.read(window, new Schemas());
        for (Field field : footer.schema().columns()) {
            if (names.contains(field.name())) {
                for (Footer.RowGroup group : footer.rowGroups()) {
                    group.chunks().subList(field.firstLeaf(), field.endLeaf()).forEach(chunk -> fetch(file, chunk));
                }
            }
        }
    }

    private static void fetch(FileContent file, StoredChunk chunk) {
        for (long at = chunk.start; at < chunk.end; at += STEP_BYTES) {
            var _ = file.slice(at, Math.min(STEP_BYTES, chunk.end - at));
        }
    }
}
