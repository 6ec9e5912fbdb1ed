package shardproof.job;

import java.util.List;
import shardproof.common.Code;

/** The folders in which a writer keeps its files until it commits them. One that remains marks an unfinished export in its parent. */
public final class Staging {
    static final String TEMPORARY = "_temporary/";

    /** Spark's dynamic overwrite, Hive, and the committers of EMRFS and S3A add the id of their job to these. */
    static final List<String> PREFIXES = List.of(".spark-staging", ".hive-staging", ".emrfs_staging", "__magic");

    private Staging() {}

    /** A source file in such a folder is not worth a read, since its writer will rename or delete it. */
    public static FileRole unlessStaged(String path, FileRole role) {
        if (role instanceof FileRole.Data && role.owner() != FileRole.ARCHIVE) {
            for (int slash = path.indexOf('/'); slash >= 0; slash = path.indexOf('/', slash + 1)) {
                if (startsAt(path, slash + 1)) {
                    return new FileRole.Faulty(
                            role.owner(), Code.EXPORT_UNFINISHED, "lies in the staging folder of an unfinished export");
                }
            }
        }
        return role;
    }

    /** Whether the name that starts at this place of a path is that of such a folder. */
    static boolean startsAt(String path, int start) {
        if (!path.startsWith("_", start) && !path.startsWith(".", start)) {
            return false;
        }
        return path.startsWith(TEMPORARY, start)
                || (path.indexOf('/', start) >= 0
                        && PREFIXES.stream().anyMatch(prefix -> path.startsWith(prefix, start)));
    }
}
