package shardproof.rules.custody;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import shardproof.common.Refusal;
import shardproof.job.ShardSet;

/** All that one waiver for a shard would give up. It answers every such objection at once, so no refusal may name only one. */
public final class WaiverScope {
    private final SetMultimap<String, String> columnsByJob =
            MultimapBuilder.treeKeys().linkedHashSetValues().build();
    private final SetMultimap<String, Integer> shardsByJob =
            MultimapBuilder.treeKeys().treeSetValues().build();
    private final Set<String> others = new LinkedHashSet<>();

    public void addColumns(Collection<Obligation> unproved, List<String> columns) {
        unproved.forEach(owed -> shardsByJob.put(owed.job(), owed.shard()));
        unproved.stream().map(Obligation::job).distinct().forEach(job -> columnsByJob.putAll(job, columns));
    }

    public void addAcceptedLoss() {
        others.add("what may be the last copy of rows that erase has given up");
    }

    public void addSilentSource(String folder) {
        others.add("the doubt whether deleting " + folder + " reaches the archive");
    }

    public void addStolenKey() {
        others.add("the doubt that a stolen hash key casts on these rows");
    }

    /** The refusal of one of these objections, with all the rest. */
    public Refusal complete(Refusal first) {
        if (Math.max(columnsByJob.size(), shardsByJob.size()) + others.size() <= 1) {
            return first;
        }
        List<String> all = new ArrayList<>(others);
        columnsByJob
                .asMap()
                .forEach((job, columns) -> all.add("the column%s %s of the job %s (shards %s)"
                        .formatted(
                                columns.size() == 1 ? "" : "s",
                                String.join(", ", columns),
                                job,
                                ShardSet.format(List.copyOf(shardsByJob.get(job))))));
        return first.withReason(
                first.reason() + ". Also, note that one waiver gives up all of this: " + String.join("; ", all));
    }
}
