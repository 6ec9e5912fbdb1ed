package shardproof.control.places;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Alarms;
import shardproof.control.runtime.Environment;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.schedule.Scheduler;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.TopFolders;
import shardproof.ledger.Command;
import shardproof.ledger.JobState;
import shardproof.ledger.ListingCommand;
import shardproof.ledger.Run;
import shardproof.reconcile.Verdict;
import shardproof.rules.PlaceDispute;
import shardproof.rules.PlaceRule;
import shardproof.rules.PlaceRule.Folder;
import shardproof.rules.ShardState;
import shardproof.store.Place;
import shardproof.task.Assignment;
import shardproof.task.ListingResult.Located;
import shardproof.task.ListingTask;
import shardproof.task.Result;

/**
 * The places of one revision of a job, on the leader's loop. For a folder without a pin, the nodes' vote proposes a place,
 * which binds the workers at once. It is pinned only when a listing finds files there, so that a first run with a wrong
 * endpoint leaves nothing to undo.
 */
public final class JobPlaces {
    private static final Refusal UNPINNED =
            new Refusal(Code.VERIFY_AGAIN, "the job's places are not pinned yet; run verify again");

    private final Job job;
    private final String revision;
    private final Supplier<JobState> state;
    private final Function<Command.OfJob, CompletableFuture<Void>> commit;
    private final Environment environment;
    private final Alarms alarms;
    private final WorkerAdmission workers;

    /** By top folder, the place of each that was open at the last vote and is not pinned yet. It is null if all abstained. */
    private final NavigableMap<String, @Nullable Place> proposals = new TreeMap<>();

    private List<PlaceDispute> disputes = List.of();
    private PlaceRule rule;

    /** Those of the last run. */
    private Map<String, Map<String, Place>> clients = Map.of();

    /** Only a verification pins. An audit may run anywhere, and in the timer's listing no client has had its say. */
    private boolean mayPin;

    /** Whether the last runs were all audits, which must find a restored job's archive where its rows were last found. */
    private boolean audits;

    /** The last vote, or null if one is due. */
    private @Nullable CompletableFuture<Void> vote;

    private CompletableFuture<Void> pinning = Futures.done();

    public JobPlaces(
            Supplier<JobState> state,
            Function<Command.OfJob, CompletableFuture<Void>> commit,
            Environment environment,
            Scheduler scheduler,
            Alarms alarms,
            JobState first) {
        this.state = state;
        this.commit = commit;
        this.environment = environment;
        this.alarms = alarms;
        job = first.job();
        revision = first.revision();
        rule = new PlaceRule(job, first.pins());
        var question = new ListingTask.Locate(!environment.oneProcess());
        workers = new WorkerAdmission(
                job.name(),
                scheduler,
                alarms,
                () -> new Assignment(environment.randomId(), job.name(), revision, question, false),
                environment.oneProcess());
        workers.judgeBy(answers -> workersRefusal(answers, _ -> true));
    }

    /** The places of a shard's source or of the archive, once it has been listed. There are none if nobody has the folder. */
    public List<Place> of(int owner) {
        return rule.of(owner);
    }

    /** Gives the clients of these runs their say. It fails if one of them finds a pinned folder at another place. */
    public void begin(Collection<Run> runs) {
        audits = !runs.isEmpty() && runs.stream().allMatch(run -> run.audit() != null);
        PlaceRule pinned = new PlaceRule(job, pins());
        Map<String, Map<String, Place>> asking = new LinkedHashMap<>();
        for (Run run : runs) {
            Map<String, Place> places = Maps.transformValues(run.clientPlaces(), Place::new);
            require(pinned.refusal(
                    Map.of(client(), places), folder -> folder.isArchive() || !readsOnlyTheArchive(run)));
            if (!asking.containsValue(places)) {
                asking.put(
                        asking.isEmpty()
                                ? client()
                                : "the client of " + run.stamp().by(),
                        places);
            }
        }
        clients = asking;
        mayPin = runs.stream().anyMatch(run -> run.audit() == null);
        vote = vote == null ? null : vote.handle((_, _) -> true).thenCompose(_ -> vote());
    }

