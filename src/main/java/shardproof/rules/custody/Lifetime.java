package shardproof.rules.custody;

import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.job.Locations;

/**
 * How long rows are owed, or how long a job undertakes to keep them.
 *
 * @param until the first day on which a store may delete them; null if there is none
 */
public record Lifetime(@Nullable LocalDate until) {
    public static Lifetime of(Job job) {
        return new Lifetime(job.keptUntil());
    }

    /**
     * How long an obligation's rows are owed: as long as its job says now, to which its audits hold the archive too.
     *
     * @param owner the kept job of the obligation's name. Unless it still names their archive, the recorded day counts.
     */
    public static Lifetime owed(Obligation obligation, @Nullable Job owner) {
        List<String> archives = List.of(
                obligation.home().folder(),
                Locations.topFolder(obligation.terms().archivePath()));
        return owner != null && archives.contains(Locations.topFolder(owner.archivePath()))
                ? of(owner)
                : new Lifetime(obligation.terms().keptUntil());
    }

    /** Whether this one ends no sooner than the other. */
    public boolean covers(Lifetime other) {
        return until == null || other.allowsDeletionOn(until);
    }

    public boolean allowsDeletionOn(LocalDate day) {
        return until != null && !day.isBefore(until);
    }

    @Override
    public String toString() {
        return until == null ? "for good" : "until " + until;
    }
}
