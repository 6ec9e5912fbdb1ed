package shardproof.control.custody.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Ordering;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.schedule.WorkerChoice;
import shardproof.control.tasks.SecondLook;
import shardproof.control.tasks.Session;
import shardproof.manifest.FileEntry;
import shardproof.rules.ReleaseRule;
import shardproof.store.Stores;
import shardproof.task.ProbeResult;
import shardproof.task.ProbeTask;
import shardproof.task.Result;

/**
 * What a store has said of its plans to delete some files. A date counts even if other files got no answer.
 *
 * @param first for each shard that has one, the file that is known to expire first
 * @param untold why nothing is known of some files
 * @param absent a file that the store lists but no longer has, which is among {@code untold} too
 */
public record ExpiryDates(
        Map<Integer, ReleaseRule.Expiring> first,
        List<Result.Trouble> untold,
        @Nullable String absent) {
    private static final int MOST_ASKERS = 3;

    /** What the workers have said of one task. The one that has come least far says where the next task begins. */
    private record Answers(ExpiryDates dates, @Nullable Integer stoppedAfter) {
        Answers and(Answers other) {
            return new Answers(
                    all(List.of(dates, other.dates)),
                    Ordering.<Integer>natural().nullsLast().min(stoppedAfter, other.stoppedAfter));
        }
    }

    /**
     * Runs every part of a question. A replica behind the same name can have every file and none of the rules, so several
     * workers ask a store that may have one, and the earliest date counts. A folder has no rules to ask about.
     *
     * @param permitsDeletion whether it fails as unavailable unless two have asked such a store
     */
    public static CompletableFuture<ExpiryDates> ask(
            SecondLook look, ProbeTask.Expiry question, boolean permitsDeletion) {
        return Futures.each(
                        ContiguousSet.closedOpen(0, question.parts()),
                        part -> askToEnd(look, question.withPart(part), permitsDeletion))
                .thenApply(ExpiryDates::all);
    }

    public static Refusal absence(String path) {
        return new Refusal(Code.FILE_UNREADABLE, path + ": the store lists this file, but no longer has it");
    }

    public static String describe(Result.Trouble untold) {
        return untold instanceof Result.Refused refused
                ? refused.refusals().getFirst().reason()
                : "the work store has lost a list of its files";
    }

    /** A part is a chain of short tasks, so that a lost worker costs only one of them. */
    private static CompletableFuture<ExpiryDates> askToEnd(
            SecondLook look, ProbeTask.Expiry task, boolean permitsDeletion) {
        return askInTurn(look, task, WorkerChoice.avoiding(Set.of()), Set.of(), permitsDeletion)
                .thenCompose(found -> {
                    Integer done = found.stoppedAfter();
                    return done == null
                            ? completedFuture(found.dates())
                            : askToEnd(look, task.after(done), permitsDeletion)
                                    .thenApply(rest -> all(List.of(found.dates(), rest)));
                });
    }

    private static CompletableFuture<Answers> askInTurn(
            SecondLook look, ProbeTask.Expiry task, WorkerChoice choice, Set<String> asked, boolean needsAnother) {
        Session session = look.session();
        return session.tasks
                .run(task, choice)
                .thenCompose(found -> {
                    var own = new Answers(of(found, task.shards()), found.stoppedAfter());
                    Set<String> all = new HashSet<>(asked);
                    boolean mayAskMore = all.add(choice.finisher().id())
                            && all.size() < MOST_ASKERS
                            && session.scheduler.hasWorkerBesides(session.job.name(), all);
                    if (!look.isNeeded() || !Stores.isRemote(look.folder()) || !(needsAnother || mayAskMore)) {
                        return completedFuture(own);
                    }
                    WorkerChoice other = needsAnother ? look.after(choice.finisher()) : WorkerChoice.avoiding(all);
                    return askInTurn(look, task, other, all, false).thenApply(own::and);
                })
                .exceptionally(failure ->
                        new Answers(new ExpiryDates(Map.of(), List.of(TaskFailedException.of(failure)), null), null));
    }

    private static ExpiryDates of(ProbeResult.Expiries found, List<Integer> shards) {
        Map<Integer, ReleaseRule.Expiring> first = new HashMap<>();
        for (int shard : shards) {
            Stream.of(shard, FileEntry.ANY_SHARD)
                    .map(found.first()::get)
                    .filter(Objects::nonNull)
                    .min(Comparator.comparing(ProbeResult.Expiring::at))
                    .ifPresent(file -> first.put(
                            shard,
                            new ReleaseRule.Expiring(file.path(), LocalDate.ofInstant(file.at(), ZoneOffset.UTC))));
        }
        Result.Trouble untold =
                found.absent() != null ? Result.Refused.finding(absence(found.absent())) : found.untold();
        return new ExpiryDates(first, Stream.ofNullable(untold).toList(), found.absent());
    }

    private static ExpiryDates all(List<ExpiryDates> parts) {
        Map<Integer, ReleaseRule.Expiring> first = new HashMap<>();
        parts.forEach(part -> part.first.forEach((shard, file) ->
                first.merge(shard, file, BinaryOperator.minBy(Comparator.comparing(ReleaseRule.Expiring::day)))));
        return new ExpiryDates(
                first,
                parts.stream().flatMap(part -> part.untold.stream()).toList(),
                parts.stream()
                        .flatMap(part -> Stream.ofNullable(part.absent))
                        .findFirst()
                        .orElse(null));
    }
}
