package shardproof.reconcile;

import static shardproof.scan.RowBatch.BUCKETS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.manifest.FileEntry;
import shardproof.scan.RowBatch;
import shardproof.workstore.Block;
import shardproof.workstore.Scratch;

/**
 * What some files add up to, shard by shard: the bucket digests, the {@link #keySum}, the {@link DifferenceTable}, the first misplaced keys,
 * an archive's rows by tenant and, for a live archive, the files themselves. Stored, it is one block a shard, whose id is the shard.
 */
public final class Summary {
    /** A file with no more cells than this always keeps its digests in its record. See also {@link SpareDigests}. */
    private static final int FEW_CELLS = 64;

    /** A larger file keeps them for one cell in this many of its bytes, which adds a thousandth to what is stored. */
    private static final int FILE_BYTES_PER_DIGEST = 20_000;

    /** A file with more cells than this would be read again for nearly any choice of buckets. */
    private static final int MANY_CELLS = 1024;

    /** Files with fewer cells than that keep their digests, whatever their size, until a chunk has so many bytes of them. */
    private static final long CHUNK_DIGEST_BYTES = 4 << 20;

    /** The most memory that a row takes in a table that is not yet full. */
    private static final int ROW_BYTES = 32;

    /** As many as a comparison asks for under any cap. */
    private static final int MOST_MISPLACED_KEYS = DifferenceTable.pastCap(Job.MAX_OFFENDER_CAP);

    /** A scan's digests may always take this much, in which those of 200 shards fit. */
    public static final long LEAST_DIGEST_BYTES = 32 << 20;

    /** A stored summary's records of 2,000 files, and its first shard, seldom take more. */
    public static final int LIKELY_HEAD_BYTES = 5 << 19;

    /** So many shards of an earlier scan are read at once. */
    private static final int INHERITED_SHARDS = 256;

    /** A stored cell takes at least so many bytes. */
    private static final int STORED_CELL_BYTES = 18;

    /** About the most memory that one shard takes under the default cap. */
    private static final long MOST_SHARD_BYTES = 1 << 20;

    private final DigestTable digests;
    private final @Nullable Shard[] shards;
    private final long budgetBytes;
    private final @Nullable SpareDigests spare;
    private final BitSet fileShards = new BitSet();
    private final Set<MisplacedKey> fileMisplaced = new LinkedHashSet<>();
    private final KeyExtent.Finder fileKeys = new KeyExtent.Finder();
    private @Nullable FileTenants fileTenants;
    private boolean fileHasMisplaced;
    private int misplacedRoom = MOST_MISPLACED_KEYS;
    private long digestRoomBytes = CHUNK_DIGEST_BYTES;
    private int fileDigests;
    private int failedFileDigests;
    private int tableBits;
    private int occupiedShards;
    private long addedRows;

    private final class Shard {
        DifferenceTable table = new DifferenceTable(tableBits);
        final Set<MisplacedKey> misplaced = new LinkedHashSet<>();
        final List<ByteBuffer> pages = new ArrayList<>();
        final ShardTenants tenants = new ShardTenants();
        Digest files = Digest.EMPTY;
        long keySum;

        /** What the current file has added to {@link #keySum}. */
        long fileKeySum;

        /** The digest of the current file's rows. It is no {@link Digest}, since each row may be of another shard. */
        long fileRows;

        long fileHigh;
        long fileLow;

        /** Whether the table still holds a removed file, and so takes no new rows. See {@link Summary#inherit}. */
        boolean frozen;

        void beginFile() {
            fileKeySum = 0;
            fileRows = 0;
            fileHigh = 0;
            fileLow = 0;
        }

        void note(MisplacedKey key) {
            if (misplaced.size() < MOST_MISPLACED_KEYS) {
                misplaced.add(key);
            }
        }
    }

    public interface Sink {
        void accept(Block block) throws IOException;
    }

    /** The tables that rows are added to shrink as far as is needed to stay within {@code budgetBytes}. */
    public Summary(int shardCount, int offenderCap, long budgetBytes) {
        this(shardCount, offenderCap, budgetBytes, new DigestTable(shardCount), null);
    }

    /** For a scan, which cannot know how many cells it will meet. Digests past {@code digestBytes} wait in {@code own}. */
    public Summary(int shardCount, int offenderCap, long budgetBytes, long digestBytes, Scratch own) {
        this(
                shardCount,
                offenderCap,
                budgetBytes,
                new DigestTable(shardCount, digestBytes, new DigestOverflow(own, shardCount, digestBytes / 4)),
                new SpareDigests(own, budgetBytes / 2));
    }

