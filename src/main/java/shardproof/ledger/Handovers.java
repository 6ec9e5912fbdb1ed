package shardproof.ledger;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Proofs;

/** Repeats the {@link Handover}s that a restored job lacks, whichever of the two bundles has come first. */
final class Handovers {
    private Handovers() {}

    /** Moves the jobs' homes, and returns the lineage with the links of those moves. */
    static Lineage repeat(Jobs jobs, Lineage lineage) {
        Map<String, List<Handover>> byJob = lineage.chains().values().stream()
                .flatMap(chain -> chain.handovers().stream())
                .collect(Collectors.groupingBy(Handover::job));
        Lineage next = lineage;
        for (JobLedger job : jobs.lasting().toList()) {
            String name = job.job().name();
            if (byJob.containsKey(name)) {
                next = next.withChain(name, repeat(job, lineage.chain(name), byJob.get(name)));
            }
        }
        return next;
    }

    private static HashChain repeat(JobLedger job, HashChain chain, List<Handover> all) {
        Set<String> known = new HashSet<>(chain.links());
        Map<String, Home> homes = new HashMap<>();
        HashChain next = chain;
        for (boolean more = true; more; ) {
            more = false;
            for (Handover each : all) {
                if (!known.contains(each.link())
                        && known.containsAll(each.after())
                        && !next.hasMovedAfter(each.after())
                        && each.homes().keySet().stream()
                                .anyMatch(id -> job.owed().provable(id) != null)) {
                    homes.putAll(each.homes());
                    known.add(each.link());
                    next = next.with(each);
                    more = true;
                }
            }
        }
        job.custody.prove(Proofs.ofHomes(homes));
        return next;
    }
}
