package shardproof.reconcile;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** The row-level join of one slice of the rows that a second read has fetched, in parts that fit a memory budget. */
public final class Join {
    /** A key in the table, with its share of spare room, takes at most this many times its record. */
    static final int TABLE_OVERHEAD = 6;

    /** Fetching a run of so few bytes whole costs less than the further requests for its parts. */
    private static final int SMALL_RUN_BYTES = 32 << 10;

    private static final int GATHERED_RUNS = 128;

    /** A run of records, and its side. */
    public record Input(Ref run, Side side, boolean small) {
        public static Input of(RunWriter.Run run, Side side) {
            long bytes =
                    run.bytes().values().stream().mapToLong(Integer::longValue).sum();
            return new Input(run.ref(), side, bytes <= SMALL_RUN_BYTES);
        }

        public Scratch.Index open(Scratch scratch) throws IOException {
            return small ? scratch.load(run) : scratch.open(run);
        }
    }

    /** A file, by the number of the input and the number that the input's records give it. */
    public record Place(int input, int file) {}

    /** An offending key, in its canonical encoding. {@code columns} are those that differ if it is altered. It has {@code counts} if keys may repeat. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Offence(
            Offender.Kind kind,
            byte[] key,
            List<Place> places,
            boolean placesCut,
            Offender.@Nullable Sides misplacedIn,
            Offender.@Nullable Copy copy,
            List<Integer> columns,
            Offender.@Nullable Counts counts) {
        Offence withKey(byte[] other) {
            return new Offence(kind, other, places, placesCut, misplacedIn, copy, columns, counts);
        }
    }

    /**
     * What the joined rows add up to, to be held against what the scans found.
     *
     * @param bucketRows the digest of both sides' rows in the buckets that were taken whole
     * @param difference the source's rows less the archive's, of those that have their content
     * @param unevenRows the same count of the others
     * @param undecidedKeys those that lie once on each side, without their content
     * @param repeats the source rows whose key's fingerprint an earlier one has too
     */
    public record Sums(
            Digest bucketRows,
            Digest difference,
            long unevenRows,
            long undecidedKeys,
            long misplacedRows,
            long repeats) {
        public static final Sums NONE = new Sums(Digest.EMPTY, Digest.EMPTY, 0, 0, 0, 0);

        public Sums plus(Sums other) {
            return new Sums(
                    bucketRows.plus(other.bucketRows),
                    difference.plus(other.difference),
                    unevenRows + other.unevenRows,
                    undecidedKeys + other.undecidedKeys,
                    misplacedRows + other.misplacedRows,
                    repeats + other.repeats);
        }
    }

    private final int cap;
    private final List<Scratch.Index> runs;
    private final List<Offence> offences = new ArrayList<>();
    private final Map<Offender.Kind, Long> totals = new EnumMap<>(Offender.Kind.class);
    private long offenceBytes;
    private Sums sums = Sums.NONE;

    private Join(int cap, List<Scratch.Index> runs) {
        this.runs = runs;
        this.cap = cap;
    }

    /** Joins one slice of a shard whose records take {@code shardBytes}, and keeps up to {@code cap} offences. */
    public static Join run(
            Scratch scratch,
            List<Input> inputs,
            int shard,
            long shardBytes,
            Slice slice,
            int cap,
            KeyTable table,
            long budgetBytes)
            throws IOException {
        List<Scratch.Index> runs = open(scratch, inputs);
        Join join = new Join(cap, runs);
        for (Slice part : slice.split(shardBytes, budgetBytes / TABLE_OVERHEAD)) {

            part.read(
                    scratch,
                    runs,
                    shard,
                    input -> block -> join.add(
                            block.content(), part, input, inputs.get(input).side() == Side.SOURCE, table));
            join.collect(table);
            table.clear();
        }
        return join;
    }

    static List<Scratch.Index> open(Scratch scratch, List<Input> inputs) throws IOException {
        List<Scratch.Index> runs = new ArrayList<>();
        scratch.readAhead()
                .forEach(
                        inputs,
                        input -> input.run().indexBytes(),
                        input -> input.open(scratch),
                        (_, run) -> runs.add(run));
        return runs;
    }

