package shardproof.input.iceberg;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManageSnapshots;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.types.Types;
import shardproof.input.table.EditableTable;

/** Version 2, which deletes rows with files of positions. */
public final class EditableIceberg implements EditableTable {
    private final IcebergFolder iceberg;
    private final SequencedMap<DataFile, List<Long>> files = new LinkedHashMap<>();
    private final SequencedMap<Long, DeleteFile> deletes = new LinkedHashMap<>();
    private SequencedMap<?, ?> lastChanged = files;

    public EditableIceberg(Path folder) {
        iceberg = new IcebergFolder(folder, 2);
    }

    @Override
    public Path append(List<Long> ids) throws IOException {
        DataFile file = iceberg.append(write(ids));
        files.put(file, ids);
        lastChanged = files;
        return Path.of(file.location());
    }

    @Override
    public void delete(long id) throws IOException {
        DataFile file = files.sequencedKeySet().reversed().stream()
                .filter(each -> files.get(each).contains(id))
                .findFirst()
                .orElseThrow();
        deletes.put(id, iceberg.delete(iceberg.positions(file, List.of((long)
                files.get(file).indexOf(id)))));
        lastChanged = deletes;
    }

    @Override
    public void compact() throws IOException {
        List<Long> live = files.values().stream()
                .flatMap(List::stream)
                .filter(id -> !deletes.containsKey(id))
                .toList();
        DataFile whole = write(live).build();
        RewriteFiles rewrite = iceberg.table
                .newRewrite()
                .validateFromSnapshot(iceberg.table.currentSnapshot().snapshotId());
        files.keySet().forEach(rewrite::deleteFile);
        deletes.values().forEach(rewrite::deleteFile);
        rewrite.addFile(whole).commit();
        files.clear();
        deletes.clear();
        files.put(whole, live);
    }

    @Override
    public void rollBack() {
        iceberg.table
                .manageSnapshots()
                .rollbackTo(iceberg.table.currentSnapshot().parentId())
                .commit();
        lastChanged.pollLastEntry();
    }

    @Override
    public void vacuum() {
        iceberg.table.rewriteManifests().clusterBy(_ -> 0).commit();
        iceberg.table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    }

    @Override
    public void replaceBody() {
        iceberg.table.updateSchema().deleteColumn("body").commit();
        iceberg.table.updateSchema().addColumn("body", Types.StringType.get()).commit();
    }

    @Override
    public void nameAFileTwice() {
        iceberg.table.newFastAppend().appendFile(files.firstEntry().getKey()).commit();
    }

    /** Tags a snapshot that also has this file, wherever it lies, and takes the file out of the main branch again. */
    public void tagWith(Path file) throws IOException {
        DataFile imported = iceberg.append(DataFiles.builder(iceberg.table.spec())
                .withPath(file.toString())
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(1));
        ManageSnapshots tags = iceberg.table.manageSnapshots();
        if (iceberg.table.refs().containsKey("hold")) {
            tags.removeTag("hold");
        }
        tags.createTag("hold", iceberg.table.currentSnapshot().snapshotId()).commit();
        iceberg.table.newDelete().deleteFile(imported).commit();
    }

    private DataFiles.Builder write(List<Long> ids) throws IOException {
        return iceberg.write(EditableTable.query(ids), IcebergFolder.IDS, ids.size());
    }
}
