package shardproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.api.UnavailableException;
import shardproof.cli.client.AuditRun;
import shardproof.cli.client.Connection;
import shardproof.cli.client.LostHistory;
import shardproof.cli.output.AuditCoverage;
import shardproof.cli.output.JsonOutput;
import shardproof.cli.output.StatusReport;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.TemporaryFolder;
import shardproof.control.custody.export.JobExport;
import shardproof.evidence.Bundle;
import shardproof.evidence.EvidenceFolder;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.reconcile.Verdict;

@Command(
        description = {
            "Read the whole archive afresh, and prove that it still holds all rows that it owes, and will keep them.",
            "The obligations come from --state, --server or --bundle. JOB says where the archive lies now; with --bundle it may be left out. No job is changed."
        })
final class AuditCommand extends Subcommand {
    /** How long one of several audits may stand still before the next begins. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    @Parameters(arity = "0..1", paramLabel = "JOB", description = "The job file.")
    private @Nullable Path jobFile;

    @Mixin
    private final ConnectionOptions where = new ConnectionOptions();

    @Mixin
    private final BundleOptions bundleOptions = new BundleOptions();

    @Mixin
    private final ShardOptions scope = new ShardOptions();

    @Option(
            names = "--all",
            description =
                    "Audit every job that has an open obligation, at its own archive. With --json, each gets a line.")
    private boolean all;

    @Option(names = "--json", description = "Print the result as one JSON object.")
    private boolean json;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "Save the audit's signed record there, as audit-ID.json.")
    private @Nullable Path folder;

    @Mixin
    private final TimeoutOption timeout = new TimeoutOption();

    @Option(
            names = "--reread",
            paramLabel = "SHARE",
            converter = Share.class,
            description =
                    "List all files, but read only the new ones and this share, such as 4%%, of the bytes that were read longest ago.")
    private @Nullable Double reread;

    /** The sign is required, since 0.04 could mean either of two shares. */
    static final class Share implements ITypeConverter<Double> {
        @Override
        public Double convert(String text) {
            double percent = text.matches("[0-9]{1,3}(\\.[0-9]+)?%") ? Double.parseDouble(text.replace("%", "")) : 0;
            if (percent == 0 || percent > 100) {
                throw new TypeConversionException("give a share above 0% and up to 100%, such as 4%");
            }
            return percent / 100;
        }
    }

