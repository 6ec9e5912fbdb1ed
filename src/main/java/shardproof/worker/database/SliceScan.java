package shardproof.worker.database;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import shardproof.format.FileFault;
import shardproof.format.RowReader;
import shardproof.input.InputException;
import shardproof.input.database.Database;
import shardproof.input.database.KeySlice;
import shardproof.input.database.RowSelection;
import shardproof.input.database.SliceRows;
import shardproof.job.FileRole;
import shardproof.reconcile.Digest;
import shardproof.scan.RowBatch;
import shardproof.scan.RowScanner;
import shardproof.task.DatabaseResult;

/**
 * Reads one slice of a table. The rows' hashes and the slice's checksum come from the same bytes, so a script that guards
 * the checksum removes only rows that were hashed.
 */
public final class SliceScan {

    private Digest found = Digest.EMPTY;

    private SliceScan() {}

    /** The scanner has the job, the secret and the slots under which the certified digest was made. */
    public static DatabaseResult.SliceRead run(
            Database database, RowSelection selection, KeySlice slice, int shard, List<String> key, RowScanner scanner)
            throws IOException {
        var scan = new SliceScan();
        var rows = new SliceRows(database, selection, slice).keyedBy(key).withGuardSum();
        try {
            scanner.scan(rows, new FileRole.Data(shard, shard, Map.of()), RowReader.RowGroups.ALL, null, scan::add);
        } catch (FileFault e) {
            throw new InputException(e.code(), selection.table().label() + ": " + e.getMessage());
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        return new DatabaseResult.SliceRead(rows.sum().rows(), rows.sum().sha256(), scan.found, rows.guardSum());
    }

    private void add(RowBatch batch) {
        long[] hashes = batch.hashes();
        Digest sum = found;
        for (int row = 0; row < batch.size(); row++) {
            sum = sum.plus(new Digest(1, hashes[2 * row + 1], hashes[2 * row]));
        }
        found = sum;
    }
}
