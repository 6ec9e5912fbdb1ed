package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.base.Ascii;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.ComparedTable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.database.LeftRows;
import shardproof.control.database.LicensedRows;
import shardproof.control.database.Licenses;
import shardproof.control.database.TableRead;
import shardproof.control.database.TableSurveys;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.tasks.Session;
import shardproof.input.database.DatabaseColumn;
import shardproof.input.database.GuardSum;
import shardproof.input.database.ReleasedSlices;
import shardproof.input.database.ScriptOptions;
import shardproof.input.database.ScriptTarget;
import shardproof.input.database.ServerPosition;
import shardproof.input.database.TableContent;
import shardproof.job.Job;
import shardproof.job.SourceDatabase;
import shardproof.ledger.VerdictCommand;
import shardproof.reconcile.Digest;
import shardproof.rules.DatabaseRule;
import shardproof.rules.Trail;
import shardproof.task.DatabaseResult;
import shardproof.task.DatabaseTask;
import shardproof.task.Result;
import shardproof.workstore.EvidenceStore;

/**
 * Compares the content of each shard's table for a check or a release, and words what the receipt says of it. Each reads the
 * table, a repeat too. No verdict rests on the database, so the caller's job file may name another than the kept job does.
 */
final class DatabaseStep {

    private static final int MAX_POSITION_CHARACTERS = 2_000;

    /** The refusals which show that a table holds something else than its export. Others show only that it was not compared. */
    private static final Set<Code> DIFFERENCES =
            Set.of(Code.DATABASE_DIFFERS, Code.COLUMNS_DIFFER, Code.ROW_COUNT, Code.VALUE_INVALID, Code.NULL_KEY);

    private final Candidates candidates;
    private final Session session;
    private final Request.Check request;
    private final Patience patience;
    private final TableSurveys surveys;
    private final boolean afterLoss;
    private final Map<Integer, ComparedTable> compared = new HashMap<>();
    private final Map<Integer, CompletableFuture<Void>> reads = new HashMap<>();
    private final Map<Integer, Digest> held = new HashMap<>();

    DatabaseStep(Candidates candidates, Patience patience, TableSurveys surveys) {
        this.surveys = surveys;
        this.candidates = candidates;
        this.patience = patience;
        session = candidates.session;
        request = candidates.request;
        requireNonNullElse(request.job(), session.job).checkRepeatingKeys();
        afterLoss = !LossStep.unproved(candidates.before.custody(), session.ledger.custodies())
                .isEmpty();
    }

    /** Reads the tables of these shards, which nothing is known against so far. */
    CompletableFuture<?> compare(List<Integer> shards) {
        var evidence = new EvidenceStore(session.environment.store(), session.environment.workFolder());
        patience.beforeGivingUp(this::leaveBehind);
        // The same request may come again at any time. Only a leader that has lost its office leaves its slices behind.
        patience.ifUnanswered(this::forgetSlices);
        return Futures.each(shards, shard -> {
            SourceDatabase database = databaseOf(shard);
            if (database == null) {
                candidates.object(shard, request.sql() == null ? null : unnamed(shard));
                return Futures.done();
            }
            CompletableFuture<Void> reading = session.offLoop(() -> Licenses.of(candidates.before, shard, evidence))
                    .thenCompose(licensed -> request.certificateOnly()
                            ? survey(shard, database, licensed.ruleFor(certified(shard)))
                            : recorded(shard, database, compare(shard, database, licensed)));
            reads.put(shard, reading);
            return candidates.objectIfFailed(List.of(shard), reading);
        });
    }

    /** Raises or ends the alarm of an export's table. A table that is itself the source voids its verdict instead. */
    private CompletableFuture<Void> recorded(int shard, SourceDatabase database, CompletableFuture<Void> comparison) {
        return isSource(shard)
                ? comparison
                : comparison
                        .handle((passed, failure) ->
                                Optional.ofNullable(failure).map(TableRead::refusalOf))
                        .thenCompose(refusal -> record(shard, database.path(), refusal.orElse(null)))
                        .thenCompose(done -> comparison);
    }

    private CompletableFuture<Void> record(int shard, String table, @Nullable Refusal refusal) {
        if (refusal == null) {
            return endAlarm(shard, found -> found.table().equals(table));
        }
        String now = session.environment.stamp(candidates.caller).at();
        return DIFFERENCES.contains(refusal.code())
                ? noteAlarm(shard, new Trail.DifferingTable(now, refusal, table))
                : Futures.done();
    }

