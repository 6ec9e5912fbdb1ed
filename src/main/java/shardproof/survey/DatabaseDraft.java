package shardproof.survey;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.input.InputException;
import shardproof.input.database.Database;
import shardproof.input.database.DatabaseTable;
import shardproof.input.database.NaturalTypes;
import shardproof.input.database.ReadLimits;
import shardproof.job.CsvDialect;
import shardproof.job.DatabaseSection;
import shardproof.job.DatabaseUrl;
import shardproof.job.Layout;
import shardproof.job.Locations;
import shardproof.job.TableSettings;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.store.PathRange;
import shardproof.store.Store;

/** Drafts a job whose source is a table, from that table's definition. */
public final class DatabaseDraft {
    private static final int LISTED_FILES = 100;

    private DatabaseDraft() {}

    /**
     * Returns the job file's text.
     *
     * @param url as in a job file, like {@code table}, so either may have {@code {shard}}
     * @param archive the lines of the job file's {@code archive}
     */
    public static String yaml(String name, String url, String table, int shardCount, String archive)
            throws InputException {
        DatabaseUrl first = DatabaseUrl.parse(DatabaseSection.forShard(url, 0));
        DatabaseTable definition;
        try (var database = new Database(first, System.getenv(), ReadLimits.DEFAULT)) {
            definition = database.inspectForDraft(DatabaseSection.forShard(table, 0));
        }
        List<Column> columns = NaturalTypes.of(definition);
        String placing = definition.primaryKey().getFirst();
        boolean modulo = Set.of(ColumnType.INT, ColumnType.UUID)
                .contains(columns.get(Column.names(columns).indexOf(placing)).type());

        var text = new StringBuilder(
                "# Made from the table's definition. Review every line, then run 'shardproof plan'.\n");
        JobDraft.line(text, "name: " + JobDraft.name(name), "");
        JobDraft.line(text, "columns:", "");
        Streams.forEachPair(
                columns.stream(),
                definition.columns().stream(),
                (column, stored) -> JobDraft.line(
                        text,
                        "  " + JobDraft.name(column.name()) + ": " + JobDraft.name(column.typeText()),
                        stored.declared()));
        JobDraft.line(
                text,
                "key: " + JobDraft.list(definition.primaryKey()),
                definition.keysRepeat() ? "an index's columns, which may hold no NULL" : "the primary key");
        if (definition.keysRepeat()) {
            JobDraft.line(text, "unique: false", "the table has no primary key");
        }
        JobDraft.line(
                text,
                "# range: {column: NAME, before: VALUE}",
                "if only some rows are archived, or others are still written");
        if (shardCount > 1) {
            JobDraft.line(text, "shards:", "");
            JobDraft.line(text, "  count: " + shardCount, "");
            JobDraft.line(text, "  column: " + JobDraft.name(placing), "must be part of the key");
            JobDraft.line(text, "  rule: " + (modulo ? "modulo" : "crc32"), "a guess, which plan tests");
            JobDraft.line(
                    text,
                    "  # rule: origin",
                    "if no column tells the shards apart: add one, such as db: int, to columns and key, and name it here");
        }
        JobDraft.line(text, "source:", "");
        JobDraft.setting(text, "database", url);
        JobDraft.setting(text, "table", table);
        JobDraft.line(text, "  # rowsPerSecond: 200000", "limits the load on each server");
        return text.append(archive).toString();
    }

    /** The lines for an archive in this top folder, in a job file that lies in {@code home}. */
    public static String archive(
            String folder, @Nullable TableSettings known, @Nullable String profile, String home, Store store)
            throws IOException {
        Map<String, String> profiles = profile == null ? Map.of() : Map.of(folder, profile);
        var text = new StringBuilder();
        Store own = store.withProfiles(profiles);
        TableSettings table = known != null ? known : Drafter.tableAt(folder, own, profiles);
        JobDraft.archive(text, Locations.literal(folder), table, profile, home);
        CsvDialect csv = table != null ? null : CsvGuess.of(own, firstFiles(folder, own));
        CsvGuess.write(text, csv, false);
        if (csv != null) {
            JobDraft.line(text, "  # units: {NAME: float32}", "for each column of the type real");
        }
        return text.toString();
    }

    private static List<SampledListing.Entry> firstFiles(String folder, Store store) throws IOException {
        List<SampledListing.Entry> files = new ArrayList<>();
        store.listing().visitWithStorage(folder, PathRange.ALL, (file, storage) -> {
            if (!Layout.holdsNoRows(file)) {
                files.add(new SampledListing.Entry(file, storage, 1));
            }
            return files.size() < LISTED_FILES;
        });
        return files;
    }
}
