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
 * The history of what one job owes, and where, with a link for each entry that added obligations or acts, or moved rows. A link is the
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
     * Stands in for the chain of a bundle that has none, as before format 10. Its one link is no head, and only names the
     * deployment that made the bundle, whose checkpoints could not be matched with the restored job otherwise.
     */
    public static HashChain originatingIn(String deployment) {
        return new HashChain(List.of(origin(deployment)), Set.of(), Set.of(), Set.of(), List.of());
    }

    /** Whether a head from the deployment {@code issuer} is of the job whose chain this is in the deployment {@code own}. */
    public boolean isOfSameJob(Checkpoint.Head head, String issuer, @Nullable String own) {
        return issuer.equals(own)
                || links.contains(head.root())
                || head.laterRoots().stream().anyMatch(links::contains)
                || links.contains(origin(issuer));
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
