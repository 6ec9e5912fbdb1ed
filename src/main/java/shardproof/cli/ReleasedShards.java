package shardproof.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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
import shardproof.common.Parallel;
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
    /** Each checks two signatures, and waits for three files to be flushed. */
    private static final int SHARDS_AT_ONCE = 16;

    private record Saved(
            List<FileEntry> entries,
            Certificate certificate,
            @Nullable ComparedTable table) {
        List<String> files() {
            return entries.stream().map(FileEntry::path).toList();
        }
    }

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
        List<Reply.Outcome> outcomes =
                waive.check(command, service, request.withId(UUID.randomUUID().toString()), folder);
        int exitCode = ExitCode.OK;
        for (int done = 0; done < outcomes.size(); ) {
            List<Reply.Outcome> next = outcomes.subList(done, Math.min(done + ServiceEvidence.BATCH, outcomes.size()));
            List<String> names = next.stream()
                    .flatMap(outcome -> pagesOf(outcome).stream())
                    .limit(ServiceEvidence.BATCH)
                    .toList();
            ServiceEvidence.Some pages = evidence.readSome(names);
            List<Reply.Outcome> group = withinPages(next, pages.count());
            List<Optional<Saved>> saved = Parallel.map(
                    group,
                    SHARDS_AT_ONCE,
                    outcome ->
                            outcome.refusal() == null ? Optional.of(save(outcome, evidence, pages)) : Optional.empty());
            for (int number = 0; number < group.size(); number++) {
                Reply.Outcome outcome = group.get(number);
                Saved release = saved.get(number).orElse(null);
                exitCode = Math.max(
                        exitCode,
                        release == null
                                ? reportRefusal(outcome, listener)
                                : report(outcome, release, listener, guards));
            }
            done += group.size();
        }
        return exitCode;
    }

    /** The first outcomes that have no more than so many pages together, and at least one. That bounds the files in memory. */
    private static List<Reply.Outcome> withinPages(List<Reply.Outcome> outcomes, int pages) {
        int count = 1;
        int room = pages - pagesOf(outcomes.getFirst()).size();
        while (count < outcomes.size() && pagesOf(outcomes.get(count)).size() <= room) {
            room -= pagesOf(outcomes.get(count++)).size();
        }
        return outcomes.subList(0, count);
    }

    private static List<String> pagesOf(Reply.Outcome outcome) {
        return Objects.requireNonNullElse(outcome.deletable(), List.of());
    }

    private Saved save(Reply.Outcome outcome, ServiceEvidence evidence, ServiceEvidence.Some pages) throws IOException {
        var saved = new Saved(
                evidence.deletableFiles(outcome, pages.found()),
                evidence.certificate(outcome.signed()),
                evidence.receipt(outcome.signed()).database());
        ComparedTable table = saved.table();
        if (folder != null) {
            folder.save(outcome.shard(), outcome.signed());
            folder.saveSourceFiles(outcome.shard(), saved.files());
            if (table != null && table.script() != null) {
                folder.saveScript(
                        outcome.shard(), evidence.readChecked(table.script().sha256()));
            }
        }
        return saved;
    }

    private int reportRefusal(Reply.Outcome outcome, Listener listener) {
        command.remark("Shard " + outcome.shard() + " is NOT released: " + Text.refusal(outcome));
        return Math.max(
                ExitCode.of(requireNonNull(outcome.code())), listener.accept(GateReport.Shard.refused(outcome)));
    }

    private int report(Reply.Outcome outcome, Saved saved, Listener listener, @Nullable GuardList guards)
            throws IOException {
        List<String> places = requireNonNull(outcome.at());
        List<String> files = saved.files();
        Certificate certificate = saved.certificate();
        if (guards != null) {
            guards.add(saved.entries(), places);
        }
        command.remark("Shard " + outcome.shard() + " is released. "
                + (certificate.readsDatabase() ? "" : "Source files that may go: " + Text.count(files.size()) + ". ")
                + License.describe(certificate, saved.table()) + certificate.describeGivenUp()
                + describePlace(certificate, places));
        return listener.accept(GateReport.Shard.passed(certificate, files).withDatabase(saved.table()));
    }

    /** A URL names a file in whichever store the deleting tool is set up for, which this command cannot see. */
    private static String describePlace(Certificate certificate, List<String> places) {
        return Stores.isRemote(certificate.sourcePath()) && !places.isEmpty()
                ? " Delete them only at " + String.join(" or ", places) + "."
                : "";
    }
}
