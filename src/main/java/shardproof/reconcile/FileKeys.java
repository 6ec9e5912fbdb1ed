package shardproof.reconcile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * What an {@link ArchiveIndex} has of one file. Its word that a key is absent counts only if its rows add up to the sum of
 * fingerprints in the file's record, under the job's true factors. So a wrong, lost or doubled part of the index only costs a read.
 */
public final class FileKeys {
    /** More than a row takes in the index. */
    public static final int ROW_BYTES = 4;

    private final FileRecord file;
    private final List<Part> parts = new ArrayList<>();

    private record Part(int shard, int rowGroup, ByteBuffer payload) {}

    /**
     * Where some keys may lie.
     *
     * @param keySum what the rows of those row groups must add up to, since nothing else vouches for the groups' numbers
     * @param everyRow whether each of the file's rows may have one of them
     */
    public record Match(BitSet rowGroups, long keySum, boolean everyRow) {}

    private FileKeys(FileRecord file) {
        this.file = file;
    }

    /** For each of some files of one scan, from the {@code runs} of its index. */
    public static List<FileKeys> read(Scratch scratch, List<Ref> runs, List<FileRecord> files) throws IOException {
        List<FileKeys> all = files.stream().map(FileKeys::new).toList();
        Map<Integer, FileKeys> bySerial = new HashMap<>();
        Set<Integer> shards = new TreeSet<>(Set.of(KeyIndex.MIXED));
        for (FileKeys keys : all) {
            bySerial.put(keys.file.serial(), keys);
            shards.addAll(keys.file.shards());
        }
        ArchiveIndex.forEach(scratch, runs, shards, block -> {
            for (var segment = new KeyIndex.Segment(block.content()); segment.next(); ) {
                FileKeys keys = bySerial.get(segment.serial);
                if (keys != null) {
                    // A copy, since a slice would keep the whole of a large read in memory.
                    keys.parts.add(new Part(
                            segment.group, segment.rowGroup, ByteBuffer.wrap(Packer.toArray(segment.payload))));
                }
            }
        });
        return all;
    }

    public FileRecord file() {
        return file;
    }

    /**
     * Looks for ascending fingerprints. Empty if the index is not that of the file's rows.
     *
     * @param factorsChecksum that of a sound scanner
     */
    public Optional<Match> match(long[] fingerprints, long factorsChecksum) {
        long unexplained = file.keySum();
        Map<Integer, Long> sumsByGroup = new HashMap<>();
        BitSet rowGroups = new BitSet();
        boolean everyRow = true;
        for (Part part : parts) {
            ArchiveIndex.Prefixes rows = ArchiveIndex.prefixes(part.payload().duplicate(), part.shard());
            long sum = rows.droppedSum();
            for (long prefix : rows.all()) {
                sum += prefix + factorsChecksum;
                int next = Arrays.binarySearch(fingerprints, prefix);
                next = next < 0 ? -next - 1 : next;
                if (next < fingerprints.length && (fingerprints[next] & rows.mask()) == prefix) {
                    rowGroups.set(part.rowGroup());
                } else {
                    everyRow = false;
                }
            }
            unexplained -= sum;
            sumsByGroup.merge(part.rowGroup(), sum, Long::sum);
        }
        long keySum = rowGroups.stream()
                .mapToLong(group -> sumsByGroup.getOrDefault(group, 0L))
                .sum();
        return unexplained == 0 && !parts.isEmpty()
                ? Optional.of(new Match(rowGroups, keySum, everyRow))
                : Optional.empty();
    }
}
