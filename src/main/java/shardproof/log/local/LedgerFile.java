package shardproof.log.local;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import shardproof.common.PrivateFiles;
import shardproof.log.Log;
import shardproof.log.Machine;

/**
 * The stored form of a {@link LocalLog}. The file {@code entries-GENERATION} holds a snapshot and then entries, each as
 * length, checksum and bytes. The {@link Head} says how much of it was acknowledged. Beyond that, whole entries count,
 * and the first broken one is the torn tail of a crash.
 */
final class LedgerFile implements Closeable {
    private static final String HEAD = "head";
    private static final String ENTRIES = "entries-";
    private static final int FRAME_BYTES = 2 * Integer.BYTES;
    private static final int BUFFER_BYTES = 1 << 16;
    private static final long MIN_BYTES_BETWEEN_SNAPSHOTS = 1 << 20;
    private static final int READ_ATTEMPTS = 5;

    private final Path folder;
    private Head head;
    private FileChannel entries;

    private LedgerFile(Path folder, Head head, FileChannel entries) {
        this.folder = folder;
        this.head = head;
        this.entries = entries;
    }

    /** Loads the folder into the machine, ready to append. The caller holds the folder's lock. */
    static LedgerFile open(Path folder, Machine machine) throws IOException {
        Head head = read(folder, machine);
        try {
            PrivateFiles.replace(folder.resolve(HEAD), head.encode());
        } catch (FileSystemException namesItsFile) {
            throw namesItsFile;
        } catch (IOException e) {
            throw cannotWrite(folder, e);
        }
        deleteAllBut(folder, head);
        FileChannel entries = PrivateFiles.open(path(folder, head.generation()));
        try {
            entries.truncate(head.acknowledgedBytes()).position(head.acknowledgedBytes());
            PrivateFiles.sync(folder);
        } catch (IOException e) {
            entries.close();
            throw e;
        }
        return new LedgerFile(folder, head, entries);
    }

    /** Loads the folder into the machine, and returns a head that covers all that was loaded. */
    static Head read(Path folder, Machine machine) throws IOException {
        for (int attempt = 1; ; attempt++) {
            Head head;
            FileChannel entries;
            try {
                head = readHead(folder);
                if (head.equals(Head.EMPTY) && !Files.exists(path(folder, 0))) {
                    return head;
                }
                entries = openExisting(path(folder, head.generation()));
            } catch (DamagedStateException e) {
                // A writer may be halfway through the head, or may just have moved on to the next file.
                if (attempt == READ_ATTEMPTS) {
                    throw e;
                }
                LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
                continue;
            }
            try (entries) {
                return replay(path(folder, head.generation()), entries, head, machine);
            }
        }
    }

    static IOException cannotWrite(Path folder, IOException cause) {
        return new IOException(
                "cannot write to " + folder + ": " + cause.getMessage() + ". Fix that, and run the command again.",
                cause);
    }

