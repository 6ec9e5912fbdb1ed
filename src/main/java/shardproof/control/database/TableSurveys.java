package shardproof.control.database;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.input.database.TableContent;
import shardproof.job.Job;
import shardproof.job.ListingFindings;
import shardproof.ledger.JobState;
import shardproof.ledger.KeptResult;
import shardproof.ledger.TaskCommand;
import shardproof.reconcile.Digest;
import shardproof.reconcile.SourceKeys;
import shardproof.rules.DatabaseRule;
import shardproof.rules.ShardState;
import shardproof.rules.custody.TableKeys;
import shardproof.task.DatabaseResult;
import shardproof.task.DatabaseTask;
import shardproof.task.ListingResult;

/**
 * Lists the tables that are sources. Only a read of every row shows whether a table has changed, so a listing gives the slices
 * of the last such read, its <i>survey</i>. Whoever is about to decide on a shard has it surveyed anew first. The timer, audits
 * and the commands for other shards thus put no load on its server.
 */
public final class TableSurveys {

    /** These say something of the table itself. Any other failure leaves the last survey standing. */
    private static final Set<Code> FINDINGS = Set.of(
            Code.SOURCE_ABSENT,
            Code.DATABASE_UNSUPPORTED,
            Code.DATABASE_DIFFERS,
            Code.COLUMNS_DIFFER,
            Code.VALUE_INVALID,
            Code.NULL_KEY,
            Code.ROW_COUNT,
            Code.FILE_CHANGED);

    private final Session session;

    /** A shard's surveys run in turn, so that an older read never replaces a newer one. */
    private final Map<Integer, CompletableFuture<?>> underWay = new HashMap<>();

    public TableSurveys(Session session) {
        this.session = session;
    }

    /**
     * Before a run's first listing. A shard without a verdict or a release can start from old slices, since it is surveyed
     * before it gets one.
     *
     * @param unread takes each shard of whose table the listing will know nothing current
     */
    public CompletableFuture<?> beforeRun(List<Integer> shards, BiConsumer<Integer, Refusal> unread) {
        List<Integer> tables = tablesOf(shards);
        Map<Integer, DatabaseResult.Surveyed> last = last(tables);
        return forRun(
                tables.stream()
                        .filter(shard -> session.state().shard(shard).standing() != null
                                || session.state().shard(shard).release() != null
                                || !last.containsKey(shard)
                                || last.get(shard).refusal() != null)
                        .toList(),
                "start",
                unread);
    }

    /** Before the listing that precedes these shards' verdicts. */
    public CompletableFuture<?> beforeVerdicts(List<Integer> shards, BiConsumer<Integer, Refusal> unread) {
        return forRun(tablesOf(shards), "verdict", unread);
    }

    /** Outside a run. No slice of an interrupted survey is taken over. */
    public CompletableFuture<?> afresh(List<Integer> shards) {
        return forRun(tablesOf(shards), session.environment.randomId(), (_, refusal) -> TableRead.require(refusal));
    }

    /** Those whose table the listing shows as empty only for want of a survey: there is none, or it is lost, or it has failed. */
    public CompletableFuture<List<Integer>> unknown(List<Integer> shards) {
        List<Integer> tables = tablesOf(shards);
        if (tables.isEmpty()) {
            return completedFuture(List.of());
        }
        Map<Integer, DatabaseResult.Surveyed> last = last(tables);
        return session.offLoop(() -> {
            List<Integer> unknown = new ArrayList<>();
            for (int shard : tables) {
                DatabaseResult.Surveyed survey = last.get(shard);
                if (survey == null
                        || !(foundNoRow(survey)
                                || (survey.refusal() == null && content(survey).isPresent()))) {
                    unknown.add(shard);
                }
            }
            return unknown;
        });
    }

    private static boolean foundNoRow(DatabaseResult.Surveyed survey) {
        return survey.refusal() == null
                ? Digest.EMPTY.equals(survey.rows())
                : survey.refusal().code() == Code.SOURCE_ABSENT;
    }

    /** The released keys of each table that has not been seen to be empty or gone. */
    public static Stream<SourceKeys> neededKeys(Session session) {
        return session.ledger.results(session.job.name()).values().stream()
                .filter(kept -> kept.result() instanceof DatabaseResult.Surveyed survey && !foundNoRow(survey))
                .flatMap(kept -> TableKeys.of(session.state().custody(), kept.owner()).stream());
    }

    /** Whether a read has failed because of the table itself, and not because of its server. */
    public static boolean isFinding(Refusal refusal) {
        return FINDINGS.contains(refusal.code());
    }

