package shardproof.survey;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.RowReader;
import shardproof.input.InputException;
import shardproof.input.database.Database;
import shardproof.input.database.DatabaseTable;
import shardproof.input.database.RowSelection;
import shardproof.input.database.SharedTables;
import shardproof.input.database.SliceRows;
import shardproof.input.database.TableSize;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.ShardRule;
import shardproof.job.ShardScheme;
import shardproof.job.SourceDatabase;
import shardproof.scan.RowScanner;

/** Tries a job on the first rows of its shards' tables, one table at a time, and estimates the load of reading them whole. */
final class DatabaseTrial {

    private static final int SAMPLE_ROWS = 1000;

    /** For its slices' checksums, for the scan, and before the verdict. */
    private static final int READS_OF_A_VERIFY = 3;

    /** Measured on cached tables; see journal/reading-databases.md. */
    private static final double SERVER_CORE_SECONDS_PER_BYTE = 3e-9;

    long sampledRows;
    long misplacedRows;

    private final Job job;
    private final Problems problems;
    private final List<String> notes;
    private final Map<String, Double> secondsByServer = new HashMap<>();
    private final Map<Integer, String> tablesByShard = new TreeMap<>();
    private final Set<String> sideEffects = new TreeSet<>();
    private long rows;
    private long bytes;

    DatabaseTrial(Job job, Problems problems, List<String> notes) {
        this.job = job;
        this.problems = problems;
        this.notes = notes;
    }

    /** Returns the servers' estimate of the rows in those tables that are sources. */
    long run(List<Integer> shards, ShardRule rule) throws IOException {
        long sourceRows = 0;
        for (int shard : shards) {
            Job.Source source = job.sources().get(shard);
            if (source.database() == null) {
                continue;
            }
            try {
                long estimate = sample(shard, source.database(), rule);
                sourceRows += source.readsDatabase() ? estimate : 0;
            } catch (InputException e) {
                Code code = e.refusal().code();
                boolean unreached = code == Code.STORE_UNAVAILABLE || code == Code.CREDENTIALS;
                // Only workers need to reach the table beside an export, but what is wrong with it stops every release.
                if (source.readsDatabase() || !(unreached || code == Code.TRY_AGAIN)) {
                    problems.add(code, e.refusal().reason());
                } else {
                    notes.add("From this machine, a release could not read the table of shard " + shard + ": "
                            + e.refusal().reason());
                }
                if (unreached) {
                    return sourceRows;
                }
            }
        }
        if (!sideEffects.isEmpty()) {
            notes.add("A release with --sql delete would be refused, since the deletion would reach "
                    + sideEffects.stream().map(FileFault::quote).collect(Collectors.joining(", "))
                    + ". See docs/databases.md.");
        }
        if (bytes > 0) {
            noteLoad(shards.stream().anyMatch(shard -> job.sources().get(shard).readsDatabase()));
        }
        return sourceRows;
    }

    private long sample(int shard, SourceDatabase source, ShardRule rule) throws IOException {
        try (var database = Database.of(source);
                var scanner = new RowScanner(job, rule, new byte[RowScanner.HASH_KEY_BYTES])) {
            RowSelection selection = database.select(source.table(), job, shard);
            if (job.sources().get(shard).readsDatabase()) {
                database.requireNoUnseenLag(selection.table());
            }
            DatabaseTable table = selection.table();
            if (ShardScheme.originOf(job, shard) != null) {
                tablesByShard.put(shard, database.identity(table).exact());
                Optional.ofNullable(SharedTables.refusal(tablesByShard, shard, table))
                        .ifPresent(shared -> problems.add(shared.code(), shared.reason()));
            }
            sideEffects.addAll(database.sideEffects(table));
            var first = new SliceRows(database, selection, database.firstSlice(selection, SAMPLE_ROWS));
            scanner.scan(first, new FileRole.Data(shard, shard, Map.of()), RowReader.RowGroups.ALL, null, batch -> {
                sampledRows += batch.size();
                misplacedRows += IntStream.range(0, batch.size())
                        .filter(batch::misplaced)
                        .count();
            });
            TableSize size = database.estimate(selection.table());
            long estimate = Math.max(size.rows(), first.sum().rows());
            rows += estimate;
            bytes += size.bytes();
            if (source.rowsPerSecond() != null) {
                secondsByServer.merge(
                        source.address().server(), estimate / (double) source.rowsPerSecond(), Double::sum);
            }
            return estimate;
        } catch (FileFault e) {
            throw new InputException(e.code(), source.path() + ": " + e.getMessage());
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private void noteLoad(boolean anySource) {
        notes.add(String.format(
                Locale.ROOT,
                "By their servers' statistics, the whole tables have about %,d rows in %,d MB. One read of all that costs the servers"
                        + " about %,d core-seconds%s. %s",
                rows,
                Math.ceilDiv(bytes, 1_000_000),
                (long) Math.ceil(bytes * SERVER_CORE_SECONDS_PER_BYTE),
                secondsByServer.isEmpty()
                        ? ""
                        : String.format(
                                Locale.ROOT,
                                ", and takes %,.0f s under rowsPerSecond",
                                Collections.max(secondsByServer.values())),
                anySource
                        ? "A first verify makes " + READS_OF_A_VERIFY
                                + " reads, and each certificate, check and release one."
                        : "Each release makes one."));
    }
}
