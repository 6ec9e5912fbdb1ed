package shardproof.store.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FleetingOverlayTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lowerdir=TOP/disk,upperdir=TOP/disk | false
            lowerdir=TOP/disk,upperdir=TOP/memory | true
            lowerdir=TOP/disk:TOP/memory,upperdir=TOP/disk | true
            lowerdir=TOP/disk,upperdir=TOP/memory/of-the-host | false
            lowerdir=TOP/disk,upperdir=TOP/disk,volatile | true
            lowerdir=TOP/disk,upperdir=TOP/disk,fsync=volatile,uuid=on | true
            lowerdir=TOP/disk,upperdir=TOP/volatile | false
            """)
    void anOverlayLastsOnlyIfItsLayersDo(String options, boolean fleeting, @TempDir Path top) throws IOException {
        Files.createDirectory(top.resolve("disk"));
        Files.createDirectory(top.resolve("memory"));
        Mounts mounts = Mounts.parse("""
                1 0 8:1 / / rw - ext4 /dev/sda1 rw
                2 1 0:20 / TOP/memory rw - tmpfs tmpfs rw
                3 1 0:21 / /merged rw - overlay overlay rw,%s
                """.formatted(options).replace("TOP", top.toString()));

        assertThat(mounts.memoryMount("/merged/archive/").isPresent()).isEqualTo(fleeting);
        assertThat(mounts.memoryMount("/elsewhere/")).isEmpty();
    }
}
