package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.input.Snapshot;
import shardproof.job.ListingFindings;
import shardproof.reconcile.Digest;
import shardproof.store.PathRange;
import shardproof.store.Place;
import shardproof.workstore.Ref;
import tools.jackson.databind.JsonNode;

/** How a {@link ListingTask} ended. */
public sealed interface ListingResult extends Result {
    /**
     * A listed range.
     *
     * @param digests the digest of each owner's files
     * @param strays the first few files that belong to no shard
     * @param rest ranges that tile what is left
     * @param dataFiles by shard, how many of the source's files should hold rows
     * @param markers by shard, the part of its digest that is for files which are passed over, such as {@code _SUCCESS}
     * @param shared all of the files, if they were written down for other jobs
     */
    @JsonTypeName("listed")
    record Listed(
            List<Task.Files> chunks,
            Map<Integer, Digest> digests,
            List<String> strays,
            long strayCount,
            List<PathRange> rest,
            Map<Integer, Integer> dataFiles,
            Map<Integer, Digest> markers,
            ListingFindings findings,
            List<SortedRun> shared)
            implements ListingResult {

        /** The same as the start of a longer range, which goes on with {@code later}. */
        public Listed followedBy(List<PathRange> later) {
            List<PathRange> left = Stream.concat(rest.stream(), later.stream()).toList();
            return new Listed(chunks, digests, strays, strayCount, left, dataFiles, markers, findings, shared);
        }
    }

    /** A table's {@link Snapshot}, with its id as {@code state}. */
    @JsonTypeName("resolved")
    record Resolved(@Nullable String name, String state, List<JsonNode> parts, Snapshot.@Nullable Totals totals)
            implements ListingResult {}

    /**
     * One part of a table. The ledger keeps those of the last plan.
     *
     * @param reads in scratch, the versions and checksums of all the metadata that gave the runs
     */
    @JsonTypeName("planned")
    record Planned(List<SortedRun> runs, Ref reads) implements ListingResult {
        @Override
        public Stream<String> objects() {
            return Stream.concat(runs.stream().map(SortedRun::ref), Stream.of(reads))
                    .map(Ref::sha256);
        }
    }

    /** Some files that a table's {@code state} names, in scratch, from the path {@code first} to {@code last} in the order of folders. */
    record SortedRun(String state, Ref ref, int files, long bytes, String first, String last) {
        public boolean overlaps(PathRange range) {
            return range.overlapsInFolderOrder(first, last);
        }
    }

    @JsonTypeName("parts")
    record Parts(List<Task.Files> chunks) implements ListingResult {}

    /**
     * Where one worker finds a job's top folders.
     *
     * @param lacking those that it does not have, or has no keys for
     * @param failures why it cannot tell where one lies, or cannot open it
     */
    @JsonTypeName("located")
    record Located(Map<String, Place> places, Set<String> lacking, Map<String, Refusal> failures)
            implements ListingResult {
        /** Stands for its places. */
        public String id() {
            return idOf(places);
        }

        public static String idOf(Map<String, Place> places) {
            return Json.sha256(new TreeMap<>(places));
        }

        /** Its places for the folders on which it does not abstain. */
        public Map<String, Place> vote() {
            return Maps.filterKeys(places, folder -> !lacking.contains(folder));
        }
    }
}
