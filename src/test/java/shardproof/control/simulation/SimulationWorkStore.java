package shardproof.control.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Loses, damages and fills the work store, and remembers what it has held. */
final class SimulationWorkStore {
    static final String WORK = "/work-store/";
    static final String SCRATCH = WORK + "scratch/";
    static final String EVIDENCE = WORK + "evidence/";

    boolean full;

    private final SimulationEvents events;
    private final SimulationStore store;
    private final Map<String, Written> evidence = new HashMap<>();
    private final Set<String> everLost = new HashSet<>();
    private final Set<String> scratchNames = new HashSet<>();

    /** {@code moment} is that of the first write. */
    @SuppressWarnings("ArrayRecordComponent")
    record Written(byte[] bytes, long moment) {}

    SimulationWorkStore(SimulationEvents events, SimulationStore store) {
        this.events = events;
        this.store = store;
    }

    void on(SimulationStore.Access access, String path) throws IOException {
        if (access == SimulationStore.Access.WRITE && full) {
            throw new IOException(path + ": No space left on device");
        }
        if (access == SimulationStore.Access.WRITTEN && path.startsWith(EVIDENCE)) {
            evidence.putIfAbsent(name(path), new Written(store.get(path), events.moment()));
        }
        if (access == SimulationStore.Access.WRITTEN && path.startsWith(SCRATCH)) {
            scratchNames.add(name(path));
        }
        // Evidence that the service deletes excuses nothing.
        if (access == SimulationStore.Access.DELETE && !path.startsWith(EVIDENCE)) {
            events.require(path.startsWith(SCRATCH), "only scratch and evidence are deleted", "%s", path);
            everLost.add(name(path));
        }
    }

    /** A manifest node as it was written, whatever has become of it. */
    Written evidence(String name) {
        events.require(evidence.containsKey(name), "a verdict is bound to its files", "%s was never stored", name);
        return Objects.requireNonNull(evidence.get(name));
    }

    /** Of every scratch object that there has been. */
    Set<String> scratchNames() {
        return Set.copyOf(scratchNames);
    }

    boolean everLost(String name) {
        return everLost.contains(name);
    }

    /** Whether a manifest node is there, or a copy that was set aside, unless a fault has hit one of them. */
    boolean keeps(String name, @Nullable String beingDeleted) {
        return everLost.stream().anyMatch(lost -> lost.startsWith(name))
                || store.paths(EVIDENCE).stream()
                        .anyMatch(
                                path -> !path.equals(beingDeleted) && name(path).startsWith(name));
    }

    void lose(String folder) {
        List<String> paths = store.paths(folder);
        if (!paths.isEmpty()) {
            store.remove(hurt(events.any(paths)));
        }
    }

    /** Flips a bit of an object, or cuts it short. */
    void damage(String folder) {
        List<String> paths = store.paths(folder);
        if (paths.isEmpty()) {
            return;
        }
        String path = hurt(events.any(paths));
        try {
            byte[] bytes = store.get(path);
            if (bytes.length > 0) {
                int at = events.below(bytes.length);
                bytes[at] ^= (byte) (1 << events.below(Byte.SIZE));
                store.put(path, events.oneIn(3) ? Arrays.copyOf(bytes, at) : bytes);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void wipe(String folder) {
        store.paths(folder).forEach(path -> store.remove(hurt(path)));
    }

    private String hurt(String path) {
        everLost.add(name(path));
        events.note("object hurt", path);
        return path;
    }

    static String name(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}
