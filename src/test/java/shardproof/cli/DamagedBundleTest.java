package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code inspect-evidence} fails what {@code restore} calls damaged, and nothing that is genuine. */
class DamagedBundleTest {
    @TempDir
    Path root;

    private Site site;
    private Path bundle;
    private Path key;
    private Path words;

    @BeforeEach
    void releaseCertifyAndBundle() throws IOException {
        site = Site.clean(root);
        site.onJob("verify").expect(0);
        site.onJob("verify", "--shards", 0, "--release").expect(0);
        site.saveCertificate(1);
        site.onJob("audit").expect(0);
        bundle = root.resolve("bundle.zip");
        words = Files.writeString(root.resolve("words"), "seven tall ledgers");
        key = Files.writeString(
                root.resolve("key.pem"), site.run("public-key").expect(0).out());
        site.onJob("bundle", "--out", bundle, "--passphrase-file", words).expect(0);
        inspect(bundle).expect(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sealed", "keys"})
    void aTallyOrAKeyIndexIsTestedAlthoughNoCertificateNamesIt(String folder) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(bundle);
                Stream<Path> files = Files.list(zip.getPath(folder))) {
            for (Path file : files.toList()) {
                byte[] content = Files.readAllBytes(file);
                content[content.length - 1] ^= 1;
                Files.write(file, content);
            }
        }

        assertThat(inspect(bundle).expect(1).err()).contains(folder + "/");
        site.run("restore", "--bundle", bundle, "--passphrase-file", words).expect(2);
    }

    @Test
    void oneFlippedBitInTheZipOfAnySealedObjectFails() throws IOException {
        byte[] sound = Files.readAllBytes(bundle);
        List<? extends ZipEntry> sealed;
        try (var zip = new ZipFile(bundle.toFile())) {
            sealed = zip.stream()
                    .filter(entry -> entry.getName().startsWith("sealed/") && !entry.isDirectory())
                    .toList();
        }
        assertThat(sealed).isNotEmpty();

        for (ZipEntry entry : sealed) {
            byte[] zip = sound.clone();
            zip[contentOf(entry.getName(), zip) + (int) entry.getCompressedSize() / 2] ^= 16;
            Files.write(bundle, zip);

            assertThat(inspect(bundle).expect(1).err()).contains(entry.getName());
        }
        site.run("restore", "--bundle", bundle, "--passphrase-file", words).expect(2);
    }

    @Test
    void oneFlippedBitInAnyNameOfTheZipsDirectoryFails() throws IOException {
        byte[] sound = Files.readAllBytes(bundle);
        List<String> names;
        try (var zip = new ZipFile(bundle.toFile())) {
            names = zip.stream()
                    .filter(entry -> !entry.isDirectory())
                    .map(ZipEntry::getName)
                    .toList();
        }
        assertThat(names).anyMatch(name -> name.startsWith("keys/")).anyMatch(name -> name.startsWith("sealed/"));

        for (String name : names) {
            byte[] zip = sound.clone();
            zip[new String(zip, StandardCharsets.ISO_8859_1).lastIndexOf(name) + 12] ^= 16;
            Files.write(bundle, zip);

            assertThat(inspect(bundle).expect(1).err()).contains(name);
            if (name.startsWith("sealed/")) {
                assertThat(Result.run("audit", "--bundle", bundle, "--passphrase-file", words)
                                .err())
                        .contains(name);
                site.run("restore", "--bundle", bundle, "--passphrase-file", words)
                        .expect(2);
            }
        }
    }

    @Test
    void aCertificateThatCannotBeInflatedFails() throws IOException {
        String name = "shard-0.certificate.json";
        byte[] zip = Files.readAllBytes(bundle);
        // No deflated block has this type.
        zip[contentOf(name, zip)] |= 0b110;
        Files.write(bundle, zip);

        assertThat(inspect(bundle).expect(1).err()).contains(name);
        site.run("restore", "--bundle", bundle, "--passphrase-file", words).expect(2);
    }

    @Test
    void aLaterCertificateBesideAnExportIsGenuineWithoutItsManifest() {
        Path evidence = root.resolve("evidence");
        site.onJob("manifest", "--shards", 0, "--out", evidence).expect(0);
        site.onJob("certificate", "--shards", 2, "--out", evidence).expect(0);

        assertThat(inspect(evidence).expect(0).out()).contains("whole, with", "not here, so not tested");
    }

    private Result inspect(Path evidence) {
        return Result.run("inspect-evidence", evidence, "--key", key);
    }

    private static int contentOf(String name, byte[] zip) {
        int nameAt = Bytes.indexOf(zip, ascii(name));
        int extraBytes = ByteBuffer.wrap(zip).order(ByteOrder.LITTLE_ENDIAN).getShort(nameAt - Short.BYTES);
        return nameAt + name.length() + extraBytes;
    }

    private static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
