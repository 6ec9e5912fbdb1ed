package shardproof.worker.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.Code;
import shardproof.store.Store;
import shardproof.store.StoredFile;

class InputReaderTest {
    private static final int FILES = 40;

    @Test
    void theBufferOfAPartThatCannotBeReadServesAgain(@TempDir Path folder) throws IOException {
        // Holding the buffers keeps a collection from freeing them, after which their addresses would recur.
        List<MemorySegment> lent = new ArrayList<>();
        Store store = Reflection.newProxy(Store.class, (self, method, arguments) -> switch (method.getName()) {
            case "withProfiles" -> self;
            case "fuseMount" -> Optional.empty();
            case "read" -> {
                lent.add((MemorySegment) arguments[2]);
                throw new IOException("Input/output error");
            }
            default -> null;
        });
        var reader = new InputReader(FileBlocksTest.context(store, folder), _ -> {}, false);
        List<Code> findings = new ArrayList<>();

        reader.forEach(
                Collections.nCopies(FILES, new StoredFile("/archive/file", 1L << 30, "1", true)),
                file -> file,
                finding -> findings.add(finding.code()),
                (_, fetched) -> assertThat(fetched.failure()).isNotNull());

        assertThat(findings).hasSize(FILES).containsOnly(Code.FILE_UNREADABLE);
        assertThat(lent.stream().map(MemorySegment::address).distinct()).hasSize(1);
    }
}
