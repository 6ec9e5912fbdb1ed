package shardproof.store.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.time.Duration;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import shardproof.store.Listing;
import shardproof.store.PathRange;
import shardproof.store.StoredFile;
import shardproof.store.local.FileCalls.Folder;
import shardproof.store.local.FolderNames.Name;

/** Walks local folders in {@link PathRange#FOLDER_ORDER}, entering only those that the range reaches. */
final class LocalListing implements Listing {
    private static final int REMEMBERED_FROM_NAMES = 1024;

    /** Every open and close takes one kernel lock of the whole process, on which more walkers would only spin. */
    private static final Semaphore TURNS = new Semaphore(8, true);

    /** Walks that keep their turns longer are waiting for a disk or a network, and there more walkers do help. */
    private static final Duration LONGEST_WAIT_FOR_TURN = Duration.ofSeconds(1);

    /** Large folders, which many ranges cut through, and any that a range cuts while it is being read. */
    private final ConcurrentMap<String, SharedNames> shared = new ConcurrentHashMap<>();

    private final FileCalls calls;

    LocalListing(FileCalls calls) {
        this.calls = calls;
    }

    @Override
    public void visit(String folder, PathRange range, Predicate<StoredFile> visitor) throws IOException {
        visitWithFolders(folder, range, visitor, _ -> {});
    }

    @Override
    public void visitWithFolders(
            String folder, PathRange range, Predicate<StoredFile> visitor, Consumer<String> folders)
            throws IOException {
        PathRange within = range.within(folder);
        if (within == null) {
            return;
        }
        boolean hasTurn = Uninterruptibles.tryAcquireUninterruptibly(TURNS, LONGEST_WAIT_FOR_TURN);
        try {
            walkFrom(folder, new Walk(within, visitor, folders));
        } finally {
            if (hasTurn) {
                TURNS.release();
            }
        }
    }

    private void walkFrom(String folder, Walk walk) throws IOException {
        LocalPaths.checkAbsolute(folder);
        Folder open;
        try {
            open = calls.openFolder(folder);
        } catch (NoSuchFileException e) {
            return;
        } catch (IOException e) {
            throw LocalPaths.explain(folder, e);
        }
        walk.walkAndClose(open, folder);
    }

    /** One visit. Its methods return false once the range or the visitor has ended. */
    private final class Walk {
        private final PathRange range;
        private final Predicate<StoredFile> visitor;
        private final Consumer<String> folders;

        Walk(PathRange range, Predicate<StoredFile> visitor, Consumer<String> folders) {
            this.folders = folders;
            this.range = range;
            this.visitor = visitor;
        }

        boolean walkAndClose(Folder open, String folder) throws IOException {
            try (open) {
                if (folder.length() >= LocalPaths.MAX_BYTES) {
                    throw new IOException(folder + ": File name too long");
                }
                folders.accept(folder);
                return walk(open, folder);
            }
        }

        private boolean walk(Folder open, String folder) throws IOException {
            String after = range.after() != null && range.after().startsWith(folder) ? range.after() : null;
            // A folder that the walk has entered lies wholly before the range's end, unless it holds that end.
            String upTo = range.upTo() != null && range.upTo().startsWith(folder) ? range.upTo() : null;
            FolderNames names = after == null && upTo == null ? ownNames(open, folder) : sharedNames(open, folder);
            int first = after == null ? 0 : firstReaching(names, folder, after);
            int last = upTo == null ? names.size() : firstReaching(names, folder, upTo);
            for (int index = first; index < names.size(); index++) {
                Name name = names.get(index);
                String path = folder.concat(new String(name.text(), UTF_8));
                if (upTo != null && index >= last && PathRange.FOLDER_ORDER.compare(path, upTo) > 0) {
                    return false;
                }
                boolean pastStart = after == null || index > first || PathRange.FOLDER_ORDER.compare(path, after) > 0;
                if (!visitEntry(open, name, path, pastStart)) {
                    return false;
                }
            }
            return true;
        }

        private boolean visitEntry(Folder parent, Name name, String path, boolean pastStart) throws IOException {
            if (!name.exact()) {
                return !pastStart || visitor.test(StoredFile.misnamed(path));
            }
            // The type that the folder gave is only a hint: the entry may have been replaced since.
            Folder folder = name.wasFolder() ? openIfFolder(parent, name, path) : null;
            if (folder == null) {
                Inode inode = statIfPresent(parent, name, path);
                if (inode == null) {
                    return true;
                }
                if (!inode.isFolder()) {
                    return !pastStart || visitFile(path, inode);
                }
                folder = openIfFolder(parent, name, path);
            }
            if (folder == null) {
                if (statIfPresent(parent, name, path) != null) {
                    throw new IOException(path + "/: not a folder");
                }
                return true;
            }
            if (path.equals(range.upTo())) {
                folder.close();
                return false;
            }
            return walkAndClose(folder, path.concat("/"));
        }

        private boolean visitFile(String path, Inode inode) {
            inode.awaitNextTick();
            return visitor.test(new StoredFile(path, inode.size(), inode.version(), inode.isRegular()));
        }

        private @Nullable Folder openIfFolder(Folder parent, Name name, String path) throws IOException {
            try {
                return parent.open(name.text());
            } catch (NoSuchFileException | NotDirectoryException e) {
                return null;
            } catch (IOException e) {
                throw LocalPaths.explain(path + "/", e);
            }
        }

        private @Nullable Inode statIfPresent(Folder parent, Name name, String path) throws IOException {
            try {
                return parent.stat(name.text());
            } catch (NoSuchFileException e) {
                return null;
            } catch (IOException e) {
                throw LocalPaths.explain(path, e);
            }
        }
    }

    /** Everything in and below the names before this index precedes the bound. */
    private static int firstReaching(FolderNames names, String folder, String bound) {
        int slash = bound.indexOf('/', folder.length());
        return names.countBefore(bound.substring(folder.length(), slash < 0 ? bound.length() : slash));
    }

    /** No other range reaches this folder, unless the visit stops in it. */
    private FolderNames ownNames(Folder open, String path) throws IOException {
        FolderNames names = FolderNames.read(open, path);
        if (names.size() >= REMEMBERED_FROM_NAMES) {
            shared.putIfAbsent(path, new SharedNames(names));
        }
        return names;
    }

    private FolderNames sharedNames(Folder open, String path) throws IOException {
        SharedNames folder = shared.computeIfAbsent(path, _ -> new SharedNames(null));
        FolderNames names = folder.names(open, path);
        if (names.size() < REMEMBERED_FROM_NAMES) {
            shared.remove(path, folder);
        }
        return names;
    }

    private static final class SharedNames {
        private @Nullable FolderNames names;

        SharedNames(@Nullable FolderNames names) {
            this.names = names;
        }

        synchronized FolderNames names(Folder open, String path) throws IOException {
            if (names == null) {
                names = FolderNames.read(open, path);
            }
            return names;
        }
    }
}
