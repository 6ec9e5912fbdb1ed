package shardproof.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.scan.RowScanner;
import shardproof.store.Stores;
import shardproof.workstore.Scratch;

class SourceKeysTest {
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "5, false", "5, true"})
    void theSharesOfAFilterWantEachRowOnceOrNever(int shares, boolean others, @TempDir Path folder) throws IOException {
        Scratch scratch = new Scratch(Stores.open(Map.of()), folder + "/", "job");
        long[] all = new SplittableRandom(1).longs(2000).toArray();
        var index = new SourceIndex(scratch, 1 << 20);
        index.encode(new KeyIndex.Place(0, 0), 0, all, 1000);
        var keys = new SourceKeys(index.finish(), 1000);

        List<Long> wanted = new ArrayList<>();
        for (int share = 0; share < shares; share++) {
            RowScanner.RowFilter filter = keys.filter(scratch, share, shares, others);
            Arrays.stream(all).filter(each -> filter.wants(0, each)).forEach(wanted::add);
        }

        assertThat(wanted)
                .containsExactlyInAnyOrderElementsOf(
                        Longs.asList(all).subList(others ? 1000 : 0, others ? 2000 : 1000));
    }
}
