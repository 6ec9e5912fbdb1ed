package shardproof.control.custody.erase;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Scopes;

/**
 * How many rows an erasure selects in all of its jobs. No row counts twice.
 *
 * @param exact false if jobs overlap in part, so that {@code rows} is only a lower bound
 */
record SelectedCount(long rows, boolean exact) {
    /**
     * What one job has counted.
     *
     * @param range null if it has counted all rows of its files
     */
    record Part(Job job, Home files, Job.@Nullable Range range, long rows) {
        private boolean includes(Part other) {
            return files.covers(other.files) && ProofRule.includes(range, job.columns(), other.range);
        }

        private boolean isApartFrom(Part other) {
            return files.isApartFrom(other.files)
                    || (range != null && Scopes.haveDisjointRanges(job, other.range, other.job.columns()));
        }
    }

    static SelectedCount of(List<Part> parts) {
        List<Part> taken = new ArrayList<>();
        boolean exact = true;
        for (Part part : parts.stream()
                .filter(each -> each.rows > 0)
                .sorted(Comparator.comparingLong(Part::rows).reversed())
                .toList()) {
            if (taken.stream().allMatch(part::isApartFrom)) {
                taken.add(part);
            } else {
                // One that includes a part with as many rows has just those.
                exact &= taken.stream().anyMatch(larger -> larger.includes(part) || part.includes(larger));
            }
        }
        return new SelectedCount(taken.stream().mapToLong(Part::rows).sum(), exact);
    }
}
