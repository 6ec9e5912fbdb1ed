package shardproof.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.BadInputException;

class SealedExportTest {
    @Test
    void onlyALargeBundleNamesTheHeapThatItsRestoreNeeds() {
        assertThat(SealedExport.heapAdvice(9 << 20)).isEmpty();
        assertThat(SealedExport.heapAdvice(216 << 20).orElseThrow()).contains("-Xmx2160m");
    }

    @Test
    void oneThatWouldExhaustTheHeapIsRefusedBeforeItIsRead(@TempDir Path folder) throws IOException {
        var sealed = new SealedExport(new EvidenceFolder(folder));
        try (var sparse = new RandomAccessFile(sealed.file().toFile(), "rw")) {
            sparse.setLength(Runtime.getRuntime().maxMemory() / 2);
        }

        assertThatThrownBy(() -> sealed.open("seven tall ledgers", null))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("-Xmx");
    }
}
