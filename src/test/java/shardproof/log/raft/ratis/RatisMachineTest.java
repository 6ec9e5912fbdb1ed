package shardproof.log.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.log.ListMachine.entry;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.junit.jupiter.api.Test;
import shardproof.log.ListMachine;
import shardproof.log.raft.Batch;
import shardproof.log.raft.HostedMachine;

class RatisMachineTest {
    @Test
    void aBatchFromAnEarlierTermsLogHasNoEffect() throws IOException {
        var list = new ListMachine();
        var machine = new RatisMachine(new HostedMachine(list), _ -> {});
        apply(machine, 0, 3, new Batch(0, 2, List.of(entry("stale"))));
        apply(machine, 1, 3, new Batch(0, 3, List.of(entry("current"))));
        assertThat(list.entries()).containsExactly("current");
        assertThat(machine.getLastAppliedTermIndex().getIndex()).isEqualTo(1);
    }

    /** The steps of two threads, in the order that once made a new leader give up. */
    @Test
    void anEmptyListingThatEndsAfterTheFirstSnapshotDoesNoHarm() throws IOException {
        var storage = (SimpleStateMachineStorage)
                new RatisMachine(new HostedMachine(new ListMachine()), _ -> {}).getStateMachineStorage();
        var first = new SingleFileSnapshotInfo(new FileInfo(Path.of("snapshot.1_7"), null), 1, 7);

        storage.updateLatestSnapshot(first);
        storage.updateLatestSnapshot(null);

        assertThat(storage.getLatestSnapshot()).isSameAs(first);
    }

    private static void apply(RatisMachine machine, long index, long term, Batch batch) {
        LogEntryProto entry = LogEntryProto.newBuilder()
                .setIndex(index)
                .setTerm(term)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(batch.encode()))
                .build();
        machine.applyTransaction(machine.startTransaction(entry, RaftPeerRole.FOLLOWER))
                .join();
    }
}
