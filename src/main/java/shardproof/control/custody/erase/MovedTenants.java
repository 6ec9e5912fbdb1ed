package shardproof.control.custody.erase;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.job.SelectedText;
import shardproof.job.ShardRule;
import shardproof.row.ColumnType;
import shardproof.rules.Placing;
import shardproof.rules.Terms;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Provable;
import shardproof.workstore.EvidenceStore;

/** Where the tenants of a job's records lie today. No edit takes one from a release, but it can from a certificate or check. */
final class MovedTenants {
    private final Job job;
    private final Custody custody;
    private final ColumnType type;
    private final Map<Placing, Change> changes = new HashMap<>();

    /** A record's rule, and what today's does to its values. */
    private record Change(ShardRule rule, ShardRule.Moves moves) {}

    /** It reads the evidence area, so call it off the leader's loop. */
    MovedTenants(Job job, Custody custody, EvidenceStore evidence) throws IOException {
        this.job = job;
        this.custody = custody;
        type = job.typeOf(job.shardColumn());
        Placing today = Placing.of(job);
        ShardRule.Spec now = today.with(job.mapSha256() == null ? null : evidence.get(job.mapSha256()));
        changes.put(today, new Change(now.rule(type), new ShardRule.Moves(Set.of(), Set.of())));
        List<Obligation> movable = custody.open().stream()
                .filter(owed -> owed.kind() != Obligation.Kind.RELEASE)
                .toList();
        for (Provable record : custody.lineage(movable)) {
            Placing placing = record.terms().placing();
            if (placing != null && hasShardColumn(record.terms()) && !changes.containsKey(placing)) {
                String name = placing.mapSha256();
                ShardRule.Spec then =
                        placing.with(name == null ? null : evidence.find(name).orElse(null));
                if (name == null || then.map() != null) {
                    changes.put(placing, new Change(then.rule(type), ShardRule.moves(type, then, now)));
                }
            }
        }
    }

    /** Whether all of the obligation's rows still belong to its shard, as any successor digest under today's rule shows. */
    boolean stays(Obligation owed) {
        return owed.kind() == Obligation.Kind.RELEASE
                || custody.lineage(owed).stream()
                        .flatMap(record -> Stream.ofNullable(changeOf(record)))
                        .anyMatch(change -> !change.moves().losing().contains(owed.shard()));
    }

    /** The obligation's own shard, and those that may have one of its tenants now. */
    SortedSet<Integer> shardsOf(Obligation owed) {
        SortedSet<Integer> shards = new TreeSet<>(Set.of(owed.shard()));
        if (!stays(owed)) {
            Change change = changeOf(owed);
            shards.addAll(change == null ? job.shards() : change.moves().gaining());
        }
        return shards;
    }

    /** Those of the tenants that the record's rule gives to its shard; all of them if that rule is not known. */
    List<String> inScopeOf(Provable record, List<String> tenants) {
        Change change = changeOf(record);
        return tenants.stream()
                .filter(tenant -> change == null || shardOf(tenant, change.rule()) == record.shard())
                .toList();
    }

    /** False if it went by another column, or its map is lost. */
    boolean knowsRuleOf(Provable record) {
        return changeOf(record) != null;
    }

    /** Today's shard, or {@link ShardRule#UNPLACED}. */
    int shardOf(String tenant) {
        return shardOf(tenant, requireNonNull(changes.get(Placing.of(job))).rule());
    }

    private int shardOf(String tenant, ShardRule rule) {
        byte[] value = SelectedText.parse(type, tenant);
        return rule.shardOf(value, 0, value.length);
    }

    private @Nullable Change changeOf(Provable record) {
        return hasShardColumn(record.terms()) ? changes.get(record.terms().placing()) : null;
    }

    private boolean hasShardColumn(Terms terms) {
        return terms.placing() != null
                && terms.placing().column().equals(job.shardColumn())
                && terms.columns().stream()
                        .anyMatch(column -> column.name().equals(job.shardColumn()) && column.type() == type);
    }
}