    private Summary(
            int shardCount, int offenderCap, long budgetBytes, DigestTable digests, @Nullable SpareDigests spare) {
        this.spare = spare;
        this.budgetBytes = budgetBytes;
        this.digests = digests;
        shards = new Shard[shardCount];
        tableBits = DifferenceTable.bitsFor(offenderCap + 1);
    }

    /** What the difference tables of so many shards may take, however far they shrink. */
    public static long leastTableBytes(int shards) {
        return shards * DifferenceTable.memoryBytes(DifferenceTable.LEAST_BITS);
    }

    /** About the most memory that the sum of one shard's stored blocks takes. A lone cell takes a whole group. */
    public static long sumBytes(long storedBytes) {
        long digests = Math.min(storedBytes / STORED_CELL_BYTES * DigestTable.GROUP_BYTES, DigestTable.SHARD_BYTES);
        return Math.min(3 * storedBytes + 2 * digests, MOST_SHARD_BYTES);
    }

    /** Has each file's record keep the extent of its keys, and split its rows by this column of the key as far as that is cheap. */
    public void splitByTenant(int keyColumn) {
        fileTenants = new FileTenants(keyColumn);
    }

    /** Begins a file. If it {@code mayFail} halfway, all its cells are tracked, so that its rows can be subtracted. */
    public void beginFile(long bytes, boolean mayFail) {
        fileDigests = Math.clamp(
                bytes / FILE_BYTES_PER_DIGEST, digestRoomBytes > 0 ? MANY_CELLS : FEW_CELLS, Integer.MAX_VALUE);
        failedFileDigests = mayFail ? Integer.MAX_VALUE : Math.max(fileDigests, MANY_CELLS);
        digests.beginFile(Math.max(failedFileDigests, spare != null && spare.hasRoom() ? spare.mostFileCells : 0));
        for (int number = fileShards.nextSetBit(0); number >= 0; number = fileShards.nextSetBit(number + 1)) {
            shard(number).beginFile();
        }
        fileHasMisplaced = false;
        fileShards.clear();
        fileMisplaced.clear();
    }

    public void add(RowBatch batch) {
        digests.add(batch);
        if (fileTenants != null) {
            fileTenants.add(batch);
        }
        int[] cells = batch.cells();
        long[] hashes = batch.hashes();
        long[] fingerprints = batch.keyFingerprints();
        long factors = batch.factorsChecksum();
        int size = batch.size();
        for (int row = 0; row < size; ) {
            int number = cells[row] / BUCKETS;
            Shard shard = shard(number);
            fileShards.set(number);
            long keySum = 0;
            long high = shard.fileHigh;
            long low = shard.fileLow;
            int first = row;
            for (; row < size && cells[row] / BUCKETS == number; row++) {
                keySum += fingerprints[row] + factors;
                high += hashes[2 * row + 1] + Digest.carry(low, hashes[2 * row]);
                low += hashes[2 * row];
                if (!shard.frozen) {
                    shard.table.add(fingerprints[row], hashes[2 * row]);
                }
            }
            shard.keySum += keySum;
            shard.fileKeySum += keySum;
            shard.fileRows += row - first;
            shard.fileHigh = high;
            shard.fileLow = low;
        }
        if (fileTenants != null) {
            // A top-up leaves the file unread on the word of its extent and its sum of fingerprints.
            fileKeys.add(batch);
            batch.confirmKeys();
        }
        if (batch.anyMisplaced()) {
            fileHasMisplaced = true;
            noteMisplaced(batch);
        }
        addedRows += size;
        if (tableBits > DifferenceTable.LEAST_BITS
                && Math.min(addedRows * ROW_BYTES, occupiedShards * DifferenceTable.memoryBytes(tableBits))
                        > budgetBytes) {
            tableBits--;
            Arrays.stream(shards).filter(Objects::nonNull).forEach(shard -> shard.table.shrink(tableBits));
        }
    }

    public FileRecord endFile(int serial, boolean sound, BlockChecksums checksums, @Nullable Refusal deferredFault) {
        FileCells cells = digests.endFile(sound ? fileDigests : failedFileDigests, MANY_CELLS);
        if (spare != null && cells.detail() != FileCells.Detail.DIGESTS) {
            FileCells all = digests.endFile(spare.mostFileCells, 0);
            if (all.detail() == FileCells.Detail.DIGESTS) {
                spare.add(serial, all.stored());
            }
        }
        digestRoomBytes -= cells.stored().remaining();
        fileMisplaced.forEach(key -> shard(key.shard()).note(key));
        Packer keySums = new Packer();
        Packer sums = new Packer();
        List<Integer> numbers = new ArrayList<>();
        for (int number = fileShards.nextSetBit(0); number >= 0; number = fileShards.nextSetBit(number + 1)) {
            Shard shard = shard(number);
            numbers.add(number);
            keySums.word(shard.fileKeySum);
            if (!fileHasMisplaced) {
                sums.digest(new Digest(shard.fileRows, shard.fileHigh, shard.fileLow));
            }
        }
        return new FileRecord(
                serial,
                sound,
                List.copyOf(numbers),
                keySums.content(),
                sums.content(),
                fileTenants == null ? ByteBuffer.allocate(0) : fileTenants.endFile(),
                fileKeys.endFile(),
                cells,
                checksums,
                List.copyOf(fileMisplaced),
                deferredFault,
                LeftOutRows.NONE,
                List.of());
    }

