package shardproof.generate;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * How the damaged files differ from the undamaged ones. No file is added or removed, so copying the undamaged files
 * over a damaged set repairs it.
 */
final class Edits {
    private final boolean everyArchiveRow;
    private final SetMultimap<String, RowId> removed = HashMultimap.create();
    private final ListMultimap<String, Row> appended = ArrayListMultimap.create();
    private final Map<RowId, Row> rewrittenInArchive = new HashMap<>();

    Edits(boolean everyArchiveRow) {
        this.everyArchiveRow = everyArchiveRow;
    }

    void remove(String path, RowId id) {
        removed.put(path, id);
    }

    void append(String path, Row row) {
        appended.put(path, row);
    }

    void rewriteInArchive(RowId id, Row row) {
        rewrittenInArchive.put(id, row);
    }

    List<Row> appendedTo(String path) {
        return appended.get(path);
    }

    /** Gives the rows of one file, in order, with its damage. Threads may share this once the edits are complete. */
    void forEachRow(Rows rows, Folder folder, long file, Consumer<Row> action) {
        String path = folder.path(file);
        Set<RowId> absent = Set.copyOf(removed.get(path));
        for (long slot = folder.firstSlot(file); slot < folder.firstSlot(file + 1); slot++) {
            RowId id = folder.rowAt(slot);
            if (absent.isEmpty() || !absent.contains(id)) {
                Row row = rows.row(id);
                action.accept(folder instanceof WorkspaceFolder ? asArchived(id, row) : row);
            }
        }
        appendedTo(path).forEach(action);
    }

    private Row asArchived(RowId id, Row row) {
        return everyArchiveRow ? row.oneMicrosecondLater() : rewrittenInArchive.getOrDefault(id, row);
    }
}
