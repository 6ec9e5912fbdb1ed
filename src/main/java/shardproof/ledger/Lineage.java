package shardproof.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import shardproof.api.Checkpoint;
import shardproof.api.Checkpoint.Comparison;
import shardproof.api.Checkpoint.Standing;
import shardproof.common.Json;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;

/**
 * What the ledger keeps of its own past, so that it can issue a {@link Checkpoint}, and tell whether it descends from one.
 *
 * @param chains by the job's name. A chain outlasts its job, since a client may return with a checkpoint from before.
 * @param aligned whether all nodes of a cluster are known to have this timeline
 */
record Lineage(
        long entries,
        long recoveries,
        Map<String, HashChain> chains,
        Timeline timeline,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean aligned) {
    static final Lineage NONE = new Lineage(0, 0, Map.of(), Timeline.EMPTY, false);

    Lineage {
        chains = ImmutableSortedMap.copyOf(chains);
        timeline = Objects.requireNonNullElse(timeline, Timeline.EMPTY);
    }

    HashChain chain(String job) {
        return chains.getOrDefault(job, HashChain.EMPTY);
    }

    /**
     * After a command, given what each lasting job owed before and owes now. A restore that is refused for a conflict has
     * still added the bundle's obligations, and so gets its chain too.
     */
    Lineage after(Command command, boolean applied, Map<String, Custody> before, Map<String, Custody> now) {
        Map<String, HashChain> changed = new HashMap<>();
        now.forEach((job, custody) -> {
            Set<String> added = added(before.getOrDefault(job, Custody.NONE), custody);
            if (!added.isEmpty()) {
                changed.put(job, chain(job).extendedBy(added));
            }
        });
        if (command instanceof Command.Restore restore && restore.chain() != null && restore.custody() != null) {
            String job = restore.context().job().name();
            if (applied
                    || added(now.getOrDefault(job, Custody.NONE), restore.custody())
                            .isEmpty()) {
                // A bundle's own links stand for all that it adds.
                if (!restore.chain().heads().isEmpty()) {
                    changed.clear();
                }
                changed.put(job, changed.getOrDefault(job, chain(job)).union(restore.chain()));
            }
        }
        if (!changed.isEmpty()) {
            chains.forEach(changed::putIfAbsent);
        }
        return new Lineage(
                entries + (applied ? 1 : 0),
                recoveries + (command instanceof Command.Recover ? 1 : 0),
                changed.isEmpty() ? chains : changed,
                timeline,
                aligned);
    }

    Lineage linking(byte[] entry) {
        return new Lineage(entries, recoveries, chains, timeline.extendedBy(entry), aligned);
    }

    Lineage alignedTo(Timeline leaders) {
        return aligned ? this : new Lineage(entries, recoveries, chains, leaders, true);
    }

    /** Those from {@code elsewhere} change nothing, and so need not be genuine. */
    Checkpoint.Compared compare(
            List<Checkpoint> seen,
            List<Checkpoint> elsewhere,
            Deployment deployment,
            Set<String> revoked,
            Set<String> keptJobs) {
        List<Checkpoint.Head> heads = chains.entrySet().stream()
                .map(chain -> chain.getValue().head(chain.getKey(), !keptJobs.contains(chain.getKey())))
                .toList();
        Function<String, Checkpoint> current = mac ->
                new Checkpoint(deployment.id(), entries, recoveries, timeline.end(), heads, List.copyOf(revoked), mac);
        return new Checkpoint.Compared(
                current.apply(mac(current.apply(""), deployment)),
                Stream.concat(
                                seen.stream()
                                        .map(each -> each.deployment().equals(deployment.id())
                                                        && !isGenuine(each, deployment)
                                                ? new Comparison(Standing.FORGED, List.of(), List.of())
                                                : compare(each, deployment, revoked)),
                                elsewhere.stream().map(each -> compare(each, deployment, revoked)))
                        .toList(),
                seen.stream().anyMatch(each -> showsNewRollback(each, deployment, revoked)));
    }

    private Comparison compare(Checkpoint seen, Deployment deployment, Set<String> revoked) {
        boolean own = seen.deployment().equals(deployment.id());
        List<Checkpoint.Head> known = seen.heads().stream()
                .filter(head -> chain(head.job()).isOfSameJob(head, seen.deployment(), deployment.id()))
                .toList();
        List<String> jobs = known.stream()
                .filter(head -> !chain(head.job()).contains(head))
                .map(Checkpoint.Head::job)
                .toList();
        List<String> credentials = seen.revoked().stream()
                .filter(name -> own && !revoked.contains(name))
                .toList();
        Standing standing = !jobs.isEmpty() || !credentials.isEmpty()
                ? Standing.AHEAD
                : known.size() < seen.heads().size() ? Standing.FOREIGN : Standing.SUPERSEDED;
        return new Comparison(standing, jobs, credentials);
    }

    /** A ledger with more recoveries than the checkpoint has had one since the two parted, and needs no second. */
    private boolean showsNewRollback(Checkpoint seen, Deployment deployment, Set<String> revoked) {
        return recoveries <= seen.recoveries()
                && isGenuine(seen, deployment)
                && (entries < seen.entries()
                        || (seen.position() != null && !timeline.hasPassed(seen.position()))
                        || compare(seen, deployment, revoked).standing() == Standing.AHEAD);
    }

    private static Set<String> added(Custody before, Custody now) {
        // Most entries leave these lists the very same objects, which compare at once.
        if (before.obligations().equals(now.obligations()) && before.acts().equals(now.acts())) {
            return Set.of();
        }
        Set<String> ids = new HashSet<>(Sets.difference(now.actIds(), before.actIds()));
        for (Obligation obligation : now.obligations()) {
            if (!obligation.isBlank() && before.find(obligation.id()) == null) {
                ids.add(obligation.id());
            }
        }
        return ids;
    }

    private static boolean isGenuine(Checkpoint seen, Deployment deployment) {
        return MessageDigest.isEqual(
                seen.mac().getBytes(UTF_8), mac(seen, deployment).getBytes(UTF_8));
    }

    private static String mac(Checkpoint of, Deployment deployment) {
        String content = Json.sha256(Stream.of(
                        "shardproof checkpoint 1",
                        of.deployment(),
                        of.entries(),
                        of.recoveries(),
                        of.position(),
                        of.heads(),
                        of.revoked())
                .filter(Objects::nonNull)
                .toArray());
        return Hashing.hmacSha256(deployment.signingKey().getBytes(UTF_8))
                .hashString(content, UTF_8)
                .toString();
    }
}
