package shardproof.control.database;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.control.DirectApi;
import shardproof.control.LoneLeader;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.WatchedStore.Moment;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Uniqueness;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.task.Assignment;
import shardproof.task.CompareTask;
import shardproof.task.Report;
import shardproof.task.Task;
import shardproof.worker.TaskRunner;
import shardproof.worker.Worker;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.MemoryStore;

/**
 * A worker copies a large slice from a remote work store to its own disk before it works on it. Here the tasks overstate
 * their shard's size, which only steers that choice and the size of tables, so that a few rows go that way. Their
 * checks of keys make locators too, as a large shard's do.
 */
class GatheredSliceTest extends OnSite {
    private static final long STATED_ROWS = 1L << 22;
    private static final long STATED_BYTES = 1L << 28;
    private static final ThreadLocal<Task<?>> RUNNING = new ThreadLocal<>();

    private final Set<Class<?>> gatherers = ConcurrentHashMap.newKeySet();
    private final MemoryStore work = new MemoryStore();
    private final AtomicBoolean losesLocators = new AtomicBoolean();
    private LoneLeader leader;
    private Worker worker;

    @BeforeEach
    void start() throws IOException {
        site.write("spool/gathered/of-a-killed-worker/run", "left over");
        site.store.always(
                Moment.AFTER_WRITE, "/spool/", () -> gatherers.add(RUNNING.get().getClass()));
        Store store = Stores.of(site.store, work);
        leader = new LoneLeader(site, store, "s3://work/");
        Api api = new DirectApi(leader.control, request -> request);
        worker = Worker.start(
                "test", api, store, site.path("spool"), 1, Executors.newCachedThreadPool(), this::runOverstated);
        site.use(api);
    }

    @AfterEach
    void stop() throws IOException {
        leader.close();
        worker.close();
    }

    @Test
    void aDuplicateOnBothSidesIsFoundInTheCopies() throws IOException {
        site.write(source(1) + ".again", List.of(Row.of(1, 2)));
        site.write(archive(1) + ".again", List.of(Row.of(1, 2)));

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertThat(offenders(status, 1)).containsExactly("duplicate 1/2");
        assertThat(gatherers).containsExactly(CompareTask.Join.class);
        assertThat(status.counters()).containsEntry("locateKeysTasks", 1L);
        assertThat(site.filesBelow("spool")).isEmpty();
    }

    @Test
    void copiedRecordsKeepTheirSidesAndFiles() throws IOException {
        site.write(source(1) + ".late", List.of(Row.of(1, 8)));
        site.write(archive(4) + ".late", List.of(Row.of(4, 9)));

        JobStatus status = site.verify();

        assertThat(offenders(status, 1)).containsExactlyInAnyOrder("missing 1/8", "extra 4/9");
        List<Offender> found = status.shards().get(1).offenders();
        assertThat(found).flatMap(Offender::sourceFiles).containsExactly(site.path(source(1)) + ".late");
        assertThat(found).flatMap(Offender::archiveFiles).containsExactly(site.path(archive(4)) + ".late");
        assertThat(gatherers).contains(CompareTask.Join.class);
    }

    /** The unread files make each folder a scan and a second read of its own. */
    @Test
    void eachSecondReadKnowsTheNumbersOfItsOwnRuns() throws IOException {
        for (int id = 4; id < 8; id++) {
            site.write("source/shard=1/" + id + "/rows", List.of(Row.of(1, id)));
            try (var sparse = new RandomAccessFile(
                    site.path("source/shard=1/" + id + "/.rows.crc").toFile(), "rw")) {
                sparse.setLength(40 << 20);
            }
        }
        site.write(archive(1) + ".late", List.of(Row.of(1, 4), Row.of(1, 6)));

        JobStatus status = site.verify();

        assertThat(offenders(status, 1)).containsExactlyInAnyOrder("missing 1/5", "missing 1/7");
        assertThat(status.counters()).containsEntry("locateKeysTasks", 1L);
        assertThat(status.counters().get("extractTasks")).isGreaterThan(4);
    }

    @Test
    void aLostLocatorIsMadeAgain() throws IOException {
        site.write(source(1) + ".late", List.of(Row.of(1, 8)));
        losesLocators.set(true);

        JobStatus status = site.verify();

        assertThat(offenders(status, 1)).containsExactly("missing 1/8");
        assertThat(losesLocators).isFalse();
        assertThat(status.counters()).containsEntry("checkUniqueTasks", 4L);
    }

    private Report runOverstated(Assignment given, TaskContext taskContext, Consumer<String> beforeFile) {
        Task<?> task = switch (given.task()) {
            case CompareTask.CheckUnique check ->
                new CompareTask.CheckUnique(
                        check.shard(),
                        new Uniqueness.Subject(
                                check.subject().runs(),
                                STATED_ROWS,
                                check.subject().slice(),
                                false,
                                true),
                        check.cap(),
                        List.of());
            case CompareTask.Join join ->
                new CompareTask.Join(join.shard(), STATED_BYTES, join.inputs(), join.slice(), join.cap(), List.of());
            default -> given.task();
        };
        if (task instanceof CompareTask.LocateKeys locate && losesLocators.getAndSet(false)) {
            String lost = locate.locators().getFirst().ref().sha256();
            work.objects.keySet().removeIf(path -> path.endsWith(lost));
        }
        RUNNING.set(task);
        return TaskRunner.run(
                new Assignment(given.id(), given.job(), given.revision(), task, given.careful()),
                taskContext,
                beforeFile);
    }
}
