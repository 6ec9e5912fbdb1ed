package shardproof.worker.read;

import static java.util.Objects.requireNonNull;
import static shardproof.reconcile.BlockChecksums.BLOCK_BYTES;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Parallel;
import shardproof.common.Refusal;
import shardproof.format.FileContent;
import shardproof.reconcile.BlockChecksums;
import shardproof.store.FileChangedException;
import shardproof.store.Store;
import shardproof.store.StoreAccessException;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.worker.runtime.Buffers;
import shardproof.worker.runtime.DiskCopy;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.ReadAhead;

/** Fetches and checksums one task's input files, and counts them. A read that only confirms another counts as fetched, not as read. */
public final class InputReader {

    /** So many bytes stay in a core's cache while they are checksummed. */
    private static final int STEP_BYTES = 32 * BLOCK_BYTES;

    /** A large remote file is fetched in parts, at least so many at a time. */
    private static final int PARTS_AT_ONCE = 4;

    private static final int MOST_PART_BYTES = 8 << 20;

    /** A file is unstable unless two reads in a row agree within this many. */
    private static final int MOST_READS = 4;

    private final TaskContext context;
    private final Consumer<String> beforeFile;
    private final boolean careful;
    private long filesRead;
    private long bytesRead;
    private final LongAdder bytesFetched = new LongAdder();
    private @Nullable String currentFile;

    /**
     * One read of a whole file. Its content is exactly what {@link #sha256} covers: either a private copy in memory, or
     * for a large file blocks that are read again, from the file or its copy on disk, and held to their checksums.
     */
    public final class Fetched implements AutoCloseable {
        private final StoredFile file;
        private final Buffers.Lender buffers;

        private final Buffers.@Nullable Buffer whole;
        private final @Nullable DiskCopy copy;
        private final Queue<FileBlocks> opened = new ConcurrentLinkedQueue<>();
        private @Nullable Refusal failure;

        /** The failure, or that an earlier reading found other content. */
        private @Nullable Refusal finding;

        private FileChecksums sums;

        /** What the store or a survey has given as the SHA-256, which then need not be computed. */
        private @Nullable String knownSha256;

        private @Nullable BlockHashes hashes;
        private @Nullable String encryptionKey;
        private @Nullable Instant expires;

        private Fetched(StoredFile file, Buffers.Lender buffers) throws IOException {
            sums = new FileChecksums(0);
            this.file = file;
            this.buffers = buffers;
            whole = isHeldWhole(file) ? buffers.take(file.size()) : null;
            copy = isCopied(file) ? context.buffers.newCopy(file.size()) : null;
        }

        StoredFile file() {
            return file;
        }

        /** Why the file could not be read, if so. */
        @Nullable
        public Refusal failure() {
            return failure;
        }

        /** The file's SHA-256. */
        public String sha256() {
            if (knownSha256 != null) {
                return knownSha256;
            }

            if (!sums.isComplete()) {
                sums.add(held());
            }
            return sums.sha256();
        }

        /** Null if the store has not told. */
        public @Nullable String encryptionKey() {
            return encryptionKey;
        }

        /** Null if the store has announced no date. */
        public @Nullable Instant expires() {
            return expires;
        }

        public BlockChecksums blockChecksums() {
            return sums.isComplete() ? sums.blocks() : BlockChecksums.of(held());
        }

        private MemorySegment held() {
            return requireNonNull(whole).bytes();
        }

        /** For one thread. Reading it may throw {@link FileBlocks.Failure}. */
        public FileContent content() {
            if (whole != null) {
                return FileContent.of(whole.bytes());
            }
            FileBlocks content = copy != null
                    ? new FileBlocks(context, file, copy, blockChecksums())
                    : new FileBlocks(context, file, requireNonNull(hashes)::match, true);
            opened.add(content);
            return content;
        }

        @Override
        public void close() {
            closeContents();
            if (whole != null) {
                whole.close();
            }
            if (copy != null) {
                copy.close();
            }
        }

        private void closeContents() {
            if (copy == null) {
                opened.forEach(content -> bytesFetched.add(content.bytesRead()));
            }
            opened.forEach(FileBlocks::close);
            opened.clear();
        }

