package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.Jvm;

@Tag("slow")
class NodeStartTest {
    @Test
    void aNodeThatCannotUnpackItsLibrarySaysSoBeforeItReadsItsCredential(@TempDir Path folder) throws Exception {
        assertThat(start(Files.createFile(folder.resolve("file"))).expect(3).err())
                .contains("Zstandard", "java.io.tmpdir");
        assertThat(start(folder).expect(2).err()).contains("absent");
    }

    private static Result start(Path temporary) throws Exception {
        return Result.of(Jvm.process(
                List.of("-Djava.io.tmpdir=" + temporary),
                Main.class,
                List.of(
                        "node",
                        "worker",
                        "--dir=" + temporary,
                        "--server=https://127.0.0.1:1",
                        "--credential=" + temporary.resolve("absent"))));
    }
}
