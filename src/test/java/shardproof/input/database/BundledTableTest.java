package shardproof.input.database;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;

class BundledTableTest extends OnNotes {

    /** The slices hold the keys that bound them, and checksums without a secret. */
    @Test
    @KnownBug("a bundle holds a table's slices unencrypted")
    void onlyThePassphraseShowsASlice() throws Exception {
        describeSource("");
        certify();
        String name = release(0).at("/database/slicesSha256").asString();
        Path bundle = root.resolve("notes.zip");
        Path passphrase = Files.writeString(root.resolve("passphrase"), "seven tall ledgers");
        run("bundle", jobFile, "--out", bundle, "--passphrase-file", passphrase).expect(0);
        String slices = Files.readString(root.resolve("state/work/evidence/" + name), ISO_8859_1);

        try (var zip = new ZipFile(bundle.toFile())) {
            for (ZipEntry entry : zip.stream().toList()) {
                assertThat(new String(zip.getInputStream(entry).readAllBytes(), ISO_8859_1).contains(slices))
                        .as("whether %s shows the slices", entry)
                        .isFalse();
            }
        }
    }
}
