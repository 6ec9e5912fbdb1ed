package shardproof.worker.read;

import static shardproof.reconcile.BlockChecksums.BLOCK_BYTES;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.format.FileContent;
import shardproof.reconcile.BlockChecksums;
import shardproof.store.Store;
import shardproof.store.StoreAccessException;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.worker.runtime.Buffers;
import shardproof.worker.runtime.DiskCopy;
import shardproof.worker.runtime.TaskContext;

/**
 * A file of which only the blocks that a reader asks for are fetched, each held to the checksum that it had in an
 * earlier read. One thread uses it.
 */
public final class FileBlocks implements FileContent, AutoCloseable {
    /** A request to a remote store costs about as much as this many bytes more. */
    private static final int REMOTE_REQUEST_BYTES = 1 << 20;

    /** Fetching parts of a smaller local file saves less than the further reads cost. */
    private static final int SMALL_FILE_BYTES = 4 * BLOCK_BYTES;

    /** So many requests' bytes are kept, since a reader takes the pages of its columns in turn. */
    private static final int KEPT_REQUESTS = 128;

    private final StoredFile file;
    private final Source source;
    private final boolean whole;
    private final boolean remote;
    private final long mostKeptBytes;
    private final Buffers.Lender buffers;

    /** The one that was used last comes first. */
    private final Deque<Range> kept = new ArrayDeque<>();

    private long keptBytes;
    private long bytesRead;

    /** The file could not be read, or does not give the bytes that it gave before. */
    public static final class Failure extends RuntimeException {
        public final transient Refusal refusal;

        Failure(Refusal refusal) {
            super(refusal.reason());
            this.refusal = refusal;
        }
    }

    private interface Source {
        /** Returns whether the bytes are as they were. */
        boolean read(long offset, MemorySegment into) throws StoreAccessException;
    }

    private record Range(long start, Buffers.Buffer buffer) {
        long end() {
            return start + buffer.bytes().byteSize();
        }
    }

    /** For {@code whole}, see {@link FileContent#isWhole}. */
    public FileBlocks(TaskContext context, StoredFile file, Store.EarlierRead checksums, boolean whole) {
        this(context, file, inStore(context.store, file, checksums), Stores.isRemote(file.path()), whole);
    }

    /** The whole of a file's copy, which had these checksums when it was written. */
    public FileBlocks(TaskContext context, StoredFile file, DiskCopy copy, BlockChecksums written) {
        this(context, file, inCopy(copy, written), false, true);
    }

    private FileBlocks(TaskContext context, StoredFile file, Source source, boolean remote, boolean whole) {
        this.file = file;
        this.source = source;
        this.remote = remote;
        this.whole = whole;
        mostKeptBytes =
                Math.min((long) KEPT_REQUESTS * (remote ? REMOTE_REQUEST_BYTES : BLOCK_BYTES), context.budgetBytes / 2);
        buffers = context.buffers.new Lender();
    }

    @Override
    public long size() {
        return file.size();
    }

    @Override
    public boolean isWhole() {
        return whole;
    }

    /** Throws {@link Failure}, or {@link UncheckedIOException} for what is not the file's fault. */
    @Override
    public MemorySegment slice(long offset, long length) {
        if (length == 0) {
            return MemorySegment.NULL;
        }
        Range range = take(offset);
        if (range == null || range.end() < offset + length) {
            try {
                range = fetch(offset, offset + length, range);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return range.buffer.bytes().asSlice(offset - range.start, length);
    }

    public long bytesRead() {
        return bytesRead;
    }

    @Override
    public void close() {
        kept.forEach(range -> range.buffer.close());
        kept.clear();
        buffers.close();
    }

    /** Moves a kept range that holds the byte to the front. */
    private @Nullable Range take(long offset) {
        for (Iterator<Range> all = kept.iterator(); all.hasNext(); ) {
            Range range = all.next();
            if (range.start <= offset && offset < range.end()) {
                all.remove();
                kept.addFirst(range);
                return range;
            }
        }
        return null;
    }

    /** {@code head}, the first of the kept ranges if it is given, holds the first bytes. */
    private Range fetch(long from, long to, @Nullable Range head) throws IOException {
        long requestBytes = leastRequestBytes();
        // The footer is read from its end.
        long start = (to == size() && head == null ? Math.min(from, Math.max(0, to - requestBytes)) : from)
                / BLOCK_BYTES
                * BLOCK_BYTES;
        long missing = head == null ? start : head.end();
        long end = Math.min(size(), Math.ceilDiv(Math.max(to, missing + requestBytes), BLOCK_BYTES) * BLOCK_BYTES);
        while (kept.size() > (head == null ? 0 : 1) && keptBytes + end - start > mostKeptBytes) {
            Range oldest = kept.removeLast();
            keptBytes -= oldest.end() - oldest.start;
            oldest.buffer.close();
        }
        Range range = new Range(start, buffers.take(end - start));
        try {
            if (head != null) {
                range.buffer.bytes().copyFrom(head.buffer.bytes().asSlice(start - head.start));
            }
            MemorySegment rest = range.buffer.bytes().asSlice(missing - start);
            // After a read that disagrees, two in a row must agree.
            for (int repeats = read(missing, rest) ? 0 : 2; repeats > 0; repeats--) {
                if (!read(missing, rest)) {
                    throw new Failure(InputReader.unstable(file));
                }
            }
        } catch (IOException | RuntimeException e) {
            range.buffer.close();
            throw e;
        }
        kept.addFirst(range);
        keptBytes += end - start;
        return range;
    }

    /** Remote requests follow one another, so they grow with what was read, and stay few however much is needed. */
    private long leastRequestBytes() {
        if (remote) {
            return Math.max(REMOTE_REQUEST_BYTES, Math.min(bytesRead / 2, mostKeptBytes / 8));
        }
        return size() <= SMALL_FILE_BYTES ? SMALL_FILE_BYTES : 1;
    }

    private boolean read(long offset, MemorySegment into) throws StoreAccessException {
        boolean same = source.read(offset, into);
        bytesRead += into.byteSize();
        return same;
    }

    private static Source inStore(Store store, StoredFile file, Store.EarlierRead checksums) {
        return (offset, into) -> {
            try {
                store.read(file, offset, into);
            } catch (StoreAccessException e) {
                throw e;
            } catch (IOException e) {
                throw new Failure(InputReader.unreadable(file.path(), e));
            }
            return checksums.match(offset, into);
        };
    }

    private static Source inCopy(DiskCopy copy, BlockChecksums written) {
        return (offset, into) -> {
            copy.read(offset, into, written);
            return true;
        };
    }
}
