package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import shardproof.api.Caller;
import shardproof.common.FileTrees;
import shardproof.common.Ports;
import shardproof.log.ListMachine;
import shardproof.log.Log;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.Checksummed;
import shardproof.log.raft.Recovery;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.Revocations;
import shardproof.log.raft.admission.Mark;
import shardproof.store.Listing;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;

/** Real replicas in one process, with a {@link Link} for each direction between them. */
public final class TestCluster implements AutoCloseable {
    public static final int SNAPSHOT_GAP_BYTES = 256 << 10;

    static final Caller ANA = Caller.staying("ana");

    private static final Duration PATIENCE = Duration.ofSeconds(60);

    public final List<Node> nodes;
    final Path work;
    long snapshotGapBytes = SNAPSHOT_GAP_BYTES;
    public Store store = Stores.open(Map.of());

    final Set<String> revoked = ConcurrentHashMap.newKeySet();
    volatile Optional<String> distrust = Optional.empty();

    private final Set<Node> writesHeld = ConcurrentHashMap.newKeySet();
    private final Set<Node> readsHeld = ConcurrentHashMap.newKeySet();
    private final Path root;
    private final UUID group = UUID.randomUUID();
    private final Link[][] links;
    private final int founders;

    public TestCluster(Path root, int size) throws IOException {
        this(root, size, 0);
    }

    /** @param spares how often {@link #newcomer} may be called */
    TestCluster(Path root, int size, int spares) throws IOException {
        this.root = root;
        this.work = root.resolve("work");
        this.nodes = new CopyOnWriteArrayList<>(
                IntStream.range(0, size).mapToObj(Node::new).toList());
        this.founders = size;
        this.links = new Link[size + spares][size + spares];
        for (Link[] row : links) {
            for (int to = 0; to < row.length; to++) {
                row[to] = new Link();
            }
        }
    }

    /** Three running nodes that agree on one entry, and have their marks. */
    static TestCluster withAVerdict(Path root) throws IOException {
        var cluster = new TestCluster(root, 3).start();
        cluster.write("verdict");
        cluster.agreed();
        cluster.awaitMarks();
        return cluster;
    }

    interface StoreHook {
        Object handle(String method, Object[] arguments, Callable<Object> request) throws Exception;
    }

    public final class Node implements LeadershipListener {
        public final int index;
        public final String name;
        Path folder;
        TestKeys keys = TestKeys.SHARED;
        public volatile ListMachine machine;
        public volatile ReplicatedLog replica;
        public volatile Log log;
        String release = "test";
        Instant issued = Instant.EPOCH;
        String markFolder = work + "/";

        /** Comes between this node and the work store. */
        volatile StoreHook hook = (_, _, request) -> request.call();

        private boolean moved;
        private volatile InetSocketAddress bound;

        Node(int index) {
            this.index = index;
            this.name = "control-" + index;
            this.folder = root.resolve(name);
        }

