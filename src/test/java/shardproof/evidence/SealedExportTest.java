package shardproof.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SealedExportTest {
    @Test
    void onlyALargeBundleNamesTheHeapThatItsRestoreNeeds() {
        assertThat(SealedExport.heapAdvice(9 << 20)).isEmpty();
        assertThat(SealedExport.heapAdvice(216 << 20).orElseThrow()).contains("-Xmx2160m");
    }
}
