package shardproof.store.s3;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import shardproof.common.Parallel;
import shardproof.store.BlindSpot;
import shardproof.store.PathRange;

/** Finds where MinIO or SeaweedFS may keep files from the listing of one range. */
final class BlindSpots {
    private static final int REQUESTS = 16;

    private static final String UUID = "\\p{XDigit}{8}(?:-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12}";

    /** Markers, and the names that writers make up for files. No writer names a folder so. */
    private static final Pattern NO_FOLDERS_NAME = Pattern.compile(String.join(
            "|",
            "|[_.].*|.*_\\$folder\\$",
            // Spark, Hadoop, Flink, Arrow, Dask, DuckDB and Snowflake
            "part-(?:[mr]-)?[0-9]{5}.*|part-[0-9]+-[0-9]+|(?:part|data)[-_.][0-9]+\\.parquet|data(?:_[0-9]+){3}.*",
            // Hive, Trino and Athena
            "[0-9]{6}_[0-9]+(?:_.*)?|bucket_[0-9]{5}.*|[0-9]{8}_[0-9]{6}_[0-9]{5}_.*",
            // Redshift and BigQuery
            ".*[0-9]{4}_part_[0-9]+|(?:.*[^0-9])?0{6}[0-9]{6}",
            ".*" + UUID + ".*\\.parquet"));

    /** A file's extension, a draft's, or a UUID. Spark and Hadoop give folders such names too, but leave a marker in them. */
    private static final Pattern FILES_NAME =
            Pattern.compile("(?i).*\\.(?:parquet|parq|pqt?|snappy|gz|gzip|zstd?|lz4|json"
                    + "|csv|txt|md|log|tmp|temp|part|partial|inprogress|_copying_|bak|old|lock)(?:[^a-z/][^/]*)?|.*"
                    + UUID + "[^/]*");

    /** It takes more than ten times as many to cut a folder short. With fewer, an unlisted key is merely new. */
    private static final int MANY_DELETED = 1000;

    private final S3Client client;
    private final S3Versions versions;
    private final S3Path top;
    private final PathRange range;
    private final List<String> shown;
    private final Predicate<String> matters;

    private interface Probe {
        Optional<BlindSpot> of(String path) throws IOException;
    }

    BlindSpots(S3Client client, S3Path top, PathRange range, List<String> shown, Predicate<String> matters) {
        this.client = client;
        this.top = top;
        this.range = range;
        this.shown = shown;
        this.matters = matters;
        versions = new S3Versions(client);
    }

    List<BlindSpot> find() throws IOException {
        return switch (client.vendor(top)) {
            case MINIO -> behindObjects();
            case SEAWEEDFS -> {
                List<BlindSpot> found = new ArrayList<>(uploadFolders());
                found.addAll(behindDeletedKeys());
                yield found;
            }
            case AMAZON, UNKNOWN -> List.of();
        };
    }

    /** MinIO lists nothing of {@code a/} while any version of an object {@code a} exists, and no request tells that. */
    private List<BlindSpot> behindObjects() throws IOException {
        Set<String> objects = new TreeSet<>();
        shown.stream().filter(this::mayNameAFolder).forEach(objects::add);
        if (versions.mayBeKept(top)) {
            versions.visit(top, range, key -> {
                if (key.deleted() && mayNameAFolder(key.path())) {
                    objects.add(key.path());
                }
            });
        }
        return probe(
                objects,
                object -> FILES_NAME.matcher(object).matches() && !client.exists(S3Path.parse(object + "/_SUCCESS"))
                        ? Optional.empty()
                        : Optional.of(new BlindSpot(
                                object + "/",
                                "MinIO lists no file in this folder while an object of the same name exists, or a deleted"
                                        + " version of one. Rename that object to end in .parquet, or move it away, and"
                                        + " remove all its old versions")));
    }

    private boolean mayNameAFolder(String object) {
        return !NO_FOLDERS_NAME
                        .matcher(object.substring(object.lastIndexOf('/') + 1))
                        .matches()
                && matters.test(object + "/");
    }

    /** SeaweedFS passes over a folder of this name, unless a listing starts inside it. */
    private List<BlindSpot> uploadFolders() throws IOException {
        Set<String> folders = new TreeSet<>();
        for (String path : shown) {
            int slash = path.lastIndexOf('/');
            while (slash >= top.toString().length() - 1 && folders.add(path.substring(0, slash) + "/.uploads/")) {
                slash = path.lastIndexOf('/', slash - 1);
            }
        }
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

    /** SeaweedFS 4.18 leaves a folder once deleted keys have used up a page, but lists its versions to the end. */
    private List<BlindSpot> behindDeletedKeys() throws IOException {
        if (!versions.mayBeKept(top)) {
            return List.of();
        }
        Set<String> listed = new HashSet<>(shown);
        Multiset<String> deleted = HashMultiset.create();
        List<String> unlisted = new ArrayList<>();
        versions.visit(top, range, key -> {
            if (key.deleted()) {
                deleted.add(key.path().substring(0, key.path().lastIndexOf('/') + 1));
            } else if (range.surelyHolds(key.path()) && !listed.contains(key.path())) {
                unlisted.add(key.path());
            }
        });
        return deleted.elementSet().stream()
                .filter(folder -> deleted.count(folder) >= MANY_DELETED && matters.test(folder))
                .flatMap(folder -> unlisted.stream()
                        .filter(path -> path.startsWith(folder))
                        .limit(1)
                        .map(path -> new BlindSpot(
                                folder,
                                "SeaweedFS does not list " + path + " behind this folder's many deleted files;"
                                        + " remove their versions")))
                .toList();
    }

    private static List<BlindSpot> probe(Set<String> paths, Probe probe) throws IOException {
        return Parallel.map(List.copyOf(paths), REQUESTS, probe::of).stream()
                .flatMap(Optional::stream)
                .toList();
    }
}
