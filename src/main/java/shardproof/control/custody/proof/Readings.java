package shardproof.control.custody.proof;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import shardproof.common.BadInputException;
import shardproof.format.Meanings;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.rules.Placing;
import shardproof.rules.Terms;
import shardproof.rules.custody.Provable;
import shardproof.task.ProofTask;

/**
 * The ways in which a job's files can be read for a record's digest. Scans read by today's rules, but earlier versions
 * gave some stored values other meanings, so a digest of theirs is missing only if it is missing under those too.
 */
final class Readings {
    /** A later digest was made under today's meanings, and trying others on it could pass a changed value. */
    private static final int LAST_READER_OF_0_6 = 3;

    private final Job job;

    /** Thousands of records share their terms, and a job has a source for each shard. */
    private final Map<List<?>, Job> tables = new HashMap<>();

    Readings(Job job) {
        this.job = job;
    }

    /** Under the record's own terms. */
    List<ProofTask.Reading> own(Provable record) {
        return within(record, placingOf(record));
    }

    /** Under the record's columns and range, for the rows to which {@code placing} gives its shard. */
    List<ProofTask.Reading> within(Provable record, Placing placing) {
        Terms terms = record.terms();
        if (!terms.key().contains(placing.column())) {
            return List.of();
        }
        if (job.columns().containsAll(terms.columns())) {
            return hashedAs(record, table(terms, placing, SideSettings.NONE), false);
        }
        return Stream.concat(
                        Stream.of(table(terms, placing, terms.archiveSettings())),
                        Stream.of(record.home().settings(), asToday(record))
                                .flatMap(settings -> rewritten(terms, placing, settings).stream()))
                .distinct()
                .flatMap(table -> hashedAs(record, table, true).stream())
                .toList();
    }

    /** The job's settings, and those of the record's home for the columns that the job has dropped. */
    private SideSettings asToday(Provable record) {
        Set<Column> dropped = Sets.difference(Set.copyOf(record.terms().columns()), Set.copyOf(job.columns()));
        return job.archiveSettings()
                .plusColumns(record.home().settings().forColumns(Column.names(List.copyOf(dropped))));
    }

    /** The rows may since have been stored under other names or in other units. Empty if the terms have the same. */
    private Optional<Job> rewritten(Terms terms, Placing placing, SideSettings later) {
        SideSettings settings = SideSettings.NONE.plusColumns(later.forColumns(Column.names(terms.columns())));
        try {
            return settings.equals(SideSettings.NONE.plusColumns(terms.archiveSettings()))
                    ? Optional.empty()
                    : Optional.of(table(terms, placing, settings));
        } catch (BadInputException ofOtherColumns) {
            return Optional.empty();
        }
    }

    /** For all of the shard's rows, in all the columns of {@code present}. */
    List<ProofTask.Reading> whole(Provable record, Terms present) {
        return present.columns().containsAll(record.terms().columns())
                ? hashedAs(record, table(present, Placing.of(job), SideSettings.NONE), false)
                : hasFurtherColumnsOnly(record, present) ? own(record) : List.of();
    }

    /** As after an acceptance under a column that the job has dropped again. */
    private boolean hasFurtherColumnsOnly(Provable record, Terms present) {
        return record.terms().columns().containsAll(present.columns())
                && Objects.equals(record.terms().range(), present.range())
                && placingOf(record).equals(Placing.of(job));
    }

    /** The one that the job's own scans use. */
    ProofTask.Reading scanned(Terms present, String hashKey) {
        return new ProofTask.Reading(
                table(present, Placing.of(job), SideSettings.NONE),
                false,
                hashKey,
                present.slots(),
                Meanings.TODAY,
                false);
    }

    /** An earlier version did not record it, and then let no edit give a released row another shard. */
    Placing placingOf(Provable record) {
        return Objects.requireNonNullElse(record.terms().placing(), Placing.of(job));
    }

    /** A job with these terms, whose archive lies at {@code path}. It has no sources. */
    static Job jobOf(Terms terms, Placing placing, String path, SideSettings settings) {
        return new Job(
                "proof",
                terms.columns(),
                terms.key(),
                placing.column(),
                placing.mapSha256(),
                Collections.nCopies(placing.shardCount(), new Job.Source(null, null, null)),
                path,
                0,
                terms.optional(),
                terms.range(),
                false,
                null,
                settings,
                placing.scheme(),
                terms.keysRepeat());
    }

    private Job table(Terms terms, Placing placing, SideSettings settings) {
        List<?> identity = List.of(
                terms.columns(), terms.optional(), terms.key(), String.valueOf(terms.range()), placing, settings);
        return tables.computeIfAbsent(identity, _ -> jobOf(terms, placing, "/unused/", settings));
    }

    private static List<ProofTask.Reading> hashedAs(Provable record, Job table, boolean ownSettings) {
        Terms terms = record.terms();
        List<ProofTask.Reading> readings = new ArrayList<>();
        readings.add(new ProofTask.Reading(table, ownSettings, record.hashKey(), terms.slots(), Meanings.TODAY, false));
        if (record.reader() <= LAST_READER_OF_0_6) {
            readings.add(new ProofTask.Reading(
                    table, ownSettings, record.hashKey(), terms.slots(), Meanings.UNTIL_0_6, false));
            // In a job with a release of 0.3.0, 0.4.0 kept the former times, but not the former folder for NULL.
            for (boolean nullFolderIsText : terms.formerMeanings() ? List.of(true, false) : List.<Boolean>of()) {
                readings.add(new ProofTask.Reading(
                        table, ownSettings, record.hashKey(), terms.slots(), Meanings.UNTIL_0_3, nullFolderIsText));
            }
        }
        return readings;
    }
}
