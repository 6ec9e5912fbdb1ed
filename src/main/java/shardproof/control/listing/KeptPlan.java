package shardproof.control.listing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import shardproof.common.Json;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.ledger.KeptResult;
import shardproof.ledger.TaskCommand;
import shardproof.task.JobContext;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import tools.jackson.databind.JsonNode;

/**
 * Offers workers the parts of a table's last plan, and keeps the new plan in its place. A worker takes a part over only after
 * it has read all its metadata again, so a kept plan spares only the parsing.
 */
final class KeptPlan {
    private static final int PARTS_PER_ENTRY = 100;

    private final Session session;
    private final String job;
    private final Map<String, KeptResult> parts = new HashMap<>();

    KeptPlan(Session session) {
        this.session = session;
        job = session.job.name();
    }

    CompletableFuture<ListingResult.Planned> plan(
            String pass, ListingResult.Resolved table, int index, TablePlan.Dealer workers) {
        JsonNode part = table.parts().get(index);
        String id = Json.sha256(JobContext.SOFTWARE, session.revision, table.state(), part);
        KeptResult kept = session.ledger.result(job, id);
        ListingResult.Planned earlier = kept == null ? null : (ListingResult.Planned) kept.result();
        return workers.plan(index, new ListingTask.PlanTable(pass, table.state(), part, earlier))
                .thenApply(planned -> {
                    parts.put(id, new KeptResult(FileRole.ARCHIVE, planned));
                    return planned;
                });
    }

    /** Writes nothing if every part was taken over. */
    CompletableFuture<Void> keep() {
        Map<String, KeptResult> last = Map.copyOf(
                Maps.filterValues(session.ledger.results(job), kept -> kept.result() instanceof ListingResult.Planned));
        return session.commit(idsBeyond(last, parts), ids -> new TaskCommand.Forget(job, ids, List.of()))
                .thenCompose(forgotten -> Futures.inTurn(
                        Lists.partition(idsBeyond(parts, last), PARTS_PER_ENTRY),
                        ids -> session.commit(new TaskCommand.RecordResults(
                                job, Maps.toMap(ids, id -> requireNonNull(parts.get(id))), Map.of()))));
    }

    private static List<String> idsBeyond(Map<String, KeptResult> results, Map<String, KeptResult> others) {
        return Sets.difference(results.entrySet(), others.entrySet()).stream()
                .map(Map.Entry::getKey)
                .toList();
    }
}
