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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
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
    private volatile IntPredicate lacksMount = _ -> false;
    private int sent;

    @TempDir
    private Path folder;

    @Test
    void aFollowerKeepsEvidenceOnlyWhileItSeesTheLeadersWorkStore() throws IOException {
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

            lacksMount = node -> node != leader;
            for (int round = 0; round < 20; round++) {
                String path = send(api);
                assertThat(shared.objects).containsKey(path);
            }
        }
    }

    private String send(Api api) {
        byte[] object = Ints.toByteArray(sent++);
        api.call(new Request.ImportNodes(List.of(object)));
        return folder + "/work/evidence/" + Sha256.hex(object);
    }

    /** Without its mount, a node finds an empty folder of its own in the work store's place. */
    private Store storeOf(int node) {
        var own = new MemoryStore();
        return Reflection.newProxy(Store.class, (_, method, arguments) -> {
            if (method.getName().equals("write")) {
                writers.put((String) arguments[0], node);
            }
            try {
                return method.invoke(lacksMount.test(node) ? own : shared, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }
}
