package shardproof.job;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;

/**
 * The paths that may belong to an archive, whatever it skips.
 *
 * @param speltOut by their depth, the folders {@code name=value} that its pattern spells out, as they are written there
 */
public record ArchivePaths(String folder, Map<Integer, String> speltOut) {
    /** A file that lies above a spelt-out folder, as a marker does, belongs to the archive. */
    public boolean has(String path) {
        List<String> names = Splitter.on('/').splitToList(path);
        return path.startsWith(folder)
                && speltOut.entrySet().stream()
                        .allMatch(spelt -> spelt.getKey() >= names.size() - 1
                                || Locations.literal(names.get(spelt.getKey())).equals(spelt.getValue()));
    }

    /** Whether it has every path below a folder. */
    public boolean hasAllOf(String other) {
        long depth = other.chars().filter(each -> each == '/').count();
        return has(other) && speltOut.keySet().stream().allMatch(spelt -> spelt < depth);
    }
}
