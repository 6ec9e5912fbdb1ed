package shardproof.rules;

import java.util.List;
import java.util.Optional;
import shardproof.manifest.FileEntry;
import shardproof.store.StoredFile;
import shardproof.store.local.LocalVersion;

/**
 * Deleting a released file changes the version of an archive file that is its hard link. That voids nothing, provided that the
 * archive file is read again and has the same bytes: a write whose time was set back would look the same in a listing.
 */
public final class UnlinkRule {
    private UnlinkRule() {}

    /** What all names of a local file have in common, also after one of them is deleted. Empty for any other file. */
    public static Optional<List<Long>> identity(StoredFile file) {
        return LocalVersion.of(file).map(version -> List.of(version.inode(), version.modifiedNanos(), file.size()));
    }

    /** Whether a listed file differs from a verified one in nothing but its time of change. */
    public static boolean mayHaveLostName(FileEntry verified, StoredFile listed) {
        return verified.path().equals(listed.path())
                && verified.file().detailsSha256().equals(listed.detailsSha256())
                && identity(listed).isPresent()
                && identity(listed).equals(identity(verified.file()));
    }
}
