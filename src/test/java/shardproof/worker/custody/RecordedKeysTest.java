package shardproof.worker.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.manifest.FileEntry;
import shardproof.store.Keyring;
import shardproof.store.StoredFile;

class RecordedKeysTest {
    /** The store now has every file under the key {@code now}, and is asked about the first one anyway. */
    private static final Keyring KEYRING = new Keyring() {
        @Override
        public boolean learnsAnyway(StoredFile file) {
            return file.path().equals("a");
        }

        @Override
        public String learn(StoredFile file) {
            return "now";
        }

        @Override
        public List<String> keys() {
            return List.of("now");
        }

        @Override
        public void requireUsable(String key) {}
    };

    /** A page of an earlier release has no key. */
    @ParameterizedTest
    @CsvSource({"now, false", "before, true", ", true"})
    void onlyARecordThatItsWitnessesConfirmSparesTheOtherFiles(@Nullable String recorded, boolean doubted)
            throws IOException {
        byte[] page = FileEntry.page(Stream.of("a", "b", "c", "d", "e")
                .map(path -> new FileEntry(new StoredFile(path, 1, "v", true), "00", 1, 0, 0, recorded))
                .toList());
        var keys = new RecordedKeys(KEYRING, FileEntry.parsePage(page));

        assertThat(keys.witnesses()).extracting(FileEntry::path).containsExactly("b", "e");
        for (FileEntry witness : keys.witnesses()) {
            keys.learn(witness);
        }
        assertThat(keys.doubted()).extracting(FileEntry::path).isEqualTo(doubted ? List.of("c", "d") : List.of());
    }
}
