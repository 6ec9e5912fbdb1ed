package shardproof.worker.custody;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.manifest.FileEntry;
import shardproof.store.Retention;
import shardproof.store.StoredFile;

class PresumptionsTest {
    private static final Instant BY_RULES = Instant.parse("2100-01-01T00:00:00Z");

    /** Its rules give every file a date, but for the first one. */
    private static final Retention STORE = new Retention() {
        @Override
        public Instant expires(StoredFile file) {
            throw new AssertionError("a presumption costs no request");
        }

        @Override
        public Optional<Outlook> presume(StoredFile file, String keyWhenRead) {
            return file.path().equals("a") ? Optional.empty() : Optional.of(new Outlook(BY_RULES, keyWhenRead));
        }
    };

    /** The store now has every file under the key {@code now}. A page of an earlier release has no key. */
    @ParameterizedTest
    @CsvSource({
        "now,    2100, 2100-01-01, abe,   '', cd",
        "before, 2100, 2100-01-01, abe,   cd, ''",
        "now,    2099, 2050-01-01, abe,   cd, ''",
        ",       2100, 2100-01-01, abcde, '', ''",
        "now,    2100, 2100-01-02, abcde, '', ''",
        "now,    2100,           , abcde, '', ''"
    })
    void onlyARecordThatItsWitnessesConfirmSparesTheOtherFiles(
            @Nullable String recorded,
            int announcedYear,
            @Nullable LocalDate keptUntil,
            String asked,
            String doubted,
            String spared)
            throws IOException {
        byte[] page = FileEntry.page(Stream.of("a", "b", "c", "d", "e")
                .map(path -> new FileEntry(new StoredFile(path, 1, "v", true), "00", 1, 0, 0, recorded))
                .toList());
        var presumptions = new Presumptions(STORE, List.of(FileEntry.parsePage(page)), keptUntil);
        var answer = new Retention.Outlook(Instant.parse(announcedYear + "-01-01T00:00:00Z"), "now");

        assertThat(names(presumptions.toAsk())).isEqualTo(asked);
        presumptions.toAsk().forEach(entry -> presumptions.compare(entry, answer));
        assertThat(names(presumptions.doubted())).isEqualTo(doubted);
        List<FileEntry> upheld = new ArrayList<>();
        presumptions.forEachUpheld((entry, _) -> upheld.add(entry));
        assertThat(names(upheld)).isEqualTo(spared);
    }

    private static String names(List<FileEntry> files) {
        return String.join("", Lists.transform(files, FileEntry::path));
    }
}
