package shardproof.worker.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.manifest.FileEntry;
import shardproof.reconcile.BlockChecksums;
import shardproof.reconcile.FileCells;
import shardproof.reconcile.FileRecord;
import shardproof.store.StoredFile;

class ScanFaultsTest {
    /** Keys are listed beside hidden paths, but not beside these faults. */
    @ParameterizedTest
    @EnumSource(names = {"FILE_DAMAGED", "VALUE_INVALID", "TABLE_FORMAT", "PATH_UNMATCHED"})
    void manyHiddenPathsConcealNoFaultThatLeavesTheRowsInDoubt(Code grave) {
        List<ScannedFile> files = Stream.of(Code.PATH_HIDDEN, grave)
                .flatMap(code -> Collections.nCopies(50, fileWith(code)).stream())
                .toList();

        assertThat(ScanFaults.deferred(files, 1))
                .hasSize(11)
                .last()
                .satisfies(kept -> assertThat(kept.fault().code()).isEqualTo(grave))
                .satisfies(kept -> assertThat(kept.shards()).isNull());
    }

    private static ScannedFile fileWith(Code code) {
        ByteBuffer none = ByteBuffer.allocate(0);
        return new ScannedFile(
                new FileEntry(new StoredFile("/archive/part", 9, "1", false), "0".repeat(64), 1, 0, 0),
                new FileRecord(
                        0,
                        true,
                        List.of(0),
                        none,
                        none,
                        none,
                        none,
                        FileCells.EMPTY,
                        BlockChecksums.NONE,
                        List.of(),
                        new Refusal(code, "a fault"),
                        FileRecord.withoutRows(0, true).leftOut(),
                        List.of()));
    }
}
