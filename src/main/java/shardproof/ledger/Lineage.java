package shardproof.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Checkpoint;
import shardproof.api.Checkpoint.Comparison;
import shardproof.api.Checkpoint.Standing;
import shardproof.common.Json;
import shardproof.rules.custody.Custody;

/**
 * What the ledger keeps of its own past, so that it can issue a {@link Checkpoint}, and tell whether it descends from one.
 *
 * @param chains by the job's name. A chain outlasts its job, since a client may return with a checkpoint from before.
 * @param aligned whether all nodes of a cluster are known to have this timeline
 * @param rivals by job, the other archive that a restore has named for it, while nothing tells which of the two is the later
 */
record Lineage(
        long entries,
        long recoveries,
        Map<String, HashChain> chains,
        Timeline timeline,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean aligned,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> rivals) {
    static final Lineage NONE = new Lineage(0, 0, Map.of(), Timeline.EMPTY, false, Map.of());

    Lineage {
        chains = ImmutableSortedMap.copyOf(chains);
        timeline = Objects.requireNonNullElse(timeline, Timeline.EMPTY);
        rivals = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(rivals, Map.<String, String>of()));
    }

    HashChain chain(String job) {
        return chains.getOrDefault(job, HashChain.EMPTY);
    }

    /** After an entry, given what each lasting job held before and holds now. */
    Lineage after(Entry entry, boolean applied, Map<String, Holding> before, Map<String, Holding> now) {
        Command command = entry.command();
        boolean linksAll = entry.version() >= Entry.LINKED && !(command instanceof Command.Restore);
        Map<String, HashChain> changed = new HashMap<>();
        List<Handover> handovers = new ArrayList<>();
        new TreeMap<>(now).forEach((job, holding) -> {
            Holding earlier = before.get(job);
            Custody owed = earlier == null ? Custody.NONE : earlier.custody();
            Set<String> added = Sets.union(
                    Holding.added(owed, holding.custody()),
                    linksAll ? Holding.extended(owed, holding.custody()) : Set.of());
            Set<String> moves = linksAll && earlier != null ? holding.movesSince(earlier) : Set.of();
            if (earlier != null && !moves.isEmpty()) {
                HashChain moved = chain(job).movedBy(Sets.union(added, moves));
                changed.put(job, moved);
                if (command instanceof CustodyCommand.Owe owe && !owe.job().equals(job)) {
                    handovers.add(new Handover(
                            job, chain(job).heads(), moved.links().getLast(), holding.homesSince(earlier)));
                }
            } else if (!added.isEmpty()) {
                changed.put(job, chain(job).extendedBy(added));
            }
        });
        if (command instanceof CustodyCommand.Owe owe && !handovers.isEmpty()) {
            HashChain own = Objects.requireNonNullElseGet(
                    changed.get(owe.job()),
                    () -> chain(owe.job()).extendedBy(Lists.transform(handovers, Handover::link)));
            changed.put(owe.job(), own.keeping(handovers));
        }
        if (command instanceof Command.Restore restore) {
            join(restore, applied, entry.version(), now, changed);
        }
        if (!changed.isEmpty()) {
            chains.forEach(changed::putIfAbsent);
        }
        return new Lineage(
                entries + (applied ? 1 : 0),
                recoveries + (command instanceof Command.Recover ? 1 : 0),
                changed.isEmpty() ? chains : changed,
                timeline,
                aligned,
                Maps.filterKeys(rivals, now::containsKey));
    }

    /** A restore that is refused for a conflict has still added the bundle's obligations, and so gets its chain too. */
    private void join(
            Command.Restore restore,
            boolean applied,
            int version,
            Map<String, Holding> now,
            Map<String, HashChain> changed) {
        String job = restore.context().job().name();
        HashChain given = restore.chain();
        Custody owed = now.containsKey(job) ? now.get(job).custody() : Custody.NONE;
        if (given != null
                && restore.custody() != null
                && (applied || Holding.added(owed, restore.custody()).isEmpty())) {
            // A bundle's own links stand for all that it adds.
            if (!given.heads().isEmpty()) {
                changed.clear();
            }
            HashChain joined = changed.getOrDefault(job, chain(job)).union(given);
            if (version >= Entry.LINKED) {
                // No other ledger has the links by which this one has counted older bundles.
                boolean superseded = chain(job).hasChainlessBundleOf(given)
                        && given.moves().containsAll(joined.moves())
                        && Holding.added(restore.custody(), owed).isEmpty()
                        && Holding.extended(restore.custody(), owed).isEmpty();
                joined = (superseded ? joined.endingAs(given) : joined).rootedAlsoIn(given);
            }
            changed.put(job, joined);
        }
    }

    Lineage withChain(String job, HashChain chain) {
        Map<String, HashChain> all = new HashMap<>(chains);
        all.put(job, chain);
        return chain.equals(chain(job)) ? this : new Lineage(entries, recoveries, all, timeline, aligned, rivals);
    }

    /** Null ends the doubt. */
    Lineage withRival(String job, @Nullable String archive) {
        Map<String, String> all = new HashMap<>(rivals);
        all.compute(job, (_, _) -> archive);
        return new Lineage(entries, recoveries, chains, timeline, aligned, all);
    }

    Lineage linking(byte[] entry) {
        return new Lineage(entries, recoveries, chains, timeline.extendedBy(entry), aligned, rivals);
    }

    Lineage alignedTo(Timeline leaders) {
        return aligned ? this : new Lineage(entries, recoveries, chains, leaders, true, rivals);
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
                                elsewhere.stream().map(each -> compare(ownPart(each, deployment), deployment, revoked)))
                        .toList(),
                seen.stream().anyMatch(each -> showsNewRollback(each, deployment, revoked)));
    }

    /** An unrelated ledger may have revoked other credentials, and have other jobs under this one's names. */
    private Checkpoint ownPart(Checkpoint elsewhere, Deployment deployment) {
        return elsewhere.deployment().equals(deployment.id())
                ? elsewhere
                : new Checkpoint(
                        elsewhere.deployment(),
                        0,
                        0,
                        null,
                        elsewhere.heads().stream()
                                .filter(head ->
                                        chain(head.job()).isOfSameJob(head, elsewhere.deployment(), deployment.id()))
                                .toList(),
                        List.of(),
                        "");
    }

    private Comparison compare(Checkpoint seen, Deployment deployment, Set<String> revoked) {
        List<Checkpoint.Head> known = seen.heads().stream()
                .filter(head -> chain(head.job()).isOfSameJob(head, seen.deployment(), deployment.id()))
                .toList();
        List<String> jobs = known.stream()
                .filter(head -> !chain(head.job()).contains(head))
                .map(Checkpoint.Head::job)
                .toList();
        // Credentials belong to the cluster, and outlast a deployment that was lost with all disks.
        List<String> credentials =
                seen.revoked().stream().filter(name -> !revoked.contains(name)).toList();
        Standing standing = !jobs.isEmpty() || !credentials.isEmpty()
                ? Standing.AHEAD
                : known.size() < seen.heads().size() ? Standing.FOREIGN : Standing.SUPERSEDED;
        Stream<String> absent = seen.heads().stream()
                .filter(head -> !head.forgotten() && !known.contains(head))
                .map(Checkpoint.Head::job);
        return new Comparison(standing, Stream.concat(jobs.stream(), absent).toList(), credentials);
    }

    /** A ledger with more recoveries than the checkpoint has had one since the two parted, and needs no second. */
    private boolean showsNewRollback(Checkpoint seen, Deployment deployment, Set<String> revoked) {
        return recoveries <= seen.recoveries()
                && isGenuine(seen, deployment)
                && (entries < seen.entries()
                        || (seen.position() != null && !timeline.hasPassed(seen.position()))
                        || compare(seen, deployment, revoked).standing() == Standing.AHEAD);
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
