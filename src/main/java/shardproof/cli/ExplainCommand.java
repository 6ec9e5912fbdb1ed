package shardproof.cli;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import shardproof.api.ShardStatus;
import shardproof.cli.client.Connection;
import shardproof.cli.output.StatusReport;
import shardproof.cli.output.Table;
import shardproof.cli.output.Text;
import shardproof.common.BadInputException;
import shardproof.job.Job;
import shardproof.reconcile.Offender;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoding;
import shardproof.row.InvalidValueException;
import shardproof.row.Values;

@Command(
        description = {
            "Show, for one offending key, where its rows lie and which columns differ.",
            "It reads those files as they are now, with your own access to the stores."
        })
final class ExplainCommand extends JobCommand {
    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "COLUMN=VALUE",
            description = "Each column of the key, such as revision=7.")
    private Map<String, String> typedKey = new LinkedHashMap<>();

    @Mixin
    private final ShardOptions scope = new ShardOptions();

    @Option(names = "--values", description = "Also print the values, which are customers' data.")
    private boolean values;

    /** The advice is the shard's reason, which says which rows must be kept. */
    private record Listed(
            int shard, Offender offender, @Nullable String advice) {}

    @Override
    public Integer call() throws IOException {
        Job job = load().job();
        Map<String, String> key = canonicalKey(job);
        List<Listed> found = new ArrayList<>();
        try (Connection service = where.read()) {
            for (ShardStatus shard : service.status(job, scope.orAll(job)).shards()) {
                StatusReport.offenders(service.withAllOffenders(job, shard)).stream()
                        .filter(offender ->
                                offender.key().equals(key) || offender.key().equals(typedKey))
                        .forEach(offender -> found.add(new Listed(shard.shard(), offender, shard.reason())));
            }
        }
        if (found.isEmpty()) {
            throw new BadInputException("no MISMATCH shard lists this key; `offenders` prints those that are listed");
        }
        for (Listed listed : found) {
            Offender offender = listed.offender();
            say("Shard " + listed.shard() + ": " + offender.kind().label() + ". " + meaning(offender.kind()));
            if (offender.archiveCopy() != null) {
                say("At the verdict: " + StatusReport.detail(offender) + ".");
            }
            if (listed.advice() != null) {
                say("Before any repair in this shard: " + listed.advice() + ".");
            }
            explain(job, listed.shard(), offender, RowCopy.find(job, offender));
        }
        return ExitCode.OK;
    }

    private Map<String, String> canonicalKey(Job job) {
        if (!typedKey.keySet().equals(Set.copyOf(job.key()))) {
            throw new BadInputException("give the whole key: " + String.join("=... ", job.key()) + "=...");
        }
        Map<String, String> key = new HashMap<>();
        typedKey.forEach((column, text) -> {
            try {
                key.put(column, Values.respell(job.typeOf(column), text));
            } catch (InvalidValueException e) {
                throw new BadInputException(column + "=" + text + ": " + e.getMessage());
            }
        });
        return key;
    }

    private static String meaning(Offender.Kind kind) {
        return switch (kind) {
            case MISPLACED -> "A row lies in another folder than its own columns say.";
            case DUPLICATE -> "The key occurs more than once on one side.";
            case MISSING ->
                "The key is in the source and not in the archive. Before you copy it back, make sure that it was not erased on purpose, and that the archive has no copy outside the job's range. Keep such a copy, which another job may have released.";
            case EXTRA ->
                "The key is only in the archive. It may be the only copy of a row, so keep it until you know.";
            case ALTERED -> "The key is on both sides, with different content.";
        };
    }

    private void explain(Job job, int shard, Offender offender, RowCopy.Found found) {
        List<RowCopy> copies = found.shown();
        if (copies.isEmpty()) {
            say("Its files no longer hold the key. Run verify.");
            return;
        }
        var places = new Table("><><", "COPY", "SIDE", "ROW", "FILE");
        for (int index = 0; index < copies.size(); index++) {
            RowCopy copy = copies.get(index);
            places.add(
                    String.valueOf(index + 1),
                    copy.side(),
                    copy.row() == 0 ? "" : String.valueOf(copy.row()),
                    copy.file());
        }
        places.print(out());
        if (found.omitted() > 0) {
            say("These files hold " + Text.count(found.omitted()) + " more copies, which were compared too.");
        }
        found.outside()
                .asMap()
                .forEach(
                        (file, rows) -> say(
                                "Keep row " + Joiner.on(", ").join(rows) + " of " + file
                                        + ": it has this key outside the job's range, is not compared, and may be another job's released row."));
        List<Integer> all = IntStream.range(0, job.columns().size()).boxed().toList();
        List<Integer> differing =
                all.stream().filter(column -> RowCopy.differ(copies, column)).toList();
        if (!differing.isEmpty()) {
            say("Columns that differ: "
                    + String.join(
                            ", ",
                            differing.stream()
                                    .map(job.columns()::get)
                                    .map(Column::name)
                                    .toList())
                    + (values ? "" : " (--values shows them)"));
        } else if (copies.size() > 1 && offender.namesEveryFile()) {
            say(
                    leavesColumnsOut(job, shard)
                            ? "The copies are equal in the job's columns. They may differ in those that it leaves uncompared."
                            : "The copies are equal in every column.");
        }
        if (!offender.namesEveryFile()) {
            if (differing.isEmpty()) {
                say("The copies in these files are equal.");
            }
            say(
                    "Other files may hold further copies, which were NOT compared. Keep those, and run verify after a repair.");
        }
        if (values) {
            printValues(job, copies, differing.isEmpty() ? all : differing);
        }
    }

    private static boolean leavesColumnsOut(Job job, int shard) {
        return !job.archiveSettings().uncompared().isEmpty()
                || !job.settingsOf(shard).uncompared().isEmpty();
    }

    private void printValues(Job job, List<RowCopy> copies, List<Integer> columns) {
        var table = new Table("<><<", "COLUMN", "COPY", "SIDE", "VALUE");
        for (int position : columns) {
            Column column = job.columns().get(position);
            for (int index = 0; index < copies.size(); index++) {
                RowCopy copy = copies.get(index);
                byte[] value = copy.values().get(position);
                table.add(column.name(), String.valueOf(index + 1), copy.side(), show(column.type(), value));
            }
        }
        table.print(out());
    }

    /** Quotes tell NULL from the text NULL, and show an empty value or a trailing space. */
    private static String show(ColumnType type, byte[] value) {
        return Encoding.isNull(value, 0) ? "NULL" : '"' + Values.text(type, value) + '"';
    }
}
