package shardproof.control;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.cli.client.AuditRun;
import shardproof.cli.client.Connection;
import shardproof.control.custody.export.JobExport;
import shardproof.evidence.Bundle;
import shardproof.job.JobFile;
import shardproof.ledger.CustodyCommand;
import shardproof.rules.custody.Act;

/** Audits a site as the command does, under the job file that the site has now. */
public record Auditor(Site site) implements Api {
    private static final String WORDS = "seven tall ledgers";
    private static final PrintWriter NOWHERE = new PrintWriter(Writer.nullWriter());

    @Override
    public <R> R call(Request<R> request) {
        return site.call(request);
    }

    /** Each is {@code shard verdict}, or {@code shard code} where there is one. */
    public static List<String> findings(JobStatus status) {
        return status.shards().stream()
                .map(shard -> shard.shard() + " " + Objects.requireNonNullElse(shard.code(), shard.verdict()))
                .toList();
    }

    public List<String> findings() throws InterruptedException {
        return findings(audit(null));
    }

    public JobStatus audit(@Nullable List<Integer> shards) throws InterruptedException {
        return run(new Connection(this, () -> {}), shards, false);
    }

    /** {@code share} is null for a plain audit. */
    public JobStatus reread(@Nullable Double share) throws InterruptedException {
        var request = new Request.Audit(site.job(), jobFile().map(), null, false, Map.of(), null, share);
        var service = new Connection(this, () -> {});
        return AuditRun.start(service, request).await(service, NOWHERE).ended().status();
    }

    public Path bundle() throws IOException {
        Path file = site.path(UUID.randomUUID() + ".zip");
        Bundle.write(file, this, "notes", jobFile().map(), WORDS, _ -> {});
        return file;
    }

    public void restore(Path file) throws IOException {
        try (Bundle bundle = Bundle.open(file)) {
            var _ = bundle.restore(bundle.export(WORDS, null), this);
        }
    }

    /** What the audit of a bundle finds. */
    public List<String> findings(Path file) throws IOException, InterruptedException {
        try (Lent bundle = lend(file)) {
            return bundle.findings();
        }
    }

    /** A bundle that is open for several audits, since its passphrase is slow to test. */
    public record Lent(Auditor auditor, Bundle bundle, JobExport export) implements AutoCloseable {
        public List<String> findings() throws IOException, InterruptedException {
            try (Connection service = auditor.emptyService()) {
                bundle.lend(export, service);
                return Auditor.findings(auditor.run(service, null, true));
            }
        }

        @Override
        public void close() throws IOException {
            bundle.close();
        }
    }

    public Lent lend(Path file) throws IOException {
        Bundle bundle = Bundle.open(file);
        return new Lent(this, bundle, bundle.export(WORDS, null));
    }

    /** The same for an export that comes without manifests. */
    public List<String> findings(byte[] export) throws IOException, InterruptedException {
        try (Connection service = emptyService()) {
            service.call(new Request.Import(export, true));
            return findings(run(service, null, true));
        }
    }

    /** Ends those obligations of a shard that the last look at the archive has left in this state. */
    public void end(Act.Type type, int shard, String state) throws IOException {
        List<String> ids = site.status().shards().get(shard).obligations().stream()
                .filter(owed -> owed.state().equals(state))
                .map(ShardStatus.Owed::id)
                .toList();
        var act = new Act(
                UUID.randomUUID().toString(),
                type,
                "notes",
                "ana",
                "2027-01-05T10:00:00Z",
                "a test",
                ids,
                List.of(),
                "{}",
                null);
        site.append(new CustodyCommand.End(act, List.of()));
    }

    private JobStatus run(Connection service, @Nullable List<Integer> shards, boolean detached)
            throws InterruptedException {
        return AuditRun.complete(service, jobFile(), shards, detached, NOWHERE)
                .ended()
                .status();
    }

    private Connection emptyService() throws IOException {
        return Connection.local(Files.createTempDirectory(site.path(""), "audit"));
    }

    private JobFile jobFile() {
        return JobFile.load(site.path("job.yaml"));
    }
}