    /** Why a client with these places may not delete each shard's source. Its deletion would go to its own place. */
    public Map<Integer, Refusal> refusals(Map<String, Place> client, Collection<Integer> shards) {
        Map<Integer, Refusal> refusals = new HashMap<>();
        Map<String, @Nullable Refusal> byFolder = new HashMap<>();
        for (int shard : shards) {
            rule.folderOf(shard).ifPresent(own -> {
                String key = own.path() + own.places();
                if (!byFolder.containsKey(key)) {
                    byFolder.put(
                            key,
                            rule.refusal(Map.of(client(), client), folder -> folder.isArchive() || folder.equals(own)));
                }
                Refusal refusal = byFolder.get(key);
                if (refusal != null) {
                    refusals.put(shard, refusal);
                }
            });
        }
        JobState now = state.get();
        PlaceRule pinned = new PlaceRule(job, now.pins());
        shards.stream()
                .filter(shard -> shard != FileRole.ARCHIVE
                        && rule.folderOf(shard).isPresent()
                        && restsOnNoPin(shard, now.shard(shard), pinned))
                .forEach(shard -> refusals.putIfAbsent(shard, UNPINNED));
        return refusals;
    }

    /** As for a verdict from before there were pins, which only an audit has looked at since. */
    private static boolean restsOnNoPin(int shard, ShardState state, PlaceRule pinned) {
        return state.verdict() == Verdict.VERIFIED
                && !state.sourceIsReleased()
                && Objects.requireNonNull(state.standing()).source().rows().count() > 0
                && (pinned.of(shard).isEmpty() || pinned.of(FileRole.ARCHIVE).isEmpty());
    }

    /**
     * Completes once the job's tasks go only to workers at its places, or fails if the nodes do not agree on them or no
     * worker is there. Without {@code sources}, only the archive counts.
     */
    public CompletableFuture<Void> admitWorkers(boolean sources) {
        Predicate<Folder> relevant = folder -> sources || folder.isArchive();
        if (vote == null) {
            vote = vote();
        }
        return vote.thenCompose(_ -> {
            List<PlaceDispute> open = disputes.stream()
                    .filter(dispute -> relevant.test(dispute.folder()))
                    .toList();
            require(open.isEmpty() ? null : rule.refusal(open));
            workers.judgeBy(answers -> workersRefusal(answers, relevant));
            return workers.admit();
        });
    }

    /** Why no worker may take the job's tasks, if that is so. */
    public @Nullable Refusal refusalOfAllWorkers() {
        return workers.refusalOfAll();
    }

    /**
     * Pins the folders at and below one in which a listing has found files. If they had no place, since nobody had them at
     * the vote, it fails as {@link Result.Lost}, so that the listing starts again with a new vote.
     */
    public CompletableFuture<Void> pinBelow(String root) {
        if (proposals.containsKey(root) && proposals.get(root) == null) {
            vote = null;
            throw new TaskFailedException(new Result.Lost(List.of()));
        }
        return pin(proposals.tailMap(root).keySet().stream()
                .takeWhile(folder -> folder.startsWith(root))
                .toList());
    }

    /** Pins the folders on which these shards are about to be VERIFIED, which may be empty ones. */
    public CompletableFuture<Void> pinFoldersOf(Collection<Integer> shards) {
        return shards.isEmpty() ? Futures.done() : pin(rule.pathsOf(shards));
    }

    public void tick() {
        workers.tick();
    }

    public void end() {
        workers.end();
    }

    /** Completes once the ledger has these pins and all earlier ones. */
    private CompletableFuture<Void> pin(Collection<String> folders) {
        Map<String, String> pins = new TreeMap<>();
        for (String folder : folders) {
            Place place = proposals.get(folder);
            if (place != null && mayPin) {
                pins.put(folder, place.name());
            }
        }
        if (!pins.isEmpty()) {
            proposals.keySet().removeAll(pins.keySet());
            pinning = CompletableFuture.allOf(
                    pinning, commit.apply(new ListingCommand.PinPlaces(job.name(), revision, pins)));
        }
        return pinning;
    }

