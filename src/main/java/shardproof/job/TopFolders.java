package shardproof.job;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import shardproof.store.Place;
import shardproof.store.Store;
import shardproof.store.Stores;

/**
 * All that a node needs to say where it finds a job's input.
 *
 * @param paths the top folder of each side's path, sorted, and then the URL of a catalog on loopback
 * @param profiles see {@link Job#profiles}
 */
public record TopFolders(List<String> paths, Map<String, String> profiles) {
    public static final TopFolders NONE = new TopFolders(List.of(), Map.of());

    public static TopFolders of(Job job) {
        Stream<String> folders = Stream.concat(
                        job.sources().stream().map(Job.Source::path), Stream.of(job.archivePath()))
                .filter(Objects::nonNull)
                .distinct()
                .map(Locations::topFolder)
                .distinct()
                .sorted();
        return new TopFolders(
                Stream.concat(folders, TableSettings.catalogOnLoopback(job).stream())
                        .toList(),
                job.profiles());
    }

    /** This node's place for each folder. It abstains on one that it lacks, or has no keys or settings for. */
    public Map<String, Place> vote(Store store) {
        return places(store, false);
    }

    /** Where this client's deletions would go. An endpoint that it has set counts, since the keys may come only then. */
    public Map<String, Place> ofDeletions(Store store) {
        return places(store, true);
    }

    private Map<String, Place> places(Store store, boolean endpointSuffices) {
        Store own = store.withProfiles(profiles);
        Map<String, Place> places = new TreeMap<>();
        for (String path : paths) {
            try {
                Place place = own.place(path);
                if ((endpointSuffices && Stores.isRemote(path) && place.kind() != Place.Kind.AMAZON)
                        || own.isSetUpFor(path)) {
                    places.put(path, place);
                }
            } catch (IOException e) {
                // A client or a control node needs no access to the input.
            }
        }
        return places;
    }
}
