package shardproof.control.custody.proof;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.job.Job;
import shardproof.job.ShardRule;
import shardproof.ledger.JobState;
import shardproof.rules.Placing;
import shardproof.workstore.EvidenceStore;
import shardproof.workstore.LostObjectException;

/** Compares an edited job's shard map with the earlier ones, which the ledger knows only by their hashes. */
public final class MapEdits {
    private MapEdits() {}

    /**
     * The moves for a {@code Submit}. It reads the evidence area, so call it off the leader's loop. A placing that
     * cannot be compared gets no move, and the ledger then assumes the worst.
     *
     * @param kept null for a new job
     * @param map null under any other rule, or if the evidence area has the job's map already
     */
    public static List<Placing.Move> moves(
            @Nullable JobState kept, Job job, byte @Nullable [] map, EvidenceStore evidence) {
        if (kept == null || kept.job().equals(job) || !sameShardColumn(kept.job(), job)) {
            return List.of();
        }
        Placing current = Placing.of(kept.job());
        Placing.Move fromCurrent = move(current, null, job, map, evidence);
        List<Placing.Move> moves =
                new ArrayList<>(Stream.ofNullable(fromCurrent).toList());
        kept.lastReleases().entrySet().stream()
                .filter(entry -> entry.getValue().placing() != null)
                .collect(Collectors.groupingBy(
                        entry -> Objects.requireNonNull(entry.getValue().placing()),
                        LinkedHashMap::new,
                        Collectors.mapping(Map.Entry::getKey, Collectors.toSet())))
                .forEach((placing, shards) -> {
                    // The current map has every released value of a release's map. Only if it loses a value of a
                    // released shard
                    // does it matter whether the release's own map had that value.
                    boolean harmless = current.mapSha256() != null
                            && placing.mapSha256() != null
                            && fromCurrent != null
                            && Collections.disjoint(fromCurrent.losing(), shards);
                    Placing.Move move = harmless
                            ? new Placing.Move(placing, Set.of(), Set.of())
                            : move(placing, null, job, map, evidence);
                    if (move != null && !placing.equals(current)) {
                        moves.add(move);
                    }
                });
        return moves;
    }

    /**
     * The move from a job file's placing to the kept job's, unless they cannot be compared. It reads the evidence area.
     *
     * @param map the job file's
     */
    public static List<Placing.Move> toKept(Job asked, byte @Nullable [] map, Job kept, EvidenceStore evidence) {
        return sameShardColumn(asked, kept)
                ? Stream.ofNullable(move(Placing.of(asked), map, kept, null, evidence))
                        .toList()
                : List.of();
    }

    /** The shards of an earlier placing that may have given a value to another. It reads the evidence area. */
    public static Set<Integer> losing(Placing then, Job job, EvidenceStore evidence) {
        return since(then, job, Set.of(), evidence).losing();
    }

    /**
     * The move from an earlier placing to the job's, or the worst one if they cannot be compared. It reads the evidence area.
     *
     * @param released the shards from which no edit was allowed to take a value
     */
    public static Placing.Move since(Placing then, Job job, Set<Integer> released, EvidenceStore evidence) {
        Placing.Move move;
        try {
            move = then.column().equals(job.shardColumn()) ? move(then, null, job, null, evidence) : null;
        } catch (BadInputException e) {
            // Its map was one of values of another type.
            move = null;
        }
        return move != null
                ? move
                : new Placing.Move(
                        then,
                        Sets.difference(ContiguousSet.closedOpen(0, then.shardCount()), released),
                        ContiguousSet.closedOpen(0, job.shardCount()));
    }

    private static ShardRule.Spec spec(Placing placing, byte @Nullable [] map, EvidenceStore evidence)
            throws IOException {
        return placing.with(map != null || placing.mapSha256() == null ? map : evidence.get(placing.mapSha256()));
    }

    private static boolean sameShardColumn(Job before, Job after) {
        return before.shardColumn().equals(after.shardColumn())
                && before.typeOf(before.shardColumn()) == after.typeOf(after.shardColumn());
    }

    private static Placing.@Nullable Move move(
            Placing from, byte @Nullable [] fromMap, Job job, byte @Nullable [] map, EvidenceStore evidence) {
        if (from.equals(Placing.of(job))) {
            return new Placing.Move(from, Set.of(), Set.of());
        }
        try {
            ShardRule.Moves moves = ShardRule.moves(
                    job.typeOf(job.shardColumn()), spec(from, fromMap, evidence), spec(Placing.of(job), map, evidence));
            return new Placing.Move(from, new TreeSet<>(moves.losing()), new TreeSet<>(moves.gaining()));
        } catch (LostObjectException e) {
            return null;
        } catch (IOException e) {
            throw new UnavailableException(String.valueOf(e.getMessage()));
        }
    }
}
