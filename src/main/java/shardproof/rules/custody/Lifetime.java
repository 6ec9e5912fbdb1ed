package shardproof.rules.custody;

import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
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
     * How long an obligation's rows are owed. An edit of its job can make that longer, but only an act makes it shorter than
     * the gate has recorded.
     *
     * @param owner the kept job of the obligation's name, which counts while it still names their archive
     */
    public static Lifetime owed(Obligation obligation, @Nullable Job owner, List<Custody> custodies) {
        List<String> archives = List.of(
                obligation.home().folder(),
                Locations.topFolder(obligation.terms().archivePath()));
        Lifetime promised = promised(obligation, custodies);
        return owner != null && archives.contains(Locations.topFolder(owner.archivePath()))
                ? promised.orLonger(of(owner))
                : promised;
    }

    /** How long the archive that an audit reads under this job file must keep a shard's files. */
    public static Lifetime audited(Job job, Custody custody, int shard) {
        return custody.open(shard).stream()
                .map(each -> promised(each, List.of(custody)))
                .reduce(of(job), Lifetime::orLonger);
    }

    /** The day that the gate has recorded, or the earliest to which an act has moved it. */
    private static Lifetime promised(Obligation obligation, List<Custody> custodies) {
        return new Lifetime(Stream.concat(
                        Stream.ofNullable(obligation.terms().keptUntil()),
                        custodies.stream().flatMap(custody -> custody.shortenings(obligation).stream()))
                .min(Comparator.naturalOrder())
                .orElse(null));
    }

    /** Those of the chosen obligations that an act can shorten to this lifetime. */
    public ActRule.Ending shorten(List<Obligation> chosen, List<Custody> custodies) {
        List<Obligation> longer = chosen.stream()
                .filter(each -> each.isOpen() && !each.isBlank() && !covers(promised(each, custodies)))
                .toList();
        return new ActRule.Ending(
                longer,
                longer.isEmpty()
                        ? new Refusal(
                                Code.NOTHING_OWED,
                                "no open obligation among those named was promised for longer than " + this)
                        : null);
    }

    private Lifetime orLonger(Lifetime other) {
        return covers(other) ? this : other;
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