        public ReplicaConfig config(Recovery recover) throws IOException {
            Map<String, String> peers = new HashMap<>();
            // Every node keeps its first settings, which list no later newcomer.
            nodes.stream()
                    .limit(Math.max(founders, index + 1))
                    .forEach(peer -> peers.put(peer.name, links[index][peer.index].address()));
            var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), Ports.take(1));
            return new ReplicaConfig(
                    name,
                    address,
                    peers,
                    folder,
                    group,
                    release,
                    issued,
                    keys.keys(),
                    keys.trust(),
                    new Revocations() {
                        @Override
                        public boolean refuses(String node) {
                            return revoked.contains(node);
                        }

                        @Override
                        public Set<String> recorded() {
                            return Set.copyOf(revoked);
                        }

                        @Override
                        public Optional<String> distrust() {
                            return distrust;
                        }
                    },
                    storeOf(this),
                    markFolder,
                    recover);
        }

        public void start() throws IOException {
            start((Recovery) null);
        }

        public void start(String reason, Node... lost) throws IOException {
            start(new Recovery(reason, Stream.of(lost).map(node -> node.name).collect(Collectors.toSet())));
        }

        void start(Recovery recover) throws IOException {
            ReplicaConfig config = config(recover);
            machine = new ListMachine();
            replica = ReplicatedLog.start(config, machine, this, snapshotGapBytes);
            aim(config.bind());
        }

        void aim(InetSocketAddress address) {
            bound = address;
            // A node announces the address of its link to itself, which must be no way round a frozen link.
            (moved ? nodes : besides(this)).forEach(peer -> links[peer.index][index].aim(address));
        }

        public void stop() throws IOException {
            if (replica != null) {
                aim(null);
                replica.close();
                replica = null;
            }
        }

        /** The others are given its new address at their next start. */
        void move() throws IOException {
            moved = true;
            for (Node peer : nodes) {
                links[peer.index][index].close();
                links[peer.index][index] = new Link();
            }
        }

        /** The same paths lead this node to a store of its own. */
        void unmount() {
            String shared = work.toString();
            String own = elsewhere().toString();
            hook = (method, arguments, request) -> {
                if (method.equals("listing")) {
                    return (Listing) (path, range, visitor) -> store.listing()
                            .visit(
                                    path.replace(shared, own),
                                    range,
                                    file -> visitor.test(new StoredFile(
                                            file.path().replace(own, shared), file.size(), file.version(), true)));
                }
                arguments[0] = ((String) arguments[0]).replace(shared, own);
                return request.call();
            };
        }

        Path elsewhere() {
            return root.resolve("store-of-" + name);
        }

        void isolate(boolean isolated) {
            for (Node peer : nodes) {
                links[index][peer.index].freeze(isolated);
                links[peer.index][index].freeze(isolated);
            }
        }

        boolean isOpen() {
            ReplicatedLog running = replica;
            return running != null && running.health().open();
        }

        void awaitDetail(String part) {
            await(name + " to say: " + part, () -> replica.health().detail().contains(part));
        }

        /** Of a running node this is a smeared copy, as a backup would be. */
        void backUp() throws IOException {
            copy(folder, root.resolve(name + ".backup"));
        }

        void rollBack() throws IOException {
            copy(root.resolve(name + ".backup"), folder);
        }

        /** Puts back the log's segments alone, and leaves the snapshots as they are. */
        void rollBackLog() throws IOException {
            Path log = folder.relativize(files("raft-meta").getFirst().getParent());
            copy(root.resolve(name + ".backup").resolve(log), folder.resolve(log));
        }

        Replica awaitLoaded() {
            await(name + " to load", () -> replica.replica() != null);
            return replica.replica();
        }

        void wipe() throws IOException {
            FileTrees.deleteIfExists(folder);
        }

        /** A running node renames temporary files, on which {@link Files#walk} would fail. */
        List<Path> files(String prefix) throws IOException {
            return Streams.stream(
                            MoreFiles.fileTraverser().breadthFirst(MoreFiles.listFiles(folder.resolve("replica"))))
                    .filter(file -> file.getFileName().toString().startsWith(prefix))
                    .filter(Files::isRegularFile)
                    .sorted()
                    .toList();
        }

        public boolean hasSnapshot() {
            try {
                return files("snapshot.").size() >= 2;
            } catch (IOException | UncheckedIOException moving) {
                return false;
            }
        }

        @Override
        public void leading(Log given) {
            log = given;
        }

        @Override
        public void stopped() {
            log = null;
        }

        @Override
        public String toString() {
            return name + " " + (replica == null ? "down" : replica.health());
        }
    }

    /** A further node, which is not started. The nodes that came before it all reach it over its link to itself. */
    Node newcomer() {
        var node = new Node(nodes.size());
        node.moved = true;
        nodes.add(node);
        nodes.stream().filter(peer -> peer.bound != null).forEach(peer -> peer.aim(peer.bound));
        return node;
    }

    MemberChanges.View add(Node node) {
        return change(members -> members.add(node.name, link(node, node).address(), ANA));
    }

    MemberChanges.View remove(Node node) {
        return change(members -> members.remove(node.name, ANA));
    }

    /** Asks one leader after another, as a client does. */
    MemberChanges.View change(Function<MemberChanges, CompletableFuture<MemberChanges.View>> request) {
        MemberChanges.View[] view = new MemberChanges.View[1];
        await(
                "a change of the members",
                () -> nodes.stream().anyMatch(node -> {
                    ReplicatedLog running = node.replica;
                    try {
                        view[0] = running == null
                                ? null
                                : request.apply(running.members()).join();
                    } catch (NotLeaderException | CompletionException e) {
                        Throwable cause = Throwables.getRootCause(e);
                        if (!(cause instanceof NotLeaderException)) {
                            Throwables.throwIfUnchecked(cause);
                            throw e;
                        }
                    }
                    return view[0] != null;
                }));
        return view[0];
    }

    public TestCluster start() throws IOException {
        for (Node node : nodes) {
            if (node.replica == null) {
                node.start();
            }
        }
        return this;
    }

    public void stop() {
        try (var threads = Executors.newCachedThreadPool()) {
            nodes.stream()
                    .map(node -> threads.submit(() -> {
                        node.stop();
                        return node;
                    }))
                    .toList()
                    .forEach(Futures::getUnchecked);
        }
    }

    Link link(Node from, Node to) {
        return links[from.index][to.index];
    }

    public void freeze(Node from, Node to) {
        link(from, to).freeze(true);
    }

    /** While they are held, the node's writes to the work store fail. */
    void holdWrites(Node node, boolean held) {
        if (held) {
            writesHeld.add(node);
        } else {
            writesHeld.remove(node);
        }
    }

    void cutFromStore(Node node) {
        holdWrites(node, true);
        readsHeld.add(node);
    }

    private Store storeOf(Node node) {
        return Reflection.newProxy(Store.class, (_, method, arguments) -> {
            if (method.getName().equals("read") && readsHeld.contains(node)) {
                throw new IOException("the test holds this read back");
            }
            if (method.getName().startsWith("write") && writesHeld.contains(node)) {
                throw new IOException("the test holds this write back");
            }
            try {
                return node.hook.handle(method.getName(), arguments, () -> method.invoke(store, arguments));
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }

    /** Waits until every node has a complete mark. */
    void awaitMarks() {
        await("the marks", () -> nodes.stream().allMatch(this::isAnchored));
    }

    /** Only a complete mark names an anchor. One that was written just after a wipe names an anchor that is gone. */
    private boolean isAnchored(Node node) {
        String[] names = Objects.requireNonNullElse(markFolder().toFile().list(), new String[0]);
        return Stream.of(names)
                .filter(name -> name.startsWith(node.name + "~") && name.endsWith(".anchor"))
                .map(anchor -> "_" + anchor.substring(node.name.length() + 1).replace(".anchor", ".json"))
                .anyMatch(ending -> Stream.of(names).anyMatch(name -> name.endsWith(ending)));
    }

    List<Mark> marks(Node node) {
        return marks(node, 0);
    }

    List<Mark> marks(Node node, int epoch) {
        List<Mark> marks = new ArrayList<>();
        Path folder = epoch == 0 ? markFolder() : Path.of(markFolder() + "-epoch-" + epoch);
        try (var files = Files.newDirectoryStream(folder, node.name + "*.json")) {
            for (Path file : files) {
                Checksummed.decode("", Files.readAllBytes(file), Mark.class).ifPresent(marks::add);
            }
            return marks;
        } catch (IOException absent) {
            return List.of();
        }
    }

    Path markFolder() {
        return work.resolve("log-" + group);
    }

    /** Moved, not deleted, since a leader may be writing in it. */
    void wipeWork() throws IOException {
        if (Files.exists(work)) {
            Files.move(work, root.resolve("work-" + UUID.randomUUID()));
        }
    }

    void delayLinks(Duration each) {
        Arrays.stream(links).flatMap(Arrays::stream).forEach(link -> link.delay(each));
    }

    void limitLinks(long bytesPerSecond) {
        Arrays.stream(links).flatMap(Arrays::stream).forEach(link -> link.limit(bytesPerSecond));
    }

    /** What is on its way is lost. */
    void resetConnections() {
        try {
            for (Link[] row : links) {
                for (Link link : row) {
                    link.reset();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void heal() {
        nodes.forEach(node -> node.isolate(false));
    }

    Optional<Node> anyLeader() {
        return nodes.stream().filter(node -> node.log != null).findAny();
    }

    /** The leader that has just committed the entries. Unknown outcomes are retried, so an entry may come twice. */
    public Node write(byte[]... entries) {
        Node[] leader = new Node[1];
        int[] written = {0};
        await("a write", () -> {
            for (Node node : nodes) {
                Log log = node.log;
                try {
                    if (log != null) {
                        for (; written[0] < entries.length; written[0]++) {
                            log.append(entries[written[0]]).join();
                        }
                        log.barrier().join();
                        leader[0] = node;
                        return true;
                    }
                } catch (CompletionException e) {
                    assertThat(e).hasCauseInstanceOf(NotLeaderException.class);
                }
            }
            return false;
        });
        return leader[0];
    }

    public Node write(String text) {
        return write(ListMachine.entry(text));
    }

    /** Ends with a few entries that no snapshot covers. */
    void writeUntilSnapshot(Node node) {
        write(IntStream.range(0, 30)
                .mapToObj(n -> ListMachine.padded("n" + n, 50_000))
                .toArray(byte[][]::new));
        await("a snapshot", node::hasSnapshot);
        write(IntStream.range(0, 4)
                .mapToObj(n -> ListMachine.padded("m" + n, 50_000))
                .toArray(byte[][]::new));
    }

    public List<Node> besides(Node... left) {
        var rest = new ArrayList<>(nodes);
        rest.removeAll(List.of(left));
        return rest;
    }

    /** Waits until all running nodes are open and equal, and returns their distinct entries. */
    public List<String> agreed() {
        List<String> entries = write().machine.entries();
        await(
                "the nodes to agree",
                () -> nodes.stream()
                        .filter(node -> node.replica != null)
                        .allMatch(
                                node -> node.isOpen() && node.machine.entries().equals(entries)));
        return entries.stream().distinct().toList();
    }

    /** Waits until all nodes are open and begin with what the leader has now. Beside a writer they need never be equal. */
    void caughtUp() {
        List<String> entries = List.copyOf(write().machine.entries());
        await(
                "the nodes to catch up",
                () -> nodes.stream()
                        .allMatch(node -> node.isOpen()
                                && node.machine.entries().stream()
                                        .limit(entries.size())
                                        .toList()
                                        .equals(entries)));
    }

    public void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadline)
                    .as(() -> "waiting for " + what + ": " + nodes)
                    .isNegative();
            sleep(5);
        }
    }

    @Override
    public void close() throws IOException {
        for (Link[] row : links) {
            for (Link link : row) {
                link.close();
            }
        }
        stop();
        store.close();
    }

    public static void sleep(long millis) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millis));
    }

    private static void copy(Path from, Path to) throws IOException {
        FileTrees.deleteIfExists(to);
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : (Iterable<Path>) files::iterator) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        } catch (NoSuchFileException | UncheckedIOException e) {
            // A file went away under the copy, which is then a damaged disk.
        }
    }
}
