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
import shardproof.evidence.ServiceEvidence;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.ShardRule;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoding;
import shardproof.row.InvalidValueException;
import shardproof.row.Values;

@Command(
        description = {
            "Show, for one offending key, where its rows lie and which columns differ.",
            "It reads those files with your own access to the stores, and asks for verify if one has changed since the verdict.",
            "For a key that a capped list leaves out, it searches the files of the key's shard, if those are at most 2,000 and 4 GiB."
        })
final class ExplainCommand extends JobCommand {
    private static final String ONLY_IN_SOURCE =
            " Before you copy it back, make sure that it was not erased on purpose, and that the archive has no copy outside the job's range. Keep such a copy, which another job may have released.";
    private static final String ONLY_IN_ARCHIVE = " It may be the only copy of a row, so keep it until you know.";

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

    @Override
    public Integer call() throws IOException {
        JobFile file = load();
        Job job = file.job();
        if (job.keysRepeat()) {
            throw new BadInputException("explain pairs a key's rows, which `unique: false` does not allow."
                    + " `offenders` names each key's files, and counts its rows");
        }
        Map<String, String> key = canonicalKey(job);
        List<KeySearch> searches = new ArrayList<>();
        try (Connection service = where.read()) {
            var evidence = new ServiceEvidence(service);
            List<ShardStatus> capped = new ArrayList<>();
            for (ShardStatus shard : service.status(job, scope.orAll(job)).shards()) {
                ShardStatus whole = service.withAllOffenders(job, shard);
                for (Offender offender : StatusReport.offenders(whole)) {
                    if (offender.key().equals(key) || offender.key().equals(typedKey)) {
                        searches.add(KeySearch.ofListed(shard, offender, evidence));
                    }
                }
                if (whole.verdict() == Verdict.MISMATCH && Boolean.TRUE.equals(whole.truncated())) {
                    capped.add(shard);
                }
            }
            if (searches.isEmpty() && !capped.isEmpty()) {
                Integer home = scope.given() ? null : shardOf(file, key);
                var budget = new KeySearch.Budget();
                for (ShardStatus shard : capped) {
                    if (home == null || home == shard.shard()) {
                        searches.add(KeySearch.ofUnlisted(job, shard, key, evidence, budget));
                    }
                }
            }
        }
        boolean explained = false;
        for (KeySearch search : searches) {
            explained |= explain(job, search);
        }
        if (!explained) {
            throw new BadInputException("no MISMATCH shard lists this key; `offenders` prints those that are listed");
        }
        return ExitCode.OK;
    }

    /** Null unless the key says to which shard it belongs. */
    private static @Nullable Integer shardOf(JobFile file, Map<String, String> key) {
        Job job = file.job();
        String shown = key.get(job.shardColumn());
        if (shown == null) {
            return null;
        }
        byte[] value = Values.fromDisplay(job.typeOf(job.shardColumn()), shown);
        int shard = ShardRule.of(job, file.map()).shardOf(value, 0, value.length);
        return shard == ShardRule.UNPLACED ? null : shard;
    }

    /** Returns false if the key is not listed, and the shard's files do not hold it either. */
    private boolean explain(Job job, KeySearch search) throws IOException {
        Offender offender = search.offender();
        String shard = "Shard " + search.shard().shard() + ": ";
        if (offender == null) {
            remark(shard + "the list of keys is capped, so its files are searched: "
                    + Text.count(search.paths().size()) + ".");
        }
        RowCopy.Found found = RowCopy.find(job, search.key(), search.paths(), search.compared());
        if (offender == null && found.shown().isEmpty()) {
            return false;
        }
        say(shard
                + (offender == null
                        ? "the verdict does not list this key. Its files hold these copies." + cautionFor(found)
                        : offender.kind().label() + ". " + meaning(offender.kind())));
        if (offender != null && offender.archiveCopy() != null) {
            say("At the verdict: " + StatusReport.detail(offender) + ".");
        }
        if (search.shard().reason() != null) {
            say("Before any repair in this shard: " + search.shard().reason() + ".");
        }
        compare(job, search, found);
        say("Files that came after the verdict were not read. If you have repaired anything since, run verify first.");
        return true;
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

    /** An unlisted key has no kind, but one that lies on one side needs the same care as a missing or an extra key. */
    private static String cautionFor(RowCopy.Found found) {
        if (found.shown().stream().allMatch(copy -> copy.side().equals("archive"))) {
            return " None is in the source." + ONLY_IN_ARCHIVE;
        }
        return found.shown().stream().allMatch(copy -> copy.side().equals("source"))
                ? " None is in the archive." + ONLY_IN_SOURCE
                : "";
    }

    private static String meaning(Offender.Kind kind) {
        return switch (kind) {
            case MISPLACED -> "At the verdict, a row lay in another folder than its own columns say.";
            case DUPLICATE -> "At the verdict, the key occurred more than once on one side.";
            case MISSING -> "At the verdict, the key was in the source and not in the archive." + ONLY_IN_SOURCE;
            case EXTRA -> "At the verdict, the key was only in the archive." + ONLY_IN_ARCHIVE;
            case ALTERED -> "At the verdict, the key was on both sides, with different content.";
        };
    }

    private void compare(Job job, KeySearch search, RowCopy.Found found) {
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
        } else if (copies.size() > 1 && search.coversEveryFile()) {
            say(
                    leavesColumnsOut(job, search.shard().shard())
                            ? "The copies are equal in the job's columns. They may differ in those that it leaves uncompared."
                            : "The copies are equal in every column.");
        }
        if (!search.coversEveryFile()) {
            if (differing.isEmpty() && copies.size() > 1) {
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
