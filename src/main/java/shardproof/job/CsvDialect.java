package shardproof.job;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static java.util.Objects.requireNonNullElse;
import static shardproof.job.JobRules.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Set;

/**
 * Says that a side's files are CSV, as PostgreSQL's {@code COPY} writes it.
 *
 * @param nullText the unquoted field that is NULL
 * @param fields the names that a header would give. They are spelt out even where the job file leaves them to the order
 *     of its columns, so that a new order is a new setting, and has the files read again.
 */
public record CsvDialect(
        String delimiter,
        boolean header,
        String nullText,
        @JsonInclude(NON_EMPTY) List<String> fields) {
    public static final CsvDialect DEFAULT = new CsvDialect(",", true, "", List.of());

    /** As many as a Parquet file may have columns. */
    public static final int MAX_FIELDS = 4096;

    private static final int MAX_NULL_CHARACTERS = 256;

    public CsvDialect {
        fields = List.copyOf(requireNonNullElse(fields, List.of()));
        require(
                delimiter != null && delimiter.matches("[\\x01-\\x7f&&[^\"\r\n]]"),
                "the delimiter is one ASCII character, and no quote or line break; write a tab as \"\\t\", in double quotes");
        require(
                nullText != null
                        && nullText.length() <= MAX_NULL_CHARACTERS
                        && CharMatcher.anyOf(delimiter + "\"\r\n").matchesNoneOf(nullText),
                "nullText has up to %d characters, and no delimiter, quote or line break",
                MAX_NULL_CHARACTERS);
        require(header == fields.isEmpty(), "files have either a header, or 'header: false' and some fields");
        require(
                fields.size() <= MAX_FIELDS && Set.copyOf(fields).size() == fields.size(),
                "fields takes up to %d names, each once",
                MAX_FIELDS);
        fields.forEach(JobRules::checkColumnName);
    }

    /** Nothing in a CSV file shows that it was cut off between two records, so only the database can tell. */
    public static void requireCounts(List<Job.Source> sources) {
        for (int shard = 0; shard < sources.size(); shard++) {
            Job.Source source = sources.get(shard);
            require(
                    source.settings().csv() == null || source.rows() != null || source.database() != null,
                    "shard %d's source is CSV, which can be cut off between two records without a trace, so it needs"
                            + " 'rows' (the database's own counts) or 'database'",
                    shard);
        }
    }

    /** Whether a side's files say nothing of their columns, so that it could read any table's files as its own. */
    public static boolean lacksHeader(SideSettings side) {
        return !fieldsOf(side).isEmpty();
    }

    /** Empty for files that name their own columns. */
    static List<String> fieldsOf(SideSettings side) {
        return side.csv() == null ? List.of() : side.csv().fields;
    }
}
