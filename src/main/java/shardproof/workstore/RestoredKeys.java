package shardproof.workstore;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import shardproof.store.Store;

/**
 * The key indexes that bundles have brought. They lie apart from any job's scratch, since the restored job and each copy
 * that audits it have their own.
 */
public record RestoredKeys(Store store, String workFolder) {
    /** It takes the place of a job's id. */
    public static final String FOLDER = "restored-keys";

    /** A run travels in pieces of about this size. */
    public static final int PIECE_BYTES = 4 << 20;

    private interface Pieces {
        Optional<byte[]> at(long offset) throws IOException;
    }

    /** A piece of a run, from the job's scratch or from here. Empty if neither has it whole. See {@link Scratch#findPiece}. */
    public Optional<byte[]> findPiece(String jobId, Ref run, long offset) throws IOException {
        return findPiece(jobId, run, offset, PIECE_BYTES);
    }

    public Optional<byte[]> findPiece(String jobId, Ref run, long offset, int pieceBytes) throws IOException {
        Optional<byte[]> own = new Scratch(store, workFolder, jobId).findPiece(run, offset, pieceBytes);
        return own.isPresent() ? own : restored().findPiece(run, offset, pieceBytes);
    }

    /** Keeps a run from a job's scratch, unless it is lost. */
    public void keep(String jobId, Ref run) throws IOException {
        var _ = join(run, offset -> findPiece(jobId, run, offset));
    }

    /**
     * Takes a run's pieces in order. They wait in the work store, since each may come through another node, and the last one
     * joins them. Each call may be repeated.
     *
     * @return false if this is the last piece, and an earlier one is absent
     */
    public boolean putPiece(Ref run, long offset, byte[] piece) throws IOException {
        if (piece.length == run.bytes()) {
            restored().putObject(run, MemorySegment.ofArray(piece));
            return true;
        }
        if (offset + piece.length < run.bytes()) {
            store.write(pathOf(run, offset), MemorySegment.ofArray(piece), Store.Durability.SYNCED);
            return true;
        }
        List<String> waiting = new ArrayList<>();
        boolean joined = join(run, at -> {
            try {
                waiting.add(pathOf(run, at));
                return Optional.of(at == offset ? piece : store.read(waiting.getLast()));
            } catch (NoSuchFileException e) {
                return Optional.empty();
            }
        });
        for (String path : waiting) {
            store.delete(path);
        }
        return joined || restored().findPiece(run, 0, 0).isPresent();
    }

    /** The run passes through a temporary file, and so not through the heap. Its readers test the blocks. */
    private boolean join(Ref run, Pieces pieces) throws IOException {
        try (FileChannel file =
                        FileChannel.open(Files.createTempFile("shardproof-", ".keys"), READ, WRITE, DELETE_ON_CLOSE);
                Arena arena = Arena.ofShared()) {
            while (file.position() < run.bytes()) {
                Optional<byte[]> piece = pieces.at(file.position()).filter(bytes -> bytes.length > 0);
                if (piece.isEmpty()) {
                    return false;
                }
                Channels.newOutputStream(file).write(piece.get());
            }
            restored().putObject(run, file.map(FileChannel.MapMode.READ_ONLY, 0, run.bytes(), arena));
            return true;
        }
    }

    private String pathOf(Ref run, long offset) {
        return Scratch.folder(workFolder, FOLDER) + "pieces/" + run.sha256() + "." + offset;
    }

    private Scratch restored() {
        return new Scratch(store, workFolder, FOLDER);
    }
}
