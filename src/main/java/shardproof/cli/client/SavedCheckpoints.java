package shardproof.cli.client;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.api.Checkpoint;
import shardproof.common.AtomicFiles;
import shardproof.common.Json;
import shardproof.common.PrivateFiles;
import shardproof.common.Sha256;
import tools.jackson.core.JacksonException;

/**
 * The checkpoints that this account has had from one cluster or state folder. Each is a file that is named after its
 * content, and is removed only once a later one is on disk. So commands that run at once need no lock, and none can
 * replace a newer checkpoint with an older one.
 *
 * @param place names the cluster or the state folder in messages
 */
public record SavedCheckpoints(Path folder, String place) {
    private static final Logger LOG = LoggerFactory.getLogger(SavedCheckpoints.class);
    private static final String PLACE = "place";

    /** The state folder or the cluster from which a checkpoint's file came. */
    static String placeOf(Path file) {
        try {
            return Files.readString(file.resolveSibling(PLACE));
        } catch (IOException e) {
            LOG.debug("The place of {} is unknown", file, e);
            return "another place";
        }
    }

    /** The account's other checkpoints, by their files. */
    Map<Path, Checkpoint> elsewhere() {
        return Maps.filterKeys(
                new CheckpointHome(Objects.requireNonNull(folder.getParent())).read(),
                file -> !file.startsWith(folder));
    }

    /** By their files. Any that are {@code damaged}, or {@code unreadable} for now, are reported instead. */
    static Map<Path, Checkpoint> read(Path folder, Consumer<Path> damaged, Consumer<Path> unreadable) {
        Map<Path, Checkpoint> all = new LinkedHashMap<>();
        List<Runnable> reports = new ArrayList<>();
        for (Path file : list(folder)) {
            String name = file.getFileName().toString();
            try {
                byte[] content = Sha256.isHex(name) ? Files.readAllBytes(file) : null;
                if (content != null && Sha256.hex(content).equals(name)) {
                    all.put(file, Json.parse(content, Checkpoint.class));
                } else if (content != null) {
                    reports.add(() -> damaged.accept(file));
                }
            } catch (NoSuchFileException e) {
                if (!Files.isSymbolicLink(file)) {
                    // Another command has replaced it, perhaps with one that the listing did not show.
                    return read(folder, damaged, unreadable);
                }
                reports.add(() -> damaged.accept(file));
            } catch (JacksonException e) {
                reports.add(() -> damaged.accept(file));
            } catch (IOException e) {
                LOG.debug("{} cannot be read", file, e);
                reports.add(() -> unreadable.accept(file));
            }
        }
        reports.forEach(Runnable::run);
        return all;
    }

    Path fileOf(Checkpoint checkpoint) {
        return folder.resolve(Sha256.hex(Json.bytes(checkpoint)));
    }

    /** Returns whether it is on disk now. */
    boolean save(Checkpoint checkpoint) {
        // An account without a home folder has a relative path for it.
        if (!folder.isAbsolute()) {
            return false;
        }
        try {
            Files.createDirectories(folder);
            if (!Files.exists(folder.resolve(PLACE))) {
                Files.writeString(folder.resolve(PLACE), place);
            }
            AtomicFiles.replace(
                    fileOf(checkpoint), draft -> PrivateFiles.sync(Files.write(draft, Json.bytes(checkpoint))));
            PrivateFiles.sync(folder);
            return true;
        } catch (IOException e) {
            LOG.debug("{} has taken no checkpoint", folder, e);
            return false;
        }
    }

    void remove(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            LOG.debug("{} stays", file, e);
        }
    }

    static List<Path> list(Path folder) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        } catch (IOException e) {
            LOG.debug("{} holds no checkpoint", folder, e);
            return List.of();
        }
    }
}
