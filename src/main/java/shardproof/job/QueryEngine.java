package shardproof.job;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;

/** A query engine whose reading of archives is known. Job files and certificates hold these names. */
public enum QueryEngine {
    SPARK("spark"),
    DELTA_RS("delta-rs"),
    PYICEBERG("pyiceberg"),
    PYARROW("pyarrow"),
    PANDAS("pandas"),
    POLARS("polars"),
    DUCKDB("duckdb");

    /** Those that read plain folders. */
    public static final List<QueryEngine> OF_FOLDERS = List.of(SPARK, PYARROW, PANDAS, POLARS, DUCKDB);

    private final String text;

    QueryEngine(String text) {
        this.text = text;
    }

    static QueryEngine parse(String text) {
        return Stream.of(values())
                .filter(each -> each.text.equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(
                        () -> new BadInputException("unknown engine '" + text + "': give one of " + List.of(values())));
    }

    /** Throws a {@code BadInputException} unless an archive can do without these engines. */
    static void checkNotReadBy(List<QueryEngine> ruledOut, @Nullable TableSettings table) {
        if (table == null) {
            JobRules.require(OF_FOLDERS.containsAll(ruledOut), "without a format, notReadBy takes only %s", OF_FOLDERS);
        } else {
            List<QueryEngine> all = table.format().engines();
            JobRules.require(
                    all.containsAll(ruledOut) && !ruledOut.containsAll(all),
                    "notReadBy takes one of %s, since the other must be able to read the table",
                    all);
        }
    }

    @JsonValue
    @Override
    public String toString() {
        return text;
    }
}
