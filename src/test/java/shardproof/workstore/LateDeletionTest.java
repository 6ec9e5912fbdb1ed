package shardproof.workstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import org.junit.jupiter.api.Test;
import shardproof.store.Store;

class LateDeletionTest {
    @Test
    void aDeletionThatTimedOutIsNotReportedAsDoneAndCannotTakeAPageThatWasWrittenAgain() throws IOException {
        var objects = new MemoryStore();
        // Its first attempt at any deletion times out. A plain deletion hides that behind a second one.
        Store store = Reflection.newProxy(Store.class, (_, method, arguments) -> {
            if (method.getName().equals("deleteOnce")) {
                throw new IOException("timed out");
            }
            try {
                return method.invoke(objects, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
        var evidence = new EvidenceStore(store, "s3://example/work/");
        byte[] page = {1, 2, 3};
        String name = evidence.put(page);

        assertThatThrownBy(() -> evidence.setAside(name, "removal")).hasMessage("timed out");
        evidence.put(page);
        objects.delete("s3://example/work/evidence/" + name);

        assertThat(evidence.get(name)).isEqualTo(page);
    }
}
