package shardproof.control.places;

import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import com.google.common.collect.HashMultiset;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import shardproof.control.runtime.Alarms;
import shardproof.control.runtime.Environment;
import shardproof.job.TopFolders;
import shardproof.store.Place;

/** Asks every control node where it finds some folders. One that is down or stays silent abstains. */
final class ControlVotes {
    private static final int PATIENCE_TICKS = 10 * TICKS_PER_SECOND;

    private final TopFolders folders;
    private final int nodes;
    private final Map<String, Map<String, Place>> votes = new TreeMap<>();
    private final CompletableFuture<Boolean> decided = new CompletableFuture<>();

    private ControlVotes(TopFolders folders, int nodes) {
        this.folders = folders;
        this.nodes = nodes;
    }

    /** Completes on the loop, with each node's places by top folder. */
    static CompletableFuture<Map<String, Map<String, Place>>> gather(
            TopFolders folders, Environment environment, Alarms alarms) {
        var answers = new TreeMap<>(environment.followers().ask(folders));
        answers.put(
                environment.oneProcess() ? "this command" : "the leader",
                CompletableFuture.supplyAsync(() -> folders.vote(environment.store()), environment.readers()));
        var poll = new ControlVotes(folders, answers.size());
        answers.forEach((node, answer) -> {
            var _ = environment.onLoop(answer.exceptionally(_ -> Map.of())).thenAccept(vote -> poll.add(node, vote));
        });
        return CompletableFuture.anyOf(poll.decided, alarms.after(PATIENCE_TICKS))
                .thenApply(_ -> new TreeMap<>(poll.votes));
    }

    private void add(String node, Map<String, Place> vote) {
        votes.put(node, vote);
        if (votes.size() == nodes || folders.paths().stream().allMatch(this::mostAgreeOn)) {
            decided.complete(true);
        }
    }

    /** If so, no answer that is still to come could change the outcome. */
    private boolean mostAgreeOn(String folder) {
        HashMultiset<Place> places = HashMultiset.create();
        votes.values().stream().filter(vote -> vote.containsKey(folder)).forEach(vote -> places.add(vote.get(folder)));
        return places.entrySet().stream().anyMatch(place -> 2 * place.getCount() > nodes);
    }
}
