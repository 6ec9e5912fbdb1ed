package shardproof.control.release;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Caller;
import shardproof.common.BadInputException;
import shardproof.control.session.Futures;
import shardproof.control.session.Session;
import shardproof.control.session.TaskFailures;
import shardproof.job.Locations;
import shardproof.ledger.Command;
import shardproof.ledger.JobState;
import shardproof.rules.PlaceRule;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.ActRule;
import shardproof.rules.custody.Obligation;
import shardproof.store.Place;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;

/** Finds whether a job may be forgotten, which withdraws its certificates if all their files are still there. */
public final class Forgetting {
    private Forgetting() {}

    /** The act that goes with the job's removal, if it needs one. It fails with a {@link BadInputException} if the job must stay. */
    public static CompletableFuture<Optional<Act>> withdrawal(Session session, Caller caller) {
        List<Obligation> open = session.state().custody().obligations().stream()
                .filter(Obligation::isOpen)
                .toList();
        if (open.isEmpty()) {
            return completedFuture(Optional.empty());
        }
        refuseIf(ActRule.forgetRefusal(open, _ -> true));
        Map<String, List<Obligation>> byFolder = open.stream()
                .filter(owed -> isListedWhereItWas(session.state(), owed))
                .collect(Collectors.groupingBy(owed -> Locations.topFolder(
                        requireNonNull(requireNonNull(owed.cover()).export().path()))));
        Set<Obligation> whole = new HashSet<>();
        return new Patience(session, caller)
                .watch(Futures.each(
                        byFolder.entrySet(),
                        group -> remain(session, group.getKey(), group.getValue())
                                .thenAccept(all -> whole.addAll(all ? group.getValue() : List.of()))))
                .thenApply(listed -> {
                    refuseIf(ActRule.forgetRefusal(open, whole::contains));
                    caller.requireWaiting();
                    Command.Stamp stamp = session.environment.stamp(caller.name());
                    var decree = new ActRule.Decree(
                            session.environment.randomId(),
                            Act.Type.WITHDRAW,
                            session.job.name(),
                            stamp.by(),
                            stamp.at(),
                            "the job was forgotten while all its certified files were there");
                    return Optional.of(ActRule.ending(decree, open));
                });
    }

    private static boolean isListedWhereItWas(JobState job, Obligation owed) {
        Obligation.Cover cover = owed.cover();
        String path = cover == null ? null : cover.export().path();
        if (path == null || owed.certificate() == null) {
            return false;
        }
        List<Place> now = owed.shard() < job.job().shardCount()
                        && path.equals(job.job().sources().get(owed.shard()).path())
                ? new PlaceRule(job.job(), job.pins()).of(owed.shard())
                : List.of();
        return ActRule.showsCertifiedFiles(now, path, owed.certificate());
    }

    private static CompletableFuture<Boolean> remain(Session session, String folder, List<Obligation> certificates) {
        SortedMap<String, List<Integer>> shardsByManifest = new TreeMap<>();
        Map<String, String> profiles = new HashMap<>();
        for (Obligation owed : certificates) {
            Obligation.Cover cover = requireNonNull(owed.cover());
            shardsByManifest.put(cover.manifest(), List.of(owed.shard()));
            Stream.ofNullable(cover.export().settings().profile()).forEach(profile -> profiles.put(folder, profile));
        }
        var task = new CustodyTask.Remains(shardsByManifest, folder, profiles, null, List.of());
        return TaskFailures.ignore(session.run(task).thenApply(CustodyResult.Recognized::all), false);
    }

    private static void refuseIf(@Nullable String refusal) {
        if (refusal != null) {
            throw new BadInputException(refusal);
        }
    }
}
