package shardproof.control.release;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Request;
import shardproof.certificate.ComparedTable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.database.LicensedRows;
import shardproof.control.database.TableRead;
import shardproof.control.database.TableSurveys;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.tasks.Session;
import shardproof.input.database.DatabaseColumn;
import shardproof.input.database.ReleasedSlices;
import shardproof.input.database.ScriptOptions;
import shardproof.input.database.ServerPosition;
import shardproof.input.database.TableContent;
import shardproof.job.Job;
import shardproof.job.SourceDatabase;
import shardproof.reconcile.Digest;
import shardproof.rules.DatabaseRule;
import shardproof.rules.Release;
import shardproof.task.DatabaseResult;
import shardproof.task.DatabaseTask;
import shardproof.task.Result;
import shardproof.workstore.EvidenceStore;

/**
 * Compares the content of each shard's table for a release, and words what the receipt says of it. Every release reads the
 * table, a repeat too. No verdict rests on the database, so the caller's job file may name another than the kept job does.
 */
final class DatabaseStep {

    /** A script guards its rows itself, so any command that asks for one may go on with slices that another has read. */
    private static final String GUARDED = "guarded";

    private static final int MAX_POSITION_CHARACTERS = 2_000;

    private final Candidates candidates;
    private final Session session;
    private final Request.Check request;
    private final Patience patience;
    private final TableSurveys surveys;
    private final boolean hashed;
    private final Map<Integer, ComparedTable> compared = new HashMap<>();
    private final Set<Integer> read = new HashSet<>();
    private final Map<Integer, Digest> held = new HashMap<>();

    DatabaseStep(Candidates candidates, Patience patience, TableSurveys surveys) {
        this.surveys = surveys;
        this.candidates = candidates;
        this.patience = patience;
        session = candidates.session;
        request = candidates.request;
        hashed = request.release()
                || !LossStep.unproved(candidates.before.custody()).isEmpty();
    }

    /** Reads the tables of these shards, which nothing is known against so far. */
    CompletableFuture<?> compare(List<Integer> shards) {
        var evidence = new EvidenceStore(session.environment.store(), session.environment.workFolder());
        return Futures.each(shards, shard -> {
            SourceDatabase database = databaseOf(shard);
            if (database == null) {
                candidates.object(shard, request.sql() == null ? null : unnamed(shard));
                return Futures.done();
            }
            read.add(shard);
            return candidates.objectIfFailed(
                    List.of(shard),
                    !request.release()
                            ? survey(shard, database)
                            : session.offLoop(() -> LicensedRows.of(candidates.before.shard(shard), evidence))
                                    .thenCompose(licensed -> compare(shard, database, licensed))
                                    .thenAccept(table -> compared.put(shard, table)));
        });
    }

    /** Whether this shard needs {@link #compare}. Every gate reads a table that is the source. */
    boolean concerns(int shard) {
        return isSource(shard) || (request.release() && (request.sql() != null || databaseOf(shard) != null));
    }

    /** Null unless the shard's table has passed. */
    @Nullable
    ComparedTable table(int shard) {
        return compared.get(shard);
    }

    /** The digest of the rows that this gate has found in the shard's table, which is empty if it has hashed none. */
    Digest rowsOf(int shard) {
        return held.getOrDefault(shard, Digest.EMPTY);
    }

    /** Drops the slices' results once the gate has its answer, so that the next release reads afresh. */
    CompletableFuture<Void> forgetSlices() {
        return read.isEmpty() ? Futures.done() : TableRead.forgetSlices(session, read);
    }

    /** The gate's listing then voids the verdict if a slice has changed. */
    private CompletableFuture<?> survey(int shard, SourceDatabase database) {
        return surveys.survey(readOf(shard, database), _ -> {})
                .thenAccept(found -> note(shard, found))
                .exceptionally(failure -> {
                    Refusal refusal = TableRead.refusalOf(failure);
                    boolean dropped = refusal.code() == Code.SOURCE_ABSENT
                            && candidates.before.shard(shard).sourceIsReleased();
                    TableRead.require(dropped ? null : refusal);
                    return null;
                });
    }

    private void note(int shard, TableRead.Found found) {
        held.put(shard, found.digests().stream().reduce(Digest.EMPTY, Digest::plus));
    }

    private TableRead readOf(int shard, SourceDatabase database) {
        String scope = request.sql() != null
                ? GUARDED
                : "command " + requireNonNullElseGet(request.id(), session.environment::randomId);
        return new TableRead(
                session, new DatabaseTask.CountTable(database, shard, request.sql()), scope, hashed, patience::require);
    }

