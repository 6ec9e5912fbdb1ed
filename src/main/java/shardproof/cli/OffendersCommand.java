package shardproof.cli;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import shardproof.api.FullList;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.cli.client.Connection;
import shardproof.cli.output.JsonOutput;
import shardproof.cli.output.SpreadsheetCsv;
import shardproof.cli.output.StatusReport;
import shardproof.cli.output.Text;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.ShardSet;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;

@Command(
        description = {
            "Export the offending keys, with the files that hold each.",
            "Totals by kind go to standard error. Exits 3 if a chosen shard has no verdict, since its keys are unknown."
        })
final class OffendersCommand extends JobCommand {
    /** Each gate that was under way already can outdate one list. */
    private static final int MAX_LISTS = 8;

    enum Format {
        CSV,
        JSONL
    }

    record Line(
            int shard,
            Offender.Kind kind,
            Map<String, String> key,
            List<String> sourceFiles,
            List<String> archiveFiles,
            @Nullable List<String> columns,
            Offender.@Nullable Copy archiveCopy,
            Offender.@Nullable Sides misplacedIn,
            @Nullable Long sourceRows,
            @Nullable Long archiveRows) {}

    @Mixin
    private final ShardOptions scope = new ShardOptions();

    @Option(
            names = "--format",
            paramLabel = "csv|jsonl",
            description = "csv (the default) is made safe for spreadsheets; jsonl holds every value exactly.")
    private @Nullable Format chosenFormat;

    @Option(
            names = "--all",
            description = "Write every key, with no cap, as Parquet files. This reads the offending rows again.")
    private boolean all;

    @Option(names = "--out", paramLabel = "DIR", description = "For --all: an empty folder outside both sides.")
    private @Nullable Path folder;

    @Override
    public Integer call() throws IOException {
        Job job = load().job();
        List<Integer> shards = scope.orAll(job);
        if (all != (folder != null) || (all && chosenFormat != null)) {
            throw new BadInputException("--all and --out DIR go together, and take no --format");
        }
        return folder == null ? printListed(job, shards) : writeAll(job, shards, folder);
    }

    private int writeAll(Job job, List<Integer> shards, Path out) throws IOException {
        try (var files = new OffenderFolder(out, job, where.existingFolder());
                Connection service = where.open()) {
            Map<Integer, Long> generations = new TreeMap<>();
            Map<Integer, Refusal> pending = new TreeMap<>();
            for (ShardStatus shard : service.call(new Request.Status(job.name(), job, shards, false))
                    .shards()) {
                generations.put(shard.shard(), shard.generation());
                if (shard.verdict() != Verdict.VERIFIED && shard.verdict() != Verdict.MISMATCH) {
                    pending.put(
                            shard.shard(),
                            new Refusal(
                                    Objects.requireNonNullElse(shard.code(), Code.VERIFY_AGAIN),
                                    Objects.requireNonNullElse(shard.reason(), "it has no verdict yet; run verify")));
                }
            }
            if (!pending.isEmpty()) {
                return refuse(pending);
            }
            for (int attempt = 1; ; attempt++) {
                FullList.Answer answer = service.await(new Request.ListOffenders(job.name(), generations, attempt > 1));
                FullList list = answer.list();
                if (list == null) {
                    return refuse(answer.refusals());
                }
                files.fetch(service, list);
                Map<Integer, Refusal> stale = service.await(
                                new Request.EndOffenders(job.name(), list.id(), list.generations(), list.advice()))
                        .refusals();
                if (stale.isEmpty()) {
                    files.publish();
                    printTotals(list, out);
                    return ExitCode.OK;
                }
                if (attempt == MAX_LISTS || stale.values().stream().anyMatch(each -> each.code() != Code.TRY_AGAIN)) {
                    return refuse(stale);
                }
                remark("A gate or an act has outdated the list, so it is made again.");
            }
        }
    }

    private int refuse(Map<Integer, Refusal> refusals) {
        Multimaps.index(new TreeSet<>(refusals.keySet()), shard -> Objects.requireNonNull(refusals.get(shard)))
                .asMap()
                .forEach((refusal, shards) -> remark("Shard " + ShardSet.format(List.copyOf(shards)) + " gets no list ("
                        + refusal.code() + "): " + refusal.reason()));
        remark("No key was written. --shards leaves shards out.");
        return ExitCode.UNDECIDED;
    }

