package shardproof.input.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.input.InputException;
import shardproof.input.table.TableFaults;
import shardproof.input.table.TableFolder;
import shardproof.store.PathRange;
import shardproof.store.StoredFile;

/** Finds the current metadata of a table that has no catalog. */
final class VersionHint {
    private VersionHint() {}

    /** The hint is written after a commit, and so can lag. */
    static StoredFile follow(TableFolder table) throws IOException {
        String folder = table.root() + "metadata/";
        StoredFile hint = table.find(folder + "version-hint.text");
        Long version =
                hint == null || !hint.regular() ? null : Longs.tryParse(new String(table.read(hint), UTF_8).strip());
        if (hint == null && table.list(folder, PathRange.ALL).isEmpty()) {
            throw InputException.at(Code.ARCHIVE_ABSENT, folder, "it holds no metadata of an Iceberg table");
        }
        if (version == null) {
            throw needsCatalog(folder, "it has no version-hint.text with a number");
        }
        // A catalog numbers its files from 00000, and leaves the hint of a table that it took over as it was.
        for (StoredFile file : table.list(folder, new PathRange(folder + "0", folder + "1"))) {
            if (file.path().endsWith(".metadata.json")) {
                throw needsCatalog(file.path(), "a catalog has written this file, so the version hint may be stale");
            }
        }
        StoredFile current = null;
        for (StoredFile next; (next = find(table, folder, version)) != null; version++) {
            current = next;
        }
        if (current == null) {
            throw TableFaults.damaged(
                    folder, "the metadata of version " + version + ", which the hint names, is missing");
        }
        return current;
    }

    private static @Nullable StoredFile find(TableFolder table, String folder, long version) throws IOException {
        List<String> paths = Stream.of(".metadata.json", ".gz.metadata.json", ".metadata.json.gz")
                .map(ending -> folder + "v" + version + ending)
                .toList();
        Map<String, StoredFile> found = table.find(paths);
        if (found.size() > 1) {
            throw TableFaults.damaged(folder, "version " + version + " has two metadata files");
        }
        return found.isEmpty()
                ? null
                : table.require(found, found.keySet().iterator().next(), -1);
    }

    private static InputException needsCatalog(String path, String cause) {
        return TableFaults.unsupported(
                path,
                cause
                        + ". Only the catalog of this Iceberg table knows its state; name it under `catalog`, or give init --catalog");
    }
}
