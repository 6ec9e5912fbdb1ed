package shardproof.survey;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.job.Assumption;
import shardproof.job.CsvDialect;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.ShardScheme;
import shardproof.job.ShardSet;
import shardproof.job.TableSettings;

/** A guessed job, to be written out and reviewed. */
public final class JobDraft {
    static final String MAP_FILE = "shards.csv";

    /** Text that YAML reads back unchanged without quotes, as a key, an item of a list or a value. */
    private static final Pattern PLAIN_NAME = Pattern.compile("(?!(?i:null)$)[A-Za-z_][A-Za-z0-9_.-]*");

    private static final Pattern PLAIN_PATH = Pattern.compile("[A-Za-z0-9_/][A-Za-z0-9_./={}:%+-]*/");
    private static final Pattern NEEDS_ESCAPE = Pattern.compile("[\"\\\\\\p{C}\\p{Zl}\\p{Zp}]");
    private static final int REMARK_COLUMN = 32;

    private final List<TypeGuess> columns;
    private final KeyGuess key;
    private final Sharding sharding;
    private final String archivePattern;
    private final Formats formats;
    private final Proposals proposals;
    private final List<String> warnings;

    /** Settings that weaken or steer the comparison, and so are written as comments for the operator to accept. */
    record Proposals(
            ColumnDifferences columns,
            SideProposals source,
            SideProposals archive,
            List<String> sourceSkip,
            List<String> archiveSkip,
            StoreAdvice stores) {}

    /** Each is null for plain folders of Parquet files. */
    record Formats(
            @Nullable CsvDialect source,
            @Nullable CsvDialect archive,
            @Nullable TableSettings table) {}

    JobDraft(
            List<TypeGuess> columns,
            KeyGuess key,
            Sharding sharding,
            String archivePattern,
            Formats formats,
            Proposals proposals,
            List<String> warnings) {
        this.columns = columns;
        this.key = key;
        this.sharding = sharding;
        this.archivePattern = archivePattern;
        this.formats = formats;
        this.proposals = proposals;
        this.warnings = List.copyOf(warnings);
    }

    Sharding sharding() {
        return sharding;
    }

    String sourcePattern() {
        return sharding.pattern();
    }

    /** What the operator should see to before running the job. */
    public List<String> warnings() {
        return warnings;
    }

    /**
     * The job file's text.
     *
     * @param home the folder that it is for; paths below that are written as relative ones
     * @param sourceProfile the AWS profile through which the source was read, if any; likewise the archive's
     */
    public String yaml(String name, String home, @Nullable String sourceProfile, @Nullable String archiveProfile) {
        RuleGuess rule = sharding.rule();
        List<Integer> exported = sharding.exported();
        String sourcePattern = sharding.pattern();
        ColumnDifferences differences = proposals.columns();
        StringBuilder text =
                new StringBuilder("# Guessed from a sample. Review every line, then run 'shardproof plan'.\n");
        line(text, "name: " + name(name), "");
        line(text, "columns:", "every column of the table");
        for (TypeGuess column : columns) {
            String key = name(column.name()) + ": ";
            line(text, "  " + key + name(column.drafted().typeText()), column.remark());
            if (column.asText() != null) {
                line(
                        text,
                        "  # " + key + name(column.column().typeText()),
                        "proposed in place of the line above, if the database's column has this type");
            }
        }
        line(
                text,
                "# A guess: it has %d values in %d sampled rows. It should be the table's primary key."
                        .formatted(key.distinct(), key.rows()),
                "");
        line(text, "key: " + list(key.columns()), "");
        line(
                text,
                "# unique: false",
                (key.repeatsOften() ? "proposed, since many sampled keys repeat: " : "")
                        + "if the table has no unique key; needs source.rows or source.database");
        propose(text, "", "optional", differences.optional(), "a file that lacks these holds NULL there");
        propose(
                text,
                "",
                "defaults",
                differences.defaults(),
                JobDraft::name,
                "a file that lacks these holds this value there");
        if (!rule.scheme().equals(ShardScheme.SINGLE)) {
            shards(text, rule, exported);
        }
        line(text, "source:", "");
        if (exported.size() == rule.count()) {
            line(text, "  path: " + path(sourcePattern, home), "");
        } else {
            line(text, "  shards:", "a shard without a path is not exported yet");
            line(text, "    " + ShardSet.format(exported) + ":", "");
            line(text, "      path: " + path(sourcePattern, home), "");
        }
        CsvGuess.write(text, formats.source(), true);
        setting(text, "profile", sourceProfile);
        propose(text, proposals.source());
        propose(text, "  ", "skip", proposals.sourceSkip(), "hidden names; none may hold rows");
        line(text, "  # snapshot: NAME", "copied into certificates");
        line(text, "  # rows: counts.csv", "the database's own counts, with the header shard,rows");
        propose(
                text,
                "  ",
                "assume",
                words(proposals.stores().source()),
                "without rows, once you know that this store hides no file");
        archive(text, archivePattern, formats.table(), archiveProfile, home);
        CsvGuess.write(text, formats.archive(), true);
        propose(text, proposals.archive());
        propose(text, "  ", "uncompared", differences.uncompared(), "columns that the source lacks");
        propose(text, "  ", "skip", proposals.archiveSkip(), "names that query engines pass over");
        propose(
                text,
                "  ",
                "assume",
                words(proposals.stores().archive()),
                "once you have checked this with the store's own tools");
        line(text, "offenderCap: " + Job.DEFAULT_OFFENDER_CAP, "offending keys listed for each shard");
        return text.toString();
    }

