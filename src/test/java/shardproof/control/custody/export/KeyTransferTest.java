package shardproof.control.custody.export;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;
import shardproof.common.Sha256;
import shardproof.workstore.Ref;

class KeyTransferTest {
    @Test
    @KnownBug("a bundle leaves out each run of a key index that has over 64 MB")
    void aBundleTakesALargeRun() {
        checkState(KeyTransfer.canTravel(new Ref(Sha256.hex("keys"), 100, 64 << 20)));

        assertThat(KeyTransfer.canTravel(new Ref(Sha256.hex("keys"), 100, 65 << 20)))
                .isTrue();
    }
}
