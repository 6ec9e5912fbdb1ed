package shardproof.control.simulation;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import shardproof.store.FileChangedException;
import shardproof.store.Listing;
import shardproof.store.Place;
import shardproof.store.Store;
import shardproof.store.StoredFile;

/** One worker's way to the input. While it is lost, the worker is at another place, where every input file is absent. */
final class SimulationMount {
    private static final Place BARE_DISK = new Place("/ (ext4) on worker");

    boolean lost;

    final Store store;

    SimulationMount(SimulationStore real) {
        Listing withoutInput = (folder, range, visitor) -> {
            if (folder.startsWith(SimulationWorkStore.WORK)) {
                real.listing().visit(folder, range, visitor);
            }
        };
        Listing listing =
                (folder, range, visitor) -> (lost ? withoutInput : real.listing()).visit(folder, range, visitor);
        store = Reflection.newProxy(Store.class, (self, method, arguments) -> {
            if (method.getName().equals("withProfiles")) {
                return self;
            }
            if (method.getName().equals("listing")) {
                return listing;
            }
            if (lost && method.getName().equals("place")) {
                return BARE_DISK;
            }
            if (lost && method.getName().startsWith("read") && arguments[0] instanceof StoredFile file) {
                throw new FileChangedException(file.path());
            }
            try {
                return method.invoke(real, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }
}
