package shardproof.reconcile;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.workstore.Block;
import shardproof.workstore.Draft;
import shardproof.workstore.ReadAhead;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * Proves that a shard's source keys are unique. Equal keys have equal fingerprints, so no repeat escapes. A repeated
 * fingerprint is only a suspicion, which the join settles on the real keys.
 */
public final class Uniqueness {
    /** What one read may take from each run; less would only add requests. */
    private static final int SLICE_ROWS_PER_RUN = 8192;

    private static final int LEAST_SLICE_ROWS = 1 << 18;

    /** Neighbouring groups of fewer rows are searched together. */
    private static final int BIN_ROWS = 1 << 15;

    private static final int TABLE_BYTES_PER_ROW = 32;

    /** More repeats than this in one slice are not traced to their runs. */
    private static final int MOST_TRACED = 1024;

    private final int mostNamed;
    private final int rotation;
    private final SortedSet<Long> named = new TreeSet<>();

    /** The first few repeated values, as they are stored. */
    private final Set<Long> firstRepeats = new TreeSet<>();

    private final RepeatSearch search;
    private long repeats;

    /**
     * What a slice of a shard holds.
     *
     * @param distinct the different fingerprints
     * @param repeats the further copies of those
     * @param keySum the sum of all of them, modulo 2^64
     * @param repeated the first of those, if there are any
     * @param runs the numbers of the runs that hold every repeated fingerprint; null if they were not looked for
     */
    public record Finding(
            long distinct,
            long repeats,
            long keySum,
            @Nullable Ref repeated,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<Integer> runs) {
        /** The caller holds this against the scans' count, which so vouches for the number of repeats too. */
        public long rows() {
            return distinct + repeats;
        }

        /** Makes the sum comparable with a {@link Summary#keySum}. */
        public Finding withFactors(long checksum) {
            return new Finding(distinct, repeats, keySum + rows() * checksum, repeated, runs);
        }
    }

    private Uniqueness(int mostNamed, int rotation) {
        this.mostNamed = mostNamed;
        this.rotation = rotation;
        search = new RepeatSearch(this::noteRepeat, rotation);
    }

    /** How many repeated fingerprints are enough to pass the cap, though some of them belong to different keys. */
    public static int mostNamed(long shardRows, int cap) {
        double byChance = Math.scalb((double) shardRows * (double) shardRows, -Long.SIZE - 1);
        return cap + 64 + (int) (2 * byChance);
    }

    /** Cuts a shard into slices of at most {@code mostRows}, as far as its index allows. */
    public static List<Slice> slices(long shardRows, long mostRows) {
        return slices(Slice.ALL, shardRows, mostRows);
    }

    /** Looks for repeats in one slice of a shard that has {@code shardRows} rows. */
    public static Finding check(Scratch scratch, List<Ref> runs, long shardRows, Slice slice, int cap, long budgetBytes)
            throws IOException {
        return new Uniqueness(mostNamed(shardRows, cap), 0)
                .search(scratch, runs, shardRows, slice, budgetBytes)
                .finding(scratch);
    }

    public static boolean tooScattered(Scratch scratch, List<Ref> runs, long shardRows, Slice slice, long budgetBytes) {
        return slice.tooScattered(scratch, runs, shardRows * TABLE_BYTES_PER_ROW, budgetBytes)
                || shardRows / SourceIndex.GROUPS > budgetBytes / TABLE_BYTES_PER_ROW;
    }

    /**
     * Copies one slice of many runs into {@code into}, so that the checks of its {@code parts} need few requests. In the place of a
     * file's number, the copy has its run's, counted from {@code firstRun}.
     */
    public static List<Ref> regroup(
            Scratch scratch, List<Ref> runs, int firstRun, Slice slice, int parts, long budgetBytes, Draft into)
            throws IOException {
        // A check holds its part of a run in memory, so few parts need smaller runs.
        SourceIndex copy = new SourceIndex(scratch, Math.min(budgetBytes, budgetBytes * parts / 16));
        copy.gatherIn(into);
        int[] number = {firstRun};
        readSlice(
                scratch,
                runs,
                slice,
                0,
                budgetBytes,
                (_, blocks) -> copy.copy(blocks, firstGroup(slice), lastGroup(slice), number[0]++));
        return copy.finish();
    }

