package shardproof.control.offenders;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import shardproof.api.Caller;
import shardproof.api.FullList;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.common.Sha256;
import shardproof.control.custody.release.Owing;
import shardproof.control.listing.ChangeDetector;
import shardproof.control.listing.Housekeeping;
import shardproof.control.runtime.Environment;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.reconcile.Verdict;
import shardproof.rules.Judge;
import shardproof.rules.ShardState;
import shardproof.rules.custody.Scopes;
import shardproof.task.Result;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** Makes a job's lists of every offending key, hands over their files block by block, and removes them. */
public record FullLists(Session session, ChangeDetector detector) {
    /** Each round finds the losses of one more stage. */
    private static final int MAX_ROUNDS = 24;

    private static final Pattern ID = Pattern.compile("[0-9a-f]{16}");

    public CompletableFuture<?> answer(Caller caller, Request.OfFullList<?> any) {
        return switch (any) {
            case Request.ListOffenders request -> make(caller, request, 1);
            case Request.OffenderBlock request -> read(request);
            case Request.EndOffenders request -> end(request);
        };
    }

    /** Why the shards' keys are not known, or are no longer those of the verdicts that the caller has seen. */
    static Map<Integer, Refusal> refusals(JobState job, Map<Integer, Long> generations) {
        Map<Integer, Refusal> refusals = new TreeMap<>();
        generations.forEach((shard, generation) -> {
            ShardState state = job.shown(shard);
            Code code = state.decision() == null ? null : state.decision().code();
            if (code != null && (state.verdict() == Verdict.REFUSED || state.verdict() == Verdict.MISMATCH)) {
                refusals.put(shard, new Refusal(code, String.valueOf(state.reason())));
            } else if (state.standing() == null || state.generation() != generation) {
                refusals.put(
                        shard,
                        new Refusal(
                                Code.VERIFY_AGAIN,
                                Objects.requireNonNullElse(state.raisedBecause(), "the verdict has changed")
                                        + "; verify again"));
            } else if (job.doubt() != null) {
                refusals.put(shard, new Refusal(Code.ARCHIVE_IN_DOUBT, job.doubt() + "; verify again"));
            }
        });
        return refusals;
    }

    /** Changes if rows that these shards could compare become owed, or are lost or moved, and if more source rows are found misplaced. */
    static String groundsOfAdvice(Session session, Set<Integer> shards) {
        JobState job = session.state();
        return Json.sha256(
                job.misplacedValues().size(),
                job.lostVerdicts() != null,
                new Owing(session.ledger)
                        .open().keySet().stream()
                                .filter(owed -> shards.stream()
                                        .anyMatch(shard -> !Scopes.areDisjoint(session.job, shard, owed)))
                                .map(owed -> owed.id() + " " + owed.state() + " "
                                        + owed.home().folder())
                                .sorted()
                                .toList());
    }

    private CompletableFuture<FullList.Answer> make(Caller caller, Request.ListOffenders request, int round) {
        Map<Integer, Long> generations = requireShards(request.generations());
        String id = Json.sha256(session.environment.randomId()).substring(0, 16);
        session.leases.hold(id);
        var failures = new TaskFailures();
        return failures.watch(new FullListRound(session, detector, caller, generations, id, failures)
                        .run(Boolean.TRUE.equals(request.overtaken())))
                .whenComplete((_, _) -> session.leases.renew(id))
                .thenCompose(answer ->
                        answer.list() == null ? remove(id).thenApply(done -> answer) : completedFuture(answer))
                .exceptionallyCompose(failure -> remove(id).thenCompose(done -> {
                    Result.Trouble trouble = TaskFailedException.of(failure);
                    if (trouble instanceof Result.Lost && round < MAX_ROUNDS) {
                        return session.forgetObjects(failures.lost)
                                .thenCompose(forgotten -> make(caller, request, round + 1));
                    }
                    Refusal refusal = trouble instanceof Result.Refused refused
                            ? Judge.summary(refused.refusals())
                            : new Refusal(Code.WORK_STORE, "the work store keeps losing objects");
                    return completedFuture(new FullList.Answer(null, Maps.toMap(generations.keySet(), _ -> refusal)));
                }));
    }

    private CompletableFuture<Reply.Content> read(Request.OffenderBlock request) {
        Ref object = request.object();
        if (!Sha256.isHex(object.sha256())
                || request.block() < 0
                || request.block() >= Scratch.blocksOf(object)
                || Scratch.blocksOf(object) > Short.MAX_VALUE) {
            throw new BadInputException("a list has no such block");
        }
        session.leases.renew(requireId(request.list()));
        Environment environment = session.environment;
        Scratch list = new Scratch(
                        environment.store(),
                        environment.workFolder(),
                        session.state().context().id())
                .named(request.list());
        return session.offLoop(() -> new Reply.Content(list.readBlock(object, request.block())))
                .exceptionally(failure -> {
                    TaskFailedException.of(failure);
                    throw new UnavailableException(
                            "the work store has lost a part of the list, or cannot be read; run this again");
                });
    }

    private CompletableFuture<FullList.Answer> end(Request.EndOffenders request) {
        Map<Integer, Long> generations = requireShards(request.generations());
        return remove(requireId(request.list()))
                .thenCompose(done -> session.confirmLeading())
                .thenApply(current -> {
                    JobState job = session.state();
                    boolean stands = job.doubt() == null
                            && generations.equals(Maps.toMap(
                                    generations.keySet(),
                                    shard -> job.shard(shard).generation()));
                    if (stands
                            && (request.advice().isEmpty()
                                    || request.advice().equals(groundsOfAdvice(session, generations.keySet())))) {
                        return new FullList.Answer(null, Map.of());
                    }
                    Refusal stale = stands
                            ? new Refusal(
                                    Code.TRY_AGAIN,
                                    "the rows to keep have changed while the keys were fetched; run this again")
                            : new Refusal(
                                    Code.VERIFY_AGAIN,
                                    "files or obligations have changed while the keys were fetched; verify again");
                    return new FullList.Answer(null, Maps.toMap(generations.keySet(), _ -> stale));
                });
    }

    /** What this leaves, the next sweep removes. */
    private CompletableFuture<Boolean> remove(String id) {
        session.leases.end(id);
        return TaskFailures.succeeds(Housekeeping.sweep(session, id, List.of()).thenRun(() -> {}));
    }

    private Map<Integer, Long> requireShards(Map<Integer, Long> generations) {
        if (generations.values().stream().anyMatch(Objects::isNull)
                || !Set.copyOf(session.job.shards()).containsAll(generations.keySet())) {
            throw new BadInputException("name some of the job's shards, each with its generation");
        }
        return generations;
    }

    private static String requireId(String list) {
        if (!ID.matcher(list).matches()) {
            throw new BadInputException("this is not the id of a list");
        }
        return list;
    }
}
