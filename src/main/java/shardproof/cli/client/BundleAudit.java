package shardproof.cli.client;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.api.ShardStatus;
import shardproof.common.BadInputException;
import shardproof.common.Refusal;
import shardproof.control.service.JobExport;
import shardproof.control.service.ShardViews;
import shardproof.evidence.Bundle;
import shardproof.job.JobFile;
import shardproof.reconcile.Verdict;
import shardproof.rules.PermitRule;
import shardproof.rules.ShardState;
import shardproof.rules.Trail;

/**
 * Audits a bundle in a service of its own, which is thrown away afterwards. A shard that was certified without a release
 * is compared too, and is named unless the archive holds exactly those rows.
 */
public record BundleAudit(Bundle bundle, JobExport export, Connection service, PrintWriter err) {
    /** {@code chosen} is null for all that the bundle knows. */
    public AuditRun complete(JobFile file, @Nullable List<Integer> chosen) throws IOException, InterruptedException {
        if (chosen != null) {
            bundle.restore(export, service);
            return AuditRun.complete(service, file, chosen, true, err);
        }
        JobExport withStandIns = export.withStandIns();
        bundle.restore(withStandIns, service);
        AuditRun audit;
        try {
            audit = audit(file, withStandIns);
        } catch (BadInputException e) {
            if (export.certified().isEmpty()) {
                throw e;
            }
            // A later job file must fit the releases, but may have left a certificate's terms.
            audit = audit(file, export);
        }
        JobStatus status = audit.ended().status();
        var ended = new RunWatcher.Ended(
                status.withShards(withUnreleased(status.shards())),
                audit.ended().early());
        return new AuditRun(audit.job(), audit.recorded(), ended);
    }

    /** The shards are named, since the service cannot account for any that a bundle does not know. */
    private AuditRun audit(JobFile file, JobExport of) throws InterruptedException {
        return AuditRun.complete(service, file, List.copyOf(of.releases().keySet()), true, err);
    }

    private List<ShardStatus> withUnreleased(List<ShardStatus> compared) {
        Map<Integer, Refusal> named = new TreeMap<>();
        export.certified().keySet().forEach(shard -> named.put(shard, PermitRule.UNSEEN_IN_BUNDLE));
        List<ShardStatus> released = new ArrayList<>();
        for (ShardStatus shard : compared) {
            if (export.releases().containsKey(shard.shard())) {
                released.add(shard);
            } else if (shard.verdict() == Verdict.VERIFIED) {
                named.remove(shard.shard());
            }
        }
        named.putAll(export.unaccounted());
        released.replaceAll(shard -> {
            Refusal gap = named.remove(shard.shard());
            return gap != null && shard.verdict() == Verdict.VERIFIED ? shard.refused(gap) : shard;
        });
        Stream<ShardStatus> others = named.entrySet().stream()
                .map(gap -> ShardViews.of(gap.getKey(), ShardState.initial(0), Trail.NONE, null)
                        .refused(gap.getValue()));
        return Stream.concat(released.stream(), others)
                .sorted(Comparator.comparingInt(ShardStatus::shard))
                .toList();
    }
}
