package shardproof.store.s3;

import com.google.common.base.Strings;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import shardproof.common.Parallel;
import shardproof.store.BlindSpot;
import shardproof.store.PathRange;
import shardproof.store.Stores;

/** Finds signs that MinIO or SeaweedFS keeps files from the listing of one range. Their absence proves nothing. */
final class BlindSpots {
    private static final int REQUESTS = 16;

    /** A request for each file would cost a thousand times as much as their listing. */
    private static final int MAX_MARKER_PROBES = 16;

    private final S3Client client;
    private final S3Versions versions;
    private final S3Path top;
    private final PathRange range;
    private final List<String> shown;
    private final Predicate<String> matters;
    private final Predicate<String> suspects;

    private interface Probe {
        Optional<BlindSpot> of(String path) throws IOException;
    }

    BlindSpots(
            S3Client client,
            S3Path top,
            PathRange range,
            List<String> shown,
            Predicate<String> matters,
            Predicate<String> suspects) {
        this.client = client;
        this.top = top;
        this.range = range;
        this.shown = shown;
        this.matters = matters;
        this.suspects = suspects;
        versions = new S3Versions(client);
    }

    List<BlindSpot> find() throws IOException {
        return switch (client.vendor(top)) {
            case MINIO -> behindObjects();
            case SEAWEEDFS -> {
                FolderWalk.Tree tree = new FolderWalk(client, range, versions.mayBeKept(top)).below(top, matters);
                List<BlindSpot> found = new ArrayList<>(uploadFolders(tree.folders()));
                found.addAll(behindUnseenEntries(tree));
                yield found;
            }
            case UNKNOWN -> List.of();
        };
    }

    /** A drive of MinIO lists nothing of {@code a/} while it has any version of an object {@code a}. */
    private List<BlindSpot> behindObjects() throws IOException {
        NavigableSet<String> listed = new TreeSet<>(shown);
        Set<String> all = new TreeSet<>(shown);
        boolean versioned = versions.mayBeKept(top);
        if (versioned) {
            versions.visitInByteOrder(top, range, key -> {
                if (key.deleted()) {
                    all.add(key.path());
                }
            });
        }
        all.removeIf(object -> object.endsWith("/"));
        List<BlindSpot> suspected = all.stream()
                .filter(object -> suspects.test(object + "/") && matters.test(object + "/"))
                .map(object -> new BlindSpot(
                        object + "/",
                        "MinIO would keep such a folder from every listing, since an object has or had its name, and no"
                                + " request shows whether there is one. Give `source.rows`, or give that object a name that"
                                + " ends in .parquet and remove all its old versions"))
                .toList();
        Set<String> probed = likeliestCovers(all);
        all.removeIf(object -> !(probed.contains(object) || hasKeysBelow(object, listed) || straddlesTheEnd(object))
                || !matters.test(object + "/"));
        List<BlindSpot> found = new ArrayList<>(probe(
                all,
                object -> showsInPart(object, listed) || (probed.contains(object) && hasSuccessMarker(object))
                        ? Optional.of(behind(object))
                        : Optional.empty()));
        String topsName = top.toString().substring(0, top.toString().length() - 1);
        if (range.after() == null && !top.key().isEmpty() && hasAnyVersion(topsName, versioned)) {
            found.add(behind(topsName));
        }
        found.addAll(suspected);
        return found;
    }

    private static BlindSpot behind(String object) {
        return new BlindSpot(
                object + "/",
                "MinIO keeps this folder's files from every listing while an object of the same name exists, or a deleted"
                        + " version of one. Give that object another name or move it away, and"
                        + " remove all its old versions");
    }

    /** For an object outside the listed folder, which a narrow role may not read, and perhaps not even list. */
    private boolean hasAnyVersion(String object, boolean versioned) throws IOException {
        Set<String> keys = new HashSet<>();
        try {
            if (versioned) {
                versions.visit(S3Path.parse(object), new PathRange(null, object), key -> keys.add(key.path()));
            } else {
                new S3Pager(client, Map.of()).probe(S3Path.parse(object), null).forEach(key -> keys.add(key.path()));
            }
        } catch (IOException e) {
            // The gate refuses a role that may not list the folders above a side.
            if (!Stores.isOffLimits(e)) {
                throw e;
            }
        }
        return keys.contains(object);
    }

