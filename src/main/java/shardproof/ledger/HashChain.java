package shardproof.ledger;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.api.Checkpoint;
import shardproof.common.Json;

/**
 * The history of one job's obligations and acts, with a link for each entry that added some. A link is the hash of the
 * new ids and of the links before it, so whoever has a link has all that came before. Every link is kept, which lets a
 * ledger recognise a checkpoint of any age, and takes less room than the ids that the link stands for.
 *
 * @param links oldest first
 * @param heads the links that have no successor. There are several after a restore has joined two histories.
 */
public record HashChain(List<String> links, Set<String> heads) {
    public static final HashChain EMPTY = new HashChain(List.of(), Set.of());

    /** 64 bits, since a link need only differ from those of an accidental fork. */
    private static final int LINK_DIGITS = 16;

    public HashChain {
        links = List.copyOf(links);
        heads = ImmutableSortedSet.copyOf(heads);
    }

    /**
     * Stands in for the chain of a bundle that has none, as before format 10. Its one link is no head, and only names the
     * deployment that made the bundle, whose checkpoints could not be matched with the restored job otherwise.
     */
    public static HashChain originatingIn(String deployment) {
        return new HashChain(List.of(origin(deployment)), Set.of());
    }

    /** Whether a head from the deployment {@code issuer} is of the job whose chain this is in the deployment {@code own}. */
    public boolean isOfSameJob(Checkpoint.Head head, String issuer, @Nullable String own) {
        return issuer.equals(own) || links.contains(head.root()) || links.contains(origin(issuer));
    }

    /** Whether it has all that the head stands for. */
    public boolean contains(Checkpoint.Head head) {
        return heads.containsAll(head.links()) || Set.copyOf(links).containsAll(head.links());
    }

    Checkpoint.Head head(String job, boolean forgotten) {
        return new Checkpoint.Head(job, links.getFirst(), List.copyOf(heads), forgotten);
    }

    HashChain extendedBy(Collection<String> ids) {
        String link = Json.sha256(heads, ImmutableSortedSet.copyOf(ids)).substring(0, LINK_DIGITS);
        return new HashChain(linksWith(List.of(link)), Set.of(link));
    }

    /** Adds no link of its own, so a bundle that was complete before its restore still is. */
    HashChain union(HashChain other) {
        return new HashChain(
                linksWith(other.links),
                Sets.difference(Sets.union(heads, other.heads), Sets.union(ancestors(), other.ancestors())));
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
