package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.common.BadInputException;
import shardproof.common.Sha256;
import shardproof.store.Store;
import shardproof.workstore.MemoryStore;
import shardproof.workstore.Ref;

@Tag("slow")
@Timeout(120)
class FollowerTransferTest {
    private final MemoryStore shared = new MemoryStore();
    private final Map<String, Integer> writers = new ConcurrentHashMap<>();
    private final MemoryStore other = new MemoryStore();
    private volatile IntPredicate seesOther = _ -> false;
    private int sent;

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFollowerKeepsEvidenceOnlyWhileItSeesTheLeadersWorkStore(boolean staleCopy) throws IOException {
        try (var controls = new InProcessControls(folder, List.of(storeOf(0), storeOf(1), storeOf(2)))) {
            int leader = controls.leader();
            Api api = controls.api(Role.OPERATOR);
            String kept;
            do {
                kept = send(api);
            } while (writers.getOrDefault(kept, leader) == leader);
            assertThat(shared.objects).containsKey(kept);
            assertThatThrownBy(() -> api.call(new Request.ExportKeys("mistyped", new Ref("0".repeat(64), 4, 8), 0L)))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("mistyped");

            other.objects.putAll(staleCopy ? shared.objects : Map.of());
            seesOther = node -> node != leader;
            for (int round = 0; round < 20; round++) {
                String path = send(api);
                assertThat(shared.objects).containsKey(path);
                List<String> names = List.of(Path.of(path).getFileName().toString());
                assertThat(api.call(new Request.ExportNodes(names)).objects())
                        .containsExactly(shared.objects.get(path));
            }
            assertThat(shared.objects.keySet())
                    .filteredOn(path -> path.matches(".*/evidence/\\p{XDigit}+"))
                    .hasSize(sent);
        }
    }

    private String send(Api api) {
        byte[] object = Ints.toByteArray(sent++);
        api.call(new Request.ImportNodes(List.of(object)));
        return folder + "/work/evidence/" + Sha256.hex(object);
    }

    /** In the work store's place, a node may find a stale copy, or an empty folder if it lacks its mount. */
    private Store storeOf(int node) {
        return Reflection.newProxy(Store.class, (_, method, arguments) -> {
            if (method.getName().equals("write")) {
                writers.put((String) arguments[0], node);
            }
            try {
                return method.invoke(seesOther.test(node) ? other : shared, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }
}
