package shardproof.task;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.google.common.collect.Streams;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.format.Flaw;
import shardproof.reconcile.Digest;
import shardproof.workstore.Ref;

/** How a {@link ScanTask} ended. */
public sealed interface ScanResult extends Result {
    /** How a scan ended that could read all its files. */
    sealed interface ScanOutcome extends ScanResult {
        Scanned scan();
    }

    /**
     * A scanned chunk whose files were all sound.
     *
     * @param files the digest of the files that were read or passed over
     * @param rows the compared rows
     * @param page the files' manifest page
     * @param index the runs of the index of their keys
     * @param otherContent names a file whose checksum is not the one on the task's earlier page
     * @param splits for a table, the list of the files, which has the details that a second read needs
     * @param tenants the compared rows by tenant, if that was asked for and no file was inherited
     * @param nullRows those of the {@code outsideRows} that have NULL in the range's column
     * @param unmappedRows the rows that belong to no shard, where the job ignores such rows
     * @param extents null if no later scan may skip files by this one
     * @param checksum the same for any two scans that have computed the same digests and keys
     * @param firstExpiry the earliest date that the reads of archive files have announced, if any
     */
    @JsonTypeName("scanned")
    record Scanned(
            Chunk chunk,
            Digest files,
            int dataFiles,
            long rows,
            long outsideRows,
            String page,
            Ref summary,
            List<Ref> index,
            List<Deferred> deferredFaults,
            @Nullable Refusal otherContent,
            @Nullable Ref splits,
            @Nullable TenantSums tenants,
            @JsonInclude(NON_DEFAULT) long nullRows,
            @Nullable UnmappedRows unmappedRows,
            @Nullable ExtentStamp extents,
            @JsonInclude(NON_DEFAULT) long checksum,
            @JsonInclude(NON_EMPTY) List<Warned> warnings,
            @Nullable Instant firstExpiry)
            implements ScanOutcome {
        public Scanned {
            warnings = requireNonNullElse(warnings, List.of());
        }

        public Scanned(Chunk chunk, Digest files, int dataFiles, long rows, String page, Ref summary, List<Ref> index) {
            this(
                    chunk, files, dataFiles, rows, 0, page, summary, index, List.of(), null, null, null, 0, null, null,
                    0, List.of(), null);
        }

        @Override
        public Scanned scan() {
            return this;
        }

        public Task.Stored stored() {
            return new Task.Stored(page, summary, index, splits);
        }

        @Override
        public Stream<String> objects() {
            return Streams.concat(
                    Stream.of(page, summary.sha256()),
                    Stream.ofNullable(tenants).flatMap(TenantSums::objects),
                    Stream.concat(index.stream(), Stream.ofNullable(splits)).map(Ref::sha256));
        }
    }

    /** How many rows hold values that the map with this hash lacks. */
    record UnmappedRows(long rows, String map) {}

    /** A fault of an archive file whose rows were all compared. It concerns {@code shards}, or all if that is null. */
    record Deferred(Refusal fault, @Nullable List<Integer> shards) {}

    /** A flaw that only calls for a warning, in files with rows of these shards, as {@code 0-4,7}. */
    record Warned(Flaw flaw, String shards) {}

    /** A chunk with faulty files. {@code scan} counts for no verdict, but spares the next scan the sound files. */
    @JsonTypeName("partial")
    record Partial(Scanned scan, List<Refusal> faults, List<Unmapped> unmapped) implements ScanOutcome {
        @Override
        public Stream<String> objects() {
            return scan.objects();
        }
    }

    /**
     * What a scan has read so far, from which any worker can go on. It is no outcome: only the scheduler keeps it, for as
     * long as the task is open, so whatever puts the task in doubt covers its checkpoints too.
     *
     * @param task the hash of the task, since another leader may give the same id to a task with other terms
     * @param scan its page lies in scratch
     * @param files how many of the chunk's first files have had their turn
     * @param firstExpiry see {@link Scanned}
     */
    @JsonTypeName("checkpoint")
    record Checkpoint(
            String task,
            Task.Stored scan,
            int files,
            @Nullable Instant firstExpiry) implements ScanResult {}

    /** A value that the shard map lacks, with the number of its rows and one file that holds it. */
    record Unmapped(String value, long rows, String file) {
        public Unmapped plus(Unmapped other) {
            return new Unmapped(value, rows + other.rows, file);
        }
    }
}
