package shardproof.job;

import static java.util.stream.Collectors.joining;
import static shardproof.row.ColumnType.BOOL;
import static shardproof.row.ColumnType.DATE;
import static shardproof.row.ColumnType.FLOAT;
import static shardproof.row.ColumnType.INT;
import static shardproof.row.ColumnType.INTERVAL;
import static shardproof.row.ColumnType.TIME;
import static shardproof.row.ColumnType.TIMESTAMP;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.ImmutableSet;
import java.util.List;
import java.util.stream.Stream;
import shardproof.common.BadInputException;
import shardproof.row.ColumnType;

/** What a side's stored value counts, where its file does not say. Job files and certificates hold these names. */
public enum Unit {
    /** A plain integer counts days since 1970. */
    DAYS("days", 0, DATE),
    // A plain integer counts these since 1970, since midnight, or as a length of time.
    SECONDS("seconds", 1, TIMESTAMP, TIME, INTERVAL),
    MILLIS("millis", 1_000, TIMESTAMP, TIME, INTERVAL),
    MICROS("micros", 1_000_000, TIMESTAMP, TIME, INTERVAL),
    NANOS("nanos", 1_000_000_000, TIMESTAMP, TIME, INTERVAL),
    /** A timestamp stands for the time since 1970 began in UTC, as Spark stores MySQL's TIME. */
    SINCE_1970("since-1970", 0, TIME, INTERVAL),
    /** A date on 1 January stands for its year, as Spark stores MySQL's YEAR. */
    YEAR("year", 0, INT),
    /** Unannotated bytes are an unsigned number, as RDS and Spark store MySQL's BIT. */
    BIG_ENDIAN("big-endian", 0, INT, BOOL),
    /** The same in Debezium's order. */
    LITTLE_ENDIAN("little-endian", 0, INT, BOOL),
    /** A number in CSV is the shortest text of a 32-bit float, as PostgreSQL prints a {@code real}. It holds within lists too. */
    FLOAT32("float32", 0, FLOAT);

    private final String text;
    private final int perSecond;
    private final ImmutableSet<ColumnType> types;

    Unit(String text, int perSecond, ColumnType... types) {
        this.text = text;
        this.perSecond = perSecond;
        this.types = ImmutableSet.copyOf(types);
    }

    /** The units that a column of this type may have. */
    public static List<Unit> of(ColumnType type) {
        return Stream.of(values()).filter(unit -> unit.types.contains(type)).toList();
    }

    static Unit parse(String text) {
        return Stream.of(values())
                .filter(unit -> unit.text.equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> new BadInputException("unknown unit '%s'; the units are %s"
                        .formatted(text, Stream.of(values()).map(Unit::toString).collect(joining(", ")))));
    }

    /** How many of this unit a second has, or 0 if it is no fraction of one. */
    public int perSecond() {
        return perSecond;
    }

    @JsonValue
    @Override
    public String toString() {
        return text;
    }
}
