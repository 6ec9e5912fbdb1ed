package shardproof.task;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import shardproof.job.Locations;
import shardproof.store.Stores;

/**
 * Folders of one name in a source's bucket and in an archive's. Replication keeps an object's name, so only between such
 * folders can it carry a deletion, and there it can even if the archive's files were written in another way.
 */
public record MirroredFolders(String source, String archive) {
    /** The folders that two path patterns have in common, apart from their buckets. */
    public static Optional<MirroredFolders> of(@Nullable String sourcePath, String archivePath) {
        if (sourcePath == null || !Stores.isRemote(sourcePath) || !Stores.isRemote(archivePath)) {
            return Optional.empty();
        }
        Folder source = Folder.of(sourcePath);
        Folder archive = Folder.of(archivePath);
        String longer = source.name.length() > archive.name.length() ? source.name : archive.name;
        return !source.bucket.equals(archive.bucket) && Locations.overlap(source.name, archive.name)
                ? Optional.of(new MirroredFolders(source.bucket + longer, archive.bucket + longer))
                : Optional.empty();
    }

    /** A pattern's top folder, cut before the slash that follows its bucket. */
    private record Folder(String bucket, String name) {
        static Folder of(String pattern) {
            String folder = Locations.topFolder(pattern);
            int slash = folder.indexOf('/', Stores.S3_SCHEME.length());
            return new Folder(folder.substring(0, slash), folder.substring(slash));
        }
    }
}
