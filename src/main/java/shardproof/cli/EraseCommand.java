package shardproof.cli;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.cli.client.Connection;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.MatchFile;
import shardproof.job.Selection;
import shardproof.job.ShardSet;
import shardproof.row.Column;
import shardproof.rules.custody.ActAdvice;

@Command(
        description = {
            "Announce that some rows of the archive will be deleted or redacted.",
            "The archive then no longer owes them, and audits pass before, while and after you remove them. It changes no file."
        })
@SuppressWarnings("NullAway.Init")
final class EraseCommand extends ActCommand {
    @Parameters(paramLabel = "JOB", description = "The job file.")
    private Path jobFile;

    @Option(
            names = "--match",
            paramLabel = "FILE",
            description =
                    "A CSV file whose header names columns of the job. It selects the rows that equal one of its lines.")
    private @Nullable Path match;

    @Option(names = "--before", paramLabel = "COLUMN=VALUE", description = "Select only rows with a lesser value.")
    private @Nullable String before;

    @Option(
            names = "--set",
            paramLabel = "COLUMN[=VALUE]",
            description = "The selected rows stay, and this column becomes NULL or the value.")
    private List<String> set = new ArrayList<>();

    @Option(
            names = "--gone",
            description =
                    "Accept what has happened already: take the tenants in --match, or the --shards, as they are now.")
    private boolean gone;

    @Option(names = "--shards", paramLabel = "SET", description = "With --gone, these whole shards, such as 0-9,12.")
    private @Nullable String shards;

    @Option(
            names = "--jobs",
            paramLabel = "NAME",
            split = ",",
            description =
                    "The jobs whose rows will be erased. It is needed if other jobs may have parts of the table in other folders.")
    private List<String> jobs = new ArrayList<>();

    @Override
    Request<Reply.Acted> request() {
        Job job = JobFile.load(jobFile).job();
        MatchFile lines = match == null ? MatchFile.NONE : MatchFile.read(match, job);
        Selection selection = match == null && before == null && set.isEmpty()
                ? null
                : new Selection(
                        lines.columns(),
                        lines.lines(),
                        before == null ? null : bound(value(before), job),
                        Lists.transform(set, EraseCommand::value));
        var request = new Request.Erase(
                job,
                reason,
                selection,
                gone,
                shards == null ? List.of() : ShardSet.parse(shards, Job.MAX_SHARDS),
                dryRun,
                Map.of(),
                jobs);
        request.check();
        return request;
    }

    @Override
    List<String> details(ActRecord act, Connection service) {
        if (gone) {
            if (act.obligations().isEmpty()) {
                return List.of("Nothing that you named had changed.");
            }
            String audit = "Verify any late rows again, and run audit to see whether anything else differs.";
            return act.unproved().isEmpty()
                    ? List.of(audit)
                    : List.of(
                            "The source was not examined, and may still hold the lost rows. Delete nothing more from an earlier list or script.",
                            audit);
        }
        return act.rows() == 0
                ? List.of("No row in the archive is selected. If you expected some, check how the values are spelt.")
                : dryRun
                        ? List.of()
                        : List.of("Now " + (set.isEmpty() ? "delete" : "redact")
                                + " those rows, at any pace. To take this back instead, run "
                                + ActAdvice.withdraw(List.of(act.id())));
    }

    private static Selection.Value value(String assignment) {
        List<String> parts = Splitter.on('=').limit(2).splitToList(assignment);
        return new Selection.Value(parts.getFirst(), parts.size() == 1 ? null : parts.getLast());
    }

    /** It is read as the bound of a range is. One that does not fit the job is left for the request to refuse. */
    private static Selection.Value bound(Selection.Value given, Job job) {
        return given.text() == null || !Column.names(job.columns()).contains(given.column())
                ? given
                : new Selection.Value(given.column(), JobFile.bound(given.text(), job.typeOf(given.column())));
    }
}
