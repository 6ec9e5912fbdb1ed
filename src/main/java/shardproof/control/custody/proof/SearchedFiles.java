package shardproof.control.custody.proof;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.TableKeys;
import shardproof.task.ProofSums;
import shardproof.task.ProofTask;

/** The files in which a {@link Prover} looks for rows. */
interface SearchedFiles {
    /** The ids of those records whose rows are here because the files that last held them are, unchanged. */
    CompletableFuture<Set<String>> unchanged(List<Provable> records);

    /** Where the files that last held the record's rows would lie here; null if they are not known. */
    ProofTask.@Nullable EarlierPaths earlierPaths(Provable record);

    /** The keys by which the rows of the record or of a successor digest may be picked here, the likeliest first. */
    default List<ProofTask.Keys> keysFor(Provable record) {
        return List.of();
    }

    /** Adds up the picked rows of the records' shards. */
    CompletableFuture<ProofSums> sum(ProofTask.Pick pick, List<Provable> records);

    /** The same for a pick with erasures. {@code stored} are its sums without them, if those are known. */
    default CompletableFuture<ProofSums> sumErased(
            ProofTask.Pick pick, List<Provable> records, @Nullable ProofSums stored) {
        return sum(pick, records);
    }

    /** No erasure applies to a source. */
    default boolean areArchived() {
        return true;
    }

    /** A record's keys also pick its remainders, and all but a top-up's later keys pick its base. */
    static List<ProofTask.Keys> keysIn(Custody custody, Provable record, @Nullable String keeper) {
        return custody.provable(record.id()) == null
                ? List.of()
                : Stream.concat(
                                ProofRule.withKeysToTry(custody.lineage(record)).stream()
                                        .map(basis -> new ProofTask.Keys(
                                                Objects.requireNonNull(basis.keys()),
                                                basis.source().topUp() != null,
                                                keeper)),
                                TableKeys.of(custody, record.shard()).stream()
                                        .map(keys -> new ProofTask.Keys(keys, false, keeper)))
                        .distinct()
                        .toList();
    }

    static List<Integer> shardsOf(List<Provable> records) {
        return records.stream().map(Provable::shard).distinct().sorted().toList();
    }

    /** Whether unchanged archive files have the record's rows. A table's versions cover only the columns that the job compares. */
    static boolean versionsCover(Job job, Provable record) {
        return job.archiveSettings().table() == null
                || job.columns().containsAll(record.terms().columns());
    }
}
