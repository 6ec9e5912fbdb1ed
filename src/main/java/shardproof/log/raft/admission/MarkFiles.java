package shardproof.log.raft.admission;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.common.Failures;
import shardproof.log.raft.Checksummed;
import shardproof.log.raft.Position;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.Roster;
import shardproof.store.PathRange;
import shardproof.store.Store;

/**
 * The log's files in the work store. A request that timed out may still land at any later time, so no file is ever given
 * a second content: a mark's name spells the mark out, and a node's mark is the merger of all its files. A late write then
 * only adds what was true, and a late delete only removes what another file covers.
 *
 * <p>Once the store has been wiped, though, an old mark that lands would pass for its node's latest. So a complete mark
 * names an <i>anchor</i>, a file with a random name whose only request has been answered, and which therefore cannot come
 * back. A node's mark is complete only while the anchor of one of its complete marks is there.
 */
final class MarkFiles {
    private static final String EPOCH = "-epoch-";
    private static final String INCOMPLETE = "none";
    private static final String ANCHOR = ".anchor";
    private static final int READ_ATTEMPTS = 3;

    /** The anchor is a path. An incomplete mark names none, nor does one of an earlier version. */
    record File(
            String node, String path, Mark mark, @Nullable String anchor) {}

    private record Anchor(long epoch, String id) {}

    record Found(
            List<File> files,
            Set<String> anchors,
            Set<Presence> presences,
            @Nullable Roster roster) {
        Marks marks() {
            Map<String, Mark> merged = files.stream().collect(toMap(File::node, File::mark, Mark::merge));
            merged.replaceAll((node, mark) -> of(node).stream()
                            .anyMatch(file -> file.mark().epoch() == mark.epoch()
                                    && file.mark().term() != null
                                    && !isAdrift(file))
                    ? mark
                    : new Mark(mark.epoch(), mark.position(), null));
            return new Marks(merged, presences, null, roster);
        }

        boolean isAdrift(File file) {
            return file.anchor() != null && !anchors.contains(file.anchor());
        }

        /** In ascending order. */
        List<File> of(String node) {
            return files.stream()
                    .filter(file -> file.node().equals(node))
                    .sorted((a, b) -> Mark.ORDER.compare(a.mark(), b.mark()))
                    .toList();
        }
    }

    private final ReplicaConfig config;
    private final String owner;
    private final String prefix;
    private final Pattern markName;
    private final Pattern presenceName;
    private final RosterFiles rosters;
    private volatile @Nullable Anchor anchor;

    MarkFiles(ReplicaConfig config) {
        this(config, config.name());
    }

    /** The files are written under the name of {@code owner}. */
    MarkFiles(ReplicaConfig config, String owner) {
        this.owner = owner;
        this.config = config;
        prefix = config.markFolder() + "log-" + config.group();
        rosters = new RosterFiles(config.workStore(), prefix + "/");
        markName = Pattern.compile(Pattern.quote(prefix) + "(?:" + EPOCH + "(?<epoch>\\d{1,18}))?/(?<node>[^/~]+)"
                + "(?:~(?<entryTerm>\\d{1,18})~(?<index>-1|\\d{1,18})~(?<term>\\d{1,18}|" + INCOMPLETE
                + ")(?:_(?<anchor>\\p{XDigit}{16}))?)?\\.json");
        presenceName = Pattern.compile(
                Pattern.quote(prefix) + "/([^/~]+)~(\\d{1,18})~(\\p{XDigit}{8}(?:-\\p{XDigit}{4,12}){4})\\.running");
    }

