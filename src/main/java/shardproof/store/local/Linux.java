package shardproof.store.local;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.math.LongMath;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;

/**
 * The system calls of Linux on x86-64 that listing and reading need. The JDK hides an entry's type, gives a file's change time only in a
 * map and only by its path, and spends ten calls on a folder where four will do. A name is looked up in the open folder
 * given with it.
 */
@SuppressWarnings("restricted")
final class Linux {
    /** Stands for the folder of an absolute path. */
    static final int NO_FOLDER = -100;

    private static final int O_NOCTTY = 0x100;
    private static final int O_NONBLOCK = 0x800;
    private static final int O_DIRECT = 0x4000;
    private static final int O_DIRECTORY = 0x10000;
    private static final int O_NOFOLLOW = 0x20000;
    private static final int O_CLOEXEC = 0x80000;
    private static final int AT_SYMLINK_NOFOLLOW = 0x100;
    private static final int AT_EMPTY_PATH = 0x1000;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final int DT_DIR = 4;
    private static final int ENOENT = 2;
    private static final int EINTR = 4;
    private static final int EAGAIN = 11;
    private static final int EACCES = 13;
    private static final int ENOTDIR = 20;

    private static final int STAT_INODE = 8;
    private static final int STAT_MODE = 24;
    private static final int STAT_SIZE = 48;
    private static final int STAT_MODIFIED = 88;
    private static final int STAT_CHANGED = 104;
    private static final int ENTRY_LENGTH = 16;
    private static final int ENTRY_TYPE = 18;
    private static final int ENTRY_NAME = 19;
    private static final int REPLY_BYTES = 32 << 10;
    private static final byte[] NO_NAME = {};

    private static final int SYS_CLOSE = 3;
    private static final int SYS_PREAD = 17;
    private static final int SYS_MADVISE = 28;
    private static final int SYS_GETDENTS64 = 217;
    private static final int SYS_FADVISE = 221;
    private static final int SYS_OPENAT = 257;
    private static final int SYS_FSTATAT = 262;
    private static final int SYS_SYNCFS = 306;

