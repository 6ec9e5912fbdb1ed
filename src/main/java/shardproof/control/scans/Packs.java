package shardproof.control.scans;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.workstore.Ref;

/** Has small objects that many tasks will read copied into a few large ones, since a remote store charges by the request. */
public final class Packs {
    static final int OBJECTS = 64;
    private static final int LEAST_READERS = 4;

    private Packs() {}

    /** Packs when it is first asked, and only if that saves requests. */
    public static Supplier<CompletableFuture<List<Ref>>> of(
            Session session, List<Ref> objects, boolean whole, int readers) {
        List<Ref> packed = readers >= LEAST_READERS && objects.size() >= OBJECTS ? objects : List.of();
        return Suppliers.memoize(() -> Futures.each(
                Lists.partition(packed, OBJECTS),
                some -> session.run(new CompareTask.Pack(some, whole)).thenApply(CompareResult.Collected::leads)));
    }
}
