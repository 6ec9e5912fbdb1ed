package shardproof.rules.custody;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.job.Locations;

/** Tells where a job's owed rows lie once another job has released its archive as a source, and has proved them in its own. */
public final class MoveRule {
    private MoveRule() {}

    /**
     * The one home of these obligations; null unless they have all left the job's archive in that way.
     *
     * @param restored whether the job comes from a bundle
     * @param custodies those of all jobs
     */
    public static @Nullable Home destination(
            Job job, boolean restored, Collection<Obligation> owed, List<Custody> custodies) {
        String archive = Locations.topFolder(job.archivePath());
        List<Home> homes = owed.stream().map(Obligation::home).toList();
        boolean elsewhere = !homes.isEmpty()
                && !homes.getFirst().folder().equals(archive)
                && homes.stream().allMatch(homes.getFirst()::isArchiveOf);
        // A bundle lacks the other job's release. But only such a release moves a home while its job keeps its path.
        boolean unedited = restored
                && owed.stream().allMatch(each -> each.terms().archivePath().equals(job.archivePath()));
        return elsewhere && (unedited || isReleasedSource(archive, custodies.stream())) ? homes.getFirst() : null;
    }

    /** Whether a release of any job has let files of this folder go. The ledger replays this, so it may change only with its format. */
    public static boolean isReleasedSource(String folder, Stream<Custody> custodies) {
        return custodies
                .flatMap(custody -> custody.obligations().stream())
                .filter(obligation -> obligation.kind() == Obligation.Kind.RELEASE)
                .flatMap(obligation -> Stream.ofNullable(ProofRule.sourceFolder(obligation)))
                .distinct()
                .anyMatch(source -> Locations.overlap(source, folder));
    }
}
