package shardproof.workstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScratchPackTest {
    private final MemoryStore store = new MemoryStore();
    private final Scratch scratch = new Scratch(store, "/work/", "job");
    private final List<Ref> objects = new ArrayList<>();

    @BeforeEach
    void write() throws IOException {
        for (byte number = 0; number < 3; number++) {
            objects.add(scratch.putWhole(new byte[] {number, 7}));
        }
    }

    @ParameterizedTest
    @CsvSource({"true,0", "false,2"})
    void whatAPackHoldsIsNotReadAgain(boolean whole, long bytesRead) throws IOException {
        scratch.unpack(List.of(scratch.pack(objects, whole)), Set.copyOf(objects), 1000);
        store.bytesRead.set(0);

        assertThat(scratch.readWhole(objects.get(1))).containsExactly(1, 7);
        assertThat(store.bytesRead).hasValue(bytesRead);
    }

    @Test
    void whatIsNotWantedOrHasNoRoomIsReadWhereItLies() throws IOException {
        scratch.unpack(List.of(scratch.pack(objects, true)), Set.copyOf(objects.subList(1, 3)), 50);
        assertThat(scratch.readWhole(objects.get(2))).containsExactly(2, 7);
        store.objects.clear();

        assertThat(scratch.readWhole(objects.get(1))).containsExactly(1, 7);
        assertThatThrownBy(() -> scratch.load(objects.get(0))).isInstanceOf(LostObjectException.class);
        assertThatThrownBy(() -> scratch.load(objects.get(2))).isInstanceOf(LostObjectException.class);
    }

    @Test
    void aDamagedPackIsLost() throws IOException {
        Ref pack = scratch.pack(objects, true);
        byte[] stored = store.objects.get(
                Scratch.folder("/work/", "job") + pack.sha256().charAt(0) + "/" + pack.sha256());
        stored[stored.length - 1] ^= 1;

        assertThatThrownBy(() -> scratch.unpack(List.of(pack), Set.copyOf(objects), 1000))
                .isInstanceOf(LostObjectException.class);
    }
}
