package shardproof.reconcile;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** The keys of some source rows, as the runs of a {@link SourceIndex} have them. */
public record SourceKeys(List<Ref> runs) {

    /** Leads that ask for every row with one of these keys. */
    public Leads leads(Scratch scratch, int shard) throws IOException {
        LongStream.Builder keys = LongStream.builder();
        for (Ref run : runs) {
            int last = SourceIndex.GROUPS - 1;
            SourceIndex.forEach(
                    SourceIndex.read(scratch.open(run), 0, last),
                    0,
                    last,
                    (_, fingerprints, size) -> Arrays.stream(fingerprints, 0, size)
                            .map(DifferenceTable::shortFingerprint)
                            .forEach(keys));
        }
        return new Leads(shard, Longs.asList(keys.build().sorted().toArray()), List.of(), List.of());
    }
}
