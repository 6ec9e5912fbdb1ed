package shardproof.worker.custody;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import shardproof.manifest.FileEntry;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.store.local.LocalVersion;
import shardproof.store.s3.ObjectTime;
import shardproof.task.CustodyTask;

/** The marks by which a file is known again, each as a 64-bit hash, and what a local file says of itself today. */
final class FileIdentities {
    private FileIdentities() {}

    /** A file with this mark may be the same as another with it, in the sense of {@code by}. */
    static long mark(FileEntry entry, CustodyTask.Recognize.By by) {
        return hash(
                switch (by) {
                    case CONTENT -> String.valueOf(entry.sha256());
                    case LOCAL_VERSION -> entry.file().physical().version();
                    case SAME_FILE ->
                        LocalVersion.of(entry.file())
                                .map(version -> version.inode() + " " + entry.sha256())
                                .orElse(entry.file().physical().toString());
                });
    }

    /**
     * What a listing shows of a file that outlasts a change of mode. The path counts, because folders hold columns, lifecycle
     * rules go by prefixes, and two objects can have one ETag.
     */
    static long listed(StoredFile file) {
        String identity = LocalVersion.of(file)
                .map(version -> version.inode() + " " + version.modifiedNanos())
                .orElseGet(() -> ObjectTime.without(file.physical()));
        return hash(file.size() + " " + identity + " " + file.detailsSha256() + " " + file.path());
    }

    static long path(FileEntry entry) {
        return hash(entry.path());
    }

    /** A hard link has its file's inode, but is a copy that outlasts the other name's deletion. */
    static boolean hasOneName(FileEntry entry) throws IOException {
        try {
            return Files.getAttribute(Path.of(entry.path()), "unix:nlink").equals(1);
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /** Whether the very file that was listed has been changed since, as by the deletion of its other name. */
    static boolean changedSince(FileEntry entry) throws IOException {
        try {
            Map<String, Object> now = Files.readAttributes(Path.of(entry.path()), "unix:ino,ctime");
            return LocalVersion.of(entry.file())
                    .filter(then -> Long.valueOf(then.inode()).equals(now.get("ino"))
                            && !FileTime.from(then.changedNanos(), TimeUnit.NANOSECONDS)
                                    .equals(now.get("ctime")))
                    .isPresent();
        } catch (NoSuchFileException e) {
            return true;
        }
    }

    /** Whether a local file existed by then. Where the file system keeps no time of birth, that of the last write serves. */
    static boolean madeBy(FileEntry entry, Instant time) throws IOException {
        try {
            return !Stores.isRemote(entry.path())
                    && !Files.readAttributes(Path.of(entry.path()), BasicFileAttributes.class)
                            .creationTime()
                            .toInstant()
                            .isAfter(time);
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    private static long hash(String text) {
        return Hashing.murmur3_128().hashString(text, UTF_8).asLong();
    }
}
