package shardproof.log.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.common.PrivateFiles;
import shardproof.common.StateHome;
import shardproof.log.FolderLock;

/**
 * Remembers outside a state folder how far its log has come. A snapshot of the folder's file system keeps the {@link
 * FolderMark} valid, so only a file elsewhere can show that it was rolled back. A rollback marker that is missing or behind shows
 * nothing, so no deletion is permitted while there is a {@link #gap}.
 *
 * <p>The length is kept under the name of the log's <i>branch</i>, a random id that moves with the folder. A copy or a
 * rollback begins a new branch, so that its growth says nothing against the folder that it came from. The branch that was
 * last seen at each path is kept too, since a rollback may lead to an earlier one, and so is the fact that a
 * folder has had a branch, since it may lead to a version that kept none.
 */
public final class RollbackWitness {
    private static final Logger LOG = LoggerFactory.getLogger(RollbackWitness.class);
    private static final String BRANCH = "branch";
    private static final String FOREBEARS = "forebears";
    private static final Comparator<Length> ORDER =
            Comparator.comparingLong(Length::generation).thenComparingLong(Length::bytes);

    record Length(long generation, long bytes) {
        static final Length NONE = new Length(0, 0);
    }

    /** The owner tells a log from an earlier one at the same path. */
    record Occupant(String owner, String branch) {}

    private final Path folder;
    private final WitnessFolders witnesses;
    private final boolean shortened;

    /** How far the branch is known to have come, here or elsewhere. */
    private final Length reached;

    /** Empty in a folder that is new, or comes from an earlier version. */
    private String branch;

    /**
     * The branches that this one has grown from, a line each, with how far each had come by then. Leaving one was recorded,
     * so it is no news to anybody, unless it has gone on since.
     */
    private final String forebears;

    private @Nullable Occupant occupant;

    /** The owners under which this very folder, at whatever path, has had a branch. */
    private List<String> upgraded;

    /** Takes its look now. A caller that does not hold the folder's lock loads the log afterwards. */
    public RollbackWitness(Path folder) throws IOException {
        this(folder, StateHome.folder("witness"));
    }

    RollbackWitness(Path folder, Path witnesses) throws IOException {
        this.folder = folder;
        this.witnesses = new WitnessFolders(folder, witnesses);
        // Each rollback marker is read before what it vouches for, since a writer changes them in the other order.
        boolean exists = Files.isDirectory(folder);
        occupant = exists ? this.witnesses.readOwn(place(), Occupant.class).orElse(null) : null;
        upgraded = Files.exists(folder.resolve(FolderLock.FILE))
                ? this.witnesses.readAll(origin(), String.class)
                : List.of();
        branch = exists ? readText(BRANCH) : "";
        forebears = exists ? readText(FOREBEARS) : "";
        Length witnessed = witnessed(branch);
        Length own = readableLength().orElse(witnessed);
        shortened = ORDER.compare(witnessed, own) > 0;
        reached = shortened ? witnessed : own;
    }

    /** Whether the log of that owner had gone further than it had when this rollback marker took its look. */
    public boolean showsRollback(@Nullable String owner) {
        return shortened
                || (branch.isEmpty() && owner != null && upgraded.contains(owner))
                || (occupant != null
                        && occupant.owner().equals(owner)
                        && !occupant.branch().equals(branch)
                        && !wasLeftAtItsEnd(occupant.branch()));
    }

    /**
     * Comes before {@link #renew}. The caller holds the folder's lock.
     *
     * @param diverged whether the folder is a copy or was rolled back, which the log must have recorded by now
     */
    public void begin(boolean diverged) throws IOException {
        try {
            if (diverged || branch.isEmpty()) {
                String left = branch + " " + reached.generation() + " " + reached.bytes() + "\n";
                PrivateFiles.replace(folder.resolve(FOREBEARS), (forebears + left).getBytes(UTF_8));
                branch = UUID.randomUUID().toString();
                PrivateFiles.replace(folder.resolve(BRANCH), branch.getBytes(UTF_8));
            }
            witnesses.enlist();
        } catch (IOException e) {
            throw LedgerFile.cannotWrite(folder, e);
        }
    }

    /** Vouches for all that is committed. Nothing may be appended meanwhile. */
    public void renew(@Nullable String owner) {
        try {
            if (owner != null) {
                witnesses.write(branch, length());
                var present = new Occupant(owner, branch);
                if (!present.equals(occupant) && witnesses.write(place(), present)) {
                    occupant = present;
                }
                if (!upgraded.contains(owner) && witnesses.write(origin(), owner)) {
                    upgraded = List.of(owner);
                }
            }
        } catch (IOException e) {
            LOG.debug("The witness of {} was not written", folder, e);
        }
    }

    /** Why a rollback of this command could go unnoticed, if it could, and the cure. Comes after {@link #begin}. */
    public synchronized Optional<String> gap() {
        return witnesses.gap();
    }

    private boolean wasLeftAtItsEnd(String forebear) {
        return Pattern.compile(Pattern.quote(forebear) + " (\\d{1,18}) (\\d{1,18})\n")
                .matcher(forebears)
                .results()
                .map(line -> new Length(Long.parseLong(line.group(1)), Long.parseLong(line.group(2))))
                .anyMatch(left -> ORDER.compare(witnessed(forebear), left) <= 0);
    }

    private Length witnessed(String anyBranch) {
        return witnesses.readAll(anyBranch, Length.class).stream().max(ORDER).orElse(Length.NONE);
    }

    private Optional<Length> readableLength() {
        try {
            return Optional.of(length());
        } catch (IOException e) {
            LOG.debug("The length of {} is unknown", folder, e);
            return Optional.empty();
        }
    }

    private String readText(String name) throws IOException {
        try {
            return new String(Files.readAllBytes(folder.resolve(name)), UTF_8);
        } catch (NoSuchFileException e) {
            return "";
        }
    }

    private Length length() throws IOException {
        Head head = LedgerFile.readHead(folder);
        return new Length(head.generation(), head.acknowledgedBytes());
    }

    private String place() throws IOException {
        return folder.toRealPath().toUri().toString();
    }

    /** The lock is never replaced or written, so a move and a snapshot keep its identity, and a copy does not. */
    private String origin() throws IOException {
        return "origin " + FolderMark.identity(folder.resolve(FolderLock.FILE));
    }
}
