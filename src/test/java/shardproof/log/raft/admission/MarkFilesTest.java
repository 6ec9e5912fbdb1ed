package shardproof.log.raft.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.FileTrees;
import shardproof.log.raft.Position;
import shardproof.log.raft.ReplicaConfig;
import shardproof.store.Store;
import shardproof.store.Stores;

class MarkFilesTest {
    private static final UUID GROUP = UUID.randomUUID();
    private static final Mark OLD = new Mark(0, new Position(1, 5), 1L);
    private static final Mark NEW = new Mark(0, new Position(2, 9), 2L);

    private final Store store = Stores.open(Map.of());
    private final AtomicBoolean losesAnswer = new AtomicBoolean();

    @TempDir
    Path root;

    @AfterEach
    void close() {
        store.close();
    }

    /** As after an election within the seconds that a node takes to notice the wipe. */
    @Test
    void aMarkThatIsWrittenInIgnoranceOfAWipeIsIncomplete() throws IOException {
        MarkFiles files = process();
        files.write(OLD);
        assertThat(mark(files)).isEqualTo(OLD);

        FileTrees.deleteIfExists(folder());
        files.write(NEW);
        assertThat(mark(files)).isEqualTo(new Mark(0, NEW.position(), null));

        files.forgetAnchor();
        files.write(NEW);
        assertThat(mark(files)).isEqualTo(NEW);
    }

    @Test
    void aMarkWithoutItsAnchorStillRaisesOneThatHasIts() throws IOException {
        process().write(OLD);
        MarkFiles files = process();
        files.write(NEW);
        Files.delete(Path.of(files.anchor().orElseThrow()));

        files.prune(files.read(), files.read());

        assertThat(mark(files)).isEqualTo(NEW);
    }

    @Test
    void anAnchorWhoseWriteFailedIsNeverNamed() throws IOException {
        MarkFiles files = process();
        losesAnswer.set(true);
        assertThatThrownBy(() -> files.write(OLD)).isInstanceOf(IOException.class);
        String doubtful = files.read().anchors().iterator().next();

        files.write(OLD);

        assertThat(files.read().files())
                .singleElement()
                .extracting(MarkFiles.File::anchor)
                .isNotIn(doubtful, null);
    }

    @Test
    void anAnchorGoesAfterTheLastMarkThatNamesIt() throws IOException {
        process().write(OLD);
        MarkFiles files = process();
        files.prune(files.read(), files.read());
        assertThat(mark(files)).isEqualTo(OLD);

        files.write(NEW);
        while (files.hasSurplus(files.read())) {
            files.prune(files.read(), files.read());
        }

        assertThat(mark(files)).isEqualTo(NEW);
        assertThat(folder().toFile().list()).hasSize(2);
    }

    @Test
    void aMarkFromBeforeThereWereAnchorsIsComplete() throws IOException {
        Files.createFile(Files.createDirectories(folder()).resolve("a~1~5~1.json"));

        assertThat(mark(process())).isEqualTo(OLD);
    }

    private static Mark mark(MarkFiles files) throws IOException {
        return files.read().marks().of("a");
    }

    private Path folder() {
        return root.resolve("log-" + GROUP);
    }

    private MarkFiles process() {
        Store flaky = Reflection.newProxy(Store.class, (_, method, arguments) -> {
            Object result = method.invoke(store, arguments);
            if (losesAnswer.getAndSet(false)) {
                throw new IOException("the answer was lost");
            }
            return result;
        });
        return new MarkFiles(new ReplicaConfig(
                "a",
                null,
                Map.of("a", "a:1"),
                root,
                GROUP,
                "test",
                Instant.EPOCH,
                null,
                null,
                _ -> false,
                flaky,
                root + "/",
                null));
    }
}
