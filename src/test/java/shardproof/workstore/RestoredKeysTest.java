package shardproof.workstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.store.Store;
import shardproof.store.Stores;

class RestoredKeysTest {
    @Test
    void aLargeRunIsCopiedWholeAndALostOneIsPassedOver(@TempDir Path folder) throws IOException {
        String work = folder + "/";
        byte[] content = new byte[(17 << 20) + 3];
        new Random(1).nextBytes(content);
        try (Store store = Stores.open(Map.of())) {
            Ref run = new Scratch(store, work, "job").putWhole(content);
            var keys = new RestoredKeys(store, work);

            keys.putLarge("another", run);
            assertThat(keys.find("another", run)).isEmpty();

            keys.putLarge("job", run);
            assertThat(Arrays.mismatch(new Scratch(store, work, RestoredKeys.FOLDER).readWhole(run), content))
                    .isNegative();
        }
    }
}
