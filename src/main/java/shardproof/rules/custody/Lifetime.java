package shardproof.rules.custody;

import java.time.LocalDate;
import java.util.ArrayList;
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
    /**
     * A longer lifetime that an edit of the job has promised.
     *
     * @param overrides the ids of the earlier acts that had shortened it
     */
    public record Extension(Lifetime lifetime, List<String> overrides) {}

    public static Lifetime of(Job job) {
        return new Lifetime(job.keptUntil());
    }

    /**
     * How long an obligation's rows are owed. An edit of its job can make that longer, but only an act makes it shorter.
     *
     * @param owner the kept job of the obligation's name, which counts while it still names their archive
     */
    public static Lifetime owed(Obligation obligation, @Nullable Job owner, List<Custody> custodies) {
        Lifetime promised = promised(obligation, custodies);
        return owner != null && hasArchiveOf(owner, obligation) ? promised.orLonger(of(owner)) : promised;
    }

    /** The custody with what its job promises {@code before} and {@code after} an edit, so that no edit takes that back. */
    public static Custody afterEdit(Custody custody, Job before, Job after) {
        return custody.replacing(owed -> {
            if (!owed.isOpen() || owed.isBlank()) {
                return owed;
            }
            List<Extension> added = new ArrayList<>();
            // Earlier versions kept an extension only in the job.
            if (hasArchiveOf(before, owed) && promises(owed).noneMatch(each -> each.lifetime.covers(of(before)))) {
                added.add(new Extension(of(before), List.of()));
            }
            // A job that has yet to follow a `retire --kept-until` promises nothing anew.
            if (!of(before).covers(of(after))
                    && (hasArchiveOf(before, owed) || hasArchiveOf(after, owed))
                    && !promised(owed, List.of(custody)).covers(of(after))) {
                added.add(new Extension(
                        of(after),
                        custody.shortenings(owed).stream().map(Act::id).toList()));
            }
            return owed.amendedBy(new Amendments(List.of(), added));
        });
    }

    private static boolean hasArchiveOf(Job job, Obligation obligation) {
        return Stream.of(
                        obligation.home().folder(),
                        Locations.topFolder(obligation.terms().archivePath()))
                .anyMatch(Locations.topFolder(job.archivePath())::equals);
    }

    /** How long the archive that an audit reads under this job file must keep a shard's files. */
    public static Lifetime audited(Job job, Custody custody, int shard) {
        return custody.open(shard).stream()
                .map(each -> promised(each, List.of(custody)))
                .reduce(of(job), Lifetime::orLonger);
    }

    /** What the gate has recorded, and each extension since. */
    private static Stream<Extension> promises(Obligation obligation) {
        return Stream.concat(
                Stream.of(new Extension(new Lifetime(obligation.terms().keptUntil()), List.of())),
                Amendments.of(obligation).extensions().stream());
    }

    /** The longest of the {@link #promises}, each cut to the earliest day that a later act gives. */
    private static Lifetime promised(Obligation obligation, List<Custody> custodies) {
        List<Act> acts = custodies.stream()
                .flatMap(custody -> custody.shortenings(obligation).stream())
                .toList();
        return promises(obligation)
                .map(promise -> acts.stream()
                        .filter(act -> !promise.overrides.contains(act.id()))
                        .map(act -> new Lifetime(act.keptUntil()))
                        .reduce(promise.lifetime, (one, other) -> one.covers(other) ? other : one))
                .reduce(Lifetime::orLonger)
                .orElseThrow();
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