    /** One handle serves every call, because each takes tens of milliseconds to link. */
    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1),
                    Linker.Option.captureCallState("errno"));

    private static final ThreadLocal<Linux> OF_THREAD = ThreadLocal.withInitial(Linux::new);

    private final Arena arena = Arena.ofAuto();
    private final MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
    private final MemorySegment name = arena.allocate(LocalPaths.MAX_BYTES);
    private final MemorySegment reply = arena.allocate(REPLY_BYTES, Long.BYTES);
    private final ByteBuffer fields = reply.asByteBuffer().order(ByteOrder.nativeOrder());
    private final byte[] entries = new byte[REPLY_BYTES];

    /** A call that was told not to wait would have had to. */
    static final class BusyException extends IOException {
        private static final long serialVersionUID = 1;

        BusyException() {
            super("Resource temporarily unavailable");
        }
    }

    private Linux() {}

    static Linux ofThread() {
        return OF_THREAD.get();
    }

    /** A link that is not followed is not a folder. */
    int openFolder(int parent, byte[] path, boolean followLink) throws IOException {
        int flags = O_CLOEXEC | O_DIRECTORY | (followLink ? 0 : O_NOFOLLOW);
        return (int) call(SYS_OPENAT, parent, terminated(path), flags, 0);
    }

    /**
     * Opens anything but a link for reading.
     *
     * @param mayWait as for a pipe's writer, or for a file server to give up its lease
     */
    int openFile(byte[] path, boolean mayWait) throws IOException {
        int flags = O_CLOEXEC | O_NOCTTY | O_NOFOLLOW | (mayWait ? 0 : O_NONBLOCK);
        return (int) call(SYS_OPENAT, NO_FOLDER, terminated(path), flags, 0);
    }

    /** The same for reads that pass by the cache. It never waits. */
    int openDirect(byte[] path) throws IOException {
        int flags = O_CLOEXEC | O_NOCTTY | O_NOFOLLOW | O_NONBLOCK | O_DIRECT;
        return (int) call(SYS_OPENAT, NO_FOLDER, terminated(path), flags, 0);
    }

    /** The descriptor is gone whatever the call answers, so it is never repeated. */
    void close(int descriptor) {
        syscall(errno, SYS_CLOSE, descriptor, 0, 0, 0);
    }

    void uncache(int file) throws IOException {
        call(SYS_FADVISE, file, 0, 0, POSIX_FADV_DONTNEED);
    }

    /** Nothing depends on advice, so a failure is ignored. */
    static void advise(MemorySegment pages, int advice) {
        try (Arena arena = Arena.ofConfined()) {
            syscall(
                    arena.allocate(Linker.Option.captureStateLayout()),
                    SYS_MADVISE,
                    pages.address(),
                    pages.byteSize(),
                    advice,
                    0);
        } finally {
            Reference.reachabilityFence(pages);
        }
    }

    void syncFileSystem(int descriptor) throws IOException {
        call(SYS_SYNCFS, descriptor, 0, 0, 0);
    }

    /** Returns false if the file ends first. */
    boolean fill(int file, long offset, MemorySegment into) throws IOException {
        for (long done = 0, count; done < into.byteSize(); done += count) {
            count = read(file, offset + done, into.asSlice(done));
            if (count == 0) {
                return false;
            }
        }
        return true;
    }

    long read(int file, long offset, MemorySegment into) throws IOException {
        if (!into.isNative()) {
            long count = call(SYS_PREAD, file, reply.address(), Math.min(into.byteSize(), REPLY_BYTES), offset);
            MemorySegment.copy(reply, 0, into, 0, count);
            return count;
        }
        try {
            return call(SYS_PREAD, file, into.address(), into.byteSize(), offset);
        } finally {
            Reference.reachabilityFence(into);
        }
    }

    /** Gives every entry but the two dots. */
    void readFolder(int folder, FileCalls.EntrySink sink) throws IOException {
        for (int filled; (filled = (int) call(SYS_GETDENTS64, folder, reply.address(), REPLY_BYTES, 0)) > 0; ) {
            fields.get(0, entries, 0, filled);
            parseEntries(filled, sink);
        }
    }

    private void parseEntries(int filled, FileCalls.EntrySink sink) throws IOException {
        for (int at = 0; at < filled; at += fields.getChar(at + ENTRY_LENGTH)) {
            int start = at + ENTRY_NAME;
            int end = start;
            while (entries[end] != 0) {
                end++;
            }
            if (end - start > 2 || entries[start] != '.' || entries[end - 1] != '.') {
                sink.accept(entries, start, end - start, entries[at + ENTRY_TYPE] == DT_DIR);
            }
        }
    }

    /** Describes what is open, wherever it has been moved since. */
    Inode stat(int descriptor) throws IOException {
        return stat(descriptor, NO_NAME);
    }

    /** Describes a link itself, not its target. */
    Inode stat(int folder, byte[] path) throws IOException {
        call(SYS_FSTATAT, folder, terminated(path), reply.address(), AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH);
        return new Inode(
                fields.getLong(STAT_INODE),
                fields.getInt(STAT_MODE),
                fields.getLong(STAT_SIZE),
                nanosAt(STAT_CHANGED),
                nanosAt(STAT_MODIFIED));
    }

    private long nanosAt(int offset) {
        return LongMath.saturatedAdd(SECONDS.toNanos(fields.getLong(offset)), fields.getLong(offset + Long.BYTES));
    }

    private long terminated(byte[] path) throws IOException {
        if (path.length >= LocalPaths.MAX_BYTES) {
            throw new IOException("File name too long");
        }
        MemorySegment.copy(path, 0, name, JAVA_BYTE, 0, path.length);
        name.set(JAVA_BYTE, path.length, (byte) 0);
        return name.address();
    }

    private long call(int number, long first, long second, long third, long fourth) throws IOException {
        while (true) {
            long result = syscall(errno, number, first, second, third, fourth);
            if (result >= 0) {
                return result;
            }
            int code = errno.get(JAVA_INT, 0);
            if (code != EINTR) {
                throw failure(code);
            }
        }
    }

    private static long syscall(MemorySegment errno, long number, long first, long second, long third, long fourth) {
        try {
            return (long) SYSCALL.invokeExact(errno, number, first, second, third, fourth);
        } catch (Error | RuntimeException e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }

    /** Callers add the path, with {@link LocalPaths#explain}. */
    private static IOException failure(int code) {
        return switch (code) {
            case ENOENT -> new NoSuchFileException(null);
            case EAGAIN -> new BusyException();
            case EACCES -> new AccessDeniedException(null);
            case ENOTDIR -> new NotDirectoryException(null);
            default -> new IOException(describe(code));
        };
    }

    private static String describe(int code) {
        Linker linker = Linker.nativeLinker();
        MethodHandle strerror = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("strerror"), FunctionDescriptor.of(JAVA_LONG, JAVA_INT));
        try {
            return MemorySegment.ofAddress((long) strerror.invokeExact(code))
                    .reinterpret(Integer.MAX_VALUE)
                    .getString(0);
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }
}
