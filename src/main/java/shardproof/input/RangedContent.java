package shardproof.input;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import shardproof.format.FileContent;
import shardproof.store.Store;
import shardproof.store.StoredFile;

/** Fetches exactly the bytes that are asked for. A failed fetch throws {@link UncheckedIOException}. */
public record RangedContent(long size, Fetch fetch) implements FileContent {
    public interface Fetch {
        byte[] bytes(long offset, long length) throws IOException;
    }

    public RangedContent(Store store, StoredFile file) {
        this(file.size(), (offset, length) -> {
            byte[] bytes = new byte[Math.toIntExact(length)];
            store.read(file, offset, MemorySegment.ofArray(bytes));
            return bytes;
        });
    }

    @Override
    public boolean isWhole() {
        return false;
    }

    @Override
    public MemorySegment slice(long offset, long length) {
        try {
            return MemorySegment.ofArray(fetch.bytes(offset, length));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
