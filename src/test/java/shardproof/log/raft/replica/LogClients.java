package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.log.ListMachine.padded;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import shardproof.log.ListMachine;
import shardproof.log.Log;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.replica.TestCluster.Node;

/** Clients that write and read on their nodes for as long as these lead, and check that no read misses an acknowledged entry. */
final class LogClients {
    final List<String> acknowledged = new CopyOnWriteArrayList<>();
    final AtomicBoolean done = new AtomicBoolean();

    void client(Node node) {
        for (int n = 0; !done.get(); n++) {
            TestCluster.sleep(5);
            ListMachine machine = node.machine;
            Log log = node.log;
            if (log == null || !Objects.equals(machine, node.machine)) {
                continue;
            }
            try {
                List<String> before = List.copyOf(acknowledged);
                (n % 2 == 0 ? log.confirm() : log.barrier()).join();
                List<String> seen = machine.entries();
                // A node that has stopped leading may be reloading its machine.
                if (log.equals(node.log)) {
                    assertThat(missing(before, seen))
                            .as("hidden from a read on %s", node.name)
                            .isEmpty();
                }
                String entry = node.name + "/" + n;
                log.append(padded(entry, 4000)).join();
                acknowledged.add(entry);
            } catch (CompletionException e) {
                assertThat(e).hasCauseInstanceOf(NotLeaderException.class);
            }
        }
    }

    static List<String> missing(List<String> expected, List<String> held) {
        var set = new HashSet<>(held);
        return expected.stream().filter(entry -> !set.contains(entry)).toList();
    }
}
