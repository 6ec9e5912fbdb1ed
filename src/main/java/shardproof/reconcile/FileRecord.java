package shardproof.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.format.Flaw;
import shardproof.format.Misreading;
import shardproof.scan.Extent;
import shardproof.workstore.Block;
import shardproof.workstore.Scratch;

/**
 * What a scan keeps of one file besides its line in the manifest. Records are stored in the order of those lines.
 *
 * @param serial names the file in the key indexes, and stays the same when a later scan inherits the record
 * @param sound false if a fault ended the read; the record then covers the rows up to the fault, so that they can be
 *     subtracted again
 * @param shards those whose compared rows it holds, ascending
 * @param keySums a word for each of those shards: what the file has added to its {@link Summary#keySum}
 * @param sums the digest of its rows in each of those shards, or nothing if a row is misplaced
 * @param tenants the same by tenant, if {@link FileTenants} has kept up
 * @param keyExtent an archive file's stored {@link KeyExtent}
 * @param misplaced the first of its misplaced keys
 * @param deferredFault a fault that kept no row from being compared
 * @param warnings what misleads some engine, but refuses nothing
 */
public record FileRecord(
        int serial,
        boolean sound,
        List<Integer> shards,
        ByteBuffer keySums,
        ByteBuffer sums,
        ByteBuffer tenants,
        ByteBuffer keyExtent,
        FileCells cells,
        BlockChecksums checksums,
        List<MisplacedKey> misplaced,
        @Nullable Refusal deferredFault,
        LeftOutRows leftOut,
        List<Flaw> warnings) {
    /** The id of the block, which lies before those of the shards. */
    static final int BLOCK = -1;

    public static FileRecord withoutRows(int serial, boolean sound) {
        return new FileRecord(
                serial,
                sound,
                List.of(),
                ByteBuffer.allocate(0),
                ByteBuffer.allocate(0),
                ByteBuffer.allocate(0),
                ByteBuffer.allocate(0),
                FileCells.EMPTY,
                BlockChecksums.NONE,
                List.of(),
                null,
                LeftOutRows.NONE,
                List.of());
    }

    /** For a sound file all of whose rows lie outside the job's range. */
    public static FileRecord outsideRange(int serial, BlockChecksums checksums, Extent extent) {
        return new FileRecord(
                serial,
                true,
                List.of(),
                ByteBuffer.allocate(0),
                ByteBuffer.allocate(0),
                ByteBuffer.allocate(0),
                ByteBuffer.allocate(0),
                FileCells.EMPTY,
                checksums,
                List.of(),
                null,
                new LeftOutRows(extent, 0, List.of()),
                List.of());
    }

    public FileRecord with(LeftOutRows other) {
        return new FileRecord(
                serial,
                sound,
                shards,
                keySums,
                sums,
                tenants,
                keyExtent,
                cells,
                checksums,
                misplaced,
                deferredFault,
                other,
                warnings);
    }

    public FileRecord withWarnings(Collection<Flaw> flaws) {
        return new FileRecord(
                serial,
                sound,
                shards,
                keySums,
                sums,
                tenants,
                keyExtent,
                cells,
                checksums,
                misplaced,
                deferredFault,
                leftOut,
                List.copyOf(flaws));
    }

    /** The digest of the file's rows in each shard. Empty if the file has any fault, which only a read can report. */
    public Optional<Map<Integer, Digest>> digests() {
        if (!sound || deferredFault != null || (!shards.isEmpty() && !sums.hasRemaining())) {
            return Optional.empty();
        }
        ByteBuffer in = sums.duplicate();
        Map<Integer, Digest> byShard = new HashMap<>();
        shards.forEach(shard -> byShard.put(shard, Packer.readDigest(in)));
        return Optional.of(byShard);
    }

    /** What all its rows have added to the {@link Summary#keySum}s. */
    public long keySum() {
        return Arrays.stream(Packer.readWords(keySums.duplicate(), shards.size()))
                .sum();
    }

    boolean holdsItsDigests() {
        return cells.detail() == FileCells.Detail.DIGESTS;
    }

    @SuppressWarnings("EnumOrdinal") // A change of this format must change JobContext.RESULTS.
    public static Block block(List<FileRecord> records) {
        Packer out = new Packer();
        writeList(records, out, file -> {
            out.count(file.serial).count(file.sound ? 1 : 0);
            writeList(file.shards, out, shard -> out.count(shard));
            out.sized(file.keySums).sized(file.sums).sized(file.tenants).sized(file.keyExtent);
            out.count(file.cells.detail().ordinal()).sized(file.cells.stored());
            out.sized(file.checksums.stored());
            writeList(file.misplaced, out, key -> key.write(out));
            out.sized(ByteBuffer.wrap(file.deferredFault == null ? new byte[0] : Json.bytes(file.deferredFault)));
            file.leftOut.write(out);
            writeList(
                    file.warnings,
                    out,
                    flaw -> out.count(flaw.misreading().ordinal()).sized(UTF_8.encode(flaw.column())));
        });
        return new Block(BLOCK, out.content());
    }

    @SuppressWarnings("EnumOrdinal")
    public static List<FileRecord> read(Scratch.Index summary) throws IOException {
        ByteBuffer in = summary.read(BLOCK);
        return readList(
                in,
                () -> new FileRecord(
                        Packer.readInt(in),
                        Packer.readInt(in) == 1,
                        readList(in, () -> Packer.readInt(in)),
                        Packer.readSized(in),
                        Packer.readSized(in),
                        Packer.readSized(in),
                        Packer.readSized(in),
                        new FileCells(FileCells.Detail.values()[Packer.readInt(in)], Packer.readSized(in)),
                        new BlockChecksums(Packer.readSized(in)),
                        readList(in, () -> MisplacedKey.read(in)),
                        refusal(Packer.readSized(in)),
                        LeftOutRows.read(in),
                        readList(in, () -> flaw(in))));
    }

    static <T> void writeList(List<T> items, Packer out, Consumer<T> write) {
        out.count(items.size());
        items.forEach(write);
    }

    static <T> List<T> readList(ByteBuffer in, Supplier<T> read) {
        List<T> items = new ArrayList<>();
        for (int left = Packer.readInt(in); left > 0; left--) {
            items.add(read.get());
        }
        return items;
    }

    @SuppressWarnings("EnumOrdinal")
    private static Flaw flaw(ByteBuffer in) {
        Misreading misreading = Misreading.values()[Packer.readInt(in)];
        return new Flaw(UTF_8.decode(Packer.readSized(in)).toString(), misreading);
    }

    private static @Nullable Refusal refusal(ByteBuffer json) {
        return json.hasRemaining() ? Json.parse(Packer.toArray(json), Refusal.class) : null;
    }
}