        /** Reads the file, and if it is to be {@code confirmed}, until the store's checksum or the next read agrees. */
        private void fill(boolean confirmed) throws StoreAccessException {
            if (Stores.isDatabase(file.path())) {
                // A slice is fetched as it is parsed, and must then have the checksum that its survey found.
                knownSha256 = file.physical().version();
                return;
            }
            try {
                if (!read() && confirmed) {
                    confirm();
                }
            } catch (StoreAccessException e) {
                throw e;
            } catch (IOException e) {
                failure = unreadable(file.path(), e);
            }
        }

        private void confirm() throws IOException {
            for (int reads = 2; reads <= MOST_READS; reads++) {
                if (readsTheSame()) {
                    return;
                }
                // The wrong bytes may lie in this machine's cache.
                context.store.uncache(file);
                // Nothing is kept of a large file's confirming read, so another must take its place.
                if (whole == null && ++reads < MOST_READS && read()) {
                    return;
                }
            }
            failure = unstable(file);
        }

        private boolean readsTheSame() throws IOException {
            if (whole != null) {
                return readsAsHeld(whole.bytes());
            }
            return copy != null ? readsAsCopied() : readsAs(requireNonNull(hashes)::match);
        }

        /** Either way, the memory then holds the later read. */
        private boolean readsAsHeld(MemorySegment held) throws IOException {
            AtomicBoolean differs = new AtomicBoolean();
            boolean complete = readsAs((offset, bytes) -> {
                MemorySegment earlier = held.asSlice(offset, bytes.byteSize());
                if (!SameBytes.in(earlier, bytes)) {
                    differs.set(true);
                    earlier.copyFrom(bytes);
                }
                return true;
            });
            return complete && !differs.get();
        }

        private boolean readsAs(Store.EarlierRead earlier) throws IOException {
            return context.store.readsAs(file, (offset, bytes) -> {
                bytesFetched.add(bytes.byteSize());
                return earlier.match(offset, bytes);
            });
        }

        /** The copy is read on this thread, since the store's own threads may not wait for a disk. */
        private boolean readsAsCopied() throws IOException {
            context.store.uncache(file);
            FileContent copied = content();
            LongAdder matched = new LongAdder();
            forEachPart((offset, part) ->
                    matched.add(SameBytes.in(copied.slice(offset, part.byteSize()), part) ? part.byteSize() : 0));
            closeContents();
            return matched.sum() == file.size();
        }

        /** Returns whether the bytes have matched a checksum that the store keeps. */
        private boolean read() throws IOException {
            knownSha256 = null;
            sums = new FileChecksums(file.size());
            if (whole != null) {
                Optional<Store.Checked> checked =
                        context.store.readChecked(file, whole.bytes(), new Store.ReadListener() {
                            @Override
                            public void fetched(long bytes) {
                                bytesFetched.add(bytes);
                            }

                            @Override
                            public void encryptedWith(String key) {
                                encryptionKey = key.intern();
                            }

                            @Override
                            public void expiresAt(Instant time) {
                                expires = time;
                            }
                        });
                knownSha256 = checked.flatMap(Store.Checked::sha256).orElse(null);
                return checked.isPresent();
            }
            if (copy != null) {
                return readInto(copy);
            }
            hashes = new BlockHashes(file.size());
            readInParts(hashes::note);
            return false;
        }

        private boolean readInto(DiskCopy disk) throws IOException {
            Store.Copy checkable = new Store.Copy() {
                private @Nullable FileContent written;

                @Override
                public void fill() throws IOException {
                    closeContents();
                    readInParts(disk::write);
                    written = content();
                }

                @Override
                public MemorySegment slice(long offset, long length) {
                    return requireNonNull(written).slice(offset, length);
                }

                @Override
                public void encryptedWith(String key) {
                    encryptionKey = key.intern();
                }

                @Override
                public void expiresAt(Instant time) {
                    expires = time;
                }
            };
            boolean checked = context.store.copyChecked(file, checkable).isPresent();
            closeContents();
            return checked;
        }

