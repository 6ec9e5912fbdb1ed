package shardproof.cli.output;

import com.google.common.primitives.Bytes;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Standard output for a {@link FileList} that goes to a file. Linux may end a killed process's write to a file at any
 * page, but never cuts a short write to a pipe. So the names go through a pipe to {@code cat}, which runs in a session
 * of its own, and outlives this process for as long as it takes to write them.
 */
public final class RelayedOutput extends OutputStream {
    private static final Path FILE = Path.of("/proc/self/fd/1");

    private @Nullable Process relay;
    private byte terminator;

    public static boolean isNeeded() {
        return Files.isRegularFile(FILE);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        if (length == 0) {
            return;
        }
        if (relay == null) {
            relay = new ProcessBuilder("setsid", "cat")
                    .redirectOutput(ProcessBuilder.Redirect.INHERIT)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
        }
        terminator = bytes[offset + length - 1];
        relay.getOutputStream().write(bytes, offset, length);
        relay.getOutputStream().flush();
    }

    /** Waits until all is written. If the disk has filled up within a name, that name is taken back. */
    @Override
    public void close() throws IOException {
        if (relay == null) {
            return;
        }
        try {
            relay.getOutputStream().close();
        } finally {
            if (relay.onExit().join().exitValue() != 0) {
                takeBackLastName();
            }
        }
        if (relay.exitValue() != 0) {
            throw new IOException("cat exited with " + relay.exitValue());
        }
    }

    private void takeBackLastName() throws IOException {
        try (FileChannel file = FileChannel.open(FILE)) {
            ByteBuffer tail = ByteBuffer.allocate((int) Math.min(file.size(), FileList.PIPE_BUF));
            long start = file.size() - tail.capacity();
            file.read(tail, start);
            long end = start + Bytes.lastIndexOf(tail.array(), terminator) + 1;
            new FileOutputStream(FileDescriptor.out).getChannel().truncate(end);
        }
    }
}
