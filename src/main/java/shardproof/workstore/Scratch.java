package shardproof.workstore;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import shardproof.common.Json;
import shardproof.common.Sha256;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.Stores;

/**
 * A job's immutable objects that can be recomputed. An object is an index (the format's version, then each block's id,
 * length and SHA-256) followed by the blocks. No byte is used before it is checked, so writes need no sync.
 * Objects lie in 16 folders, by the first digit of their names, since stores limit the requests to each.
 */
public final class Scratch {
    private static final int VERSION = 1;
    private static final int PACKS_AT_ONCE = 4;
    private static final int MAX_DEAD = 100_000;
    private static final int ENTRY_BYTES = 2 * Integer.BYTES + Sha256.BYTES;

    /** Objects that have no more bytes than this together take less time to fetch than a second request does. */
    private static final int SMALL_BYTES = 256 << 10;

    private static final int PIECES_AT_ONCE = 4;
    private static final int LEAST_PIECE_BYTES = 8 << 20;

    private final Store store;
    private final ObjectWriter writer;
    private final String folder;

    /** See {@link #named}. */
    private final String namePrefix;

    private final LongConsumer onRead;
    private final LongAdder writtenBytes;

    /** The first bytes, or all, of the objects that have been unpacked. */
    private final Map<Ref, byte[]> unpacked = new ConcurrentHashMap<>();

    /** See {@link #openShared}. */
    private volatile Map.Entry<List<Ref>, List<Index>> shared = Map.entry(List.of(), List.of());

    public Scratch(Store store, String workFolder, String jobId) {
        this(store, store::write, workFolder, jobId, _ -> {});
    }

    /** {@code onRead} is told the bytes of each read, from any thread. */
    public Scratch(Store store, ObjectWriter writer, String workFolder, String jobId, LongConsumer onRead) {
        this(store, writer, folder(workFolder, jobId), "", onRead, new LongAdder());
    }

    private Scratch(
            Store store,
            ObjectWriter writer,
            String folder,
            String namePrefix,
            LongConsumer onRead,
            LongAdder writtenBytes) {
        this.namePrefix = namePrefix;
        this.writtenBytes = writtenBytes;
        this.writer = writer;
        this.onRead = onRead;
        this.store = store;
        this.folder = folder;
    }

    /** The objects whose names have this prefix before their hash, so that one sweep can remove just them. */
    public Scratch named(String prefix) {
        return new Scratch(store, writer, folder, prefix + "-", onRead, writtenBytes);
    }

    public static int blocksOf(Ref ref) {
        return ref.indexBytes() / ENTRY_BYTES;
    }

    /** Where all of a job's scratch lies. */
    public static String folder(String workFolder, String jobId) {
        return workFolder + "scratch/" + jobId + "/";
    }

    /** Stores blocks whose ids ascend. */
    public Ref put(List<Block> blocks) throws IOException {
        IndexWriter index = new IndexWriter(blocks.size());
        blocks.forEach(index::add);
        long total =
                blocks.stream().mapToLong(block -> block.content().remaining()).sum();
        ByteBuffer object = ByteBuffer.allocate(Math.toIntExact(index.capacity() + total));
        object.put(index.content());
        blocks.forEach(block -> object.put(block.content().duplicate()));
        return put(index, MemorySegment.ofArray(object.array()));
    }

    /** Stores an object that begins with this index. */
    Ref put(IndexWriter index, MemorySegment object) throws IOException {
        ByteBuffer entries = index.content();
        Ref ref = new Ref(Sha256.hex(MemorySegment.ofBuffer(entries)), entries.remaining(), object.byteSize());
        writer.write(folderOf(ref) + ref.sha256(), object, Store.Durability.REPEATABLE);
        writtenBytes.add(object.byteSize());
        return ref;
    }

    /** Stores the pieces that {@link #findPiece} gave. Nothing may be left to make them from, so it is synced. */
    void putObject(Ref ref, MemorySegment object) throws IOException {
        writer.write(folderOf(ref) + ref.sha256(), object, Store.Durability.SYNCED);
    }

    /**
     * About {@code pieceBytes} of an object as it is stored. Empty if it is absent, or a block of the piece is damaged.
     *
     * @param offset 0, or where an earlier piece has ended
     */
    Optional<byte[]> findPiece(Ref ref, long offset, int pieceBytes) throws IOException {
        try {
            return Optional.of(open(ref, offset == 0 ? pieceBytes : 0).piece(offset, pieceBytes));
        } catch (LostObjectException e) {
            return Optional.empty();
        }
    }

