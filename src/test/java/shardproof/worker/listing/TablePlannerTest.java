package shardproof.worker.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Reply;
import shardproof.input.Inputs;
import shardproof.input.delta.EditableDelta;
import shardproof.input.iceberg.EditableIceberg;
import shardproof.input.table.EditableTable;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.scan.RowScanner;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.task.JobContext;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.worker.runtime.RefusalException;
import shardproof.worker.runtime.TaskContext;

/** When an earlier plan of a part is taken over. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "delta"})
class TablePlannerTest {
    private final Set<String> read = new TreeSet<>();

    @Parameter
    private String format;

    @TempDir
    private Path root;

    private String blanked = "";
    private TablePlanner planner;
    private ListingResult.Resolved state;
    private ListingResult.Planned first;

    @BeforeEach
    void planATableWithADelete() throws IOException {
        Path folder = root.toRealPath().resolve("table");
        EditableTable table = format.equals("iceberg") ? new EditableIceberg(folder) : new EditableDelta(folder);
        table.append(List.of(1L, 2L));
        table.delete(1);
        Job job = JobFile.load(Files.writeString(root.resolve("job.yaml"), """
                name: notes
                columns: {id: int, body: string}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: source/}
                archive: {path: table/, format: %s}
                """.formatted(format)))
                .job();
        Store store = Reflection.newProxy(Store.class, (self, method, arguments) -> {
            Object result;
            try {
                result = method.invoke(Inputs.LOCAL, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
            if (method.getName().equals("read")
                    && arguments[0] instanceof StoredFile file
                    && file.path().startsWith(folder + "/")) {
                read.add(file.path());
                if (file.path().equals(blanked)) {
                    ((MemorySegment) arguments[arguments.length - 1]).fill((byte) 0);
                }
            }
            return result instanceof Store ? self : result;
        });
        String key = Base64.getEncoder().encodeToString(new byte[RowScanner.HASH_KEY_BYTES]);
        Path work = Files.createDirectory(root.resolve("work"));
        var context = new TaskContext(
                new Reply.Context(new JobContext("id", job, key), "1", work + "/"), store, root, 1, 1L << 30);
        planner = new TablePlanner(context, context.newStores().scratch());
        state = planner.resolve();
        read.clear();
        first = plan(null);
    }

    @Test
    void itIsTakenOverOnlyIfEveryFileGivesTheSameBytes() throws IOException {
        assertThat(plan(first)).isSameAs(first);

        assertThat(List.copyOf(read)).hasSizeGreaterThan(2).allSatisfy(path -> {
            blanked = path;
            assertThatThrownBy(() -> plan(first)).isInstanceOf(RefusalException.class);
        });
    }

    @Test
    void aLostPlanIsMadeAgain() throws IOException {
        MoreFiles.deleteDirectoryContents(root.resolve("work/scratch"), RecursiveDeleteOption.ALLOW_INSECURE);

        assertThat(plan(first).runs()).isNotSameAs(first.runs()).isEqualTo(first.runs());
    }

    private ListingResult.Planned plan(ListingResult.Planned earlier) throws IOException {
        return planner.plan(new ListingTask.PlanTable(
                UUID.randomUUID().toString(), state.state(), state.parts().getFirst(), earlier));
    }
}