    /**
     * Whether a scan can start from an earlier one. If that ran out of room for misplaced keys, the files that are kept may
     * lack theirs, which matters once others have gone.
     */
    public static boolean canInherit(Scratch.Index earlier, List<FileRecord> kept, List<FileRecord> removed)
            throws IOException {
        Set<Integer> spared = SpareDigests.serialsIn(earlier);
        int gone = misplacedKeys(removed);
        return !kept.isEmpty()
                && removed.stream().allMatch(file -> file.holdsItsDigests() || spared.contains(file.serial()))
                && (gone == 0 || gone + misplacedKeys(kept) < MOST_MISPLACED_KEYS);
    }

    private static int misplacedKeys(List<FileRecord> files) {
        return files.stream().mapToInt(file -> file.misplaced().size()).sum();
    }

    /**
     * Starts from an earlier scan of the same chunk, less the files that have gone since.
     *
     * <p>Digests are exact, but a file cannot be subtracted from a difference table. So the table of a shard that has
     * lost a file stays as it was, and takes none of the rows that replace it. It then names the keys that offended
     * before the repair, which are the ones to look at first.
     */
    public void inherit(Scratch.Index earlier, List<FileRecord> kept, List<FileRecord> removed) throws IOException {
        for (int first = 0; first < shards.length; first += INHERITED_SHARDS) {
            for (Block block : earlier.read(first, first + INHERITED_SHARDS - 1)) {
                ByteBuffer stored = block.content().duplicate();
                digests.add(Packer.readSized(stored), false);
                shard(block.id()).keySum += stored.getLong();
                shard(block.id()).table.add(stored, 1);
            }
        }
        BitSet remaining = new BitSet();
        for (FileRecord file : kept) {
            file.shards().forEach(remaining::set);
            file.misplaced().forEach(key -> shard(key.shard()).note(key));
            misplacedRoom -= file.misplaced().size();
            digestRoomBytes -= file.cells().stored().remaining();
        }
        Set<Integer> gone = removed.stream().map(FileRecord::serial).collect(Collectors.toSet());
        SpareDigests.forEach(earlier, (cells, serial) -> {
            if (gone.contains(serial)) {
                digests.add(cells, true);
            } else if (spare != null) {
                spare.add(serial, cells);
            }
        });
        for (FileRecord file : removed) {
            if (file.holdsItsDigests()) {
                digests.add(file.cells().stored(), true);
            }
            long[] keySums =
                    Packer.readWords(file.keySums().duplicate(), file.shards().size());
            for (int index = 0; index < keySums.length; index++) {
                int number = file.shards().get(index);
                Shard shard = shard(number);
                shard.keySum -= keySums[index];
                shard.frozen = remaining.get(number);
                shard.table = shard.frozen ? shard.table : new DifferenceTable(tableBits);
            }
        }
    }

    /** Notes the files that hold a shard's rows, and their digest. */
    public void addFiles(int shard, List<FileEntry> entries, Digest digest) {
        shard(shard).pages.add(ByteBuffer.wrap(FileEntry.page(entries)));
        shard(shard).files = shard(shard).files.plus(digest);
    }

    /** Notes the tenants of all of a scan's files, unless a record lacks them. */
    public void addTenants(List<FileRecord> records) {
        boolean whole = records.stream()
                .allMatch(file -> file.shards().isEmpty() || file.tenants().hasRemaining());
        if (whole) {
            records.forEach(file -> FileTenants.forEach(
                    file.tenants(), (tally, number) -> shard(number).tenants.add(tally)));
        }
    }

    /** Empty unless the tenants that it has give all rows of the shard. */
    public Optional<Tally> tallyOf(int shard, Digest rows) {
        var tally = new Tally();
        tally.add(shard(shard).tenants.content(), false);
        return Optional.of(tally).filter(_ -> tally.total().equals(rows));
    }