        /** Takes the checksums of the file, and hands over each part with its offset, in order. */
        private void readInParts(BiConsumer<Long, MemorySegment> sink) throws IOException {
            sums = new FileChecksums(file.size());
            forEachPart((offset, part) -> {
                sums.add(part);
                sink.accept(offset, part);
            });
        }

        private void forEachPart(BiConsumer<Long, MemorySegment> sink) throws IOException {
            ReadAhead ahead = readAhead(file);
            long partBytes = ahead.requests() == 1
                    ? STEP_BYTES
                    : Math.clamp(Long.highestOneBit(ahead.bytes() / PARTS_AT_ONCE), STEP_BYTES, MOST_PART_BYTES);
            List<Long> offsets = LongStream.iterate(0, at -> at < file.size(), at -> at + partBytes)
                    .boxed()
                    .toList();
            ahead.forEach(offsets, _ -> partBytes, at -> readPart(at, partBytes), (at, part) -> {
                try (part) {
                    sink.accept(at, part.bytes());
                }
            });
        }

        private Buffers.Buffer readPart(long offset, long mostBytes) throws IOException {
            Buffers.Buffer part = buffers.take(Math.min(mostBytes, file.size() - offset));
            try {
                context.store.read(file, offset, part.bytes());
            } catch (IOException | RuntimeException e) {
                part.close();
                throw e;
            }
            bytesFetched.add(part.bytes().byteSize());
            return part;
        }
    }

    /** An item's file, unless the worker had begun to leave before its fetch. */
    private record Turn(Optional<Fetched> begun) implements ReadAhead.Held {
        @Override
        public void close() {
            begun.ifPresent(Fetched::close);
        }
    }

    public interface Visitor<T> {
        void visit(T item, Fetched fetched) throws IOException;
    }

    /** Hears of a bad file as soon as it is fetched, on any thread. Its turn to be visited may be far off, or never come. */
    public interface Witness {
        void tell(Refusal finding);

        /** The checksum that an earlier reading recorded for this version of the file. */
        default @Nullable String earlierSha256(StoredFile file) {
            return null;
        }
    }

    /** A {@code careful} reader works on one file at a time, and announces it before its fetch, which too can stop a worker. */
    public InputReader(TaskContext context, Consumer<String> beforeFile, boolean careful) {
        this.careful = careful;
        this.context = context;
        this.beforeFile = beforeFile;
    }

    /**
     * Hands over each item's bytes in order, once the store's checksum or a second read has confirmed them. They are valid
     * only during that call.
     */
    public <T> void forEachConfirmed(List<T> items, Function<T, StoredFile> files, Witness witness, Visitor<T> visitor)
            throws IOException {
        forEach(items, files, true, () -> false, witness, visitor);
    }

    /**
     * The same, but once the worker is leaving, it hands over only the items whose fetch has begun. The first round always
     * begins, or workers that are told to leave soon after their start would pass a scan round for ever.
     */
    public <T> void forEachConfirmedWhileStaying(
            List<T> items, Function<T, StoredFile> files, Witness witness, Visitor<T> visitor) throws IOException {
        forEach(items, files, true, context.isLeaving, witness, visitor);
    }

    /** The same after one read, for a caller that holds the bytes to the checksums of a scan. */
    public <T> void forEach(List<T> items, Function<T, StoredFile> files, Witness witness, Visitor<T> visitor)
            throws IOException {
        forEach(items, files, false, () -> false, witness, visitor);
    }

