package shardproof.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import shardproof.api.Caller;
import shardproof.api.ControlNodes;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.Service;
import shardproof.log.raft.Roster;
import shardproof.log.raft.replica.MemberChanges;

/** Answers a leader's requests about the control nodes, and passes all others on to the service behind it. It adds
 * the changes of the members to a job's status and history, since the ledger does not know of them. */
final class MembersService implements Service {
    private final String leader;
    private final Supplier<MemberChanges> changes;
    private final Supplier<Roster> roster;
    private final Predicate<String> isRevoked;
    private final Service rest;

    MembersService(
            String leader,
            Supplier<MemberChanges> changes,
            Supplier<Roster> roster,
            Predicate<String> isRevoked,
            Service rest) {
        this.leader = leader;
        this.changes = changes;
        this.roster = roster;
        this.isRevoked = isRevoked;
        this.rest = rest;
    }

    @Override
    public <R> CompletableFuture<R> handle(Caller caller, Request<R> request) {
        Request<?> plain = request instanceof Request.Named<?> named ? named.request() : request;
        if (plain instanceof Request.Status || plain instanceof Request.History) {
            return rest.handle(caller, request)
                    .thenApply(reply -> request.replyType().cast(withChanges(reply)));
        }
        if (!(plain instanceof Request.OfMembers<?> about)) {
            return rest.handle(caller, request);
        }
        // Like any other request, it is refused if its caller has been revoked, or a recovery may have replaced this
        // cluster.
        return rest.handle(caller, new Request.Overview())
                .thenCompose(_ -> answer(caller, about))
                .thenApply(view -> request.replyType().cast(describe(view)));
    }

    private Object withChanges(Object reply) {
        Roster known = roster.get();
        Roster.Change open = known.change();
        return switch (reply) {
            case JobStatus status when open != null -> status.withWarnings(List.of(open.request()));
            case Reply.Events events -> new Reply.Events(events.events(), events.next(), history(known));
            default -> reply;
        };
    }

    private CompletableFuture<MemberChanges.View> answer(Caller caller, Request.OfMembers<?> any) {
        // A change may wait for its turn, and outlasts the service that a revocation closes.
        var by = new Caller(caller.name(), () -> caller.left().getAsBoolean() || isRevoked.test(caller.name()));
        return switch (any) {
            case Request.ListMembers _ -> changes.get().view();
            case Request.AddMember(String name, String address) ->
                changes.get().add(name, Member.of(name, address).log().toString(), by);
            case Request.RemoveMember(String name) -> changes.get().remove(name, by);
        };
    }

    private ControlNodes describe(MemberChanges.View view) {
        List<Member> members = Member.ofLogs(view.addresses());
        return new ControlNodes(
                members.stream()
                        .map(member -> new ControlNodes.Node(member.name(), member.url(), state(view, member.name())))
                        .toList(),
                Member.format(members),
                history(view.roster()));
    }

    private static List<ControlNodes.Change> history(Roster roster) {
        List<ControlNodes.Change> history = new ArrayList<>();
        for (Roster.Change ended : roster.past()) {
            history.add(describe(ended, ended.undone() ? ControlNodes.Outcome.UNDONE : ControlNodes.Outcome.DONE));
        }
        Roster.Change open = roster.change();
        if (open != null) {
            history.add(describe(open, ControlNodes.Outcome.UNDER_WAY));
        }
        return history;
    }

    private static ControlNodes.Change describe(Roster.Change change, ControlNodes.Outcome outcome) {
        String address = change.joinsAt();
        String url =
                address == null ? null : Member.ofLog(change.name(), address).url();
        return new ControlNodes.Change(change.time(), change.by(), change.name(), url, outcome);
    }

    private ControlNodes.State state(MemberChanges.View view, String node) {
        if (node.equals(leader)) {
            return ControlNodes.State.LEADER;
        }
        if (isRevoked.test(node)) {
            return ControlNodes.State.REVOKED;
        }
        if (view.silent().contains(node)) {
            return ControlNodes.State.SILENT;
        }
        return view.current().contains(node) ? ControlNodes.State.FOLLOWER : ControlNodes.State.CATCHING_UP;
    }
}
