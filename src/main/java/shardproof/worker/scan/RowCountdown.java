package shardproof.worker.scan;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import org.jspecify.annotations.Nullable;
import shardproof.scan.RowBatch;
import shardproof.scan.RowScanner;

/** Ends the read of a row group once it has given as many wanted rows as the key index says that it may hold. */
final class RowCountdown implements RowScanner.RowFilter {
    private final RowScanner.RowFilter wanted;

    /** The current file's row groups, each once for a row that may still come; null if that is unknown. */
    private @Nullable Multiset<Integer> left;

    RowCountdown(RowScanner.RowFilter wanted) {
        this.wanted = wanted;
    }

    void beginFile(Target target) {
        left = target.wantedRows() == null ? null : ConcurrentHashMultiset.create(target.wantedRows());
    }

    void count(RowBatch batch) {
        if (left != null) {
            left.remove(batch.rowGroup(), batch.size());
        }
    }

    @Override
    public boolean wants(int cell, long keyFingerprint) {
        return wanted.wants(cell, keyFingerprint);
    }

    @Override
    public boolean wantsContent(int cell, long keyFingerprint) {
        return wanted.wantsContent(cell, keyFingerprint);
    }

    @Override
    public boolean isDoneWith(int rowGroup) {
        return left != null && !left.contains(rowGroup);
    }
}