    private <T> void forEach(
            List<T> items,
            Function<T, StoredFile> files,
            boolean confirmed,
            BooleanSupplier stopped,
            Witness witness,
            Visitor<T> visitor)
            throws IOException {
        if (items.isEmpty()) {
            return;
        }
        context.writeProbe.requireWritable();
        StoredFile largest = items.stream()
                .map(files)
                .max(Comparator.comparingLong(StoredFile::size))
                .orElseThrow();
        if (isCopied(largest)) {
            context.buffers.requireRoom(largest.size());
        }
        ReadAhead ahead = careful
                ? new ReadAhead(1, 0)
                : readAhead(files.apply(items.getFirst())).withSlowStart();
        ToLongFunction<T> size = item -> files.apply(item).size();
        List<T> firstRound = ahead.firstRound(items, size);

        try (Buffers.Lender buffers = context.buffers.new Lender()) {
            ahead.forEach(
                    items,
                    size,
                    item -> {
                        if (stopped.getAsBoolean() && !firstRound.contains(item)) {
                            return new Turn(Optional.empty());
                        }
                        if (careful) {
                            begin(files.apply(item));
                        }
                        return new Turn(Optional.of(fetch(files.apply(item), confirmed, witness, buffers)));
                    },
                    (_, turn) -> turn.begun.map(fetched -> fetched.finding).ifPresent(witness::tell),
                    (item, turn) -> {
                        if (turn.begun.isEmpty()) {
                            return;
                        }
                        try (Fetched fetched = turn.begun.get()) {
                            if (!careful) {
                                begin(fetched.file());
                            }
                            count(fetched);
                            visitor.visit(item, fetched);
                        }
                    });
        }
        currentFile = null;
    }

    /** Announces that a file is about to be parsed. */
    public void begin(StoredFile file) {
        currentFile = file.path();
        beforeFile.accept(currentFile);
    }

    /** Counts a file of which some bytes were fetched as {@link FileBlocks}. */
    public void end(long bytes) {
        filesRead++;
        bytesRead += bytes;
        bytesFetched.add(bytes);
        currentFile = null;
    }

    /** Whether a file holds the bytes that a scan has recorded. One read that differs is not believed. */
    public boolean isAsScanned(Fetched fetched, String sha256) throws IOException {
        if (fetched.failure() == null && !fetched.sha256().equals(sha256)) {
            context.store.uncache(fetched.file());
            fetched.fill(true);
            count(fetched);
        }
        return fetched.failure() == null && fetched.sha256().equals(sha256);
    }

    public static Refusal unstable(StoredFile file) {
        return Refusal.at(Code.FILE_UNSTABLE, file.path(), "the store gave different contents for the same version");
    }

    public long filesRead() {
        return filesRead;
    }

    public long bytesRead() {
        return bytesRead;
    }

    public long bytesFetched() {
        return bytesFetched.sum();
    }

    @Nullable
    public String currentFile() {
        return currentFile;
    }

    private void count(Fetched fetched) {
        if (fetched.failure() == null) {
            filesRead++;
            bytesRead += fetched.file().size();
        }
    }

    private Fetched fetch(StoredFile file, boolean confirmed, Witness witness, Buffers.Lender buffers)
            throws IOException {
        Fetched fetched = new Fetched(file, buffers);
        try {
            if (fetched.copy == null) {
                fetched.fill(confirmed);
            } else {
                Parallel.offCarrier(fetched, large -> {
                    large.fill(confirmed);
                    return large;
                });
            }

            String earlier = fetched.failure == null ? witness.earlierSha256(file) : null;
            fetched.finding = earlier == null || earlier.equals(fetched.sha256()) ? fetched.failure : unstable(file);
            return fetched;
        } catch (IOException | RuntimeException e) {
            fetched.close();
            throw e;
        }
    }

    /** A buffer may be twice the size of what it holds. */
    private ReadAhead readAhead(StoredFile file) {
        return ReadAhead.forPath(file.path()).within(context.budgetBytes / 2);
    }

    private boolean isHeldWhole(StoredFile file) {
        return !Stores.isDatabase(file.path()) && context.buffers.fitsInMemory(file.size());
    }

    /** A file that is too large for memory needs no copy on disk if the system's own cache can give it again. */
    private boolean isCopied(StoredFile file) throws IOException {
        String path = file.path();
        return !isHeldWhole(file)
                && (Stores.isRemote(path)
                        || context.store
                                .fuseMount(path.substring(0, path.lastIndexOf('/') + 1))
                                .isPresent());
    }

    public static Refusal unreadable(@Nullable String path, IOException failure) {
        Code code = failure instanceof FileChangedException ? Code.FILE_CHANGED : Code.FILE_UNREADABLE;
        return new Refusal(code, String.valueOf(failure.getMessage()), path);
    }
}
