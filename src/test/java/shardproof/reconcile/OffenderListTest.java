package shardproof.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OffenderListTest {
    private static final int KEY_BYTES = 1 << 20;

    @Test
    void longKeysEndAListByTheirBytesHoweverWellTheyCompress() {
        OffenderList list = OffenderList.first(offenders(1_000_000, "x".repeat(KEY_BYTES)));

        assertThat(list.size()).isEqualTo(OffenderList.MAX_BYTES / KEY_BYTES - 1);
        assertThat(list.read(list.size(), OffenderList.MAX_BYTES).size()).isEqualTo(list.size());
        assertThat(list.read(list.size(), 4L * KEY_BYTES).size()).isEqualTo(3);
    }

    @Test
    void ordinaryKeysAreAllListedInOrder() {
        assertThat(OffenderList.first(offenders(10_000, "")).read(10_000, OffenderList.MAX_BYTES))
                .isEqualTo(Offender.sorted(offenders(10_000, "").toList()));
    }

    private static Stream<Offender> offenders(int count, String text) {
        return IntStream.range(0, count)
                .mapToObj(id ->
                        new Offender(Offender.Kind.MISSING, Map.of("id", id + text), List.of("/source/a"), List.of()));
    }
}
