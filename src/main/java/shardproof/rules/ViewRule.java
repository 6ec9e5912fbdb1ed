package shardproof.rules;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.task.Result.Seen;

/**
 * Decides which workers may be believed about a job's input. To a worker with a failed mount or a wrong endpoint, files
 * are simply absent, so an absence counts only while no other node sees the file. An older copy shows files that are
 * gone, so where two nodes see one folder differently for no visible reason, neither is believed.
 */
public final class ViewRule {
    private ViewRule() {}

    /**
     * The answers to one question that was put to all nodes.
     *
     * @param workers by their ids
     * @param leader null if it has not answered
     */
    public record Views(
            List<String> asked,
            Map<String, Seen> workers,
            @Nullable Seen leader) {
        /** What to ask next: all that any node has found or mounted. */
        public List<String> signs() {
            SortedSet<String> signs = new TreeSet<>(asked);
            all().forEach(seen -> {
                signs.addAll(seen.found());
                signs.addAll(seen.mounts());
            });
            return List.copyOf(signs);
        }

        /** Whether all see the same, and each has looked into every mount of the others. */
        public boolean agree() {
            return all().map(seen -> List.of(seen.found(), seen.failed().keySet()))
                                    .distinct()
                                    .count()
                            <= 1
                    && all().allMatch(seen -> Set.copyOf(asked).containsAll(seen.mounts()));
        }

        private Set<String> found() {
            return all().flatMap(seen -> seen.found().stream()).collect(Collectors.toCollection(TreeSet::new));
        }

        private Stream<Seen> all() {
            return Stream.concat(workers.values().stream(), Stream.ofNullable(leader));
        }
    }

    /**
     * The workers whose view was wrong {@code now}, each with the cause. Files come and go meanwhile, so a worker must see
     * only what was there both {@code before} and {@code after} it looked.
     */
    public static Map<String, String> blind(Views before, Views now, Views after) {
        Set<String> present = before.found();
        present.retainAll(after.found());
        Map<String, String> blind = new TreeMap<>();
        for (String sign : now.asked()) {
            Collection<Seen> workers = now.workers().values();
            long failures = workers.stream()
                    .filter(seen -> seen.failed().containsKey(sign))
                    .count();
            // What no worker can list, the listing itself reports.
            if (failures < workers.size()) {
                boolean unknown = failures > 0 && !isAnswered(now.leader(), sign);
                now.workers().forEach((worker, seen) -> {
                    String cause = fault(seen, sign, present.contains(sign), unknown);
                    if (cause == null && present.contains(sign) && isDisputed(now, seen, sign)) {
                        cause = sign + ": the worker sees this, but another node sees that folder without it; check"
                                + " whether one of them has an older copy mounted, or as its endpoint";
                    }
                    if (cause != null) {
                        blind.putIfAbsent(worker, cause);
                    }
                });
            }
        }
        return blind;
    }

    /** @param unknown whether some workers have failed to look, and the leader cannot say that the fault is theirs */
    private static @Nullable String fault(Seen seen, String sign, boolean present, boolean unknown) {
        if (seen.found().contains(sign)) {
            return null;
        }
        String failure = seen.failed().get(sign);
        if (present) {
            return Objects.requireNonNullElse(
                    failure, sign + ": another node sees this, but not the worker; check its mounts and its endpoint");
        }
        if (unknown) {
            return failure != null ? null : sign + ": the worker sees nothing here, and no other node can confirm that";
        }
        return failure;
    }

    /**
     * Whether a worker's sight of a file may be that of an older copy. It outweighs a node that sees the folder around it
     * only if the leader sees the file too, or the file lies on a mount which that node lacks.
     */
    private static boolean isDisputed(Views now, Seen worker, String sign) {
        if (now.leader() != null && now.leader().found().contains(sign)) {
            return false;
        }
        return now.all()
                .filter(other -> !other.found().contains(sign) && isAnswered(other, sign))
                .filter(other ->
                        other.found().stream().anyMatch(folder -> folder.endsWith("/") && sign.startsWith(folder)))
                .anyMatch(other -> worker.mounts().stream()
                        .noneMatch(mount ->
                                sign.startsWith(mount) && !other.mounts().contains(mount)));
    }

    private static boolean isAnswered(@Nullable Seen seen, String sign) {
        return seen != null && !seen.failed().containsKey(sign);
    }
}
