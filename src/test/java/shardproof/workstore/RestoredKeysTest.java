package shardproof.workstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.store.Store;
import shardproof.store.Stores;

/** A run of over 64 MB, with a block that is larger than a piece, and one that is empty. */
class RestoredKeysTest {
    private static final int[] BLOCK_MIB = {9, 0, 1, 2, 3, 30, 20, 1};

    @TempDir
    Path folder;

    private final Store store = Stores.open(Map.of());
    private RestoredKeys keys;
    private Ref run;

    @BeforeEach
    void writeRun() throws IOException {
        keys = new RestoredKeys(store, folder + "/");
        run = new Scratch(store, folder + "/", "job")
                .put(IntStream.range(0, BLOCK_MIB.length)
                        .mapToObj(id -> {
                            byte[] content = new byte[BLOCK_MIB[id] << 20];
                            new Random(id).nextBytes(content);
                            return new Block(id, ByteBuffer.wrap(content));
                        })
                        .toList());
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void aLargeRunIsCopiedWholeAndALostOneIsPassedOver() throws IOException {
        keys.keep("another", run);
        assertThat(keys.findPiece("another", run, 0)).isEmpty();

        keys.keep("job", run);
        assertThat(Files.mismatch(fileIn("job"), fileIn(RestoredKeys.FOLDER))).isNegative();
    }

    @Test
    void itTravelsInPiecesThatMayComeTwice() throws IOException {
        long offset = 0;
        for (byte[] piece : pieces()) {
            assertThat(fileIn(RestoredKeys.FOLDER)).doesNotExist();
            assertThat(keys.putPiece(run, offset, piece)).isTrue();
            assertThat(keys.putPiece(run, offset, piece)).isTrue();
            offset += piece.length;
        }

        assertThat(Files.mismatch(fileIn("job"), fileIn(RestoredKeys.FOLDER))).isNegative();
        assertThat(folder.resolve("scratch/restored-keys/pieces").toFile().list())
                .isNullOrEmpty();
    }

    @Test
    void itIsNotKeptWithoutOneOfItsPieces() throws IOException {
        List<byte[]> pieces = pieces();
        keys.putPiece(run, 0, pieces.getFirst());

        assertThat(keys.putPiece(run, run.bytes() - pieces.getLast().length, pieces.getLast()))
                .isFalse();
        assertThat(fileIn(RestoredKeys.FOLDER)).doesNotExist();
    }

    @Test
    void aDamagedPieceIsNotHandedOut() throws IOException {
        long last = run.bytes() - pieces().getLast().length;
        byte[] stored = Files.readAllBytes(fileIn("job"));
        stored[stored.length - 1] ^= 1;
        Files.write(fileIn("job"), stored);

        assertThat(keys.findPiece("job", run, last)).isEmpty();
        keys.keep("job", run);
        assertThat(fileIn(RestoredKeys.FOLDER)).doesNotExist();
    }

    private List<byte[]> pieces() throws IOException {
        List<byte[]> pieces = new ArrayList<>();
        for (long offset = 0; offset < run.bytes(); offset += pieces.getLast().length) {
            pieces.add(keys.findPiece("job", run, offset).orElseThrow());
        }
        assertThat(pieces).hasSizeGreaterThan(4);
        return pieces;
    }

    private Path fileIn(String job) {
        return folder.resolve("scratch/" + job + "/" + run.sha256().charAt(0) + "/" + run.sha256());
    }
}
