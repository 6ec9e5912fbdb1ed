package shardproof.log.raft.replica;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.common.FileTrees;
import shardproof.common.PrivateFiles;
import shardproof.log.FolderLock;
import shardproof.log.raft.Checksummed;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.Membership;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.Roster;

/** A control node's disk: {@code replica/member.json}, and beside it Ratis's folder, named after the epoch. */
final class ReplicaFolder implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaFolder.class);
    private static final String DAMAGED = "set-aside-damaged";
    private static final String EMPTY = "set-aside-empty";
    private static final int PROBE_BYTES = 8 << 20;

    /**
     * See {@link PeerState} for the other fields.
     *
     * @param cluster the group. Releases up to 0.8.0 add the founders' names in brackets, and give no roster.
     */
    record Member(
            String cluster,
            Epoch epoch,
            boolean joined,
            @Nullable Roster roster) {}

    private final ReplicaConfig config;
    private final Membership membership;
    private final FolderLock lock;
    private volatile Member member;

    private ReplicaFolder(ReplicaConfig config, Membership membership, FolderLock lock) {
        this.membership = membership;
        this.config = config;
        this.lock = lock;
        this.member = describe(Epoch.first(config.group()), false);
    }

    static ReplicaFolder open(ReplicaConfig config, Membership membership) throws IOException {
        PrivateFiles.createFolder(config.folder());
        var folder = new ReplicaFolder(config, membership, FolderLock.acquireOrFail(config.folder()));
        try {
            folder.load();
        } catch (IOException | RuntimeException e) {
            folder.close();
            throw e;
        }
        return folder;
    }

    Member member() {
        return member;
    }

    /** The one that a restart would begin with. */
    Roster roster() {
        return Objects.requireNonNullElseGet(member.roster(), () -> Roster.assumed(config.peers()));
    }

    /** Stores the newest roster that this node has heard of. Returns whether the members were others before. */
    boolean remember() throws IOException {
        Roster before = roster();
        if (!membership.roster().equals(before)) {
            save(member.epoch(), member.joined());
        }
        return !roster().quorum().equals(before.quorum());
    }

    /** The folder for Ratis, made ready for the current epoch. */
    Path prepare() throws IOException {
        PrivateFiles.createFolder(config.folder());
        PrivateFiles.createFolder(root());
        Path group = root().resolve(member.epoch().id().toString());
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(root(), "*-*-*-*-*")) {
            for (Path found : folders) {
                if (!found.equals(group)) {
                    PrivateFiles.rename(found, group);
                }
            }
        }
        // Ratis leaves the parts of interrupted snapshots behind.
        FileTrees.deleteIfExists(group.resolve("tmp"));
        if (!Files.exists(group) || !Files.exists(memberFile())) {
            save(member.epoch(), false);
        }
        return root();
    }

    void markJoined() throws IOException {
        if (!member.joined()) {
            save(member.epoch(), true);
        }
    }

    /** Carries the log over into a new epoch. */
    void found(Epoch epoch) throws IOException {
        membership.enter(epoch);
        save(epoch, true);
    }

    /** Starts with an empty log in an epoch that another node began. */
    void adopt(Epoch epoch, boolean keepOldLog) throws IOException {
        membership.enter(epoch);
        setAside(keepOldLog ? "set-aside-epoch-" + member.epoch().id() : EMPTY, epoch);
    }

    /** The cause may lie outside the files, so no earlier log that was set aside is given up for this one. */
    void setAsideDamaged(String fault) throws IOException {
        String name = DAMAGED;
        for (int number = 2; Files.exists(root().resolveSibling(name)); number++) {
            name = DAMAGED + "-" + number;
        }
        LOG.warn("{} is damaged: {}. It is moved to {}, and this node starts empty.", root(), fault, name);
        setAside(name, member.epoch());
    }

    /** A folder that has never caught up is not worth keeping each time that its load fails. */
    void setAsideUnloadable(String fault) throws IOException {
        if (member.joined()) {
            setAsideDamaged(fault);
        } else {
            LOG.warn("{} cannot be loaded: {}. This node starts empty.", root(), fault);
            setAside(EMPTY, member.epoch());
        }
    }

    /** Tells a full or broken disk from damaged files. */
    void checkWritable() throws IOException {
        PrivateFiles.createFolder(config.folder());
        Path probe = config.folder().resolve("probe");
        try (var file = PrivateFiles.open(probe)) {
            Channels.newOutputStream(file).write(new byte[PROBE_BYTES]);
            file.force(true);
        } catch (IOException e) {
            throw new IOException("cannot write to " + config.folder() + ": " + e.getMessage(), e);
        } finally {
            Files.deleteIfExists(probe);
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    private void load() throws IOException {
        if (!Files.exists(root())) {
            return;
        }
        Optional<Member> stored = Files.exists(memberFile())
                ? Checksummed.decode(memberFile().toString(), Files.readAllBytes(memberFile()), Member.class)
                : Optional.empty();
        if (stored.isEmpty()) {
            setAsideDamaged("member.json is missing or fails its checksum");
            return;
        }
        Member found = stored.get();
        if (!found.cluster().startsWith(config.group().toString())) {
            throw new IOException(root() + " belongs to the cluster " + found.cluster() + ", not to " + config.group());
        }
        Roster remembered = found.roster() == null ? founders(found) : found.roster();
        membership.resume(found.epoch(), remembered);
        member = new Member(found.cluster(), found.epoch(), found.joined(), remembered);
    }

    private Roster founders(Member old) throws IOException {
        String cluster = old.cluster();
        List<String> names =
                Splitter.on(", ").splitToList(cluster.substring(cluster.indexOf('[') + 1, cluster.length() - 1));
        if (!config.peers().keySet().containsAll(names)) {
            throw new IOException(
                    root() + " belongs to the cluster " + cluster + ", so --controls must list those nodes.");
        }
        Roster listed = Roster.assumed(Maps.filterKeys(config.peers(), names::contains));
        return old.joined() ? listed.confirmed() : listed;
    }

    private Member describe(Epoch epoch, boolean joined) {
        return new Member(config.group().toString(), epoch, joined, membership.roster());
    }

    private void setAside(String name, Epoch epoch) throws IOException {
        if (Files.exists(root())) {
            FileTrees.deleteIfExists(root().resolveSibling(name));
            PrivateFiles.rename(root(), root().resolveSibling(name));
        }
        member = describe(epoch, false);
    }

    private void save(Epoch epoch, boolean joined) throws IOException {
        if (joined) {
            membership.confirm();
        }
        Member next = describe(epoch, joined);
        PrivateFiles.replace(memberFile(), Checksummed.encode(next));
        member = next;
    }

    private Path root() {
        return config.folder().resolve("replica");
    }

    private Path memberFile() {
        return root().resolve("member.json");
    }
}