    /** A run that does not span all slices is taken to have {@code likelyBytes} of this one. */
    private static void readSlice(
            Scratch scratch,
            List<Ref> runs,
            Slice slice,
            long likelyBytes,
            long budgetBytes,
            ReadAhead.Sink<Ref, List<Block>> sink)
            throws IOException {
        new ReadAhead(scratch.readAhead().requests(), budgetBytes / 2)
                .forEach(
                        runs,
                        run -> run.indexBytes() + Math.max(likelyBytes, slice.share(run.bytes())),
                        run -> SourceIndex.read(scratch.open(run), firstGroup(slice), lastGroup(slice)),
                        sink);
    }

    /**
     * The same as {@link #check}, after copying the slice to {@code own} with two requests for each run. The copy is
     * grouped by the fingerprints' second byte, which cuts the slice as finely as the first cuts a whole shard.
     *
     * @param regrouped whether {@link #regroup} has made the runs
     */
    public static Finding gatherAndCheck(
            Scratch scratch,
            List<Ref> runs,
            long shardRows,
            Slice slice,
            int cap,
            long budgetBytes,
            Scratch own,
            boolean regrouped)
            throws IOException {
        SourceIndex copy = new SourceIndex(own, budgetBytes / 2);
        long[] waiting = new long[KeyIndex.MOST_SEGMENT_ROWS];
        int[] size = {0};
        int[] number = {0};
        Runnable flush = () -> {
            copy.encode(new KeyIndex.Place(number[0], 0), 0, waiting, size[0]);
            copy.storeIfFull();
            size[0] = 0;
        };
        int[] runsRead = {0};
        SourceIndex.Sink sink = (segment, fingerprints, count) -> {
            int origin = regrouped ? segment.serial : runsRead[0];
            if (origin != number[0] || size[0] + count > waiting.length) {
                flush.run();
                number[0] = origin;
            }
            for (int row = 0; row < count; row++) {
                waiting[size[0] + row] = Long.rotateLeft(fingerprints[row], Byte.SIZE);
            }
            size[0] += count;
        };
        readSlice(
                scratch,
                runs,
                slice,
                regrouped ? slice.share(shardRows) * Long.BYTES / runs.size() : 0,
                budgetBytes,
                (_, blocks) -> {
                    SourceIndex.forEach(blocks, firstGroup(slice), lastGroup(slice), sink);
                    runsRead[0]++;
                });
        flush.run();
        List<Ref> copies = copy.finish();
        Uniqueness searched = new Uniqueness(mostNamed(shardRows, cap), Byte.SIZE)
                .search(own, copies, slice.share(shardRows), Slice.ALL, budgetBytes);
        Finding found = searched.finding(scratch);
        return new Finding(
                found.distinct(),
                found.repeats(),
                found.keySum(),
                found.repeated(),
                found.repeats() <= MOST_TRACED ? searched.trace(own, copies) : null);
    }

    /** Finds the runs that hold the repeats, in a copy that has each run's number in the place of a file's. */
    private List<Integer> trace(Scratch own, List<Ref> copies) throws IOException {
        SortedSet<Integer> runs = new TreeSet<>();
        ListMultimap<Integer, Long> byGroup =
                Multimaps.index(firstRepeats, repeat -> (int) (repeat >>> (Long.SIZE - Byte.SIZE)));
        for (int group : byGroup.keySet()) {
            long[] sought = Longs.toArray(byGroup.get(group));
            for (Ref copy : copies) {
                SourceIndex.forEach(
                        SourceIndex.read(own.open(copy), group, group), group, group, (segment, values, size) -> {
                            if (Arrays.stream(values, 0, size).anyMatch(value -> Longs.contains(sought, value))) {
                                runs.add(segment.serial);
                            }
                        });
            }
        }
        return List.copyOf(runs);
    }