    /** A release says anew which table may be deleted, if any. That is the way out once the table has moved, or is gone. */
    CompletableFuture<Reply.Checked> endAlarms(Reply.Checked checked) {
        List<Integer> released = checked.outcomes().stream()
                .filter(outcome -> request.release() && outcome.refusal() == null)
                .map(Reply.Outcome::shard)
                .toList();
        return Futures.each(released, shard -> endAlarm(shard, _ -> true)).thenApply(ended -> checked);
    }

    /** A finding that came while this gate ran stays, since the gate may have read those rows before they changed. */
    private CompletableFuture<Void> endAlarm(int shard, Predicate<Trail.DifferingTable> isAnswered) {
        Trail.DifferingTable found = session.state().trails().of(shard).differingTable();
        return found != null
                        && found.equals(candidates.before.trails().of(shard).differingTable())
                        && isAnswered.test(found)
                ? noteAlarm(shard, null)
                : Futures.done();
    }

    private CompletableFuture<Void> noteAlarm(int shard, Trail.@Nullable DifferingTable found) {
        return session.commit(new VerdictCommand.NoteTable(session.job.name(), shard, found));
    }

    /** Whether this shard's table could not be read, or has failed. That says nothing of any other shard. */
    boolean hasFailed(int shard) {
        CompletableFuture<Void> reading = reads.get(shard);
        return reading != null && reading.isCompletedExceptionally();
    }

    /** Gives up the tables that are still unread, unless no other shard is left to go on with. */
    private boolean leaveBehind(String cause) {
        List<CompletableFuture<Void>> unread =
                reads.values().stream().filter(reading -> !reading.isDone()).toList();
        if (unread.isEmpty() || unread.size() == candidates.shards().size()) {
            return false;
        }
        var outage = new TaskFailedException(Result.Refused.of(new Refusal(Code.STORE_UNAVAILABLE, cause)));
        unread.forEach(reading -> reading.completeExceptionally(outage));
        return true;
    }

    private void requireWanted(int shard) {
        try {
            patience.require();
        } catch (RuntimeException unwanted) {
            // This slice was still being read when the others were dropped.
            var _ = forgetSlices();
            throw unwanted;
        }
        if (hasFailed(shard)) {
            throw new CancellationException();
        }
    }

    /** Whether this shard needs {@link #compare}. Every gate reads a table that is the source. */
    boolean concerns(int shard) {
        return isSource(shard) || (!request.certificateOnly() && (request.sql() != null || databaseOf(shard) != null));
    }

