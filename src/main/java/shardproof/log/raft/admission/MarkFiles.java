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
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import shardproof.common.Failures;
import shardproof.log.raft.Checksummed;
import shardproof.log.raft.Position;
import shardproof.log.raft.ReplicaConfig;
import shardproof.store.PathRange;
import shardproof.store.Store;

/**
 * The log's files in the work store. A request that timed out may still land at any later time, so no file is ever given
 * a second content: a mark's name spells the mark out, and a node's mark is the merger of all its files. A late write then
 * only adds what was true, and a late delete only removes what another file covers.
 */
final class MarkFiles {
    private static final String EPOCH = "-epoch-";
    private static final String INCOMPLETE = "none";
    private static final int READ_ATTEMPTS = 3;

    record File(String node, String path, Mark mark) {}

    record Found(List<File> files, Set<Presence> presences) {
        Marks marks() {
            return new Marks(files.stream().collect(toMap(File::node, File::mark, Mark::merge)), presences, null);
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
    private final String prefix;
    private final Pattern markName;
    private final Pattern presenceName;

    MarkFiles(ReplicaConfig config) {
        this.config = config;
        prefix = config.markFolder() + "log-" + config.group();
        markName = Pattern.compile(Pattern.quote(prefix) + "(?:" + EPOCH + "(?<epoch>\\d{1,18}))?/(?<node>[^/~]+)"
                + "(?:~(?<entryTerm>\\d{1,18})~(?<index>-1|\\d{1,18})~(?<term>\\d{1,18}|" + INCOMPLETE + "))?\\.json");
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

    void write(Mark mark) throws IOException {
        Position entry = mark.position();
        String name = config.name() + "~" + entry.term() + "~" + entry.index() + "~"
                + (mark.term() == null ? INCOMPLETE : mark.term());
        write(prefix + (mark.epoch() == 0 ? "" : EPOCH + mark.epoch()) + "/" + name + ".json", mark);
    }

    void write(Presence presence) throws IOException {
        write(path(presence), presence);
    }

    /** Nobody reads this file. */
    void writeProbe() throws IOException {
        write(prefix + "/" + config.name() + ".probe", config.name());
    }

    void delete(Presence presence) throws IOException {
        config.workStore().delete(path(presence));
    }

    /**
     * Deletes this node's files that the highest one of an earlier reading covers. They go in ascending order, so that a
     * reader which missed a file cannot still find a lower one.
     */
    void prune(Found earlier, Found now) throws IOException {
        List<File> before = earlier.of(config.name());
        List<File> own = now.of(config.name());
        if (before.isEmpty() || !own.contains(before.getLast())) {
            return;
        }
        Mark kept = before.getLast().mark();
        for (File file : own) {
            if (kept.covers(file.mark()) && !kept.equals(file.mark())) {
                config.workStore().delete(file.path());
            }
        }
    }

    private Found readOnce() throws IOException {
        List<File> named = new ArrayList<>();
        List<Callable<Optional<File>>> reads = new ArrayList<>();
        Set<Presence> presences = new HashSet<>();
        config.workStore().listing().visit(config.markFolder(), PathRange.ALL, file -> {
            Matcher presence = presenceName.matcher(file.path());
            Matcher mark = markName.matcher(file.path());
            if (presence.matches()) {
                presences.add(new Presence(
                        presence.group(1), Long.parseLong(presence.group(2)), UUID.fromString(presence.group(3))));
            } else if (mark.matches() && config.names().contains(mark.group("node"))) {
                if (mark.group("index") == null) {
                    reads.add(() -> Optional.of(readUnnamed(mark)));
                } else {
                    named.add(parse(mark));
                }
            }
            return true;
        });
        // A listing is not of one moment. It has missed no higher mark if the highest that it shows is still there.
        var listed = new Found(named, presences);
        for (String node : config.names()) {
            listed.of(node).reversed().stream()
                    .findFirst()
                    .ifPresent(highest -> reads.add(() -> {
                        config.workStore().read(highest.path());
                        return Optional.empty();
                    }));
        }
        named.addAll(inParallel(reads));
        return new Found(List.copyOf(named), Set.copyOf(presences));
    }

    private static File parse(Matcher name) {
        var entry = new Position(Long.parseLong(name.group("entryTerm")), Long.parseLong(name.group("index")));
        Long term = Longs.tryParse(requireNonNull(name.group("term")));
        return new File(name.group("node"), name.group(), new Mark(epoch(name), entry, term));
    }

    /** Releases up to 0.5.0 wrote over one file for each node. A damaged one counts as incomplete. */
    private File readUnnamed(Matcher name) throws IOException {
        Mark mark = Checksummed.decode(name.group(), config.workStore().read(name.group()), Mark.class)
                .orElse(new Mark(epoch(name), Position.EMPTY, null));
        return new File(name.group("node"), name.group(), mark);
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

    private String path(Presence presence) {
        return prefix + "/" + presence.name() + "~" + presence.issued() + "~" + presence.process() + ".running";
    }
}
