package shardproof.workstore;

import com.google.common.base.Preconditions;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import shardproof.common.Sha256;
import shardproof.store.PathRange;
import shardproof.store.Store;

/** The durable area of the work store: manifest nodes and shard maps, each named by its SHA-256. */
public final class EvidenceStore {
    private static final String SET_ASIDE = "removing/";
    private static final String LISTS = "lists/";
    private static final Pattern CLUSTER = Pattern.compile("/log-([0-9a-f-]{36})[^/]*/[^/]+$");

    private final Store store;
    private final ObjectWriter writer;
    private final String folder;

    public EvidenceStore(Store store, String workFolder) {
        this(store, store::write, workFolder);
    }

    public EvidenceStore(Store store, ObjectWriter writer, String workFolder) {
        this.writer = writer;
        this.store = store;
        this.folder = workFolder + "evidence/";
    }

    public boolean liesIn(String parent) {
        return folder.startsWith(parent);
    }

    /** Returns the content's name once it is durable. */
    public String put(byte[] content) throws IOException {
        String name = Sha256.hex(content);
        writer.write(folder + name, MemorySegment.ofArray(content), Store.Durability.SYNCED);
        return name;
    }

    /** Whether somebody else finds an object that only this call has written, and so shares the store. The object is then deleted. */
    public boolean probe(Predicate<String> finds) throws IOException {
        String name = put(("probe " + UUID.randomUUID()).getBytes(StandardCharsets.US_ASCII));
        try {
            return finds.test(name);
        } finally {
            store.delete(folder + name);
        }
    }

    /** Returns the content, or throws {@link LostObjectException}. */
    public byte[] get(String name) throws IOException {
        Preconditions.checkArgument(Sha256.isHex(name), "not a SHA-256");
        try {
            byte[] content = read(name);
            if (!Sha256.hex(content).equals(name)) {
                throw new LostObjectException(List.of(name));
            }
            return content;
        } catch (NoSuchFileException e) {
            throw new LostObjectException(List.of(name));
        }
    }

    /** Empty if the content is absent or damaged. */
    public Optional<byte[]> find(String name) throws IOException {
        try {
            return Optional.of(get(name));
        } catch (LostObjectException e) {
            return Optional.empty();
        }
    }

    /**
     * Deletes an object once a copy of it is durable, in which {@link #get} still finds it. After a failure the deletion
     * may still land at any time, so the copy must stay.
     *
     * @param removal an id that no other caller uses, so that nobody else drops the copy
     * @return false if there was nothing to copy, and so nothing is deleted
     */
    public boolean setAside(String name, String removal) throws IOException {
        Preconditions.checkArgument(Sha256.isHex(name), "not a SHA-256");
        if (store.rename(folder + name, copyOf(name, removal))) {
            return true;
        }
        Optional<byte[]> content = find(name);
        if (content.isPresent()) {
            writer.write(copyOf(name, removal), MemorySegment.ofArray(content.get()), Store.Durability.SYNCED);
            store.deleteOnce(folder + name);
        }
        return content.isPresent();
    }

    /** Deletes the copy that {@link #setAside} made, and returns the name. */
    public String dropCopy(String name, String removal) throws IOException {
        store.delete(copyOf(name, removal));
        return name;
    }

    /** Hands over the name of every object. */
    public void forEachName(Consumer<String> visitor) throws IOException {
        store.listing().visit(folder, PathRange.ALL, file -> {
            String name = file.path().substring(folder.length());
            if (Sha256.isHex(name)) {
                visitor.accept(name);
            }
            return true;
        });
    }

    /** Stores a list of objects under a name of its own, which an {@code id} that is never used again ends. */
    public String putList(byte[] content, String id) throws IOException {
        String name = Sha256.hex(content) + "." + id;
        writer.write(folder + LISTS + name, MemorySegment.ofArray(content), Store.Durability.SYNCED);
        return name;
    }

    /** Empty if the list is absent or damaged. */
    public Optional<byte[]> findList(String name) throws IOException {
        try {
            return Optional.of(store.read(folder + LISTS + name))
                    .filter(content -> name.startsWith(Sha256.hex(content)));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }

    /** Returns the name. */
    public String deleteList(String name) throws IOException {
        store.delete(folder + LISTS + name);
        return name;
    }

    private byte[] read(String name) throws IOException {
        try {
            return WorkObjects.read(store, folder, name, store::read);
        } catch (NoSuchFileException absent) {
            List<String> copies = new ArrayList<>();
            store.listing().visit(folder + SET_ASIDE, PathRange.ALL, file -> copies.add(file.path()));
            for (String copy : copies) {
                try {
                    if (copy.startsWith(copyOf(name, ""))) {
                        return store.read(copy);
                    }
                } catch (NoSuchFileException dropped) {
                    absent.addSuppressed(dropped);
                }
            }
            throw absent;
        }
    }

    private String copyOf(String name, String removal) {
        return folder + SET_ASIDE + name + "." + removal;
    }

    /** Where control nodes keep their high-water marks. */
    public String markFolder() {
        return folder + "witness/";
    }

    /** Whether more than one cluster has left marks here, so that no one ledger knows what is needed. */
    public boolean servesSeveralClusters() throws IOException {
        Set<String> clusters = new HashSet<>();
        store.listing().visit(markFolder(), PathRange.ALL, file -> {
            CLUSTER.matcher(file.path()).results().forEach(match -> clusters.add(match.group(1)));
            return true;
        });
        return clusters.size() > 1;
    }

    public ReadAhead readAhead() {
        return ReadAhead.forPath(folder);
    }
}
