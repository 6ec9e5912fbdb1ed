package shardproof.rules;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.TableSettings;
import shardproof.store.Place;

/**
 * Where a job's folders lie, and so which nodes may work for it and which clients may delete. Each top folder is at the
 * places that the job file gives as {@code at}, or else at its pin. A folder with neither is <i>open</i>. A
 * catalog on loopback counts as a second folder of the archive.
 */
public final class PlaceRule {
    private final List<Folder> folders = new ArrayList<>();
    private final Map<Integer, Folder> byOwner = new HashMap<>();

    /**
     * The sides that share a top folder and its places.
     *
     * @param places the names of one store; empty while the folder is open
     * @param owners shards, or {@link FileRole#ARCHIVE}
     */
    public record Folder(String path, List<Place> places, List<Integer> owners) {
        public boolean isArchive() {
            return owners.contains(FileRole.ARCHIVE);
        }

        /** Any place will do for an open folder, and so does the null of a node that abstains. */
        boolean admits(@Nullable Place place) {
            return place == null || places.isEmpty() || places.stream().anyMatch(own -> own.admits(place));
        }
    }

    /** {@code pins} has the name of a place for each pinned top folder. */
    public PlaceRule(Job job, Map<String, String> pins) {
        ListMultimap<Map.Entry<String, List<String>>, Integer> alike = LinkedListMultimap.create();
        Map<String, String> tops = new HashMap<>();
        Optional<String> catalog = TableSettings.catalogOnLoopback(job);
        Predicate<String> namesCatalog = name -> catalog.filter(
                        url -> Place.ofEndpoint(URI.create(url)).onAnyMachine().admits(new Place(name)))
                .isPresent();
        Stream.concat(job.shards().stream(), Stream.of(FileRole.ARCHIVE)).forEach(owner -> {
            String path = owner == FileRole.ARCHIVE
                    ? job.archivePath()
                    : job.sources().get(owner).path();
            if (path != null) {
                List<String> at = job.settingsOf(owner).at().stream()
                        .filter(namesCatalog.negate())
                        .toList();
                alike.put(Map.entry(tops.computeIfAbsent(path, Locations::topFolder), at), owner);
            }
        });
        catalog.ifPresent(url -> alike.put(
                Map.entry(
                        url,
                        job.archiveSettings().at().stream().filter(namesCatalog).toList()),
                FileRole.ARCHIVE));
        Multimaps.asMap(alike).forEach((side, owners) -> {
            Stream<String> names =
                    side.getValue().isEmpty() ? Stream.ofNullable(pins.get(side.getKey())) : side.getValue().stream();
            Folder folder = new Folder(side.getKey(), names.map(Place::new).toList(), List.copyOf(owners));
            folders.add(folder);
            owners.forEach(owner -> byOwner.putIfAbsent(owner, folder));
        });
    }

    /** The places of a shard's source or of the archive. There are none if it has no path, or its folder is open. */
    public List<Place> of(int owner) {
        Folder folder = byOwner.get(owner);
        return folder == null ? List.of() : folder.places();
    }

    /** The top folder of a shard's source or of the archive, if it has a path. */
    public Optional<Folder> folderOf(int owner) {
        return Optional.ofNullable(byOwner.get(owner));
    }

    public List<Folder> folders() {
        return Collections.unmodifiableList(folders);
    }

    public List<Folder> open() {
        return folders.stream().filter(folder -> folder.places().isEmpty()).toList();
    }

    /** Whether an audit by this client reads the job's own archive, and not a namesake in another store. */
    public boolean isAtArchive(Map<String, Place> client) {
        return folders.stream()
                .filter(Folder::isArchive)
                .allMatch(archive -> archive.admits(client.get(archive.path())));
    }

    /**
     * Why these nodes may not act for the job, if one of them finds a {@code relevant} folder at another place.
     *
     * @param nodes by a name for messages, each node's place by top folder
     */
    public @Nullable Refusal refusal(Map<String, Map<String, Place>> nodes, Predicate<Folder> relevant) {
        List<PlaceDispute> disputes = new ArrayList<>();
        for (Folder folder : folders) {
            if (relevant.test(folder)) {
                var others = claims(folder, nodes).entries().stream()
                        .filter(claim -> !folder.admits(claim.getKey()))
                        .collect(ImmutableListMultimap.toImmutableListMultimap(Map.Entry::getKey, Map.Entry::getValue));
                if (!others.isEmpty()) {
                    disputes.add(new PlaceDispute(folder, others));
                }
            }
        }
        return disputes.isEmpty() ? null : refusal(disputes);
    }

    public Refusal refusal(List<PlaceDispute> disputes) {
        return PlaceDispute.refusal(disputes, byOwner.size() - 1);
    }

    /** What the nodes make of an open folder: one place, a dispute, or nothing if all abstain. */
    public record Vote(@Nullable Place place, @Nullable PlaceDispute dispute) {
        public boolean allAbstain() {
            return place == null && dispute == null;
        }
    }

    /**
     * The place on which all of {@code each} agree with more than half of {@code most}. Nodes that abstain do not count.
     * Both maps are as in {@link #refusal(Map, Predicate)}.
     */
    public static Vote vote(Folder folder, Map<String, Map<String, Place>> each, Map<String, Map<String, Place>> most) {
        ListMultimap<Place, String> claims = claims(folder, each);
        ListMultimap<Place, String> voters = claims(folder, most);
        Optional<Place> majority = voters.keySet().stream()
                .filter(place -> 2 * voters.get(place).size() > voters.size())
                .findFirst();
        claims.putAll(Multimaps.filterKeys(voters, place -> majority.isEmpty() || place.equals(majority.get())));
        return claims.keySet().size() > 1
                ? new Vote(null, new PlaceDispute(folder, claims))
                : new Vote(claims.keySet().stream().findFirst().orElse(null), null);
    }

    /** The top folders of these shards' sources, and the archive's. */
    public SortedSet<String> pathsOf(Collection<Integer> shards) {
        return Stream.concat(
                        shards.stream().flatMap(shard -> folderOf(shard).stream()),
                        folders.stream().filter(Folder::isArchive))
                .map(Folder::path)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** For each place, the nodes that find the folder there. */
    private static ListMultimap<Place, String> claims(Folder folder, Map<String, Map<String, Place>> nodes) {
        ListMultimap<Place, String> claims = LinkedListMultimap.create();
        nodes.forEach((node, places) ->
                Stream.ofNullable(places.get(folder.path())).forEach(place -> claims.put(place, node)));
        return claims;
    }
}
