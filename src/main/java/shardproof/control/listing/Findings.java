package shardproof.control.listing;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.session.Futures;
import shardproof.control.session.Session;
import shardproof.control.session.TaskFailures;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.ledger.Command;
import shardproof.ledger.JobState;
import shardproof.manifest.Span;
import shardproof.task.Chunk;
import shardproof.task.Result;

/**
 * Commits a doubt as soon as a worker meets an archive file that it cannot read, or that has other bytes than before.
 * The run that met the file may take hours more, or be cancelled, and no deletion may pass meanwhile, in any job whose
 * archive has that file.
 */
public final class Findings {
    /** These say something of a file's bytes. Any other fault may be a mistake in the job file. */
    private static final Set<Code> OF_EVERY_JOB = Set.of(
            Code.FILE_DAMAGED, Code.FILE_UNSUPPORTED, Code.FILE_OVER_LIMIT, Code.FILE_UNREADABLE, Code.FILE_UNSTABLE);

    private static final int SCANS_PER_ENTRY = 2000;

    private final Session session;
    private final Map<Span, Refusal> forOtherJobs = new LinkedHashMap<>();
    private boolean committing;
    private @Nullable Refusal waiting;

    public Findings(Session session) {
        this.session = session;
    }

    /** Ends the doubt that {@code before} had, once the whole archive has been read since and the voids are recorded. */
    public static CompletableFuture<Void> resolve(Session session, JobState before) {
        return before.doubt() == null
                ? Futures.done()
                : session.commit(new Command.Resolve(session.job.name(), before.doubts()));
    }

    public void report(Chunk chunk, Refusal finding) {
        // Files of a live archive come and go, and every check reads those that it lists.
        if (chunk.owner() == FileRole.ARCHIVE && !(session.job.live() && finding.code() == Code.FILE_CHANGED)) {
            waiting = finding;
        }
        if (OF_EVERY_JOB.contains(finding.code())) {
            forOtherJobs.put(chunk.span(), finding);
        }
        commit();
    }

    /** For a finding that says nothing against this job's own reads. */
    public void reportToOtherJobs(List<Span> files, Refusal finding) {
        files.forEach(span -> forOtherJobs.put(span, finding));
        commit();
    }

    /** Findings that come during a commit share the next, since an outage fails thousands of scans. */
    private void commit() {
        if (committing || (waiting == null && forOtherJobs.isEmpty())) {
            return;
        }
        List<Command.OfJob> commands = new ArrayList<>();
        if (waiting != null) {
            commands.add(doubt(session.job, waiting));
        }
        session.ledger.others(session.job.name()).forEach(other -> passOn(other.job(), commands));
        waiting = null;
        forOtherJobs.clear();
        committing = true;
        var _ = Futures.each(commands, session::commit).whenComplete((done, failure) -> {
            committing = false;
            commit();
        });
    }

    /** The other job first forgets its scans of the files, so that only a new read of them can end its doubt. */
    private void passOn(Job other, List<Command.OfJob> commands) {
        // An audit of another place may reach it by another endpoint, where the same path is another file.
        if (session.state().temporary()
                && !Objects.equals(
                        session.job.archiveSettings().profile(),
                        other.archiveSettings().profile())) {
            return;
        }
        String top = Locations.topFolder(other.archivePath());
        List<Span> spans = forOtherJobs.keySet().stream()
                .filter(span -> span.first().startsWith(top) || span.last().startsWith(top) || span.holds(top))
                .toList();
        if (spans.isEmpty()) {
            return;
        }
        List<String> scans = new ArrayList<>();
        session.ledger.results(other.name()).forEach((id, kept) -> {
            if (kept.owner() == FileRole.ARCHIVE
                    && kept.result() instanceof Result.ScanOutcome outcome
                    && spans.stream().anyMatch(outcome.scan().chunk().span()::mayOverlap)) {
                scans.add(id);
            }
        });
        Lists.partition(scans, SCANS_PER_ENTRY)
                .forEach(part -> commands.add(new Command.Forget(other.name(), part, List.of())));
        commands.add(doubt(other, Objects.requireNonNull(forOtherJobs.get(spans.getFirst()))));
    }

    private static Command.Doubt doubt(Job job, Refusal finding) {
        return new Command.Doubt(job.name(), TaskFailures.shortened(finding).reason());
    }
}
