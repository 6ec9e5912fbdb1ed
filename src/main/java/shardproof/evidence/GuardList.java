package shardproof.evidence;

import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.common.LostOutputException;
import shardproof.common.PrivateFiles;
import shardproof.manifest.FileEntry;
import shardproof.store.Stores;
import shardproof.store.local.LocalIds;
import shardproof.store.s3.S3Version;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.SerializationFeature;

/**
 * The files that one command has released, each with what tells a deletion whether it is still the verified one. A folder has only
 * the latest command's list, since an earlier release's files may have become a last copy.
 */
public final class GuardList implements Closeable {
    private static final String NAME = "released.files.jsonl";

    private static final ObjectWriter LINES =
            Json.MAPPER.writer().withRootValueSeparator("\n").without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

    private final Path draft;

    private record ObjectGuard(
            String path, @Nullable String sha256, @Nullable String etag, String lastModified, List<String> at) {}

    /** {@code folderId} is null if this machine does not see the folder. The script then deletes nothing. */
    private record FileGuard(
            String path,
            @Nullable String sha256,
            @Nullable String fileId,
            @Nullable String folderId) {}

    public GuardList(EvidenceFolder evidence) {
        draft = evidence.folder().resolve("." + UUID.randomUUID() + ".draft");
    }

    /** To be called before a release is asked for, so that no way of failing leaves an earlier list behind. */
    public static void remove(Path folder) throws IOException {
        if (Files.isDirectory(folder)) {
            Files.deleteIfExists(folder.resolve(NAME));
        }
    }

    /** Adds files that were listed at these places. */
    public void add(List<FileEntry> files, List<String> places) throws IOException {
        var ids = new LocalIds();
        Map<String, Optional<String>> folderIds = new HashMap<>();
        try (OutputStream out = new BufferedOutputStream(
                        Files.newOutputStream(draft, StandardOpenOption.CREATE, StandardOpenOption.APPEND));
                SequenceWriter lines = LINES.writeValues(out)) {
            for (FileEntry entry : files) {
                String path = entry.path();
                Record guard = Stores.isRemote(path)
                        ? new ObjectGuard(
                                path,
                                entry.sha256(),
                                S3Version.eTagOf(entry.file().version()),
                                S3Version.lastModifiedOf(entry.file().version()),
                                places)
                        : new FileGuard(
                                path,
                                entry.sha256(),
                                LocalIds.ofFile(entry.file()).orElse(null),
                                folderIds
                                        .computeIfAbsent(
                                                path.substring(0, path.lastIndexOf('/') + 1),
                                                folder -> idOf(folder, ids))
                                        .orElse(null));
                lines.write(guard);
            }
            lines.flush();
            if (!files.isEmpty()) {
                out.write('\n');
            }
        } catch (IOException e) {
            throw LostOutputException.of(draft.resolveSibling(NAME), e);
        } catch (JacksonIOException e) {
            throw LostOutputException.of(draft.resolveSibling(NAME), requireNonNull(e.getCause()));
        }
    }

    private static Optional<String> idOf(String folder, LocalIds ids) {
        try {
            return Optional.of(ids.ofFolderInPlace(folder));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** Leaves no list if no shard was released. */
    public void publish() throws IOException {
        if (Files.exists(draft)) {
            PrivateFiles.sync(draft);
            Files.move(draft, draft.resolveSibling(NAME), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(draft);
    }
}
