package shardproof.worker;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.security.MessageDigest;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.common.Sha256;
import shardproof.format.FileContent;
import shardproof.store.FileChangedException;
import shardproof.store.StoreAccessException;
import shardproof.store.StoredFile;
import shardproof.workstore.ReadAhead;

/** Fetches one task's input files into private memory, and counts what it has read. */
final class InputReader {
    private final TaskContext context;
    private final Consumer<String> beforeFile;
    private final MessageDigest sha256 = Sha256.digest();
    private long filesRead;
    private long bytesRead;
    private @Nullable String currentFile;

    /** The bytes of a file, or else why they could not be read. */
    record Fetched(
            StoredFile file,
            Buffers.Buffer buffer,
            @Nullable Refusal failure) implements AutoCloseable {
        FileContent content() {
            return FileContent.of(buffer.bytes());
        }

        @Override
        public void close() {
            buffer.close();
        }
    }

    interface Visitor<T> {
        void visit(T item, Fetched fetched) throws IOException;
    }

    /** How further reads of a file compare, after two reads have differed. */
    enum Stability {
        /** They agree with the earlier read, so the later one was a glitch. */
        AS_BEFORE,
        /** They agree with the later read, so the earlier one was wrong or the content has changed since. */
        AS_LATER,
        UNSTABLE
    }

    InputReader(TaskContext context, Consumer<String> beforeFile) {
        this.context = context;
        this.beforeFile = beforeFile;
    }

    /** Hands over each item's bytes in order. They are valid only during that call. */
    <T> void forEach(List<T> items, Function<T, StoredFile> files, Visitor<T> visitor) throws IOException {
        if (items.isEmpty()) {
            return;
        }
        context.writeProbe.requireWritable();
        context.buffers.requireRoom(
                items.stream().map(files).mapToLong(StoredFile::size).max().orElseThrow());
        // A file's buffer may be twice its size.
        ReadAhead ahead =
                ReadAhead.forPath(files.apply(items.getFirst()).path()).within(context.budgetBytes / 2);
        try (Buffers.Lender buffers = context.buffers.new Lender()) {
            ahead.forEach(
                    items,
                    item -> files.apply(item).size(),
                    item -> fetch(files.apply(item), buffers),
                    (item, fetched) -> {
                        try (fetched) {
                            begin(fetched.file());
                            count(fetched);
                            visitor.visit(item, fetched);
                        }
                    });
        }
        currentFile = null;
    }

    /** Announces that a file is about to be parsed. */
    void begin(StoredFile file) {
        currentFile = file.path();
        beforeFile.accept(currentFile);
    }

    /** Counts a file of which some bytes were fetched as {@link FileBlocks}. */
    void end(long bytes) {
        filesRead++;
        bytesRead += bytes;
        currentFile = null;
    }

    /** Reads the same again into the same memory, and returns why it could not, if so. */
    @Nullable
    Refusal fetchAgain(Fetched fetched) throws IOException {
        Fetched again = new Fetched(
                fetched.file(),
                fetched.buffer(),
                fill(fetched.file(), fetched.buffer().bytes()));
        count(again);
        return again.failure();
    }

    /** The file's SHA-256. */
    String checksum(Fetched fetched) {
        return Sha256.hex(sha256, fetched.buffer().bytes());
    }

    /** Reads twice more what has given two checksums. The memory then holds the last read. */
    Stability stability(Fetched fetched, String before, String later) throws IOException {
        String third = fetchAgain(fetched) == null ? checksum(fetched) : "";
        if (fetchAgain(fetched) != null || !checksum(fetched).equals(third)) {
            return Stability.UNSTABLE;
        }
        if (third.equals(before)) {
            return Stability.AS_BEFORE;
        }
        return third.equals(later) ? Stability.AS_LATER : Stability.UNSTABLE;
    }

    static Refusal unstable(StoredFile file) {
        return new Refusal(
                Code.FILE_UNSTABLE, file.path() + ": the store gave different contents for the same version");
    }

    long filesRead() {
        return filesRead;
    }

    long bytesRead() {
        return bytesRead;
    }

    @Nullable
    String currentFile() {
        return currentFile;
    }

    private void count(Fetched fetched) {
        if (fetched.failure() == null) {
            filesRead++;
            bytesRead += fetched.buffer().bytes().byteSize();
        }
    }

    private Fetched fetch(StoredFile file, Buffers.Lender buffers) throws IOException {
        Buffers.Buffer buffer = buffers.take(file.size());
        try {
            return new Fetched(file, buffer, fill(file, buffer.bytes()));
        } catch (StoreAccessException e) {
            buffer.close();
            throw e;
        }
    }

    private @Nullable Refusal fill(StoredFile file, MemorySegment into) throws StoreAccessException {
        try {
            context.store.read(file, into);
            return null;
        } catch (StoreAccessException e) {
            throw e;
        } catch (IOException e) {
            return unreadable(e);
        }
    }

    static Refusal unreadable(IOException failure) {
        Code code = failure instanceof FileChangedException ? Code.FILE_CHANGED : Code.FILE_UNREADABLE;
        return new Refusal(code, String.valueOf(failure.getMessage()));
    }
}
