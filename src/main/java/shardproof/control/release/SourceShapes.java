package shardproof.control.release;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.session.Futures;
import shardproof.control.session.Session;
import shardproof.job.FileShape;
import shardproof.job.Job;
import shardproof.rules.Decision;
import shardproof.rules.FolderRule;
import shardproof.task.Task;

/** Gathers the facts for the {@link FolderRule}s of one export. A shard's files are looked at once for rules that ask alike. */
final class SourceShapes {
    private static final int PAGES_PER_TASK = 16;

    private static final Refusal LOST =
            new Refusal(Code.TRY_AGAIN, "the work store has lost a page of the source's manifest; try again");

    private final Session session;
    private final Job.Source export;
    private final IntFunction<Decision.Source> sources;
    private final Map<Question, CompletableFuture<List<FileShape>>> asked = new HashMap<>();

    private record Question(int shard, List<String> optional) {}

    SourceShapes(Session session, Job.Source export, IntFunction<Decision.Source> sources) {
        this.session = session;
        this.export = export;
        this.sources = sources;
    }

    /** The earlier archive is listed only if some file's shape leaves a doubt. */
    CompletableFuture<Map<Integer, Refusal>> objections(FolderRule rule, List<Integer> shards) {
        Supplier<CompletableFuture<Boolean>> whole = Suppliers.memoize(() -> OnlyCopies.ifLost(
                ArchiveFolder.isWhole(session, rule.earlier()), () -> completedFuture(!rule.isInPlace())));
        List<String> optional = rule.optionalColumns();
        List<Integer> concerned = rule.concerned(shards);
        return Futures.each(
                        concerned,
                        shard -> OnlyCopies.ifLost(
                                        asked.computeIfAbsent(new Question(shard, optional), this::shapes)
                                                .thenApply(shapes -> Optional.ofNullable(rule.refusal(shapes))),
                                        () -> completedFuture(Optional.of(LOST)))
                                .thenCompose(doubt -> doubt.isEmpty()
                                        ? completedFuture(doubt)
                                        : whole.get().thenApply(isWhole -> doubt.filter(_ -> !isWhole)))
                                .thenApply(refusal -> Map.entry(shard, refusal)))
                .thenApply(judged -> {
                    Map<Integer, Refusal> found = new TreeMap<>();
                    judged.forEach(each -> each.getValue().ifPresent(refusal -> found.put(each.getKey(), refusal)));
                    return found;
                });
    }

    private CompletableFuture<List<FileShape>> shapes(Question question) {
        return Futures.each(
                        Lists.partition(sources.apply(question.shard()).pages(), PAGES_PER_TASK),
                        pages -> session.run(new Task.FindShapes(export, pages, question.optional())))
                .thenApply(parts ->
                        parts.stream().flatMap(part -> part.shapes().stream()).toList());
    }
}