    private CompletableFuture<Void> vote() {
        // Until its end, nothing is pinned on an earlier vote that this one could overturn.
        Map<String, Map<String, Place>> asking = clients;
        proposals.replaceAll((_, _) -> null);
        return pinning.thenCompose(_ -> {
            List<Folder> open = new PlaceRule(job, pins()).open();
            if (open.isEmpty()) {
                adopt(Map.of());
                return Futures.done();
            }
            var folders = new TopFolders(open.stream().map(Folder::path).toList(), job.profiles());
            return ControlVotes.gather(folders, environment, alarms).thenCompose(controls -> {
                Map<Folder, PlaceRule.Vote> votes = new LinkedHashMap<>();
                open.forEach(folder -> votes.put(folder, vote(folder, asking, controls)));
                CompletableFuture<?> completed = votes.values().stream().noneMatch(PlaceRule.Vote::allAbstain)
                        ? Futures.done()
                        : workers.survey()
                                .thenAccept(answers -> votes.replaceAll(
                                        (folder, vote) -> vote.allAbstain() ? workersVote(folder, answers) : vote));
                return completed.thenRun(() -> adopt(votes));
            });
        });
    }

    /** The audit of another archive than the job's runs wherever its client is, which the control nodes need not know. */
    private PlaceRule.Vote vote(
            Folder folder, Map<String, Map<String, Place>> asking, Map<String, Map<String, Place>> controls) {
        PlaceRule.Vote ofClients = PlaceRule.vote(folder, asking, Map.of());
        return state.get().temporary() && !ofClients.allAbstain()
                ? ofClients
                : PlaceRule.vote(folder, asking, controls);
    }

    /** All that have the folder must agree. If none has it, their places count only if they are the same. */
    private static PlaceRule.Vote workersVote(Folder folder, Map<String, Located> answers) {
        PlaceRule.Vote ofHolders = PlaceRule.vote(folder, Maps.transformValues(answers, Located::vote), Map.of());
        return !ofHolders.allAbstain()
                ? ofHolders
                : new PlaceRule.Vote(
                        PlaceRule.vote(folder, Maps.transformValues(answers, Located::places), Map.of())
                                .place(),
                        null);
    }

    private void adopt(Map<Folder, PlaceRule.Vote> votes) {
        Map<String, String> places = new HashMap<>(pins());
        List<PlaceDispute> found = new ArrayList<>();
        proposals.clear();
        votes.forEach((folder, vote) -> {
            proposals.put(folder.path(), vote.place());
            if (vote.place() != null) {
                places.put(folder.path(), vote.place().name());
            } else if (vote.dispute() != null) {
                found.add(vote.dispute());
            }
        });
        disputes = found;
        rule = new PlaceRule(job, places);
    }

    /** A worker that cannot tell where a folder lies, or cannot open it, is of no use either. */
    private @Nullable Refusal workersRefusal(Map<String, Located> answers, Predicate<Folder> relevant) {
        Refusal elsewhere = rule.refusal(Maps.transformValues(answers, Located::places), relevant);
        return elsewhere != null
                ? elsewhere
                : rule.folders().stream()
                        .filter(relevant)
                        .flatMap(folder -> answers.values().stream()
                                .map(answer -> answer.failures().get(folder.path())))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
    }

    private Map<String, String> pins() {
        return audits ? state.get().knownPins() : state.get().pins();
    }

    private static boolean readsOnlyTheArchive(Run run) {
        return run.afresh() && !run.release();
    }

    private String client() {
        return environment.oneProcess() ? "this command" : "the client";
    }

    private static void require(@Nullable Refusal refusal) {
        if (refusal != null) {
            throw new TaskFailedException(Result.Refused.of(refusal));
        }
    }
}