    /**
     * Makes this read its shard's survey. A fault of the table is recorded too, unless it may be the script's.
     *
     * @param beforeRows may throw to spare the server a read that its caller could not use
     */
    public CompletableFuture<TableRead.Found> survey(TableRead read, Consumer<DatabaseResult.TableCount> beforeRows) {
        int shard = read.count.shard();
        CompletableFuture<TableRead.Found> found = underWay.getOrDefault(shard, Futures.done())
                .handle((_, _) -> shard)
                .thenCompose(this::earlier)
                .thenCompose(earlier -> survey(read, earlier.orElse(null), beforeRows));
        underWay.put(shard, found.thenRun(() -> {}));
        return found;
    }

    /** What a listing shows of each table. The slices of the shards in {@code keep} can then be scanned. */
    public CompletableFuture<List<ListingResult.Listed>> list(List<Integer> keep) {
        List<Integer> tables = tablesOf(session.job.shards());
        Map<Integer, DatabaseResult.Surveyed> last = last(tables);
        return Futures.each(tables, shard -> list(shard, last.get(shard), keep.contains(shard)));
    }

    private CompletableFuture<ListingResult.Listed> list(
            int shard, DatabaseResult.@Nullable Surveyed survey, boolean keep) {
        if (survey != null && survey.refusal() != null) {
            return completedFuture(nothing(List.of(new ListingFindings.Objection(List.of(shard), survey.refusal()))));
        }
        JobState job = session.state();
        ShardState state = job.shard(shard);
        return session.offLoop(() -> content(survey)).thenCompose(content -> {
            if (content.isEmpty() && state.standing() != null && !state.sourceIsReleased()) {
                // The loss of a survey is no change of the table.
                return afresh(List.of(shard))
                        .thenCompose(done -> list(shard, last(List.of(shard)).get(shard), keep));
            }
            // No survey follows the deletion, so released slices count as gone. No audit then tries to read them again.
            return session.offLoop(() -> content.isEmpty()
                            || Licenses.of(job, shard, session.environment.evidence())
                                    .cover(content.get(), requireNonNull(survey).rows()))
                    .thenCompose(none -> none
                            ? completedFuture(nothing(List.of()))
                            : session.run(new DatabaseTask.ListSlices(
                                    shard, content.orElseThrow(), keep ? scanned(shard) : null)));
        });
    }

    private List<String> scanned(int shard) {
        return session.ledger.chunks(session.job.name()).stream()
                .filter(chunk -> chunk.owner() == shard && session.scans.scanned(chunk) != null)
                .map(chunk -> chunk.span().id())
                .toList();
    }

    /** A finding is left to the listing, which refuses only its shard. A release would stand in for an unreadable table, and hide its late rows. */
    private CompletableFuture<?> forRun(List<Integer> tables, String step, BiConsumer<Integer, Refusal> unread) {
        return Futures.each(tables, shard -> {
            JobState state = session.state();
            // A slice that was read before the newest run was asked for may not serve that run.
            String scope = Json.sha256(
                    state.runs().sequencedKeySet().reversed().stream().limit(1).toList(),
                    state.shard(shard).generation(),
                    step);
            return session.offLoop(() -> Licenses.of(state, shard, session.environment.evidence()))
                    .thenCompose(licenses -> surveyUnder(licenses, scope))
                    .exceptionally(failure -> {
                        Refusal refusal = TableRead.refusalOf(failure);
                        boolean listed = state.shard(shard).release() == null
                                ? isFinding(refusal)
                                : refusal.code() == Code.SOURCE_ABSENT;
                        if (!listed) {
                            unread.accept(shard, refusal);
                        }
                        return null;
                    });
        });
    }

    /** The listing takes released slices for gone. So if the job has come to read them otherwise, their digests must still fit. */
    private CompletableFuture<Void> surveyUnder(Licenses licenses, String scope) {
        int shard = licenses.shard();
        boolean hashed = !licenses.all().isEmpty();
        var count = new DatabaseTask.CountTable(requireNonNull(source(shard).database()), shard, null);
        return survey(new TableRead(session, count, scope, hashed, () -> {}), _ -> {})
                .thenAccept(found -> {
                    if (licenses.anyReadOtherwise()
                            && found.content().rows() > 0
                            && licenses.coverBytes(found.content())) {
                        DatabaseRule rule =
                                licenses.ruleFor(licenses.all().getLast().certified());
                        TableRead.require(rule.refusal(found.count().rows(), found.content(), found.digests()));
                    }
                });
    }

