package shardproof.control;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import shardproof.api.Api;
import shardproof.api.ClientPlaces;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.store.Place;
import shardproof.store.Store;
import shardproof.task.Assignment;
import shardproof.task.ListingTask;
import shardproof.task.Task;
import shardproof.worker.TaskRunner;
import shardproof.worker.Worker;
import shardproof.workstore.MemoryStore;

/** A leader, a client and workers as if on different machines: each has a store of its own. The leader's is the site's. */
public abstract class OnNodes extends OnSite {
    public static final Place REAL = new Place("/data (nfs filer:/history)");
    public static final Place COPY = new Place("/data (nfs standby:/history)");

    /** The site's archive holds byte copies, which on a file server need the operator's word. */
    public static final String JOB = Site.JOB.replace("archive:\n", "archive:\n  assume: [separate-copy]\n");

    /** The same for a test whose gate has only one worker. */
    public static final String ONE_STORE_JOB = JOB.replace("[separate-copy]", "[separate-copy, one-store]")
            .replace("source:\n", "source:\n  assume: [one-store]\n");

    public static final String LATE = "source/shard=1/z-late";

    public static final WatchedStore.Step DENY = () -> {
        throw new IOException("permission denied", new AccessDeniedException(null));
    };
    public static final WatchedStore.Step REFUSE_CONNECTION = () -> {
        throw new IOException("Connection refused");
    };

    public final WatchedStore sound = at(REAL);
    public final WatchedStore odd = at(REAL);

    /** The workers that have run any other task than the question where they are. */
    public final Set<String> worked = ConcurrentHashMap.newKeySet();

    public volatile BiConsumer<String, Task<?>> beforeTask = (_, _) -> {};

    public volatile Worker.Runner work = TaskRunner::run;

    public volatile Consumer<Request<?>> beforeWorkersRequest = _ -> {};

    /** A question whose answer nobody takes. */
    public volatile @Nullable Task<?> askedBeforeEachTask;

    /** The client abstains unless it is given a store. */
    public volatile @Nullable Store client;

    private final List<Worker> workers = new ArrayList<>();
    private LoneLeader leader;
    private Api api;

    @BeforeEach
    void start() throws IOException {
        site.store.place = REAL;
        site.write("job.yaml", JOB);
        lead(new LoneLeader(site));
    }

    @AfterEach
    void stop() throws IOException {
        dismissWorkers();
        leader.close();
    }

    public static WatchedStore at(Place place) {
        WatchedStore store = new WatchedStore();
        store.place = place;
        return store;
    }

    public void restart() throws IOException {
        stop();
        lead(new LoneLeader(site));
    }

    /** Moves the input to a bucket, and returns the leader's way there. */
    public WatchedStore moveToBucket(MemoryStore objects, Place place) throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            byte[] content = Row.file(Row.all(workspace)).bytes();
            objects.objects.put("s3://input/" + Site.source(workspace), content);
            objects.objects.put("s3://input/" + Site.archive(workspace), content);
        }
        site.write(
                "job.yaml",
                Site.JOB
                        .replace("path: archive", "assume: [visible-expiry, separate-copy]\n  path: s3://input/archive")
                        .replace("path: source", "assume: [complete-listing]\n  path: s3://input/source"));
        stop();
        WatchedStore own = through(objects, place);
        lead(new LoneLeader(site, own, "s3://work/"));
        return own;
    }

    public static WatchedStore through(MemoryStore objects, Place place) {
        WatchedStore store = new WatchedStore(objects);
        store.place = place;
        return store;
    }

    public void join(String name, WatchedStore store) {
        join(name, store, name);
    }

    public void join(String name, WatchedStore store, String folder) {
        Worker.Runner runner = (given, context, beforeFile) -> {
            beforeTask.accept(name, given.task());
            if (!(given.task() instanceof ListingTask.Locate)) {
                worked.add(name);
            }
            Task<?> question = askedBeforeEachTask;
            if (question != null) {
                var _ = TaskRunner.run(
                        new Assignment("", given.job(), given.revision(), question, false), context, _ -> {});
            }
            return work.run(given, context, beforeFile);
        };
        Api line = new DirectApi(leader.control, request -> {
            beforeWorkersRequest.accept(request);
            return request;
        });
        workers.add(Worker.start(name, line, store, site.path(folder), 2, Executors.newCachedThreadPool(), runner));
        Site.await(
                () -> workerStates().stream().anyMatch(worker -> worker.name().equals(name)));
    }

    public void joinMany(String prefix, int count, WatchedStore store) {
        for (int worker = 0; worker < count; worker++) {
            join(prefix + worker, store);
        }
    }

    public void dismissWorkers() {
        workers.forEach(Worker::close);
        workers.clear();
    }

    public List<String> setAside() {
        return workerStates().stream()
                .filter(worker -> worker.setAside() != null)
                .map(Reply.WorkerStatus::name)
                .toList();
    }

    public List<Reply.WorkerStatus> workerStates() {
        return api.call(new Request.Overview()).workers();
    }

    private void lead(LoneLeader started) {
        leader = started;
        Api direct = new DirectApi(leader.control, request -> request);
        api = direct;
        site.use(new DirectApi(leader.control, request -> {
            Store own = client;
            return own == null ? request : ClientPlaces.addTo(request, direct, own);
        }));
    }
}
