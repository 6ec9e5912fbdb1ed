package shardproof.control.verify;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import shardproof.common.Json;
import shardproof.control.scans.ScanStage;
import shardproof.control.service.Certificates;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.log.Log;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Offender;
import shardproof.reconcile.OffenderList;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.Judge;
import shardproof.rules.Terms;
import shardproof.rules.TopUp;
import shardproof.rules.custody.OwedRows;
import shardproof.rules.custody.Provable;
import shardproof.task.JobContext;

/**
 * Turns the {@link Judge}'s rulings into what the ledger records.
 *
 * @param job as it was at the listing that the rulings are about
 */
record Decisions(Session session, JobState job) {
    /** A decision's offenders, in Base64, leave room in an entry for its source's pages. */
    private static final int MAX_OFFENDER_BYTES = Log.MAX_ENTRY_BYTES / 3;

    /** Small entries keep the log's heartbeats flowing. */
    private static final int ENTRY_BYTES = Log.MAX_ENTRY_BYTES / 8;

    Decision of(ShardComparison found, Judge.Ruling ruling, Decision.Offences offences) {
        int shard = found.shard();
        long generation = job.shard(shard).generation();
        Verdict verdict = ruling.verdict();
        return new Decision(
                shard,
                generation,
                verdict,
                ruling.code(),
                ruling.reason(),
                verdict == Verdict.REFUSED ? null : found.basis(),
                verdict == Verdict.MISMATCH ? offences : null,
                verdict == Verdict.VERIFIED ? certificate(found, generation) : null,
                Decision.READER,
                ruling.keepsRows(),
                ruling.keptFor(),
                ruling.path());
    }

    private String certificate(ShardComparison found, long generation) {
        int shard = found.shard();
        Decision.Basis basis = found.basis();
        JobState state = session.state();
        Terms terms = state.shard(shard)
                .terms(basis.source(), session.job, state.context().slots());
        var context = new JobContext(
                state.context().id(), session.job, state.context().hashKey());
        return Certificates.statement(
                Objects.requireNonNull(session.ledger.deployment()).id(),
                context,
                shard,
                generation,
                basis,
                terms,
                restsOnErasure(found),
                found.tableSnapshot(),
                found.warnings(),
                session.places::of,
                session.environment.stamp("").at());
    }

    /** Whether the verdict holds only apart from erased rows. */
    private static boolean restsOnErasure(ShardComparison found) {
        TopUp topUp = found.facts().topUp();
        OwedRows owed = found.facts().owed();
        Provable whole = owed == null ? null : owed.whole();
        return (topUp != null && topUp.erased() != null)
                || (owed != null && owed.erasing())
                || (whole != null && whole.remainder() != null);
    }

    /** Lists fewer keys if they are so long that they would not fit in an entry. */
    Decision.Offences offences(DrillDown.Outcome outcome, ScanStage.Archive archive) {
        OffenderList packed = outcome.offenders();
        List<Offender> listed = packed.read();
        while (packed.compressedBytes() > MAX_OFFENDER_BYTES) {
            listed = listed.subList(0, listed.size() / 2);
            packed = OffenderList.of(listed);
        }
        Map<String, Long> byColumn = listed.stream()
                .flatMap(offender -> Objects.requireNonNullElse(offender.columns(), List.<String>of()).stream())
                .collect(Collectors.groupingBy(column -> column, TreeMap::new, Collectors.counting()));
        return new Decision.Offences(
                packed,
                outcome.truncated() || listed.size() < outcome.offenders().size(),
                outcome.totals(),
                outcome.exact(),
                byColumn.isEmpty() ? null : byColumn,
                session.job.live() && listed.stream().anyMatch(offender -> offender.archiveCopy() != null)
                        ? session.job.shards().stream()
                                .map(shard -> filesOf(shard, archive))
                                .reduce(Digest.EMPTY, Digest::plus)
                        : null,
                session.job.keysRepeat());
    }

    /** A verdict that the round's review has left standing counts by its own digest, since its files may have lost a hard link. */
    private Digest filesOf(int shard, ScanStage.Archive archive) {
        Decision.Basis standing = job.shard(shard).standing();
        Digest verified = standing == null ? null : standing.archiveFiles();
        return verified != null
                        && session.state().shard(shard).generation()
                                == job.shard(shard).generation()
                ? verified
                : archive.filesOf(shard);
    }

    /** Groups decisions into entries of the log. */
    static List<List<Decision>> entries(List<Decision> decisions) {
        List<List<Decision>> entries = new ArrayList<>();
        int room = 0;
        for (Decision decision : decisions) {
            int bytes = Json.bytes(decision).length;
            if (bytes > room) {
                entries.add(new ArrayList<>());
                room = ENTRY_BYTES;
            }
            entries.getLast().add(decision);
            room -= bytes;
        }
        return entries;
    }
}
