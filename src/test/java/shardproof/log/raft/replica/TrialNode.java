package shardproof.log.raft.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import shardproof.log.Log;
import shardproof.log.Machine;
import shardproof.log.raft.ReplicaConfig;
import shardproof.store.Stores;

/** A process for {@link ProcessTrialTest}. It writes while it leads, prints what happens, and ends with its input. */
final class TrialNode implements Machine, LeadershipListener {
    private static final int BALLAST_BYTES = 1 << 20;

    private final List<byte[]> ballast = new ArrayList<>();
    private volatile long count;
    private volatile Log log;

    /** Takes the folder, the node's number, and every node's port. */
    public static void main(String[] args) throws IOException {
        Path root = Path.of(args[0]);
        Map<String, String> peers = new HashMap<>();
        for (int i = 2; i < args.length; i++) {
            peers.put("control-" + (i - 2), "127.0.0.1:" + args[i]);
        }
        String name = "control-" + args[1];
        var bind = new InetSocketAddress(
                InetAddress.getLoopbackAddress(), Integer.parseInt(args[2 + Integer.parseInt(args[1])]));
        TestKeys keys = TestKeys.load(root.resolve("keys.p12"));
        var node = new TrialNode();
        var replica = ReplicatedLog.start(
                new ReplicaConfig(
                        name,
                        bind,
                        peers,
                        root.resolve(name),
                        new UUID(1, 1),
                        "test",
                        Instant.EPOCH,
                        keys.keys(),
                        keys.trust(),
                        _ -> false,
                        Stores.open(Map.of()),
                        root + "/work/",
                        null),
                node,
                node);
        Thread.ofPlatform().daemon().start(node::write);
        Thread.ofPlatform().daemon().start(() -> {
            while (true) {
                System.out.println("state " + (replica.health().open() ? node.count : -1));
                TestCluster.sleep(20);
            }
        });
        var commands = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = commands.readLine(); line != null; line = commands.readLine()) {
            String[] words = line.split(" ", -1);
            System.out.println("rate "
                    + node.rate(Integer.parseInt(words[0]), Integer.parseInt(words[1]), Integer.parseInt(words[2])));
        }
        Runtime.getRuntime().halt(0);
    }

    private long rate(int entries, int bytes, int inFlight) {
        var time = Stopwatch.createStarted();
        var pending = new ArrayDeque<CompletableFuture<byte[]>>();
        Log used = log;
        try {
            for (int i = 0; i < entries; i++) {
                pending.add(used.append(new byte[bytes]));
                if (pending.size() == inFlight) {
                    pending.remove().join();
                }
            }
            pending.forEach(CompletableFuture::join);
        } catch (CompletionException e) {
            return 0;
        }
        return entries * 1000L / time.elapsed().toMillis();
    }

    private void write() {
        while (true) {
            Log used = log;
            if (used != null) {
                used.append(new byte[200])
                        .thenAccept(reply -> System.out.println("ack " + new String(reply, UTF_8)))
                        .exceptionally(_ -> null)
                        .join();
            }
            TestCluster.sleep(5);
        }
    }

    @Override
    public void leading(Log given) {
        log = given;
        System.out.println("leading " + count);
    }

    @Override
    public void stopped() {
        log = null;
    }

    @Override
    public byte[] apply(byte[] entry) {
        if (entry.length == BALLAST_BYTES && ballast.size() < 150) {
            ballast.add(entry);
        }
        long next = count + 1;
        count = next;
        return Long.toString(next).getBytes(UTF_8);
    }

    @Override
    public void snapshot(OutputStream out) throws IOException {
        new DataOutputStream(out).writeLong(count);
        for (byte[] block : ballast) {
            out.write(block);
        }
    }

    @Override
    public void restore(InputStream in) throws IOException {
        long restored = new DataInputStream(in).readLong();
        ballast.clear();
        for (byte[] block = in.readNBytes(BALLAST_BYTES); block.length > 0; block = in.readNBytes(BALLAST_BYTES)) {
            ballast.add(block);
        }
        count = restored;
    }

    @Override
    public byte[] recoveryEntry(String cause) {
        return cause.getBytes(UTF_8);
    }
}
