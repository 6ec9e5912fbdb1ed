package shardproof.worker.scan;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.manifest.FileEntry;
import shardproof.reconcile.BlockChecksums;
import shardproof.reconcile.FileRecord;
import shardproof.scan.Extent;
import shardproof.store.StoredFile;

class ChunkScanTest {
    private static final StoredFile FILE = new StoredFile("/source/part", 9, "1", false);

    /** The range has tested three rows, of which two were compared. */
    private static final List<ScannedFile> SCANNED = List.of(
            new ScannedFile(entry(1), FileRecord.outsideRange(0, BlockChecksums.NONE, new Extent(3, 0, "", ""))));

    @Test
    void aPageMustCountTheRowsThatTheRangeHasLeftOut() {
        assertThatNoException().isThrownBy(() -> ChunkScan.requireCounted(List.of(entry(1)), SCANNED));
        assertThatIllegalStateException()
                .isThrownBy(() -> ChunkScan.requireCounted(List.of(entry(0)), SCANNED))
                .withMessageContaining(FILE.path());
    }

    private static FileEntry entry(long outside) {
        return new FileEntry(FILE, "0".repeat(64), 2, 0, outside);
    }
}
