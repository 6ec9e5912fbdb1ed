package shardproof.rules.custody;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import shardproof.job.Job;
import shardproof.job.SourceDatabase;

/**
 * Whether two sources may be of the same database table. RDS's status files name one as {@code database.schema.table}. A job
 * may leave the schema to the search path, and read a restored database under another name, so its table is {@code *.table}.
 */
public final class TableIdentity {
    private static final String ANYWHERE = "*";
    private static final Pattern LAST_PART =
            Pattern.compile("(?:^|\\.)\\s*(?:\"([^\"]+)\"|`([^`]+)`|([^\"`.&'\\s]+))\\s*$");

    private TableIdentity() {}

    /** The table that a job names. A name with escapes gives none. */
    public static Set<String> namedBy(Job.Source source) {
        SourceDatabase database = source.database();
        Matcher name = LAST_PART.matcher(database == null ? "" : database.table());
        return name.find()
                ? Set.of(ANYWHERE + "." + name.group(name.group(1) != null ? 1 : name.group(2) != null ? 2 : 3))
                : Set.of();
    }

    /** Whether none of these tables is one that the obligation has recorded, or that its job named. */
    static boolean differ(Set<String> tables, Obligation owed) {
        return Stream.concat(
                        Stream.ofNullable(owed.tables()),
                        Stream.ofNullable(owed.basis())
                                .map(basis -> namedBy(basis.source().export())))
                .flatMap(Set::stream)
                .noneMatch(own -> tables.stream().anyMatch(table -> admits(table, own) || admits(own, table)));
    }

    /** Servers differ in whether they fold a name's case. */
    private static boolean admits(String pattern, String name) {
        return pattern.startsWith(ANYWHERE)
                ? ("." + name)
                        .toLowerCase(Locale.ROOT)
                        .endsWith(pattern.substring(1).toLowerCase(Locale.ROOT))
                : pattern.equals(name);
    }
}