    /** One read serves a table that is the source as its survey too. Beside an export, a wrong count spares the read. */
    private CompletableFuture<TableRead.Found> read(int shard, SourceDatabase database, DatabaseRule rule) {
        TableRead table = readOf(shard, database);
        TableContent earlier = rule.repeated() == null ? null : rule.repeated().content();
        return isSource(shard)
                ? surveys.survey(table, this::requireCurrent)
                : table.count(earlier).thenCompose(count -> {
                    requireCurrent(count);
                    TableRead.require(rule.countRefusal(count.selection().table(), count.rows()));
                    return table.read(count, earlier);
                });
    }

    private ReleasedSlices judge(TableRead.Found found, DatabaseRule rule) {
        requireCurrent(found.count());
        TableRead.require(rule.refusal(found.count().rows(), found.content(), found.digests()));
        // A drop insists on every slice of its script, so it must not name those that have been deleted.
        boolean drops = request.sql() != null && request.sql().action() == ScriptOptions.Action.DROP;
        return rule.isUnchanged(found.content()) && !drops
                ? requireNonNull(rule.repeated())
                : rule.released(found.content(), found.digests());
    }

    private void requireCurrent(DatabaseResult.TableCount count) {
        TableRead.require(request.sql() == null ? count.unguarded() : null);
    }

    private boolean isSource(int shard) {
        return session.job.sources().get(shard).readsDatabase();
    }

    private CompletableFuture<ComparedTable> compare(int shard, SourceDatabase database, List<LicensedRows> licensed) {
        Digest certified = candidates.basis(shard).source().exportedRows();
        LicensedRows last = Streams.findLast(
                        licensed.stream().filter(each -> each.certified().equals(certified)))
                .orElse(null);
        List<Release> releases = candidates.before.shard(shard).releases();
        var rule = new DatabaseRule(
                candidates.before.context().hashKey(),
                certified,
                last == null ? null : last.slices(),
                licensed.stream()
                        .filter(each -> !each.certified().equals(certified))
                        .map(LicensedRows::slices)
                        .toList(),
                releases.stream().anyMatch(release -> !release.tables().isEmpty()),
                releases.stream()
                        .flatMap(release -> Stream.of(
                                release.source().rows(), release.source().exportedRows()))
                        .toList());
        return read(shard, database, rule)
                .thenCompose(found -> {
                    note(shard, found);
                    return save(shard, database, judge(found, rule), found.count(), last);
                })
                .exceptionallyCompose(failure -> last != null && isDropped(failure, database, last.table())
                        ? save(shard, database, last.slices(), null, last)
                        : CompletableFuture.failedFuture(failure));
    }

    /** A repeat that asks for no script keeps the one that still fits. A dropped table has no {@code count}. */
    private CompletableFuture<ComparedTable> save(
            int shard,
            SourceDatabase database,
            ReleasedSlices slices,
            DatabaseResult.@Nullable TableCount count,
            @Nullable LicensedRows last) {
        ScriptOptions options = request.sql();
        ComparedTable.Script kept =
                last != null && last.slices().equals(slices) ? last.table().script() : null;
        List<String> uncompared = slices.content().selection().table().columns().stream()
                .map(DatabaseColumn::name)
                .filter(session.job.settingsOf(shard).uncompared()::contains)
                .toList();
        return session.run(new DatabaseTask.SaveSlices(slices, options))
                .thenApply(saved -> new ComparedTable(
                        database.address().place(),
                        database.table(),
                        (options != null || kept != null) ? slices.content().rows() : count == null ? 0 : count.rows(),
                        (count == null || kept != null) ? null : count.wholeTable(),
                        uncompared,
                        saved.slices(),
                        options == null
                                ? kept
                                : new ComparedTable.Script(
                                        options.action().toString(), options.allow(), requireNonNull(saved.script())),
                        count == null ? requireNonNull(last).table().server() : describe(count.server())));
    }

    private @Nullable SourceDatabase databaseOf(int shard) {
        List<Job.Source> sources =
                requireNonNullElse(request.job(), session.job).sources();
        return shard < sources.size() ? sources.get(shard).database() : null;
    }

    private static boolean isDropped(Throwable failure, SourceDatabase database, ComparedTable released) {
        return TaskFailedException.of(failure) instanceof Result.Refused refused
                && refused.refusals().getFirst().code() == Code.SOURCE_ABSENT
                && released.place().equals(database.address().place())
                && released.table().equals(database.table());
    }

    private static ComparedTable.Server describe(ServerPosition server) {
        return new ComparedTable.Server(
                server.version(),
                server.identifier(),
                server.readOnly(),
                Ascii.truncate(server.logPosition(), MAX_POSITION_CHARACTERS, "..."));
    }

    private static Refusal unnamed(int shard) {
        return new Refusal(
                Code.DATABASE_UNSUPPORTED,
                "a script needs the database of shard " + shard
                        + ". Add source.database and source.table to the job file, and give it with --job.");
    }
}