    /** Finds every mark that was written before this call, or one that covers it, or else throws. */
    Found read() throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return readOnce();
            } catch (NoSuchFileException pruned) {
                if (attempt == READ_ATTEMPTS) {
                    throw pruned;
                }
            }
        }
    }

    /** Only one thread may call. */
    void write(Mark mark) throws IOException {
        Position entry = mark.position();
        String name = owner + "~" + entry.term() + "~" + entry.index() + "~"
                + (mark.term() == null
                        ? INCOMPLETE
                        : mark.term() + "_" + anchorIn(mark.epoch()).id());
        write(folder(mark.epoch()) + name + ".json", mark);
    }

    /** Writes the anchor of this epoch's complete marks now, and not only with the first of them. */
    void writeAnchor(long epoch) throws IOException {
        var _ = anchorIn(epoch);
    }

    /** The path of the anchor that complete marks are now given, if there is one. */
    Optional<String> anchor() {
        return Optional.ofNullable(anchor).map(held -> path(owner, held));
    }

    /** Has the next complete mark begin with a new anchor. */
    void forgetAnchor() {
        anchor = null;
    }

    void write(Presence presence) throws IOException {
        write(path(presence), presence);
    }

    void write(Roster roster) throws IOException {
        rosters.write(roster);
    }

    /** Nobody reads this file. */
    void writeProbe() throws IOException {
        write(prefix + "/" + owner + ".probe", owner);
    }

    void delete(Presence presence) throws IOException {
        config.workStore().delete(path(presence));
    }

    /** Whether this node has a file that {@link #prune} may come to delete. */
    boolean hasSurplus(Found found) {
        return found.of(owner).size() > 1 || !idleAnchors(found).isEmpty();
    }

    /**
     * Deletes this node's files that the highest one of an earlier reading covers. They go in ascending order, so that a
     * reader which missed a file cannot still find a lower one.
     */
    void prune(Found earlier, Found now) throws IOException {
        for (String idle : idleAnchors(now)) {
            if (earlier.anchors().contains(idle)) {
                config.workStore().delete(idle);
            }
        }
        List<File> before = earlier.of(owner);
        List<File> own = now.of(owner);
        if (before.isEmpty() || !own.contains(before.getLast()) || now.isAdrift(before.getLast())) {
            return;
        }
        Mark kept = before.getLast().mark();
        for (File file : own) {
            if (kept.covers(file.mark()) && !kept.equals(file.mark())) {
                config.workStore().delete(file.path());
            }
        }
    }

    /** Those of this node that no mark names, nor will. */
    private List<String> idleAnchors(Found found) {
        return found.anchors().stream()
                .filter(path -> path.startsWith("/" + owner + "~", path.lastIndexOf('/')))
                .filter(path -> !anchor().equals(Optional.of(path)))
                .filter(path -> found.files().stream().noneMatch(file -> path.equals(file.anchor())))
                .toList();
    }

    /** After a failure the request may still land, so its name is never used. */
    private Anchor anchorIn(long epoch) throws IOException {
        Anchor held = anchor;
        if (held == null || held.epoch() != epoch) {
            held = new Anchor(
                    epoch, HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits()));
            config.workStore().writeOnce(path(owner, held), MemorySegment.ofArray(Checksummed.encode(held.id())));
            anchor = held;
        }
        return held;
    }

    private Found readOnce() throws IOException {
        Set<String> anchors = new HashSet<>();
        List<File> named = new ArrayList<>();
        List<Callable<Optional<File>>> reads = new ArrayList<>();
        Set<Presence> presences = new HashSet<>();
        List<String> rosterPaths = new ArrayList<>();
        config.workStore().listing().visit(config.markFolder(), PathRange.ALL, file -> {
            Matcher presence = presenceName.matcher(file.path());
            Matcher mark = markName.matcher(file.path());
            if (presence.matches()) {
                presences.add(new Presence(
                        presence.group(1), Long.parseLong(presence.group(2)), UUID.fromString(presence.group(3))));
            } else if (file.path().startsWith(prefix) && file.path().endsWith(ANCHOR)) {
                anchors.add(file.path());
            } else if (rosters.owns(file.path())) {
                rosterPaths.add(file.path());
            } else if (mark.matches()) {
                // The marks of former members count too, and so do those of members that this node has not heard of.
                if (mark.group("index") == null) {
                    reads.add(() -> Optional.of(readUnnamed(mark)));
                } else {
                    named.add(parse(mark));
                }
            }
            return true;
        });
        // A listing is not of one moment. It has missed no higher mark if the highest that it shows is still there, and
        // no wipe if the anchors are.
        named.stream()
                .map(File::anchor)
                .filter(anchors::contains)
                .distinct()
                .forEach(path -> reads.add(requirePresent(requireNonNull(path))));
        var listed = new Found(named, anchors, presences, null);
        for (String node : named.stream().map(File::node).distinct().toList()) {
            listed.of(node).reversed().stream()
                    .findFirst()
                    .ifPresent(highest -> reads.add(requirePresent(highest.path())));
        }
        named.addAll(inParallel(reads));
        return new Found(List.copyOf(named), Set.copyOf(anchors), Set.copyOf(presences), rosters.newest(rosterPaths));
    }

    private Callable<Optional<File>> requirePresent(String path) {
        return () -> {
            config.workStore().read(path);
            return Optional.empty();
        };
    }

    private File parse(Matcher name) {
        var entry = new Position(Long.parseLong(name.group("entryTerm")), Long.parseLong(name.group("index")));
        Long term = Longs.tryParse(requireNonNull(name.group("term")));
        String node = name.group("node");
        String id = name.group("anchor");
        return new File(
                node,
                name.group(),
                new Mark(epoch(name), entry, term),
                id == null ? null : path(node, new Anchor(epoch(name), id)));
    }

    /** Releases up to 0.5.0 wrote over one file for each node. A damaged one counts as incomplete. */
    private File readUnnamed(Matcher name) throws IOException {
        Mark mark = Checksummed.decode(name.group(), config.workStore().read(name.group()), Mark.class)
                .orElse(new Mark(epoch(name), Position.EMPTY, null));
        return new File(name.group("node"), name.group(), mark, null);
    }

    private static long epoch(Matcher name) {
        String number = name.group("epoch");
        return number == null ? 0 : Long.parseLong(number);
    }

    private static List<File> inParallel(List<Callable<Optional<File>>> reads) throws IOException {
        List<File> files = new ArrayList<>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Optional<File>> read : threads.invokeAll(reads)) {
                read.get().ifPresent(files::add);
            }
            return files;
        } catch (ExecutionException e) {
            throw Failures.unwrap(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("this node is stopping");
        }
    }

    private void write(String path, Object content) throws IOException {
        config.workStore().write(path, MemorySegment.ofArray(Checksummed.encode(content)), Store.Durability.SYNCED);
    }

    private String folder(long epoch) {
        return prefix + (epoch == 0 ? "" : EPOCH + epoch) + "/";
    }

    private String path(String node, Anchor named) {
        return folder(named.epoch()) + node + "~" + named.id() + ANCHOR;
    }

    private String path(Presence presence) {
        return prefix + "/" + presence.name() + "~" + presence.issued() + "~" + presence.process() + ".running";
    }
}
