package shardproof.log.raft.admission;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import shardproof.log.raft.Checksummed;
import shardproof.log.raft.Roster;
import shardproof.store.Store;

/** The published rosters in the work store. Each has a file whose name sorts by its version, so a late write hides no newer one. */
final class RosterFiles {
    private static final String ENDING = ".roster";

    private final Store store;
    private final String folder;
    private volatile @Nullable Roster lastRead;

    RosterFiles(Store store, String folder) {
        this.store = store;
        this.folder = folder;
    }

    boolean owns(String path) {
        return path.startsWith(folder) && path.endsWith(ENDING);
    }

    void write(Roster roster) throws IOException {
        store.write(path(roster), MemorySegment.ofArray(Checksummed.encode(roster)), Store.Durability.SYNCED);
    }

    /** A damaged file counts as missing, so that the nodes which know its roster write it again. */
    @Nullable
    Roster newest(List<String> listed) throws IOException {
        for (String path : listed.stream().sorted(Comparator.reverseOrder()).toList()) {
            Roster roster = lastRead;
            if (roster == null || !path.equals(path(roster))) {
                roster =
                        Checksummed.decode(path, store.read(path), Roster.class).orElse(null);
            }
            if (roster != null) {
                lastRead = roster;
                return roster;
            }
        }
        return null;
    }

    private String path(Roster roster) {
        return folder
                + String.format(
                        Locale.ROOT,
                        "members-%010d-%019d-%019d",
                        roster.epoch(),
                        roster.version().term(),
                        roster.version().index())
                + ENDING;
    }
}