    /** Adds a stored shard. */
    public void add(Block block) {
        ByteBuffer stored = block.content().duplicate();
        Shard shard = shard(block.id());
        digests.add(Packer.readSized(stored), false);
        shard.keySum += stored.getLong();
        shard.table.add(stored, 1);
        FileRecord.readList(stored, () -> MisplacedKey.read(stored)).forEach(shard::note);
        // Copies, since a slice would keep the whole of a large read in memory.
        shard.pages.addAll(
                FileRecord.readList(stored, () -> ByteBuffer.wrap(Packer.toArray(Packer.readSized(stored)))));
        shard.files = shard.files.plus(Packer.readDigest(stored));
        shard.tenants.add(Packer.readSized(stored));
    }

    /** Hands over what a scan keeps of each file. That block precedes the shards'. */
    public void writeFiles(List<FileRecord> records, Sink sink) throws IOException {
        sink.accept(FileRecord.block(records));
    }

    /**
     * Hands over the stored shards, with tables that are folded until together they take {@code tableBytes} at most.
     *
     * @return a checksum of the digests and key sums, which unlike the stored bytes depends on the rows alone
     */
    public long write(long tableBytes, Sink sink) throws IOException {
        int bits = tableBits;
        while (bits > DifferenceTable.LEAST_BITS && tableBytes(bits) > tableBytes) {
            bits--;
        }
        DigestTable range = digests;
        long checksum = 0;
        for (int number = 0; number < shards.length; number++) {
            if (number % DigestOverflow.RANGE_SHARDS == 0) {
                range = digests.inRange(number / DigestOverflow.RANGE_SHARDS);
            }
            Shard shard = shards[number];
            if (shard != null) {
                ByteBuffer cells = range.stored(number);
                var crc = new CRC32C();
                crc.update(cells.duplicate());
                checksum += crc.getValue() + shard.keySum;
                Packer out = new Packer().sized(cells).word(shard.keySum);
                shard.table.write(bits, out);
                FileRecord.writeList(List.copyOf(shard.misplaced), out, key -> key.write(out));
                FileRecord.writeList(shard.pages, out, out::sized);
                out.digest(shard.files).sized(shard.tenants.content());
                sink.accept(new Block(number, out.content()));
            }
        }
        if (spare != null) {
            spare.write(sink);
        }
        return checksum;
    }

    public Digest digestOf(int shard) {
        return IntStream.range(shard * BUCKETS, (shard + 1) * BUCKETS)
                .mapToObj(digests()::digest)
                .reduce(Digest.EMPTY, Digest::plus);
    }

    /** The sum, modulo 2^64, of the fingerprint and the {@link RowBatch#factorsChecksum} of each of a shard's rows. */
    long keySum(int shard) {
        return shard(shard).keySum;
    }

    public long rows() {
        return digests.rows();
    }

    /** The digest of each shard's files, for the shards that have any. */
    public Map<Integer, Digest> fileDigests() {
        Map<Integer, Digest> all = new TreeMap<>();
        for (int number = 0; number < shards.length; number++) {
            Shard shard = shards[number];
            if (shard != null && shard.files.count() > 0) {
                all.put(number, shard.files);
            }
        }
        return all;
    }

    public List<FileEntry> files(int shard) {
        return shard(shard).pages.stream()
                .flatMap(page -> FileEntry.parsePage(Packer.toArray(page)).stream())
                .toList();
    }

    DigestTable digests() {
        return digests;
    }

    Set<MisplacedKey> misplaced(int shard) {
        return shard(shard).misplaced;
    }

    /** Names the keys on which this side differs from the other. It spends this side's table. */
    DifferenceTable.Difference differenceFrom(Summary other, int shard) {
        Packer stored = new Packer();
        other.shard(shard).table.write(tableBits, stored);
        shard(shard).table.add(stored.content(), -1);
        return shard(shard).table.decode();
    }

    private void noteMisplaced(RowBatch batch) {
        for (int row = 0; row < batch.size() && misplacedRoom > 0; row++) {
            if (batch.misplaced(row)) {
                long key = DifferenceTable.shortFingerprint(batch.keyFingerprints()[row]);
                boolean isNew =
                        fileMisplaced.add(new MisplacedKey(key, batch.cells()[row] / BUCKETS, batch.ruleShard(row)));
                misplacedRoom -= isNew ? 1 : 0;
            }
        }
    }

    private long tableBytes(int bits) {
        return Arrays.stream(shards)
                .filter(Objects::nonNull)
                .mapToLong(shard -> shard.table.bytes(bits))
                .sum();
    }

    private Shard shard(int number) {
        Shard shard = shards[number];
        if (shard == null) {
            shard = new Shard();
            shards[number] = shard;
            occupiedShards++;
        }
        return shard;
    }
}