    /** The few objects behind which a marker is looked for. People give shorter names than writers make up. */
    private Set<String> likeliestCovers(Set<String> objects) {
        return objects.stream()
                .filter(object ->
                        !nameOf(object).startsWith("_") && !nameOf(object).startsWith("."))
                .sorted(Comparator.comparingInt(object -> nameOf(object).length()))
                .filter(object -> matters.test(object + "/"))
                .limit(MAX_MARKER_PROBES)
                .collect(Collectors.toSet());
    }

    private boolean showsInPart(String object, NavigableSet<String> listed) throws IOException {
        return hasKeysBelow(object, listed)
                || (straddlesTheEnd(object)
                        && !new S3Pager(client, Map.of())
                                .probe(S3Path.parse(object + "/"), null)
                                .isEmpty());
    }

    /** Asks by GET, since the 404 of a HEAD would take a second request to explain. */
    private boolean hasSuccessMarker(String object) throws IOException {
        try {
            client.call(S3Request.of("GET", S3Path.parse(object + "/_SUCCESS"), Map.of()));
            return true;
        } catch (NoSuchFileException | S3Error.Rejected e) {
            // MinIO also rejects a key that the marker's name makes too long.
            return false;
        }
    }

    /** MinIO still lists the folder's marker, and those of its files that lie on another set of drives than the object. */
    private static boolean hasKeysBelow(String object, NavigableSet<String> listed) {
        String next = listed.ceiling(object + "/");
        return next != null && next.startsWith(object + "/");
    }

    /** Whether the keys below the object's name may belong to the next range. */
    private boolean straddlesTheEnd(String object) {
        return range.upTo() != null && range.upTo().startsWith(object);
    }

    private static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    /** SeaweedFS passes over a folder of this name, unless a listing starts inside it. */
    private List<BlindSpot> uploadFolders(List<String> parents) throws IOException {
        Set<String> folders = new TreeSet<>();
        parents.forEach(parent -> folders.add(parent + ".uploads/"));
        // The bucket's own holds unfinished uploads.
        folders.removeIf(folder -> folder.equals(top.root() + ".uploads/") || !matters.test(folder));
        return probe(
                folders,
                folder -> new S3Pager(client, Map.of())
                        .probe(S3Path.parse(folder), folder + " ").stream()
                                .findFirst()
                                .map(_ -> new BlindSpot(
                                        folder, "SeaweedFS lists no folder of this name; move its files")));
    }

    /**
     * SeaweedFS 4.18 leaves a folder once deleted keys and empty folders have used up a page. The walk gets past the
     * folders, and the listing of versions past the keys. A file that only they show may be merely new, so it counts only if
     * it outlasts a second listing that lacks it again.
     */
    private List<BlindSpot> behindUnseenEntries(FolderWalk.Tree walked) throws IOException {
        Set<String> unlisted = new TreeSet<>(walked.files());
        // SeaweedFS walks all of the prefix from its start for each page of versions, so as few as possible are asked
        // for.
        Optional<String> prefix = walked.uncertain().stream().reduce(Strings::commonPrefix);
        if (prefix.isPresent()) {
            versions.visit(S3Path.parse(prefix.get()), range, key -> {
                if (!key.deleted() && !key.path().endsWith("/") && range.holdsInFolderOrder(key.path())) {
                    unlisted.add(key.path());
                }
            });
        }
        shown.forEach(unlisted::remove);
        unlisted.removeIf(path -> !matters.test(folderOf(path)));
        if (!unlisted.isEmpty()) {
            new S3Listing(client).visit(top.toString(), range, file -> {
                unlisted.remove(file.path());
                return !unlisted.isEmpty();
            });
        }
        return probe(
                unlisted,
                path -> client.exists(S3Path.parse(path))
                        ? Optional.of(new BlindSpot(
                                folderOf(path),
                                "SeaweedFS does not list " + path
                                        + " behind many deleted files or empty folders; remove"
                                        + " their old versions, and those folders"))
                        : Optional.empty());
    }

    private static String folderOf(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }

    private static List<BlindSpot> probe(Set<String> paths, Probe probe) throws IOException {
        return Parallel.map(List.copyOf(paths), REQUESTS, probe::of).stream()
                .flatMap(Optional::stream)
                .toList();
    }
}
