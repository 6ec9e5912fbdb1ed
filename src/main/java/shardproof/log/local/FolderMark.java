package shardproof.log.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import shardproof.common.PrivateFiles;

/**
 * Tells a state folder from a copy of it, which may be a backup that lacks a release or a void. The mark is a file that
 * holds its own inode number and time of creation, which no copy keeps. It is made anew whenever the folder is opened or
 * closed, so that an older mark does not fit even if it is written over the present one.
 */
public final class FolderMark {
    private static final String NAME = "mark";

    private FolderMark() {}

    static boolean exists(Path folder) {
        return Files.exists(folder.resolve(NAME));
    }

    /** False for a folder without a mark, which is new or comes from an earlier version. */
    public static boolean showsCopy(Path folder) throws IOException {
        Path mark = folder.resolve(NAME);
        try {
            while (true) {
                String identity = identity(mark);
                byte[] content = Files.readAllBytes(mark);
                // The process that has the folder may have renewed the mark in between.
                if (identity.equals(identity(mark))) {
                    return !identity.equals(new String(content, UTF_8));
                }
            }
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /** The caller holds the folder's lock. */
    public static void renew(Path folder) throws IOException {
        Path draft = folder.resolve(NAME + ".draft");
        try {
            Files.deleteIfExists(draft);
            try (FileChannel file = PrivateFiles.open(draft)) {
                FileTime created = (FileTime) Files.getAttribute(draft, "creationTime");
                Channels.newOutputStream(file).write(identity(draft).getBytes(UTF_8));
                // A file system that keeps no time of creation gives that of the last write instead.
                Files.setLastModifiedTime(draft, created);
                file.force(true);
            }
            PrivateFiles.rename(draft, folder.resolve(NAME));
        } catch (IOException e) {
            throw LedgerFile.cannotWrite(folder, e);
        }
    }

    static String identity(Path file) throws IOException {
        Map<String, Object> attributes = Files.readAttributes(file, "unix:ino,creationTime");
        return attributes.get("ino") + " " + attributes.get("creationTime") + "\n";
    }
}