    private CompletableFuture<TableRead.Found> survey(
            TableRead read, @Nullable TableContent earlier, Consumer<DatabaseResult.TableCount> beforeRows) {
        return savingFault(read, earlier, read.count(earlier)).thenCompose(table -> {
            beforeRows.accept(table);
            return savingFault(read, earlier, read.read(table, earlier).thenCompose(found -> {
                TableRead.require(DatabaseRule.indexRefusal(found.count().rows(), found.content()));
                return save(read.count.shard(), found.content(), read.hashed ? found.rows() : null, null)
                        .thenApply(saved -> found);
            }));
        });
    }

    private <T> CompletableFuture<T> savingFault(
            TableRead read, @Nullable TableContent earlier, CompletableFuture<T> step) {
        return step.exceptionallyCompose(failure -> {
            Refusal refusal = TableRead.refusalOf(failure);
            boolean ofTable = read.count.script() == null && isFinding(refusal);
            return (ofTable ? save(read.count.shard(), earlier, null, refusal) : Futures.done())
                    .thenCompose(saved -> CompletableFuture.failedFuture(failure));
        });
    }

    /** The new survey is kept before the old one goes, so that no listing finds neither. */
    private CompletableFuture<Void> save(
            int shard, @Nullable TableContent content, @Nullable Digest rows, @Nullable Refusal refusal) {
        String job = session.job.name();
        Map<String, KeptResult> old = Map.copyOf(Maps.filterValues(
                session.ledger.results(job),
                kept -> kept.owner() == shard && kept.result() instanceof DatabaseResult.Surveyed));
        long number = old.values().stream()
                .mapToLong(kept -> ((DatabaseResult.Surveyed) kept.result()).number() + 1)
                .max()
                .orElse(0);
        String reading = session.state().readingOf(shard);
        return session.offLoop(() -> new DatabaseResult.Surveyed(
                        reading,
                        number,
                        content == null ? null : session.environment.evidence().put(Json.bytes(content)),
                        refusal,
                        rows))
                .thenCompose(survey -> session.commit(new TaskCommand.RecordResults(
                        job, Map.of(session.environment.randomId(), new KeptResult(shard, survey)), Map.of())))
                .thenCompose(saved -> TableRead.forgetSlices(session, Set.of(shard)))
                .thenCompose(done -> session.commit(
                        List.copyOf(old.keySet()), part -> new TaskCommand.Forget(job, part, List.of())));
    }

    /** The read whose bounds the next one keeps. After a restore, only the release has them. */
    private CompletableFuture<Optional<TableContent>> earlier(int shard) {
        DatabaseResult.Surveyed survey = last(List.of(shard)).get(shard);
        ShardState state = session.state().shard(shard);
        return session.offLoop(() -> {
            Optional<TableContent> surveyed = content(survey);
            return surveyed.isPresent() ? surveyed : Streams.findLast(released(state).stream());
        });
    }

    /** By shard, the newest survey that has read its table as the job now would. */
    private Map<Integer, DatabaseResult.Surveyed> last(List<Integer> tables) {
        Map<Integer, DatabaseResult.Surveyed> last = new HashMap<>();
        if (!tables.isEmpty()) {
            Map<Integer, String> readings = Maps.toMap(tables, session.state()::readingOf);
            for (KeptResult kept : session.ledger.results(session.job.name()).values()) {
                if (kept.result() instanceof DatabaseResult.Surveyed survey
                        && survey.reading().equals(readings.get(kept.owner()))) {
                    last.merge(
                            kept.owner(),
                            survey,
                            BinaryOperator.maxBy(Comparator.comparingLong(DatabaseResult.Surveyed::number)));
                }
            }
        }
        return last;
    }

    private Optional<TableContent> content(DatabaseResult.@Nullable Surveyed survey) throws IOException {
        return (survey == null || survey.content() == null)
                ? Optional.empty()
                : session.environment
                        .evidence()
                        .find(survey.content())
                        .map(json -> Json.parse(json, TableContent.class));
    }

    private List<TableContent> released(ShardState state) throws IOException {
        return Lists.transform(
                LicensedRows.of(state, session.environment.evidence()),
                each -> each.slices().content());
    }

    private List<Integer> tablesOf(List<Integer> shards) {
        return shards.stream().filter(shard -> source(shard).readsDatabase()).toList();
    }

    private Job.Source source(int shard) {
        return session.job.sources().get(shard);
    }

    private static ListingResult.Listed nothing(List<ListingFindings.Objection> objections) {
        return new ListingResult.Listed(
                List.of(),
                Map.of(),
                List.of(),
                0,
                List.of(),
                Map.of(),
                Map.of(),
                new ListingFindings(objections, Map.of()),
                List.of());
    }
}