    private static void shards(StringBuilder text, RuleGuess rule, List<Integer> exported) {
        line(text, "shards:", "");
        line(text, "  count: " + rule.count(), exported.size() + " found");
        line(text, "  column: " + name(rule.column()), "must be part of the key");
        line(text, "  rule: " + rule.ruleName(), rule.evidence());
        if (!rule.scheme().names().isEmpty()) {
            String names =
                    rule.scheme().names().stream().map(JobDraft::quote).collect(Collectors.joining(", ", "[", "]"));
            line(text, "  names: " + names, "what {shard} matches, from shard 0 on");
        }
        if (!rule.fits()) {
            line(text, "  map: " + MAP_FILE, "'shardproof map' writes it from the source");
            line(
                    text,
                    "  # bounds: [1000, 5000]",
                    "with 'rule: range' and no map, if each shard holds a range of values");
        }
    }

    static void archive(
            StringBuilder text,
            String archivePattern,
            @Nullable TableSettings table,
            @Nullable String archiveProfile,
            String home) {
        line(text, "archive:", "");
        line(text, "  path: " + path(archivePattern, home), "");
        if (table != null) {
            line(text, "  format: " + table.format(), "");
            setting(text, "catalog", table.catalog());
            setting(text, "signAs", table.signAs());
        }
        setting(text, "profile", archiveProfile);
    }

    static void setting(StringBuilder text, String key, @Nullable String value) {
        if (value != null) {
            line(text, "  " + key + ": " + name(value), "");
        }
    }

    private static void propose(StringBuilder text, String indent, String key, List<String> names, String remark) {
        if (!names.isEmpty()) {
            line(text, indent + "# " + key + ": " + list(names), "proposed: " + remark);
        }
    }

    private static void propose(StringBuilder text, SideProposals side) {
        Function<List<String>, String> names = all -> all.size() == 1 ? name(all.getFirst()) : list(all);
        propose(text, "  ", "names", side.names(), names, "the names that these columns have in this side's files");
        propose(text, "  ", "units", side.units(), unit -> unit, "what this side's stored values count");
        propose(text, "  ", "nulls", side.nulls(), JobDraft::name, "texts that are read as NULL");
    }

    private static <V> void propose(
            StringBuilder text,
            String indent,
            String key,
            Map<String, V> values,
            Function<V, String> spelling,
            String remark) {
        if (!values.isEmpty()) {
            String mapping = values.entrySet().stream()
                    .map(entry -> name(entry.getKey()) + ": " + spelling.apply(entry.getValue()))
                    .collect(Collectors.joining(", ", "{", "}"));
            line(text, indent + "# " + key + ": " + mapping, "proposed: " + remark);
        }
    }

    private static List<String> words(List<Assumption> assumptions) {
        return assumptions.stream().map(Assumption::toString).toList();
    }

    static String list(List<String> names) {
        return names.stream().map(JobDraft::name).collect(Collectors.joining(", ", "[", "]"));
    }

    /** A remark may name a nested type's fields, which must not end the comment. */
    static void line(StringBuilder text, String setting, String remark) {
        text.append(setting);
        if (!remark.isEmpty()) {
            text.repeat(' ', Math.max(1, REMARK_COLUMN - setting.length()))
                    .append("# " + NEEDS_ESCAPE.matcher(remark).replaceAll("?"));
        }
        text.append('\n');
    }

    static String name(String name) {
        return PLAIN_NAME.matcher(name).matches() ? name : quote(name);
    }

    private static String path(String pattern, String home) {
        String base = Locations.literal(home);
        boolean below = pattern.startsWith(base) && !pattern.equals(base) && !pattern.startsWith(base + "~");
        String path = below ? pattern.substring(base.length()) : pattern;
        return PLAIN_PATH.matcher(path).matches() ? path : quote(path);
    }

    private static String quote(String text) {
        return '"'
                + NEEDS_ESCAPE
                        .matcher(text)
                        .replaceAll(found -> "\\\\U%08x".formatted(found.group().codePointAt(0)))
                + '"';
    }
}
