package shardproof.format;

import static shardproof.job.QueryEngine.DELTA_RS;
import static shardproof.job.QueryEngine.PYICEBERG;
import static shardproof.job.QueryEngine.SPARK;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.job.QueryEngine;

/** A reason for which some engines do not get a table's rows. journal/what-engines-read.md has the trials behind each. */
public enum Misreading {
    STORED_FORM("it is stored as %s", Cure.LOAD, SPARK, DELTA_RS, PYICEBERG),
    OTHER_CASE("the file spells it %s", Cure.LOAD, DELTA_RS),
    FAR_INT96(
            "it holds an INT96 timestamp outside the years 1678 to 2261",
            "Have Spark rewrite the file with spark.sql.parquet.outputTimestampType=TIMESTAMP_MICROS",
            DELTA_RS,
            PYICEBERG),
    LEGACY_CALENDAR(
            "it holds an old day in the legacy calendar",
            "Have Spark rewrite the file without its LEGACY rebase modes",
            DELTA_RS),
    SKIPPED_DAY(
            "it holds one of the ten days that October 1582 skipped", "Keep such values in a column of text", SPARK),
    SIGNED_UUID(
            "its bounds leave out a row if UUIDs are ordered as signed numbers",
            "Set the table's properties write.metadata.metrics.column.NAME=counts and"
                    + " write.parquet.stats-enabled.column.NAME=false, and have Spark rewrite the file",
            SPARK),
    BOUNDED_NAN("it holds NaN, which lies above its greatest value", Cure.NO_BOUNDS, SPARK, DELTA_RS),
    BOUND_IS_NO_NUMBER("the log gives null or NaN as its bound", Cure.NO_BOUNDS, DELTA_RS),
    NULL_IN_REQUIRED(
            "the table declares %s NOT NULL, and it holds a NULL",
            "Run ALTER COLUMN with DROP NOT NULL", SPARK, DELTA_RS, PYICEBERG),
    UNPADDED_CHAR(
            "the table declares %s a CHAR, and it holds a shorter text, which is padded when it is read",
            "Load the rows into a STRING column", SPARK),
    EXISTS_DEFAULT(
            "the file lacks %s, for which the table's schema has an EXISTS_DEFAULT in place of NULL", Cure.LOAD, SPARK),
    UNKNOWN_METADATA(
            "the table's schema gives it %s, whose effect is not known",
            "Load the rows into a column without that", SPARK, DELTA_RS),
    EMPTY_PARTITION(
            "its partition value is empty, which means NULL to some engines and empty text to others",
            "Load NULL as NULL, and do not partition by a column that has empty texts",
            SPARK),
    ZONELESS_PARTITION(
            "its partition value has no time zone, and is read in that of the session",
            "Have Spark load the rows",
            SPARK),
    NEGATIVE_PARTITION("its partition value is a negative decimal", Cure.REPARTITION, DELTA_RS),
    DOUBLE_PARTITION("its partition value is a double that no float equals", Cure.REPARTITION, PYICEBERG),
    FIXED_PARTITION("its partition value is of the type fixed", Cure.REPARTITION, SPARK);

    private static final class Cure {
        static final String LOAD =
                "Have an engine read the file as plain Parquet and insert its rows, then take the file out of the table";
        static final String NO_BOUNDS =
                "Leave the column out of the table's property delta.dataSkippingStatsColumns, and have Spark rewrite the file";
        static final String REPARTITION = "Partition the table by another column";
    }

    private final String cause;
    private final String cure;
    private final ImmutableSet<QueryEngine> engines;

    Misreading(String cause, String cure, QueryEngine... engines) {
        this.cause = cause;
        this.cure = cure;
        this.engines = ImmutableSet.copyOf(engines);
    }

    public boolean misleads(List<QueryEngine> readers) {
        return !Collections.disjoint(engines, readers);
    }

    /**
     * The read-back fault of a column, or null if it misleads none of these engines.
     *
     * @param detail completes a cause that has a gap
     */
    public @Nullable FileFault fault(List<QueryEngine> readers, String column, String detail) {
        List<QueryEngine> misled = readers.stream().filter(engines::contains).toList();
        if (misled.isEmpty()) {
            return null;
        }
        String names = Joiner.on(" and ").join(misled);
        String statement = misled.size() > 1
                ? ""
                : ". If only the table's other engine ever reads or rewrites it, you may instead write `notReadBy: "
                        + misled + "` under archive";
        return new FileFault(
                        Code.READ_BACK,
                        cause.replace("%s", detail) + ", so " + names + " may miss rows, change them or fail. " + cure
                                + ", and keep the original file until verify or audit passes" + statement)
                .inColumn(column);
    }
}
