package shardproof.control.custody.run;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.certificate.StatedTopUp;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;

/** What a top-up reads. Shard 1 has released the even ids up to 4,000 of workspace 1, and three rows of workspace 4. */
class LateRowsTest extends OnSite {
    private static final List<Row> RELEASED = ids(IntStream.rangeClosed(1, 2000).map(id -> 2 * id));
    private static final String LATE = archive(1) + ".late";

    @BeforeEach
    void release() throws IOException {
        site.writeBoth(1, RELEASED);
        site.verifyAndRelease();
        site.delete("source/shard=1");
    }

    /** The index alone would take two of so many keys for released ones. */
    @Test
    void onlyTheNewFileIsReadAndOnlyOnce() throws IOException {
        addLate(ids(IntStream.rangeClosed(5001, 105_000)));
        site.takeReads();

        assertTopUp(site.verify());
        assertThat(site.takeReads())
                .filteredOn(path -> path.contains("archive/"))
                .singleElement()
                .asString()
                .endsWith(".late");
    }

    /** The index mistakes one key in 45,000 for a present one, so one of the two files may be read. */
    @Test
    void laterKeysBetweenReleasedOnesAreSoughtInTheIndex() throws IOException {
        site.write(archive(1), ids(IntStream.rangeClosed(1, 1000).map(id -> 4 * id)));
        site.write(archive(1) + ".half", ids(IntStream.rangeClosed(1, 1000).map(id -> 4 * id - 2)));
        site.verify();
        addLate(ids(IntStream.of(7)));
        site.takeReads();

        assertTopUp(site.verify());
        assertThat(site.takeReads())
                .filteredOn(path -> path.contains("archive/") && !path.endsWith(".late"))
                .hasSizeLessThan(2);
    }

    @Test
    void aFileThatMixesReleasedAndLaterRowsIsSearched() throws IOException {
        List<Row> late = ids(IntStream.range(0, 3000).map(id -> 2 * id + 1));
        site.write("source/shard=1/late", late);
        site.write(archive(1), Stream.concat(RELEASED.stream(), late.stream()).toList());
        site.takeReads();

        assertTopUp(site.verify());
        assertThat(site.takeReads()).noneMatch(path -> path.contains("workspace=4"));
    }

    /** Every file's extent holds nearly all later keys, as with random ones, and a search would sort them for each file. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void manyKeysInTheExtentsOfManyFilesAreJoinedInstead(boolean repeats) throws IOException {
        List<Row> late = new ArrayList<>(ids(IntStream.range(5001, 205_001)));
        for (int file = 0; file < 400; file++) {
            site.write(LATE + file, List.of(late.get(file), late.get(late.size() - 1 - file)));
        }
        late.addAll(400, repeats ? List.of(Row.of(1, 8).withBody("late")) : List.of());
        site.write(LATE, late.subList(400, late.size() - 400));
        site.write("source/shard=1/late", late);

        assertThat(Site.code(site.verify(), 1)).isEqualTo(repeats ? Code.RELEASED_ROWS_AT_RISK : null);
        assertThat(site.counter("extractTasks")).isPositive();
    }

    /** The digests fit each time. The released row lies in its old file, in a file of its own, or among the later rows. */
    @ParameterizedTest
    @CsvSource({"2, old", "4000, old", "2468, old", "2468, alone", "2468, late"})
    void oneReleasedKeyAmongThousandsOfLaterOnesIsFound(int id, String place) throws IOException {
        List<Row> late = new ArrayList<>(ids(IntStream.range(0, 3000).map(each -> 2 * each + 1)));
        late.add(new Random(id).nextInt(late.size()), Row.of(1, id).withBody("late"));
        addLate(late);
        if (!place.equals("old")) {
            site.write(
                    archive(1),
                    RELEASED.stream().filter(row -> !row.equals(Row.of(1, id))).toList());
            late.add(Row.of(1, id));
            site.write(
                    place.equals("late") ? LATE : archive(1) + ".alone",
                    place.equals("late") ? late : List.of(Row.of(1, id)));
        }

        JobStatus status = site.verify();

        assertThat(Site.code(status, 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(Site.reason(status, 1)).contains("duplicate");
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 8})
    void damagedScratchChangesNoAnswer(int id) throws IOException {
        for (Path object : site.filesBelow("state/work/scratch")) {
            byte[] bytes = Files.readAllBytes(object);
            bytes[bytes.length - 1] ^= 1;
            Files.write(object, bytes);
        }
        addLate(List.of(Row.of(1, id).withBody("late")));

        assertThat(Site.code(site.verify(), 1)).isEqualTo(id == 8 ? Code.RELEASED_ROWS_AT_RISK : null);
    }

    private static List<Row> ids(IntStream ids) {
        return ids.mapToObj(id -> Row.of(1, id)).toList();
    }

    private void addLate(List<Row> rows) throws IOException {
        site.write("source/shard=1/late", rows);
        site.write(LATE, rows);
    }

    private static void assertTopUp(JobStatus status) {
        assertThat(status.shards().get(1).topUp()).isEqualTo(new StatedTopUp(RELEASED.size() + 3));
    }
}
