package shardproof.input.table;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import shardproof.format.FileFault;
import shardproof.format.RowReader;

/**
 * Holds a table's counts to a whole file, whose row groups several threads may read. The read that completes a count
 * reports it, so the outcome does not depend on how the file was shared.
 */
final class FileCounts {
    private final @Nullable Long records;
    private final RoaringBitmap deleted;
    private final Map<Integer, Long> rowsByGroup = new HashMap<>();

    /** By the path of its claim, the first finished check, which also takes the others' counts. */
    private final Map<List<String>, ClaimCheck> counted = new HashMap<>();

    FileCounts(@Nullable Long records, RoaringBitmap deleted) {
        this.records = records;
        this.deleted = deleted;
    }

    /** One read's row groups. */
    final class Share implements RowReader.RowGroups {
        private final RowReader.RowGroups chosen;
        private final Map<Integer, Long> rows = new HashMap<>();
        private int groupsInFile;

        Share(RowReader.RowGroups chosen) {
            this.chosen = chosen;
        }

        @Override
        public boolean includes(int rowGroup, int rowGroupsInFile) {
            groupsInFile = rowGroupsInFile;
            boolean included = chosen.includes(rowGroup, rowGroupsInFile);
            if (included) {
                rows.put(rowGroup, 0L);
            }
            return included;
        }

        void add(RowReader.Batch batch) {
            rows.merge(batch.rowGroup(), (long) batch.size(), Long::sum);
        }

        /** Whether the file is known to be read in several batches of this size. */
        boolean exceeds(int batchRows) {
            return groupsInFile > 1 || rows.values().stream().anyMatch(count -> count > batchRows);
        }

        /** Adds this read to the others, and returns the first count that is now known to be false. */
        @Nullable
        FileFault finish(List<ClaimCheck> checks) {
            synchronized (FileCounts.this) {
                rowsByGroup.putAll(rows);
                for (ClaimCheck check : checks) {
                    if (check.countsExactly() && deleted.isEmpty()) {
                        ClaimCheck first = counted.putIfAbsent(check.claim().path(), check);
                        if (first != null) {
                            first.nullsByRowGroup().putAll(check.nullsByRowGroup());
                        }
                    }
                }
                return rowsByGroup.size() == groupsInFile ? fault() : null;
            }
        }
    }

    private @Nullable FileFault fault() {
        long rows = rowsByGroup.values().stream().mapToLong(Long::longValue).sum();
        if (records != null && records != rows) {
            return ClaimCheck.readBack("the file has " + rows + " rows, and the table says " + records);
        }
        if (!deleted.isEmpty() && deleted.last() >= rows) {
            return ClaimCheck.readBack("the table deletes a row beyond the file's last");
        }
        for (ClaimCheck check : counted.values()) {
            FieldClaim claim = check.claim();
            var found = new ClaimCheck.Nulls(0, 0);
            for (ClaimCheck.Nulls ofGroup : check.nullsByRowGroup().values()) {
                found = found.plus(ofGroup);
            }
            if (found.rows() == rows && !Long.valueOf(found.nulls()).equals(claim.nulls())) {
                return ClaimCheck.readBack(
                        claim, found.nulls() + " rows are NULL, and the table says " + claim.nulls());
            }
        }
        return null;
    }
}