    /** Null unless the shard's table has passed for a release. */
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
        return reads.isEmpty() ? Futures.done() : TableRead.forgetSlices(session, reads.keySet());
    }

    /** A client may send the same request again at any time, and rows can change before that. Reads under way still add slices. */
    void abandon() {
        var _ = forgetSlices();
        var _ = CompletableFuture.allOf(reads.values().toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> null)
                .thenCompose(_ -> forgetSlices());
    }

    /**
     * The gate's listing then voids the verdict if a slice has changed. It takes released slices for gone, however the job
     * now reads them, so those are held to their digests here.
     */
    private CompletableFuture<Void> survey(int shard, SourceDatabase database, DatabaseRule rule) {
        return surveys.survey(readOf(shard, database, afterLoss || rule.begun()), _ -> {})
                .thenAccept(found -> {
                    note(shard, found);
                    if (rule.begun() && found.content().rows() > 0) {
                        candidates.object(shard, rule.refusal(found.count().rows(), found.content(), found.digests()));
                    }
                })
                .exceptionally(failure -> {
                    Refusal refusal = TableRead.refusalOf(failure);
                    boolean dropped = refusal.code() == Code.SOURCE_ABSENT
                            && candidates.before.shard(shard).sourceIsReleased();
                    TableRead.require(dropped ? null : refusal);
                    return null;
                });
    }

    private void note(int shard, TableRead.Found found) {
        held.put(shard, found.rows());
    }

    /** Only this command goes on with its slices, since a row may change before the next one begins. */
    private TableRead readOf(int shard, SourceDatabase database, boolean hashed) {
        String scope = "command " + requireNonNullElseGet(request.id(), session.environment::randomId);
        return new TableRead(
                session,
                new DatabaseTask.CountTable(database, shard, request.sql()),
                scope,
                hashed,
                () -> requireWanted(shard));
    }

    /** One read serves a table that is the source as its survey too. Beside an export, a wrong count spares the read. */
    private CompletableFuture<TableRead.Found> read(int shard, SourceDatabase database, DatabaseRule rule) {
        TableRead table = readOf(shard, database, true);
        TableContent earlier = rule.repeated() == null ? null : rule.repeated().content();
        return isSource(shard)
                ? surveys.survey(table, this::requireCurrent)
                : table.count(earlier).thenCompose(count -> {
                    requireCurrent(count);
                    TableRead.require(rule.countRefusal(count.selection().table(), count.rows()));
                    return table.read(count, earlier);
                });
    }

    private ReleasedSlices judge(TableRead.Found found, DatabaseRule rule, String reading) {
        requireCurrent(found.count());
        TableRead.require(rule.refusal(found.count().rows(), found.content(), found.digests()));
        if (found.content().slices().stream().filter(slice -> slice.rows() > 0).count() > 1) {
            TableRead.require(found.count().acrossSlices());
        }
        // A drop insists on every slice of its script, so it must not name those that have been deleted.
        boolean drops = request.sql() != null && request.sql().action() == ScriptOptions.Action.DROP;
        return drops
                ? rule.released(found.content(), found.digests(), reading)
                : licensed(found.content(), found.digests(), rule, reading);
    }

    /**
     * A repeat licenses the earlier slices again, although it has not seen those that are gone. That holds only while the
     * archive owes all their rows, and the job reads them as it did then.
     */
    private ReleasedSlices licensed(TableContent content, List<Digest> digests, DatabaseRule rule, String reading) {
        return !afterLoss && rule.isUnchanged(content, reading)
                ? requireNonNull(rule.repeated())
                : rule.released(content, digests, reading);
    }

    private Digest certified(int shard) {
        return candidates.basis(shard).source().exportedRows();
    }

    private void requireCurrent(DatabaseResult.TableCount count) {
        TableRead.require(count.unguarded());
    }

    private boolean isSource(int shard) {
        return session.job.sources().get(shard).readsDatabase();
    }

    private CompletableFuture<Void> compare(int shard, SourceDatabase database, Licenses licenses) {
        LicensedRows last = licenses.lastOf(certified(shard));
        DatabaseRule rule = licenses.ruleFor(certified(shard));
        return read(shard, database, rule)
                .thenCompose(found -> {
                    note(shard, found);
                    ReleasedSlices slices = judge(found, rule, licenses.reading());
                    return LeftRows.requireOthersCertified(
                                    licenses, candidates.basis(shard).source(), readOf(shard, database, true), found)
                            .thenCompose(done -> save(shard, database, slices, found, last));
                })
                .exceptionallyCompose(failure -> {
                    if (last == null || !isDropped(failure, database, last.table())) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    var nothing = new TableContent(last.slices().content().selection(), List.of());
                    return save(shard, database, licensed(nothing, List.of(), rule, licenses.reading()), null, last);
                });
    }

    /** A repeat that asks for no script keeps the one that still fits. Nothing is {@code found} of a dropped table. */
    private CompletableFuture<Void> save(
            int shard,
            SourceDatabase database,
            ReleasedSlices slices,
            TableRead.@Nullable Found found,
            @Nullable LicensedRows last) {
        if (!request.release()) {
            return Futures.done();
        }
        ScriptOptions options = found == null && hasScriptAsAsked(last, slices) ? null : request.sql();
        DatabaseResult.TableCount count = found == null ? null : found.count();
        ComparedTable.Script kept =
                last != null && last.slices().equals(slices) ? last.table().script() : null;
        List<String> uncompared = slices.content().selection().table().columns().stream()
                .map(DatabaseColumn::name)
                .filter(session.job.settingsOf(shard).uncompared()::contains)
                .toList();
        ScriptTarget target = count == null || options == null ? null : requireNonNull(count.target());
        return session.run(new DatabaseTask.SaveSlices(slices, options, target))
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
                        found == null ? requireNonNull(last).table().server() : describe(found)))
                .thenAccept(table -> compared.put(shard, table));
    }

    /** A dropped table shows no place for a new script to run in. */
    private boolean hasScriptAsAsked(@Nullable LicensedRows last, ReleasedSlices slices) {
        ScriptOptions asked = request.sql();
        ComparedTable.Script script = last == null || !last.slices().equals(slices)
                ? null
                : last.table().script();
        return asked != null
                && script != null
                && script.action().equals(asked.action().toString())
                && script.allow().equals(asked.allow());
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

    private static ComparedTable.Server describe(TableRead.Found found) {
        ServerPosition server = found.count().server();
        return new ComparedTable.Server(
                server.version(),
                GuardSum.identifier(server, found.content().rows(), found.guardSum()),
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
