package shardproof.worker.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.store.Store;
import shardproof.store.local.LocalStore;

class WriteProbeTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void workGoesOnOnceTheStoreTakesWritesAgain(boolean onHeap, @TempDir Path folder) throws IOException {
        Path obstacle = Files.createFile(folder.resolve("work"));
        var probe = new WriteProbe(new LocalStore());
        try (Arena task = Arena.ofShared()) {
            MemorySegment content = onHeap ? MemorySegment.ofArray(new byte[9]) : task.allocate(9);
            assertThatIOException()
                    .isThrownBy(() -> probe.write(obstacle + "/object", content, Store.Durability.SYNCED));
        }
        assertThatIOException().isThrownBy(probe::requireWritable);

        Files.delete(obstacle);
        probe.requireWritable();

        assertThat(obstacle.toFile().list()).hasSize(onHeap ? 1 : 0);
    }
}
