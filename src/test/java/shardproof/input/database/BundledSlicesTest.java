package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import shardproof.evidence.Bundle;
import shardproof.evidence.SealedObjects;

class BundledSlicesTest extends OnNotes {
    @Test
    void theBoundsOfSlicesAreSealed() throws Exception {
        describeSource("");
        certify();
        release(0);
        Path passphrase = Files.writeString(root.resolve("passphrase"), "seven tall ledgers");
        run("bundle", jobFile, "--out", root.resolve("bundle.zip"), "--passphrase-file", passphrase)
                .expect(0);

        try (Bundle bundle = Bundle.open(root.resolve("bundle.zip"))) {
            assertThat(bundle.folder().find(receipt().database().slicesSha256()).isPresent())
                    .as("the slices can be read without the passphrase")
                    .isFalse();
            assertThat(new SealedObjects(bundle.folder(), bundle.export("seven tall ledgers", null))
                            .find(receipt().database().slicesSha256()))
                    .isPresent();
            assertThat(bundle.damagedFiles()).isEmpty();
        }
    }
}
