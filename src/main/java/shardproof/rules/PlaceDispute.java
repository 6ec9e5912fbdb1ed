package shardproof.rules;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.job.ShardSet;
import shardproof.store.Place;

/**
 * That nodes find a folder at another place than its pin, or than each other.
 *
 * @param claims for each such place, the nodes that find the folder there
 */
public record PlaceDispute(PlaceRule.Folder folder, ListMultimap<Place, String> claims) {
    private static final int MOST_NAMED = 3;

    /** Describes the first dispute, and gives the line that would settle each. */
    static Refusal refusal(List<PlaceDispute> disputes, int exportedShards) {
        List<String> lines = disputes.stream()
                .map(dispute -> "under " + dispute.section(exportedShards) + ", " + dispute.line())
                .toList();
        return new Refusal(
                Code.PLACE_DIFFERS,
                disputes.getFirst().describe() + "."
                        + " Correct the wrong endpoint or mount, or give the job only the right name as `at`, or, only if"
                        + " these are names of one store, put this into the job file: " + few(lines, "; "),
                disputes.getFirst().folder().path());
    }

    private String describe() {
        List<String> found = Multimaps.asMap(claims).entrySet().stream()
                .map(claim -> "at " + claim.getKey() + " for " + few(claim.getValue(), ", "))
                .toList();
        String pinned = folder.places().stream().map(Place::name).collect(joining(" or "));
        return folder.path()
                + (pinned.isEmpty() ? " lies " : " belongs at " + pinned + ", but lies ")
                + few(found, ", and ");
    }

    private String section(int exportedShards) {
        if (folder.isArchive()) {
            return "archive";
        }
        return folder.owners().size() == exportedShards
                ? "source"
                : "the wave of shards " + ShardSet.format(folder.owners());
    }

    /** Names that differ only in their machine become one that admits any, since the next container has another name. */
    private String line() {
        List<Place> all = Stream.concat(folder.places().stream(), claims.keySet().stream())
                .distinct()
                .toList();
        ListMultimap<Place, Place> alike = Multimaps.index(all, Place::onAnyMachine);
        return Multimaps.asMap(alike).entrySet().stream()
                .map(same -> same.getValue().size() > 1
                        ? same.getKey()
                        : same.getValue().getFirst())
                .sorted()
                .map(Json.MAPPER::writeValueAsString)
                .collect(joining(", ", "at: [", "]"));
    }

    private static String few(List<String> items, String separator) {
        return items.stream().limit(MOST_NAMED).collect(joining(separator))
                + (items.size() > MOST_NAMED ? " and " + (items.size() - MOST_NAMED) + " more" : "");
    }
}
