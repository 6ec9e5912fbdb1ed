package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.rules.TwinRule.Times.APART;
import static shardproof.rules.TwinRule.Times.CLOSE;
import static shardproof.rules.TwinRule.Times.SAME_MILLISECOND;
import static shardproof.rules.TwinRule.Times.TOO_COARSE;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.store.local.LocalVersion;

class TwinRuleTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # written, changed, object's time, store keeps its objects
            100.1234, 100.1234, 100.123,  true,  SAME_MILLISECOND
            100.1234, 107.5,    100.1234, false, SAME_MILLISECOND
            100,      100,      100,      false, SAME_MILLISECOND
            100.1234, 100.1234, 100.124,  true,  CLOSE
            100.1234, 100.1234, 100.104,  true,  CLOSE
            100.123,  100.123,  100.143,  true,  APART
            100.1234, 100.1234, 100.9,    true,  APART
            # A gateway may cut or round a time, and so may a mount of a bucket.
            100.9994, 100.9994, 100,      true,  TOO_COARSE
            100.5004, 100.5004, 101,      false, TOO_COARSE
            100,      100,      100.7,    true,  TOO_COARSE
            100,      100,      101,      true,  APART
            100.9994, 100.9994, 102,      true,  APART
            100.1234, 100.1234, 0,        true,  TOO_COARSE
            # The file was given its time.
            100.123,  107.5,    100.123,  true,  APART
            100,      107.5,    100,      true,  APART
            100,      107.5,    100,      false, SAME_MILLISECOND
            100.1234, 107.5,    100.123,  true,  SAME_MILLISECOND
            100,      100,      100,      true,  SAME_MILLISECOND
            """)
    void comparesTimes(
            BigDecimal written, BigDecimal changed, BigDecimal object, boolean objectStore, TwinRule.Times expected) {
        var file = new LocalVersion(nanos(changed), nanos(written), 1);

        assertThat(TwinRule.compare(file, Instant.EPOCH.plusNanos(nanos(object)), objectStore))
                .isEqualTo(expected);
    }

    @Test
    void anObjectWithoutATimeShowsNoCopy() {
        assertThat(TwinRule.compare(new LocalVersion(5, 5, 1), null, true)).isEqualTo(TOO_COARSE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nfs4 nas:/exports /", "cifs //nas/exports /", "fuse.s3fs s3fs /", "nfsd nfsd /"})
    void onASharedMountEachTwinMustShowThatItIsACopy(String mount) {
        List<String> mounts = List.of("ext4 /dev/sda1 /", mount);

        assertThat(TwinRule.served(Set.of(APART, CLOSE), mounts)).isEmpty();
        assertThat(TwinRule.served(Set.of(APART, TOO_COARSE), mounts)).contains(TOO_COARSE);
        assertThat(TwinRule.served(Set.of(CLOSE, SAME_MILLISECOND), mounts)).contains(SAME_MILLISECOND);
    }

    @Test
    void onAnOwnDiskOnlyAMillisecondCountsThatChanceDoesNotExplain() {
        List<String> mounts = List.of("xfs /dev/nfs /", "fuseblk /dev/sdb1 /");

        assertThat(TwinRule.served(Set.of(APART, SAME_MILLISECOND), mounts)).contains(SAME_MILLISECOND);
        assertThat(TwinRule.served(Set.of(CLOSE, SAME_MILLISECOND), mounts)).isEmpty();
        assertThat(TwinRule.served(Set.of(TOO_COARSE, SAME_MILLISECOND), mounts))
                .isEmpty();
        assertThat(TwinRule.served(Set.of(APART), mounts)).isEmpty();
    }

    private static long nanos(BigDecimal seconds) {
        return seconds.movePointRight(9).longValueExact();
    }
}
