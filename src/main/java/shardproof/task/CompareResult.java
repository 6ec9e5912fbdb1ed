package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Join;
import shardproof.reconcile.KeyLocator;
import shardproof.reconcile.Offender;
import shardproof.reconcile.OffenderList;
import shardproof.reconcile.RunWriter;
import shardproof.reconcile.SourceKeys;
import shardproof.reconcile.Uniqueness;
import shardproof.workstore.Ref;

/** How a {@link CompareTask} ended. */
public sealed interface CompareResult extends Result {
    @JsonTypeName("checked")
    record Checked(Uniqueness.Finding finding) implements CompareResult {
        @Override
        public Stream<String> objects() {
            return Stream.concat(
                            Stream.ofNullable(finding.repeated()),
                            finding.locators().stream().map(KeyLocator::ref))
                    .map(Ref::sha256);
        }
    }

    @JsonTypeName("regrouped")
    record Regrouped(List<Ref> runs) implements CompareResult {}

    @JsonTypeName("counted")
    record Counted(long collisions) implements CompareResult {}

    /** {@code files} has, for a live archive, the digest of the files that hold each shard's rows. */
    @JsonTypeName("merged")
    record Merged(Ref summary, long rows, Map<Integer, Digest> files) implements CompareResult {
        public Merged(Ref summary, long rows) {
            this(summary, rows, Map.of());
        }

        @Override
        public Stream<String> objects() {
            return Stream.of(summary.sha256());
        }
    }

    /** {@code tally} names the archive's rows by tenant in the evidence, if all its scans have split them. */
    @JsonTypeName("compared")
    record Compared(Comparison comparison, @Nullable String tally) implements CompareResult {
        public Compared(Comparison comparison) {
            this(comparison, null);
        }

        @Override
        public Stream<String> objects() {
            return comparison.attempts().stream().map(attempt -> attempt.leads().sha256());
        }
    }

    /** {@code leads} is null if the task found too few keys for a join. */
    @JsonTypeName("new-leads")
    record NewLeads(@Nullable Ref leads) implements CompareResult {
        @Override
        public Stream<String> objects() {
            return Stream.ofNullable(leads).map(Ref::sha256);
        }
    }

    /** The digest of some source rows, and the runs of the index of their keys. */
    @JsonTypeName("later")
    record Later(Digest rows, List<Ref> index) implements CompareResult {
        public static final Later NONE = new Later(Digest.EMPTY, List.of());

        @Override
        public Stream<String> objects() {
            return index.stream().map(Ref::sha256);
        }

        public SourceKeys keys() {
            return new SourceKeys(index, rows.count());
        }

        public Later plus(Later other) {
            return new Later(
                    rows.plus(other.rows),
                    Stream.concat(index.stream(), other.index.stream()).toList());
        }
    }

    /** The rows that a search for later keys has {@code found}, and the rows of {@code all} files that it has gone through. */
    @JsonTypeName("searched")
    record Searched(ProofSums found, ProofSums all) implements CompareResult {}

    @JsonTypeName("collected")
    record Collected(Ref leads) implements CompareResult {}

    @JsonTypeName("extracted")
    record Extracted(List<RunWriter.Run> runs) implements CompareResult {
        @Override
        public Stream<String> objects() {
            return runs.stream().map(run -> run.ref().sha256());
        }
    }

    @JsonTypeName("joined")
    record Joined(OffenderList offenders, Map<Offender.Kind, Long> totals, Join.Sums sums) implements CompareResult {}
}
