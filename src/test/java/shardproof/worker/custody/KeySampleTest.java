package shardproof.worker.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import shardproof.store.StoredFile;

class KeySampleTest {
    private static final StoredFile USUAL = writtenAt("2027-01-01T10:00:00Z");

    private final KeySample sample = new KeySample();

    @Test
    void aSmallArchiveIsAskedWholeAndALargeOneHardlyMore() {
        assertThat(picksAmong(128)).isEqualTo(128);
        assertThat(sample.isWhole()).isTrue();

        assertThat(picksAmong(100_000)).isBetween(500L, 700L);
        assertThat(sample.isWhole()).isFalse();
    }

    @Test
    void aLoneFileOfAnotherHourIsPicked() {
        picksAmong(10_001);

        assertThat(sample.picks(writtenAt("2027-01-01T10:59:00Z"))).isFalse();
        assertThat(sample.picks(writtenAt("2027-01-01T11:00:00Z"))).isTrue();
    }

    private long picksAmong(int files) {
        return IntStream.range(0, files).filter(_ -> sample.picks(USUAL)).count();
    }

    private static StoredFile writtenAt(String time) {
        return new StoredFile("s3://bucket/file", 1, "tag@" + time, true);
    }
}