    /** Stores an object that is only ever read whole. */
    public Ref putWhole(byte[] content) throws IOException {
        return put(List.of(new Block(0, ByteBuffer.wrap(content))));
    }

    /** Reverses {@link #putWhole}. */
    public byte[] readWhole(Ref ref) throws IOException {
        return readBlock(ref, 0);
    }

    /** Reads one block that must exist. */
    public byte[] readBlock(Ref ref, int id) throws IOException {
        return copy(open(ref).read(id));
    }

    private static byte[] copy(ByteBuffer block) {
        byte[] content = new byte[block.remaining()];
        block.get(content);
        return content;
    }

    /** The same by the object's name alone. */
    public byte[] readWhole(String sha256) throws IOException {
        Preconditions.checkArgument(Sha256.isHex(sha256), "not a SHA-256");
        return readWhole(new Ref(sha256, Integer.BYTES + ENTRY_BYTES));
    }

    /** Reads an object's index, or throws {@link LostObjectException}. */
    public Index open(Ref ref) throws IOException {
        return open(ref, 0);
    }

    /** The same, but the request to a remote store also fetches up to {@code aheadBytes} of the first blocks. */
    public Index open(Ref ref, long aheadBytes) throws IOException {
        byte[] start = unpacked.get(ref);
        long bytes = isRemote() ? Math.min(ref.bytes(), ref.indexBytes() + aheadBytes) : 0;
        return new Index(ref, start != null ? start : read(ref, 0, Math.toIntExact(Math.max(bytes, ref.indexBytes()))));
    }

    /** Hands over all of an object's blocks, and holds about {@code heldBytes} of them at a time. */
    public void forEach(Ref ref, long heldBytes, Consumer<Block> sink) throws IOException {
        open(ref, pieceBytes(heldBytes)).forEach(_ -> true, 0, heldBytes, sink);
    }

    /** The size of the requests of a reader that may hold so much. Several are under way at once, unless they would be small. */
    public static long pieceBytes(long heldBytes) {
        return Math.min(heldBytes, Math.max(LEAST_PIECE_BYTES, heldBytes / PIECES_AT_ONCE));
    }

    /** Opens an object with one request that fetches all its blocks too. They stay in memory as long as the index does. */
    public Index load(Ref ref) throws IOException {
        if (unpacked.containsKey(ref)) {
            return open(ref);
        }
        return new Index(ref, fetch(ref, store::read));
    }

    /**
     * Copies many objects into one <i>pack</i>, so that each task that needs them makes one request.
     *
     * @param whole false to copy only their indexes
     */
    public Ref pack(List<Ref> refs, boolean whole) throws IOException {
        List<Block> blocks = new ArrayList<>(List.of(new Block(-1, ByteBuffer.wrap(Json.bytes(refs)))));
        readAhead()
                .forEach(
                        refs,
                        Ref::indexBytes,
                        whole ? this::load : this::open,
                        (Ref _, Index index) -> blocks.add(new Block(blocks.size() - 1, ByteBuffer.wrap(index.start))));
        return put(blocks);
    }

    /** Keeps up to {@code budgetBytes} of the {@code wanted} objects of some packs in memory. They are checked like any other read. */
    public void unpack(List<Ref> packs, Set<Ref> wanted, long budgetBytes) throws IOException {
        AtomicLong room = new AtomicLong(budgetBytes);
        for (List<Ref> batch : Lists.partition(packs, PACKS_AT_ONCE)) {
            readAhead().forEach(room.get() > 0 ? batch : List.<Ref>of(), _ -> 0, this::load, (_, pack) -> {
                Ref[] refs = Json.parse(copy(pack.read(-1)), Ref[].class);
                for (int id = 0; id < refs.length; id++) {
                    if (wanted.contains(refs[id]) && room.addAndGet(-pack.bytes(id, id)) >= 0) {
                        unpacked.put(refs[id], copy(pack.read(id)));
                    }
                }
            });
        }
    }

    /** Reads the indexes of many objects. A small one comes whole with the same request. */
    public List<Index> open(List<Ref> refs) throws IOException {
        List<Index> indexes = new ArrayList<>();
        long smallBytes = SMALL_BYTES / Math.max(1, refs.size());
        readAhead()
                .forEach(
                        refs,
                        Ref::indexBytes,
                        ref -> open(ref, ref.bytes() <= smallBytes ? smallBytes : 0),
                        (ref, index) -> indexes.add(index));
        return indexes;
    }

    /** The same, but the indexes serve the next call too, if that is for the same objects. */
    public List<Index> openShared(List<Ref> refs) throws IOException {
        Map.Entry<List<Ref>, List<Index>> last = shared;
        if (!last.getKey().equals(refs)) {
            last = Map.entry(refs, open(refs));
            shared = last;
        }
        return last.getValue();
    }