    /** The id of the first audit that this command has seen end. */
    private @Nullable String first;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (all) {
            return auditAll();
        }
        JobFile file = jobFile == null ? null : JobFile.load(jobFile);
        if (bundleOptions.file != null && !where.given()) {
            if (folder != null) {
                throw new BadInputException(
                        "--out cannot go with --bundle, since a bundle has no key to sign a record with");
            }
            if (reread != null) {
                throw new BadInputException("--reread cannot go with --bundle, since a bundle has no catalog");
            }
            return auditBundle(bundleOptions.file, file);
        }
        if (bundleOptions.file != null || bundleOptions.hasKey() || file == null) {
            throw new BadInputException("give either JOB with --state or --server, or [JOB] --bundle FILE [--key PEM]");
        }
        EvidenceFolder records = folder == null ? null : EvidenceFolder.create(folder);
        try (Connection service = where.open().until(timeout.deadline())) {
            return conclude(service, start(service, file), records).orElse(ExitCode.BAD_INPUT);
        }
    }

    /** One job's trouble keeps no other from its audit. An audit that stands still goes on unwatched, and has its turn again later. */
    private int auditAll() throws IOException, InterruptedException {
        if (jobFile != null || bundleOptions.file != null || bundleOptions.hasKey() || scope.given()) {
            throw new BadInputException("--all takes no job file, bundle or shards");
        }
        EvidenceFolder records = folder == null ? null : EvidenceFolder.create(folder);
        NavigableSet<Integer> exitCodes = new TreeSet<>();
        try (Connection service = where.open().until(timeout.deadline())) {
            Deque<String> turns = new ArrayDeque<>(
                    new TreeSet<>(service.call(new Request.Overview()).jobs()));
            Map<String, AuditRun.Started> heldUp = new HashMap<>();
            while (!turns.isEmpty()) {
                String name = turns.removeFirst();
                try {
                    AuditRun.Started audit = heldUp.containsKey(name) ? heldUp.get(name) : startIfOwing(service, name);
                    if (audit == null) {
                        continue;
                    }
                    Optional<String> obstacle =
                            turns.isEmpty() ? Optional.empty() : audit.obstacle(service, PATIENCE, err());
                    if (obstacle.isEmpty()) {
                        conclude(service, audit, records).ifPresent(exitCodes::add);
                        continue;
                    }
                    if (heldUp.put(name, audit) == null) {
                        remark("The audit of the job " + name + " waits, so the others go first: " + obstacle.get());
                    }
                    turns.addLast(name);
                } catch (BadInputException | UnavailableException e) {
                    remark("NOT AUDITED: the job " + name + ".");
                    exitCodes.add(Main.failed(e, err()));
                }
            }
        }
        if (exitCodes.isEmpty()) {
            throw new BadInputException("no job has an open obligation");
        }
        return exitCodes.contains(ExitCode.FAILED) ? ExitCode.FAILED : exitCodes.last();
    }

    private AuditRun.@Nullable Started startIfOwing(Connection service, String name) throws InterruptedException {
        Reply.Kept kept = service.call(new Request.KeptJob(name));
        return kept.owes() ? start(service, new JobFile(kept.job(), null)) : null;
    }

    private AuditRun.Started start(Connection service, JobFile file) throws InterruptedException {
        return AuditRun.start(
                service, new Request.Audit(file.job(), file.map(), chosen(file), false, Map.of(), first, reread, all));
    }

    /** Returns no exit code if the job has turned out to owe nothing, as when the audit's run has verified its placeholder obligations. */
    private OptionalInt conclude(Connection service, AuditRun.Started started, @Nullable EvidenceFolder records)
            throws IOException, InterruptedException {
        AuditRun audit = started.await(service, err());
        JobStatus.Audit ended = audit.ended().status().lastAudit();
        boolean anyRetired = audit.ended().status().shards().stream().anyMatch(shard -> shard.code() == Code.RETIRED);
        if (ended != null && ended.shardCount() == 0 && !anyRetired) {
            remark("The job " + started.asked().name() + " no longer owes any rows, so there was nothing to audit.");
            return OptionalInt.empty();
        }
        int exitCode = report(started.asked(), audit);
        if (ended != null && ended.oldestRead() != null) {
            remark("All files were listed, and each with the job's rows has been read since " + ended.oldestRead()
                    + ".");
        }
        if (first == null && ended != null) {
            first = ended.id();
        }
        if (records != null && ended != null) {
            Reply.Content record =
                    service.call(new Request.AuditRecord(audit.job().name()));
            remark("Saved " + records.saveAudit(ended.id(), record.bytes()) + ".");
        } else if (records != null) {
            remark("The audit was cut short, so there is no record to save.");
        }
        return OptionalInt.of(exitCode);
    }

    private int auditBundle(Path path, @Nullable JobFile file) throws IOException, InterruptedException {
        try (Bundle bundle = Bundle.open(path)) {
            JobExport export = bundleOptions.read(bundle);
            if (file != null && !file.job().name().equals(export.job().name())) {
                throw new BadInputException(path + ": is for the job "
                        + export.job().name() + ", not " + file.job().name());
            }
            if (!bundleOptions.hasKey()) {
                remark("Without --key, the bundle's signatures are tested only against the keys that it holds itself.");
            }
            bundle.damagedFiles()
                    .forEach(each ->
                            remark(path + ": " + each + " is damaged or missing, which can fail a sound archive."
                                    + " Use another copy of the bundle."));
            bundle.warnOfLosses(export, this::remark);
            try (var state = TemporaryFolder.create(_ -> {});
                    var service = Connection.local(state.path()).until(timeout.deadline())) {
                JobFile asked = file != null ? file : new JobFile(export.job(), null);
                bundle.lend(export, service);
                AuditRun audit = AuditRun.complete(service, asked, chosen(asked), true, err());
                LostHistory lost = checkpoints().lackingIn(export);
                if (!lost.isEmpty()) {
                    // A failure is still reported, since it names the tenants in which two histories differ.
                    if (ExitCode.of(audit.ended().status()) == ExitCode.OK) {
                        throw new UnavailableException("no audit can pass. " + lost.adviceForBundle());
                    }
                    remark(lost.adviceForBundle());
                }
                return report(asked.job(), audit);
            }
        }
    }

    private @Nullable List<Integer> chosen(JobFile file) {
        return scope.given() ? scope.orAll(file.job()) : null;
    }

    private int report(Job asked, AuditRun audit) throws IOException {
        Job job = audit.job();
        JobStatus status = audit.ended().status();
        var coverage = new AuditCoverage(
                job.archivePath(),
                status.lastAudit() == null ? List.of() : status.lastAudit().archiveAt(),
                (int) status.shards().stream()
                        .filter(shard -> shard.verdict() == Verdict.VERIFIED || shard.verdict() == Verdict.MISMATCH)
                        .count(),
                Math.max(job.shardCount(), asked.shardCount()),
                audit.recorded(),
                status.shards().stream()
                        .filter(shard -> shard.code() == Code.UNACCOUNTED)
                        .map(ShardStatus::shard)
                        .toList());
        if (json) {
            JsonOutput.printWhole(out(), new AuditCoverage.Report(status, coverage));
            coverage.lines().forEach(this::remark);
        } else {
            new StatusReport(job, status).print(out());
            coverage.lines().forEach(this::say);
        }
        return ExitCode.of(status);
    }
}