    /** The short fingerprints that some findings name. */
    public static List<Long> readRepeated(Scratch scratch, List<Ref> repeated) throws IOException {
        List<Long> keys = new ArrayList<>();
        scratch.forEach(scratch.open(repeated), 0, 0, (_, blocks) -> {
            ByteBuffer stored = blocks.getFirst().content();
            keys.addAll(Longs.asList(Packer.readWords(stored, stored.remaining() / Long.BYTES)));
        });
        return keys;
    }

    private static List<Slice> slices(Slice slice, long shardRows, long mostRows) {
        Slice oneGroup = new Slice(0, (1 << (Slice.BITS - Byte.SIZE)) - 1);
        return slice.split(shardRows, Math.max(mostRows, oneGroup.share(shardRows)));
    }

    private static int firstGroup(Slice slice) {
        return slice.first() >>> (Slice.BITS - Byte.SIZE);
    }

    private static int lastGroup(Slice slice) {
        return slice.last() >>> (Slice.BITS - Byte.SIZE);
    }

    private Uniqueness search(Scratch scratch, List<Ref> refs, long allRows, Slice slice, long budgetBytes)
            throws IOException {
        List<Scratch.Index> runs = scratch.open(refs);
        long tableRows = budgetBytes / TABLE_BYTES_PER_ROW;
        // A small part reuses little memory, and a large one saves requests.
        long wantedRows = Math.max(
                LEAST_SLICE_ROWS,
                (long) runs.size() * SLICE_ROWS_PER_RUN * scratch.readAhead().requests());
        for (Slice part : slices(slice, allRows, Math.min(wantedRows, tableRows))) {
            int first = firstGroup(part);
            int last = lastGroup(part);
            // A group that is too large for the table is read several times, for the fingerprints of each remainder.
            int passes = Math.clamp(Math.ceilDiv(part.share(allRows), tableRows), 1, Integer.MAX_VALUE);
            int partRows = (int) (part.share(allRows) / passes);
            int groups = last - first + 1;
            int bins = Math.clamp(partRows / BIN_ROWS, 1, groups);
            int groupsPerBin = Math.ceilDiv(groups, Integer.highestOneBit(bins));
            int[] binOfGroup = IntStream.range(0, groups)
                    .map(group -> group / groupsPerBin)
                    .toArray();
            for (int pass = 0; pass < passes; pass++) {
                int remainder = pass;
                search.begin(Math.ceilDiv(groups, groupsPerBin), (int) ((long) partRows * groupsPerBin / groups));
                SourceIndex.Sink sink = (segment, values, size) -> {
                    int kept = passes == 1 ? size : keep(values, size, passes, remainder);
                    int bin = (segment.group - first) / groupsPerBin;
                    checkState(bin == binOfGroup[segment.group - first], "equal keys were dealt into different bins");
                    search.add(bin, values, kept);
                };
                scratch.readAhead()
                        .forEach(
                                runs,
                                run -> run.bytes(run.floor(0, first), last),
                                run -> SourceIndex.read(run, first, last),
                                (_, blocks) -> SourceIndex.forEach(blocks, first, last, sink));
                search.finish();
            }
        }
        return this;
    }

    private Finding finding(Scratch scratch) throws IOException {
        Packer out = new Packer();
        named.forEach(out::word);
        return new Finding(
                search.distinct(),
                repeats,
                search.sum(),
                named.isEmpty() ? null : scratch.put(List.of(new Block(0, out.content()))),
                null);
    }

    /** Moves the values with that remainder to the front, and returns their number. */
    private static int keep(long[] values, int size, int passes, int remainder) {
        int kept = 0;
        for (int row = 0; row < size; row++) {
            if (Long.remainderUnsigned(values[row], passes) == remainder) {
                values[kept++] = values[row];
            }
        }
        return kept;
    }

    private void noteRepeat(long value) {
        if (++repeats <= MOST_TRACED) {
            firstRepeats.add(value);
        }
        if (named.size() < mostNamed) {
            named.add(DifferenceTable.shortFingerprint(Long.rotateRight(value, rotation)));
        }
    }
}