    /** Returns once the entries are on disk. */
    void append(List<byte[]> batch) throws IOException {
        var out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(entries), BUFFER_BYTES));
        long offset = head.acknowledgedBytes();
        for (byte[] entry : batch) {
            out.writeInt(entry.length);
            out.writeInt(checksum(offset, entry));
            out.write(entry);
            offset += FRAME_BYTES + entry.length;
        }
        out.flush();
        entries.force(false);
        writeHead(head.acknowledging(offset));
    }

    /** Starts a new file once the entries are long against the snapshot, which keeps the cost per entry constant. */
    void snapshotIfDue(Machine machine) throws IOException {
        long entryBytes = head.acknowledgedBytes() - head.snapshotBytes();
        if (entryBytes < Math.max(MIN_BYTES_BETWEEN_SNAPSHOTS, head.snapshotBytes() / 2)) {
            return;
        }
        long generation = head.generation() + 1;
        entries.close();
        entries = PrivateFiles.open(path(folder, generation));
        var checksum = new CRC32C();
        var out = new BufferedOutputStream(
                new CheckedOutputStream(Channels.newOutputStream(entries), checksum), BUFFER_BYTES);
        machine.snapshot(out);
        out.flush();
        entries.force(true);
        PrivateFiles.sync(folder);
        writeHead(new Head(generation, entries.position(), (int) checksum.getValue(), entries.position()));
        deleteAllBut(folder, head);
    }

    @Override
    public void close() throws IOException {
        entries.close();
    }

    private void writeHead(Head next) throws IOException {
        try (FileChannel file = PrivateFiles.open(folder.resolve(HEAD))) {
            Channels.newOutputStream(file).write(next.encode());
            file.force(false);
        }
        head = next;
    }

    static Head readHead(Path folder) throws IOException {
        Path file = folder.resolve(HEAD);
        try (InputStream in = Files.newInputStream(file)) {
            return Head.decode(file, in.readNBytes(BUFFER_BYTES));
        } catch (NoSuchFileException e) {
            // A mark is written only after a head.
            if (FolderMark.exists(folder)
                    || (Files.exists(folder) && !entryFiles(folder).isEmpty())) {
                throw new DamagedStateException(file, "is missing");
            }
            return Head.EMPTY;
        }
    }

    private static FileChannel openExisting(Path file) throws IOException {
        try {
            return FileChannel.open(file);
        } catch (NoSuchFileException e) {
            throw new DamagedStateException(file, "is missing");
        }
    }

    private static Head replay(Path file, FileChannel entries, Head head, Machine machine) throws IOException {
        long size = entries.size();
        if (size < head.acknowledgedBytes()) {
            throw new DamagedStateException(
                    file, "is cut short, to " + size + " of " + head.acknowledgedBytes() + " bytes");
        }
        if (size > head.acknowledgedBytes()) {
            // Whatever is shown to anyone must outlast a power loss, even if its writer has not flushed it yet.
            entries.force(false);
        }
        if (head.generation() > 0) {
            var checksum = new CRC32C();
            new CheckedInputStream(range(entries, 0, head.snapshotBytes()), checksum)
                    .transferTo(OutputStream.nullOutputStream());
            if ((int) checksum.getValue() != head.snapshotChecksum()) {
                throw new DamagedStateException(file, "fails the checksum of its snapshot");
            }
            machine.restore(range(entries, 0, head.snapshotBytes()));
        }
        long offset = head.snapshotBytes();
        InputStream in = range(entries, offset, size);
        byte[] frame = new byte[FRAME_BYTES];
        while (in.readNBytes(frame, 0, FRAME_BYTES) == FRAME_BYTES) {
            long lengthAndChecksum = Longs.fromByteArray(frame);
            int length = (int) (lengthAndChecksum >> Integer.SIZE);
            byte[] entry = in.readNBytes(Math.clamp(length, 0, Log.MAX_ENTRY_BYTES));
            if (entry.length != length || checksum(offset, entry) != (int) lengthAndChecksum) {
                break;
            }
            machine.apply(entry);
            offset += FRAME_BYTES + length;
        }
        if (offset < head.acknowledgedBytes()) {
            throw new DamagedStateException(file, "fails the checksum of the entry at byte " + offset);
        }
        return head.acknowledging(offset);
    }

    /** Closing the stream leaves the file open. */
    private static InputStream range(FileChannel file, long from, long to) throws IOException {
        InputStream in = ByteStreams.limit(Channels.newInputStream(file.position(from)), to - from);
        return new BufferedInputStream(in, BUFFER_BYTES) {
            @Override
            public void close() {}
        };
    }

    /** Covers the place and the length too, so that neither a moved entry nor a run of zeros passes. */
    private static int checksum(long offset, byte[] entry) {
        var checksum = new CRC32C();
        checksum.update(Longs.toByteArray(offset));
        checksum.update(Longs.toByteArray(entry.length));
        checksum.update(entry);
        return (int) checksum.getValue();
    }

    private static void deleteAllBut(Path folder, Head head) throws IOException {
        for (Path file : entryFiles(folder)) {
            if (!file.equals(path(folder, head.generation()))) {
                Files.delete(file);
            }
        }
    }

    private static List<Path> entryFiles(Path folder) throws IOException {
        List<Path> files = new ArrayList<>();
        try (DirectoryStream<Path> found = Files.newDirectoryStream(folder, ENTRIES + "[0-9]*")) {
            found.forEach(files::add);
        }
        return files;
    }

    private static Path path(Path folder, long generation) {
        return folder.resolve(ENTRIES + generation);
    }
}
