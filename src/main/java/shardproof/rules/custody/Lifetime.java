package shardproof.rules.custody;

import java.time.LocalDate;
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
     * How long an obligation's rows are owed. Its own job may move that day, as it may for its audits. Any other job must
     * respect both the day that was recorded and the present one.
     *
     * @param owner the kept job of the obligation's name, which speaks for it only while it names its archive
     * @param asking the job whose deletion or repair could harm the rows
     */
    public static Lifetime owed(Obligation obligation, @Nullable Job owner, Job asking) {
        Lifetime recorded = new Lifetime(obligation.terms().keptUntil());
        if (owner == null) {
            return recorded;
        }
        String archive = Locations.topFolder(owner.archivePath());
        boolean atHome = archive.equals(obligation.home().folder());
        if (atHome && owner.name().equals(asking.name())) {
            return of(owner);
        }
        boolean speaks =
                atHome || archive.equals(Locations.topFolder(obligation.terms().archivePath()));
        return speaks && of(owner).covers(recorded) ? of(owner) : recorded;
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
