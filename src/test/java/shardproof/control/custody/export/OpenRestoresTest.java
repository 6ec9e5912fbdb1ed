package shardproof.control.custody.export;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.common.BadInputException;
import shardproof.common.KnownBug;
import shardproof.reconcile.Verdict;

/** Sound input that is refused after a restore. */
class OpenRestoresTest extends OnRestores {
    @Test
    @KnownBug("a bundle's shards get no top-up if the new ledger has released another shard before the restore")
    void aRestoredShardIsToppedUpAfterAnEarlyRelease() throws IOException {
        release(0);
        Path bundle = bundle();
        loseTheState();
        release(1);
        try {
            restore(bundle);
        } catch (BadInputException conflict) {
            checkState(!site.status().shards().getFirst().obligations().isEmpty(), conflict);
        }

        writeLate(0, 7);

        assertThat(site.verify(0).shards().getFirst().verdict()).isEqualTo(Verdict.VERIFIED);
    }

    private void release(int shard) throws IOException {
        checkState(site.finish(site.start(List.of(shard), false, true))
                .shards()
                .get(shard)
                .released());
        site.delete("source/shard=" + shard);
    }
}
