package shardproof.reconcile;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
    /** More repeats than this in one slice are not traced to their runs. */
    private static final int MOST_TRACED = 1024;

    private final int mostNamed;
    private final int binBits;
    private final SortedSet<Long> named = new TreeSet<>();
    private final Set<Integer> runsWithRepeats = new TreeSet<>();
    private long repeats;

    /**
     * One slice of a shard's index.
     *
     * @param regrouped whether {@link #regroup} has made the runs
     * @param locates whether to make a {@link KeyLocator}
     */
    public record Subject(List<Ref> runs, long shardRows, Slice slice, boolean regrouped, boolean locates) {
        /** About how many the slice has. */
        public long rows() {
            return slice.share(shardRows);
        }
    }

    /**
     * What a slice of a shard holds.
     *
     * @param distinct the different fingerprints
     * @param repeats the further copies of those
     * @param keySum the sum of all of them, modulo 2^64
     * @param repeated the first of those, if there are any
     * @param runs the numbers of the runs that hold every repeated fingerprint; null if they are not known
     * @param locators those that were asked for; earlier versions made none
     */
    public record Finding(
            long distinct,
            long repeats,
            long keySum,
            @Nullable Ref repeated,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<Integer> runs,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<KeyLocator> locators) {
        public Finding {
            locators = Objects.requireNonNullElse(locators, List.of());
        }

        public Finding(long distinct, long repeats, long keySum, @Nullable Ref repeated, @Nullable List<Integer> runs) {
            this(distinct, repeats, keySum, repeated, runs, List.of());
        }

        /** The caller holds this against the scans' count, which so vouches for the number of repeats too. */
        public long rows() {
            return distinct + repeats;
        }

        /** Makes the sum comparable with a {@link Summary#keySum}. */
        public Finding withFactors(long checksum) {
            return new Finding(distinct, repeats, keySum + rows() * checksum, repeated, runs, locators);
        }
    }

    private Uniqueness(long shardRows, int cap) {
        mostNamed = mostNamed(shardRows, cap);
        binBits = KeyBins.bitsFor(shardRows);
    }

    /** How many repeated fingerprints are enough to pass the cap, though some of them belong to different keys. */
    public static int mostNamed(long shardRows, int cap) {
        double byChance = Math.scalb((double) shardRows * (double) shardRows, -Long.SIZE - 1);
        return cap + 64 + (int) (2 * byChance);
    }

    /** Cuts a shard into slices of at most {@code mostRows}, as far as its index allows. */
    public static List<Slice> slices(long shardRows, long mostRows) {
        Slice oneGroup = new Slice(0, (1 << (Slice.BITS - Byte.SIZE)) - 1);
        return Slice.ALL.split(shardRows, Math.max(mostRows, oneGroup.share(shardRows)));
    }

    /** Looks for repeats, with two requests for each run at most. What outgrows the memory waits in {@code folder}. */
    public static Finding check(Scratch scratch, Subject subject, int cap, long budgetBytes, Path folder)
            throws IOException {
        var found = new Uniqueness(subject.shardRows, cap);
        Slice slice = subject.slice;
        long rows = subject.rows();
        try (var partitions = new KeyPartitions(
                        firstGroup(slice), lastGroup(slice), rows, found.binBits, budgetBytes / 2, folder);
                Draft locator = subject.locates
                        ? new Draft(scratch, KeyBins.mostLocatorBlocks(), budgetBytes / 8, folder)
                        : null) {
            long likelyBytes = subject.regrouped ? rows * Long.BYTES / subject.runs.size() : 0;
            readSlice(
                    scratch,
                    subject.runs,
                    slice,
                    likelyBytes,
                    budgetBytes,
                    (run, blocks) -> SourceIndex.forEach(
                            blocks,
                            firstGroup(slice),
                            lastGroup(slice),
                            (segment, fingerprints, size) ->
                                    partitions.add(subject.regrouped ? segment.serial : run, fingerprints, size)));
            var bins = new KeyBins(partitions, subject.shardRows, budgetBytes / 3, locator, found::noteRepeat);
            bins.searchAll();
            return found.finding(scratch, bins);
        }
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
        readSlice(
                scratch,
                runs,
                slice,
                0,
                budgetBytes,
                (run, blocks) -> copy.copy(blocks, firstGroup(slice), lastGroup(slice), firstRun + run));
        return copy.finish();
    }

    /** Hands over each run's blocks with its number. A run that does not span all slices is taken to have {@code likelyBytes} of this one. */
    private static void readSlice(
            Scratch scratch,
            List<Ref> runs,
            Slice slice,
            long likelyBytes,
            long budgetBytes,
            ReadAhead.Sink<Integer, List<Block>> sink)
            throws IOException {
        new ReadAhead(scratch.readAhead().requests(), budgetBytes / 2)
                .forEachInAnyOrder(
                        IntStream.range(0, runs.size()).boxed().toList(),
                        run -> runs.get(run).indexBytes()
                                + Math.max(
                                        likelyBytes, slice.share(runs.get(run).bytes())),
                        run -> SourceIndex.read(scratch.open(runs.get(run)), firstGroup(slice), lastGroup(slice)),
                        sink);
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

    private static int firstGroup(Slice slice) {
        return slice.first() >>> (Slice.BITS - Byte.SIZE);
    }

    private static int lastGroup(Slice slice) {
        return slice.last() >>> (Slice.BITS - Byte.SIZE);
    }

    private Finding finding(Scratch scratch, KeyBins bins) throws IOException {
        Packer out = new Packer();
        named.forEach(out::word);
        boolean traced = repeats > 0 && repeats <= MOST_TRACED && !runsWithRepeats.contains(KeyLocator.ANY_RUN);
        return new Finding(
                bins.search.distinct(),
                repeats,
                bins.search.sum(),
                named.isEmpty() ? null : scratch.put(List.of(new Block(0, out.content()))),
                traced ? List.copyOf(runsWithRepeats) : null,
                List.copyOf(bins.locators));
    }

    private void noteRepeat(ByteBuffer locatorBlock, long fingerprint) {
        long key = DifferenceTable.shortFingerprint(fingerprint);
        if (++repeats <= MOST_TRACED) {
            KeyLocator.find(locatorBlock, binBits, key, runsWithRepeats::add);
        }
        if (named.size() < mostNamed) {
            named.add(key);
        }
    }
}
