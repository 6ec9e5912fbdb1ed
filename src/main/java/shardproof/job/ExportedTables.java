package shardproof.job;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.store.Store;
import shardproof.store.StoredFile;

/** Finds the database table of which a file is an export, by the status files that RDS writes above it. One thread uses it. */
public final class ExportedTables {
    /** A table's folder holds its batches, which may hold partitions. */
    private static final int LEVELS = 3;

    /** No export has as many roots, so this only bounds the requests for other folders with dots in their names. */
    private static final int MAX_ROOTS = 10_000;

    private final Surroundings surroundings;
    private final Set<String> roots = new HashSet<>();
    private final Map<String, String> tablesByFolder = new HashMap<>();

    /** For the files below {@code topFolder}. */
    public ExportedTables(Store store, Map<String, String> profiles, String topFolder) {
        surroundings = new Surroundings(store, profiles, topFolder);
    }

    /** Whether a file lies as an export's would, which needs no request. */
    public static boolean mayBeExported(String path) {
        return !tableFolders(path).isEmpty();
    }

    /** The table as {@code database.schema.table}; null if no status file names the file's folder. */
    public @Nullable String tableOf(String path) throws IOException {
        for (String folder : tableFolders(path)) {
            String database = ListingCheck.parentOf(folder);
            readReports(database);
            readReports(ListingCheck.parentOf(database));
            String table = tablesByFolder.get(folder);
            if (table != null) {
                return table;
            }
        }
        return null;
    }

    private void readReports(String root) throws IOException {
        if (root.isEmpty() || root.equals(PathPattern.S3) || roots.size() == MAX_ROOTS || !roots.add(root)) {
            return;
        }
        for (StoredFile report : surroundings.reportsIn(root, RdsReport.OF_TABLES)) {
            tablesByFolder.putAll(RdsReport.tablesByFolder(report, surroundings.store()));
        }
    }

    /** RDS names a table's folder {@code schema.table}. */
    private static List<String> tableFolders(String path) {
        List<String> found = new ArrayList<>();
        String folder = Layout.folderOf(path);
        // Most paths have no such name at all, and the gate asks about every file.
        for (int level = 0; level < LEVELS && folder.indexOf('.') >= 0; level++) {
            String parent = ListingCheck.parentOf(folder);
            boolean bucket = parent.equals(PathPattern.S3);
            if (!bucket && folder.indexOf('.', parent.length()) >= 0 && folder.indexOf('=', parent.length()) < 0) {
                found.add(folder);
            }
            folder = parent;
        }
        return found;
    }
}