    /** Hands over each object's blocks with ids from {@code first} to {@code last}, in order. */
    public void forEach(List<Index> objects, int first, int last, ReadAhead.Sink<Index, List<Block>> sink)
            throws IOException {
        readAhead().forEach(objects, index -> index.bytes(first, last), index -> index.read(first, last), sink);
    }

    /** The first {@link #MAX_DEAD} names that start with {@code prefix} and are not {@code live}. */
    public List<String> dead(String prefix, Predicate<String> live) throws IOException {
        List<String> dead = new ArrayList<>();
        // Names are hexadecimal, so the tilde comes after all that have the prefix.
        PathRange range = prefix.isEmpty() ? PathRange.ALL : new PathRange(folder + prefix, folder + prefix + "~");
        store.listing().visit(folder, range, file -> {
            String name = file.path().substring(folder.length());
            if (!live.test(name.substring(name.indexOf('/') + 1)) && name.startsWith(prefix)) {
                dead.add(name);
            }
            return dead.size() < MAX_DEAD;
        });
        return dead;
    }

    public void delete(List<String> names) throws IOException {
        ReadAhead.Fetch<String, String> delete = name -> {
            store.delete(folder + name);
            return name;
        };
        readAhead().forEach(names, name -> 0, delete, (name, deleted) -> {});
    }

    public long writtenBytes() {
        return writtenBytes.sum();
    }

    /** Whether its store charges by the request. */
    public boolean isRemote() {
        return Stores.isRemote(folder);
    }

    public ReadAhead readAhead() {
        return ReadAhead.forPath(folder);
    }

    private byte[] read(Ref ref, long offset, int length) throws IOException {
        return length == 0 ? new byte[0] : fetch(ref, path -> store.read(path, offset, length));
    }

    /** The versions that recorded no size kept all objects in one folder. */
    private byte[] fetch(Ref ref, ReadAhead.Fetch<String, byte[]> request) throws IOException {
        Iterator<String> folders = (ref.bytes() == 0 && namePrefix.isEmpty()
                        ? List.of(folderOf(ref), folder)
                        : List.of(folderOf(ref)))
                .iterator();
        while (true) {
            try {
                byte[] bytes = WorkObjects.read(store, folders.next(), ref.sha256(), request);
                onRead.accept(bytes.length);
                return bytes;
            } catch (NoSuchFileException | EOFException e) {
                if (!folders.hasNext()) {
                    throw lost(ref);
                }
            }
        }
    }

    private String folderOf(Ref ref) {
        return folder + (namePrefix.isEmpty() ? ref.sha256().charAt(0) + "/" : namePrefix);
    }

    private static LostObjectException lost(Ref ref) {
        return new LostObjectException(List.of(ref.sha256()));
    }

    /** Makes an object's index. */
    static final class IndexWriter {
        private final MessageDigest digest = Sha256.digest();
        private final ByteBuffer entries;
        private long previous = Long.MIN_VALUE;

        IndexWriter(int mostBlocks) {
            entries = ByteBuffer.allocate(Integer.BYTES + mostBlocks * ENTRY_BYTES)
                    .putInt(VERSION);
        }

        void add(Block block) {
            Preconditions.checkArgument(block.id() > previous, "block ids must ascend");
            previous = block.id();
            digest.update(block.content().duplicate());
            add(block.id(), block.content().remaining(), digest.digest());
        }

        void add(int id, int bytes, byte[] sha256) {
            entries.putInt(id).putInt(bytes).put(sha256);
        }

        int capacity() {
            return entries.capacity();
        }

        ByteBuffer content() {
            return entries.slice(0, entries.position());
        }
    }

    /** The blocks of one request, by their positions in their object. */
    private record Piece(int from, int to) {}

    /** Where an object's blocks lie. */
    public final class Index {
        private final Ref ref;
        private final byte[] entries;
        private final int[] ids;
        private final long[] offsets;
        /** The object's first bytes, which are at least its index. */
        private volatile byte[] start;

        private Index(Ref ref, byte[] start) throws LostObjectException {
            entries = start.length == ref.indexBytes() ? start : Arrays.copyOf(start, ref.indexBytes());
            if (!Sha256.hex(entries).equals(ref.sha256())
                    || ByteBuffer.wrap(entries).getInt() != VERSION) {
                throw lost(ref);
            }
            this.start = start;
            this.ref = ref;

            ids = new int[entries.length / ENTRY_BYTES];
            offsets = new long[ids.length + 1];
            offsets[0] = entries.length;
            ByteBuffer buffer = ByteBuffer.wrap(entries);
            for (int block = 0; block < ids.length; block++) {
                ids[block] = buffer.getInt(entry(block));
                offsets[block + 1] = offsets[block] + buffer.getInt(entry(block) + Integer.BYTES);
            }
        }