    public static boolean tooScattered(
            Scratch scratch, List<Input> inputs, long shardBytes, Slice slice, long budgetBytes) {
        // A small run is held whole, where another has only its index in memory.
        long smallBytes = inputs.stream().filter(Input::small).count() * SMALL_RUN_BYTES;
        return smallBytes > budgetBytes / 2
                || slice.tooScattered(
                        scratch, Lists.transform(inputs, Input::run), shardBytes * TABLE_OVERHEAD, budgetBytes);
    }

    /** Copies one slice of each input, with two requests for each at most, and returns the copies in the same order. */
    public static List<Input> gather(
            Scratch scratch, List<Input> inputs, int shard, Slice slice, long budgetBytes, Scratch into)
            throws IOException {
        List<Input> copies = new ArrayList<>();
        // One key may fill whole runs, so only a run's index tells how much of it the slice has.
        for (List<Input> some : Lists.partition(inputs, GATHERED_RUNS)) {
            List<Scratch.Index> runs = open(scratch, some);
            scratch.readAhead()
                    .within(budgetBytes / 2)
                    .forEach(
                            IntStream.range(0, some.size()).boxed().toList(),
                            run -> slice.bytes(runs.get(run), shard),
                            run -> slice.read(runs.get(run), shard),
                            (run, blocks) -> copies.add(
                                    new Input(into.put(blocks), some.get(run).side(), false)));
        }
        return copies;
    }

    /** The run of the input with this number. */
    public Scratch.Index run(int input) {
        return runs.get(input);
    }

    public List<Offence> offences() {
        return offences;
    }

    /** All offending keys by kind, listed or not. */
    public Map<Offender.Kind, Long> totals() {
        return totals;
    }

    public Sums sums() {
        return sums;
    }

    private void add(ByteBuffer records, Slice slice, int input, boolean source, KeyTable table) {
        while (records.hasRemaining()) {
            long fingerprint = records.getLong();
            int flags = records.get();
            int file = records.getInt();
            Digest stated = new Digest(records.getLong(), records.getLong(), records.getLong());
            Digest rows =
                    table.keysRepeat() ? new Digest(1, stated.high(), stated.low()).times(stated.count()) : stated;
            int keyBytes = records.getInt();
            int columnBytes = records.getInt();
            ByteBuffer key = Packer.take(records, keyBytes);
            ByteBuffer columns = Packer.take(records, columnBytes);
            if (slice.holds(fingerprint)) {
                if ((flags & JoinRecords.COPY) == 0) {
                    Digest signed = source ? rows : Digest.EMPTY.minus(rows);
                    boolean keyOnly = (flags & JoinRecords.KEY_ONLY) != 0;
                    sums = sums.plus(new Sums(
                            (flags & JoinRecords.WHOLE_BUCKET) != 0 ? rows : Digest.EMPTY,
                            keyOnly ? Digest.EMPTY : signed,
                            keyOnly ? signed.count() : 0,
                            0,
                            (flags & JoinRecords.MISPLACED) != 0 ? rows.count() : 0,
                            source && !table.keysRepeat() ? rows.count() - (table.inSource(fingerprint) ? 0 : 1) : 0));
                }
                int number = table.find(fingerprint, key.array(), key.arrayOffset(), keyBytes);
                table.add(number, source, flags, stated, columns, new Place(input, file));
            }
        }
    }

    private void collect(KeyTable table) throws IOException {
        table.settle();
        for (int key = 0; key < table.size(); key++) {
            Offender.Kind kind = table.kind(key);
            if (kind != null) {
                totals.merge(kind, 1L, Long::sum);
                if (offences.size() < cap && offenceBytes <= OffenderList.MAX_BYTES) {
                    offences.add(table.offence(key, kind));
                    offenceBytes += offences.getLast().key().length;
                }
            } else if (table.lacksContent(key)) {
                sums = sums.plus(new Sums(Digest.EMPTY, Digest.EMPTY, 0, 1, 0, 0));
            }
        }
    }
}
