package shardproof.reconcile;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import shardproof.scan.RowScanner;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** The keys of so many source {@code rows}, as the runs of a {@link SourceIndex} have them. They last only as long as scratch does. */
public record SourceKeys(List<Ref> runs, long rows) {
    /** A sorted fingerprint, and its copy while they are gathered. */
    private static final int BYTES_PER_KEY = 3 * Long.BYTES;

    public SourceKeys {
        runs = List.copyOf(runs);
    }

    /** A key that both have counts twice. */
    public SourceKeys plus(SourceKeys other) {
        return new SourceKeys(Stream.concat(runs.stream(), other.runs.stream()).toList(), rows + other.rows);
    }

    /** Leads that ask for every row with one of these keys. */
    public Leads leads(Scratch scratch, int shard) throws IOException {
        long[] keys = Arrays.stream(fingerprints(scratch, 0, 1))
                .map(DifferenceTable::shortFingerprint)
                .toArray();
        return new Leads(shard, Longs.asList(keys), List.of(), List.of());
    }

    /** Into how many shares all possible keys are cut, so that the filter of each fits the budget. */
    public int shares(long budgetBytes) {
        return Math.clamp(Math.ceilDiv(rows * BYTES_PER_KEY, budgetBytes), 1, Integer.MAX_VALUE);
    }

    /** Wants those rows of one share that have one of these keys, or with {@code others} those that have none. */
    public RowScanner.RowFilter filter(Scratch scratch, int share, int shares, boolean others) throws IOException {
        long[] keys = fingerprints(scratch, share, shares);
        return (_, fingerprint) ->
                Math.floorMod(fingerprint, shares) == share && (Arrays.binarySearch(keys, fingerprint) < 0) == others;
    }

    private long[] fingerprints(Scratch scratch, int share, int shares) throws IOException {
        LongStream.Builder keys = LongStream.builder();
        int last = SourceIndex.GROUPS - 1;
        for (Ref run : runs) {
            scratch.forEach(
                    run,
                    KeyIndex.PIECE_BYTES,
                    block -> SourceIndex.forEach(
                            List.of(block),
                            0,
                            last,
                            (_, fingerprints, size) -> Arrays.stream(fingerprints, 0, size)
                                    .filter(each -> Math.floorMod(each, shares) == share)
                                    // One key may have billions of rows, which would all fall into one share.
                                    .distinct()
                                    .forEach(keys)));
        }
        return keys.build().sorted().toArray();
    }
}
