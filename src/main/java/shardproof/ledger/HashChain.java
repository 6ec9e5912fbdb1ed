package shardproof.ledger;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.api.Checkpoint;
import shardproof.common.Json;

/**
 * The history of what one job owes, and where, with a link for each entry that added obligations or acts, moved rows, or promised to keep them longer. A link is the
 * hash of the new ids and of the links before it, so whoever has a link has all that came before. Every link is kept, which lets a
 * ledger recognise a checkpoint of any age, and takes less room than the ids that the link stands for.
 *
 * @param links oldest first
 * @param heads the links that have no successor. There are several after a restore has joined two histories.
 * @param moves the links of the entries that moved rows. Like the next two, they are absent before ledger format 13.
 * @param laterRoots the first links of the histories that restores have joined to this one
 * @param handovers the moves that the job's gates have made of other jobs' rows
 */
public record HashChain(
        List<String> links,
        Set<String> heads,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> moves,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> laterRoots,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Handover> handovers) {
    public static final HashChain EMPTY = new HashChain(List.of(), Set.of(), Set.of(), Set.of(), List.of());

    /** 64 bits, since a link need only differ from those of an accidental fork. */
    private static final int LINK_DIGITS = 16;

    public HashChain {
        links = List.copyOf(links);
        heads = ImmutableSortedSet.copyOf(heads);
        moves = ImmutableSortedSet.copyOf(requireNonNullElse(moves, Set.<String>of()));
        laterRoots = ImmutableSortedSet.copyOf(requireNonNullElse(laterRoots, Set.<String>of()));
        handovers = List.copyOf(requireNonNullElse(handovers, List.of()));
    }

    /**
     * This chain of a bundle, with a name of the deployment that has made it, by which a checkpoint of the one is matched with a job of
     * the other even if that has no chain. Chains began with bundle format 10. An empty one gets that name as a link, but no head.
     */
    public HashChain madeBy(String deployment) {
        Set<String> origin = Set.of(origin(deployment));
        return links.isEmpty()
                ? new HashChain(List.copyOf(origin), Set.of(), Set.of(), Set.of(), List.of())
                : new HashChain(links, heads, moves, Sets.union(laterRoots, origin), handovers);
    }

    /** That link has no predecessor, so the same declaration makes up for a lost one. */
    public HashChain withStolenKey(String hashKey) {
        String link = Json.sha256("stolen", hashKey).substring(0, LINK_DIGITS);
        return union(new HashChain(List.of(link), Set.of(link), Set.of(), Set.of(), List.of()));
    }

    /** Whether a head from the deployment {@code issuer} is of the job whose chain this is in the deployment {@code own}. */
    public boolean isOfSameJob(Checkpoint.Head head, String issuer, @Nullable String own) {
        return issuer.equals(own)
                || links.contains(head.root())
                || head.laterRoots().stream().anyMatch(links::contains)
                || links.contains(origin(issuer))
                || (own != null && head.laterRoots().contains(origin(own)));
    }

    /** Whether it has all that the head stands for. */
    public boolean contains(Checkpoint.Head head) {
        return heads.containsAll(head.links()) || Set.copyOf(links).containsAll(head.links());
    }

    Checkpoint.Head head(String job, boolean forgotten) {
        return new Checkpoint.Head(job, links.getFirst(), List.copyOf(heads), forgotten, List.copyOf(laterRoots));
    }

    HashChain extendedBy(Collection<String> ids) {
        String link = Json.sha256(heads, ImmutableSortedSet.copyOf(ids)).substring(0, LINK_DIGITS);
        return new HashChain(linksWith(List.of(link)), Set.of(link), moves, laterRoots, handovers);
    }

    HashChain movedBy(Collection<String> ids) {
        HashChain next = extendedBy(ids);
        return new HashChain(next.links, next.heads, Sets.union(moves, next.heads), laterRoots, handovers);
    }

    /** With the link that another job's gate once gave it. */
    HashChain with(Handover move) {
        Set<String> link = Set.of(move.link());
        return new HashChain(
                linksWith(List.of(move.link())),
                Sets.union(Sets.difference(heads, move.after()), link),
                Sets.union(moves, link),
                laterRoots,
                handovers);
    }

    HashChain keeping(List<Handover> more) {
        Map<String, Handover> all = new LinkedHashMap<>();
        Iterables.concat(handovers, more).forEach(each -> all.putIfAbsent(each.link(), each));
        return new HashChain(links, heads, moves, laterRoots, List.copyOf(all.values()));
    }

    /** Whether it got a move after it had got all of these links. */
    boolean hasMovedAfter(Set<String> earlier) {
        return links.reversed().stream()
                .takeWhile(link -> !earlier.contains(link))
                .anyMatch(moves::contains);
    }

    /** Adds no link of its own, so a bundle that was complete before its restore still is. */
    HashChain union(HashChain other) {
        return new HashChain(
                        linksWith(other.links),
                        Sets.difference(Sets.union(heads, other.heads), Sets.union(ancestors(), other.ancestors())),
                        Sets.union(moves, other.moves),
                        Sets.union(laterRoots, other.laterRoots),
                        handovers)
                .keeping(other.handovers);
    }

    /** Whether it has counted a bundle without a chain, from the deployment that has made {@code other}. */
    boolean hasChainlessBundleOf(HashChain other) {
        return other.laterRoots.stream().anyMatch(root -> links.contains(root) && !other.links.contains(root));
    }

    /** The same links, of which {@code other} has all that matter. */
    HashChain endingAs(HashChain other) {
        return new HashChain(links, other.heads, moves, laterRoots, handovers);
    }

    /** Lets its checkpoints recognise the bundles of a history that it has joined, although it began by itself. */
    HashChain rootedAlsoIn(HashChain joined) {
        return joined.links.isEmpty() || joined.links.getFirst().equals(links.getFirst())
                ? this
                : new HashChain(
                        links, heads, moves, Sets.union(laterRoots, Set.of(joined.links.getFirst())), handovers);
    }

    private static String origin(String deployment) {
        return Json.sha256("origin", deployment).substring(0, LINK_DIGITS);
    }

    private Set<String> ancestors() {
        return Sets.difference(Set.copyOf(links), heads);
    }

    private List<String> linksWith(List<String> more) {
        return ImmutableSet.<String>builder().addAll(links).addAll(more).build().asList();
    }
}
