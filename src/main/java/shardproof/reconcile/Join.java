package shardproof.reconcile;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import shardproof.scan.RowBatch;
import shardproof.work.Ref;
import shardproof.work.Scratch;

/** The row-level join of one slice of a shard's doubtful buckets, in parts that fit a memory budget. */
public final class Join {
    /** A record's payload: whether it is misplaced, its file, its hash, its key's length, and then the key. */
    private static final int PAYLOAD_BYTES = 1 + Integer.BYTES + 2 * Long.BYTES + Integer.BYTES;

    /** A key in the table, with its share of spare room, takes at most this many times its record. */
    private static final int TABLE_OVERHEAD = 6;

    /** A run of records, and its side. */
    public record Input(Ref run, boolean source) {}

    /** A file, by the number of the input and the number that the input's records give it. */
    public record Place(int input, int file) {}

    @SuppressWarnings("ArrayRecordComponent")
    public record Offence(Offender.Kind kind, byte[] key, List<Place> places) {}

    private final int cap;
    private final List<Offence> offences = new ArrayList<>();
    private final Map<Offender.Kind, Long> totals = new EnumMap<>(Offender.Kind.class);
    private Digest joined = Digest.EMPTY;

    private Join(int cap) {
        this.cap = cap;
    }

    /** Writes the records of the rows that lie in {@code wanted} cells. */
    public static void record(RowBatch batch, int file, IntPredicate wanted, RunWriter writer) {
        int[] cells = batch.cells();
        long[] hashes = batch.hashes();
        long[] fingerprints = batch.keyFingerprints();
        for (int row = 0; row < batch.size(); row++) {
            if (wanted.test(cells[row])) {
                byte[] key = batch.key(row);
                writer.append(cells[row], fingerprints[row], PAYLOAD_BYTES + key.length)
                        .put((byte) (batch.misplaced(row) ? 1 : 0))
                        .putInt(file)
                        .putLong(hashes[2 * row + 1])
                        .putLong(hashes[2 * row])
                        .putInt(key.length)
                        .put(key);
            }
        }
    }

    /** Joins one slice of a shard whose records take {@code shardBytes}, and keeps up to {@code cap} offences. */
    public static Join run(
            Scratch scratch, List<Input> inputs, int shard, long shardBytes, Slice slice, int cap, long budgetBytes)
            throws IOException {
        List<Scratch.Index> runs = scratch.open(inputs.stream().map(Input::run).toList());
        Join join = new Join(cap);
        for (Slice part : slice.split(shardBytes, budgetBytes / TABLE_OVERHEAD)) {
            KeyTable table = new KeyTable();
            part.read(
                    scratch,
                    runs,
                    shard,
                    input -> block -> join.add(
                            block.content(), part, input, inputs.get(input).source(), table));
            join.collect(table);
        }
        return join;
    }

    public static boolean tooScattered(
            Scratch scratch, List<Input> inputs, long shardBytes, Slice slice, long budgetBytes) {
        return slice.tooScattered(
                scratch, Lists.transform(inputs, Input::run), shardBytes * TABLE_OVERHEAD, budgetBytes);
    }

    /** Copies one slice of each input, with two requests for each, and returns the copies in the same order. */
    public static List<Input> gather(
            Scratch scratch, List<Input> inputs, int shard, long shardBytes, Slice slice, Scratch into)
            throws IOException {
        long expectedBytes = slice.share(shardBytes) / inputs.size();
        List<Input> copies = new ArrayList<>();
        scratch.readAhead()
                .forEach(
                        inputs,
                        input -> input.run().indexBytes() + expectedBytes,
                        input -> slice.read(scratch.open(input.run()), shard),
                        (input, blocks) -> copies.add(new Input(into.put(blocks), input.source())));
        return copies;
    }

    public List<Offence> offences() {
        return offences;
    }

    /** All offending keys by kind, listed or not. */
    public Map<Offender.Kind, Long> totals() {
        return totals;
    }

    /** The digest of every record joined. */
    public Digest joined() {
        return joined;
    }

    private void add(ByteBuffer records, Slice slice, int input, boolean source, KeyTable table) {
        while (records.hasRemaining()) {
            long fingerprint = records.getLong();
            records.position(records.position() + Short.BYTES);
            boolean misplaced = records.get() != 0;
            int file = records.getInt();
            long high = records.getLong();
            long low = records.getLong();
            int keyBytes = records.getInt();
            if (slice.holds(fingerprint)) {
                int key =
                        table.find(fingerprint, records.array(), records.arrayOffset() + records.position(), keyBytes);
                table.add(key, source, misplaced, high, low, new Place(input, file));
                joined = joined.plus(new Digest(1, high, low));
            }
            records.position(records.position() + keyBytes);
        }
    }

    private void collect(KeyTable table) {
        for (int key = 0; key < table.size(); key++) {
            Offender.Kind kind = table.kind(key);
            if (kind != null) {
                totals.merge(kind, 1L, Long::sum);
                if (offences.size() < cap) {
                    offences.add(new Offence(kind, table.bytes(key), table.places(key)));
                }
            }
        }
    }
}