        /** The greatest id from {@code least} to {@code id} that has a block, or else {@code id}. */
        public int floor(int least, int id) {
            int block = countUpTo(id) - 1;
            return block >= 0 && ids[block] >= least ? ids[block] : id;
        }

        public long bytes(int first, int last) {
            return offsets[countUpTo(last)] - offsets[countUpTo(first - 1)];
        }

        /** Reads and checks the blocks with ids from {@code first} to {@code last}, in one request. */
        public List<Block> read(int first, int last) throws IOException {
            return blocks(countUpTo(first - 1), countUpTo(last));
        }

        /**
         * Hands over the blocks with {@code wanted} ids, in order, and reads ahead within {@code heldBytes}. It lets go of the
         * blocks that came with the index.
         *
         * @param gapBytes how much a request may fetch in vain between two blocks
         */
        public void forEach(IntPredicate wanted, long gapBytes, long heldBytes, Consumer<Block> sink)
                throws IOException {
            new ReadAhead(readAhead().requests(), heldBytes)
                    .forEach(
                            pieces(wanted, gapBytes, pieceBytes(heldBytes)),
                            piece -> offsets[piece.to] - offsets[piece.from],
                            piece -> blocks(piece.from, piece.to),
                            (_, blocks) -> {
                                blocks.stream()
                                        .filter(block -> wanted.test(block.id()))
                                        .forEach(sink);
                                start = entries;
                            });
        }

        private List<Piece> pieces(IntPredicate wanted, long gapBytes, long pieceBytes) {
            List<Piece> pieces = new ArrayList<>();
            for (int from = 0, to; from < ids.length; from = to) {
                to = from + 1;
                if (wanted.test(ids[from])) {
                    long limit = offsets[to] <= start.length ? start.length : offsets[from] + pieceBytes;
                    for (int next = to;
                            next < ids.length && offsets[next + 1] <= limit && offsets[next] - offsets[to] <= gapBytes;
                            next++) {
                        to = wanted.test(ids[next]) ? next + 1 : to;
                    }
                    pieces.add(new Piece(from, to));
                }
            }
            return pieces;
        }

        private byte[] piece(long offset, int pieceBytes) throws IOException {
            int from = offset == 0 ? 0 : Arrays.binarySearch(offsets, offset);
            if (from < 0 || offset == offsets[ids.length]) {
                throw lost(ref);
            }
            int to = from;
            while (to < ids.length && (offsets[to] == offset || offsets[to + 1] - offset <= pieceBytes)) {
                to++;
            }
            ByteBuffer piece = ByteBuffer.allocate(Math.toIntExact(offsets[to] - offset));
            piece.put(entries, 0, offset == 0 ? entries.length : 0);
            blocks(from, to).forEach(block -> piece.put(block.content()));
            return piece.array();
        }

        private List<Block> blocks(int from, int to) throws IOException {
            byte[] first = start;
            boolean held = offsets[to] <= first.length;
            long base = held ? 0 : offsets[from];
            byte[] bytes = held ? first : Scratch.this.read(ref, base, Math.toIntExact(offsets[to] - base));
            MessageDigest digest = Sha256.digest();
            List<Block> blocks = new ArrayList<>(to - from);
            for (int block = from; block < to; block++) {
                int at = (int) (offsets[block] - base);
                int length = (int) (offsets[block + 1] - offsets[block]);
                int expected = entry(block) + 2 * Integer.BYTES;
                digest.update(bytes, at, length);
                if (!Arrays.equals(digest.digest(), 0, Sha256.BYTES, entries, expected, expected + Sha256.BYTES)) {
                    throw lost(ref);
                }
                blocks.add(new Block(ids[block], ByteBuffer.wrap(bytes, at, length)));
            }
            return blocks;
        }

        /** Reads one block that must exist. */
        public ByteBuffer read(int id) throws IOException {
            return read(id, id).getFirst().content();
        }

        private int countUpTo(int id) {
            int found = Arrays.binarySearch(ids, id);
            int count = found >= 0 ? found : -found - 1;
            while (count < ids.length && ids[count] == id) {
                count++;
            }
            return count;
        }

        private static int entry(int block) {
            return Integer.BYTES + block * ENTRY_BYTES;
        }
    }
}