    private Format format() {
        return Objects.requireNonNullElse(chosenFormat, Format.CSV);
    }

    private int printListed(Job job, List<Integer> shards) throws IOException {
        try (Connection service = where.read()) {
            JobStatus status = service.status(job, shards);
            if (format() == Format.CSV) {
                printCsv(
                        job,
                        "shard",
                        "kind",
                        job.key(),
                        List.of("source_files", "archive_files", "columns", "archive_copy"),
                        List.of("source_rows", "archive_rows"));
            }
            int undecided = 0;
            for (ShardStatus shard : status.shards()) {
                if (out().checkError()) {
                    return ExitCode.CRASHED;
                }
                if (shard.verdict() == Verdict.MISMATCH) {
                    ShardStatus whole = service.withAllOffenders(job, shard);
                    StatusReport.offenders(whole).stream()
                            .takeWhile(_ -> !out().checkError())
                            .forEach(offender -> print(job, shard.shard(), offender));
                    printTotals(whole);
                } else if (shard.verdict() != Verdict.VERIFIED) {
                    undecided++;
                }
            }
            if (undecided > 0) {
                remark("Shards without a verdict, whose offending keys are unknown: " + undecided + ". Run verify.");
                return ExitCode.UNDECIDED;
            }
            return ExitCode.OK;
        }
    }

    private void print(Job job, int shard, Offender offender) {
        switch (format()) {
            case JSONL ->
                JsonOutput.print(
                        out(),
                        new Line(
                                shard,
                                offender.kind(),
                                offender.key(),
                                offender.sourceFiles(),
                                offender.archiveFiles(),
                                offender.columns(),
                                offender.archiveCopy(),
                                offender.misplacedIn(),
                                offender.sourceRows(),
                                offender.archiveRows()));
            case CSV ->
                printCsv(
                        job,
                        String.valueOf(shard),
                        offender.kind().label(),
                        job.key().stream().map(offender.key()::get).toList(),
                        List.of(
                                String.join(" | ", offender.sourceFiles()),
                                String.join(" | ", offender.archiveFiles()),
                                String.join(" | ", Objects.requireNonNullElse(offender.columns(), List.of())),
                                offender.archiveCopy() == null
                                        ? ""
                                        : offender.archiveCopy().label()),
                        List.of(String.valueOf(offender.sourceRows()), String.valueOf(offender.archiveRows())));
        }
    }

    private void printCsv(
            Job job, String shard, String kind, List<String> key, List<String> rest, List<String> counts) {
        List<String> cells = new ArrayList<>(List.of(shard, kind));
        cells.addAll(key);
        cells.addAll(rest);
        cells.addAll(job.keysRepeat() ? counts : List.of());
        out().println(SpreadsheetCsv.line(cells));
    }

    private void printTotals(FullList list, Path out) {
        long keys = 0;
        for (FullList.ShardTotals shard : list.shards()) {
            keys += shard.totals().values().stream().mapToLong(Long::longValue).sum();
            remark(shard.totals().entrySet().stream()
                    .map(total ->
                            Text.count(total.getValue()) + " " + total.getKey().label())
                    .collect(joining(
                            ", ",
                            "Shard " + shard.shard() + ": ",
                            shard.reason() == null ? "" : "; " + shard.reason())));
        }
        remark("Keys written to " + out + ": " + Text.count(keys)
                + ". Keys with _keep, which a repair must leave alone: " + Text.count(list.keptKeys()) + ".");
    }

    private void printTotals(ShardStatus shard) {
        String listed = Boolean.TRUE.equals(shard.truncated())
                ? "only " + Text.count(StatusReport.offenders(shard).size()) + " are listed"
                : "";
        remark(Stream.of(
                        StatusReport.totals(shard),
                        listed,
                        StatusReport.totalsByColumn(shard),
                        copies(shard),
                        Objects.requireNonNullElse(shard.reason(), ""))
                .filter(part -> !part.isEmpty())
                .collect(joining("; ", "Shard " + shard.shard() + ": ", "")));
    }

    /** Purging misplaced source rows is safe only for those that the archive holds alike. */
    private static String copies(ShardStatus shard) {
        long unsafe = StatusReport.offenders(shard).stream()
                .filter(Offender::mayBeOnlyCopy)
                .count();
        return unsafe == 0 ? "" : "misplaced source rows WITHOUT an equal copy in the archive: " + Text.count(unsafe);
    }
}
