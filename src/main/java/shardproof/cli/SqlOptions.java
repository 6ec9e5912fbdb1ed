package shardproof.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import shardproof.common.BadInputException;
import shardproof.input.database.ScriptOptions;

/** The options with which a release also saves a script. */
final class SqlOptions {
    @Option(
            names = "--sql",
            paramLabel = "delete|drop",
            description =
                    "Save shard-N.sql, a script for PostgreSQL that removes exactly the certified rows. Needs --out.")
    private ScriptOptions.@Nullable Action sql;

    @Option(
            names = "--sql-allow",
            paramLabel = "NAME",
            description =
                    "A publication, replication slot or event trigger that the script may set off, because it"
                            + " cannot reach the archive. The name standby-slots stands for all slots on standbys."
                            + " Also name a foreign key, trigger or rule that you will remove before the script runs. Can be repeated.")
    private List<String> allowed = new ArrayList<>();

    /** Null if no script is wanted. {@code folder} is that of {@code --out}. */
    @Nullable
    ScriptOptions script(@Nullable Path folder) {
        if (sql == null ? !allowed.isEmpty() : folder == null) {
            throw new BadInputException(
                    sql == null
                            ? "--sql-allow goes with --sql"
                            : "--sql needs --out DIR, in which to save the scripts");
        }
        return sql == null ? null : new ScriptOptions(sql, allowed);
    }
}
