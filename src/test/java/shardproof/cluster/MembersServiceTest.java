package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import shardproof.api.Caller;
import shardproof.api.ControlNodes;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.Service;
import shardproof.common.Json;
import shardproof.log.raft.Position;
import shardproof.log.raft.Roster;

class MembersServiceTest {
    private static final Roster FOUNDED =
            Roster.assumed(Map.of("a", "a:2", "b", "b:2", "c", "c:2")).confirmed();
    private static final Roster ADDING =
            FOUNDED.beginning(new Roster.Change("d", "d:2", "ana", "noon", false), 0, new Position(1, 1));
    private static final Roster ADDED = ADDING.ending(ADDING.addresses(), 0, new Position(1, 5));

    @Test
    void statusNamesAChangeOnlyWhileItIsUnderWay() {
        var request = new Request.Status("job", null, List.of(), false);
        JobStatus status = Json.MAPPER.readValue("""
                {"job": "job", "shards": [], "finishedRun": 0, "notedRun": 0, "faults": [], "strays": [],
                 "strayCount": 0, "counters": {}}""", JobStatus.class);

        assertThat(ask(ADDING, request, status).warnings()).containsExactly("ana has asked to add the control node d.");
        assertThat(ask(ADDED, request, status)).isEqualTo(status);
    }

    @Test
    void historyHasTheChangesAndIsOtherwiseAsBefore() {
        var request = new Request.History("job", null);
        var events = new Reply.Events(List.of(), 7);

        assertThat(ask(ADDED, request, events))
                .isEqualTo(new Reply.Events(
                        List.of(),
                        7,
                        List.of(new ControlNodes.Change(
                                "noon", "ana", "d", "https://d:1", ControlNodes.Outcome.DONE))));
        assertThat(Json.bytes(ask(FOUNDED, request, events))).asString().doesNotContain("members");
    }

    private static <R> R ask(Roster roster, Request<R> request, R ledgersReply) {
        Service ledger = new Service() {
            @Override
            public <T> CompletableFuture<T> handle(Caller caller, Request<T> any) {
                return CompletableFuture.completedFuture(any.replyType().cast(ledgersReply));
            }
        };
        return new MembersService("a", () -> null, () -> roster, _ -> false, ledger)
                .handle("ana", request)
                .join();
    }
}
