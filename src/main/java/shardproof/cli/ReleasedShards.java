package shardproof.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.Certificate;
import shardproof.certificate.ComparedTable;
import shardproof.certificate.License;
import shardproof.cli.client.Connection;
import shardproof.cli.output.GateReport;
import shardproof.cli.output.Text;
import shardproof.evidence.EvidenceFolder;
import shardproof.evidence.GuardList;
import shardproof.evidence.ServiceEvidence;
import shardproof.manifest.FileEntry;
import shardproof.store.Stores;

/** Asks for releases, and saves and reports each, for {@code release} and {@code verify --release}. */
record ReleasedShards(
        Subcommand command,
        Connection service,
        WaiveOption waive,
        @Nullable EvidenceFolder folder) {
    /** Takes each shard's outcome, and returns an exit code. */
    interface Listener {
        int accept(GateReport.Shard shard);
    }

    /** Returns the highest of the listener's exit codes, and at least {@link ExitCode#FAILED} if a shard is not released. */
    int release(Request.Check request, Listener listener) throws IOException {
        try (GuardList guards = folder == null ? null : new GuardList(folder)) {
            int exitCode = release(request, listener, guards);
            if (guards != null) {
                guards.publish();
            }
            return exitCode;
        }
    }

    private int release(Request.Check request, Listener listener, @Nullable GuardList guards) throws IOException {
        var evidence = new ServiceEvidence(service);
        int exitCode = ExitCode.OK;
        for (Reply.Outcome outcome :
                waive.check(command, service, request.withId(UUID.randomUUID().toString()), folder)) {
            int shard = outcome.shard();
            if (outcome.refusal() != null) {
                command.remark("Shard " + shard + " is NOT released: " + Text.refusal(outcome));
                exitCode = Ints.max(
                        exitCode,
                        ExitCode.of(requireNonNull(outcome.code())),
                        listener.accept(GateReport.Shard.refused(outcome)));
                continue;
            }
            List<FileEntry> entries = evidence.deletableFiles(outcome);
            List<String> files = entries.stream().map(FileEntry::path).toList();
            Certificate certificate = evidence.certificate(outcome.signed());
            List<String> places = requireNonNull(outcome.at());
            ComparedTable table = evidence.receipt(outcome.signed()).database();
            if (folder != null) {
                folder.save(shard, outcome.signed());
                folder.saveSourceFiles(shard, files);
                Objects.requireNonNull(guards).add(entries, places);
                if (table != null && table.script() != null) {
                    folder.saveScript(shard, evidence.readChecked(table.script().sha256()));
                }
            }
            command.remark("Shard " + shard + " is released. "
                    + (certificate.readsDatabase()
                            ? ""
                            : "Source files that may go: " + Text.count(files.size()) + ". ")
                    + License.describe(certificate, table) + certificate.describeGivenUp()
                    + describePlace(certificate, places));
            exitCode = Math.max(
                    exitCode,
                    listener.accept(GateReport.Shard.passed(certificate, files).withDatabase(table)));
        }
        return exitCode;
    }

    /** A URL names a file in whichever store the deleting tool is set up for, which this command cannot see. */
    private static String describePlace(Certificate certificate, List<String> places) {
        return Stores.isRemote(certificate.sourcePath()) && !places.isEmpty()
                ? " Delete them only at " + String.join(" or ", places) + "."
                : "";
    }
}
