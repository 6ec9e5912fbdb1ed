package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.manifest.FileEntry;
import shardproof.store.StoredFile;

class UnlinkRuleTest {
    /** A local version is the time of change, that of the last write, and the inode. */
    @ParameterizedTest
    @CsvSource({
        "1-2-3, /a, 5, 9-2-3, true",
        "1-2-3, /b, 5, 9-2-3, false",
        "1-2-3, /a, 6, 9-2-3, false",
        "1-2-3, /a, 5, 9-9-3, false",
        "1-2-3, /a, 5, 9-2-9, false",
        "tag@1, /a, 5, tag@2, false"
    })
    void onlyTheTimeOfChangeMayDiffer(String before, String path, long size, String version, boolean expected) {
        var verified = new FileEntry(new StoredFile("/a", 5, before, true), "sha256", 1, 0);

        assertThat(UnlinkRule.mayHaveLostName(verified, new StoredFile(path, size, version, true)))
                .isEqualTo(expected);
    }
}
