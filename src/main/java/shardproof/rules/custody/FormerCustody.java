package shardproof.rules.custody;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.ActRecord;
import shardproof.certificate.BadEvidenceException;
import shardproof.rules.TopUp;
import shardproof.rules.custody.Doubt.Sign;

/**
 * Brings a custody of 0.7.0 or earlier to today's rules, once. What its acts have outdated is marked or dropped. Where the
 * records contradict each other, or a restore may have mixed them, the obligations get a {@link Doubt} instead.
 *
 * <p>The ledger runs this in replay, so a change of any result needs a new format.
 *
 * @param restored whether a bundle has joined the job's own records
 * @param witnessed the ids of the acts that were made in this ledger, as far as its history tells
 * @param homesAtMillis when any home can last have changed
 */
public record FormerCustody(Restored restored, Set<String> witnessed, long homesAtMillis) {
    /** That of 0.7.0. */
    private static final int LAST_READER = 5;

    /** What the job's history says of a restore. */
    public enum Restored {
        NOT_SHOWN,
        /** A bundle has no history. */
        UNKNOWN,
        POSSIBLY,
        SURELY
    }

    public Custody mend(Custody former) {
        Custody custody = UnmarkedRecords.withoutOvertaken(former);
        Custody doubted = custody.replacing(owed -> owed.isOpen() && !owed.isBlank()
                ? owed.amendedBy(Amendments.ofDoubts(doubtsOf(custody, owed)))
                        .amendedBy(Amendments.ofDoubts(ignored(former, owed)))
                : owed);
        // Between rivals, the order of the records does not tell which is the later.
        Set<String> outdated = custody.shards().stream()
                .filter(shard -> custody.open(shard).stream().noneMatch(owed -> hasRivals(custody, owed)))
                .flatMap(shard -> new UnmarkedRecords(custody, shard).outdated())
                .collect(Collectors.toSet());
        return custody.open().isEmpty()
                ? custody
                : new Custody(doubted.stored().withMoves(homesAtMillis))
                        .outdating(outdated)
                        // Only a look under today's rules tells which records an erasure outdates.
                        .replacingErasures(erasure -> erasure.withFinished(false, Set.of()));
    }

    /** The records of forgotten jobs share their shards' numbers, so they get only doubts. */
    public Custody mendForgotten(Custody former) {
        return former.replacing(owed -> owed.isOpen() && !owed.isBlank()
                ? owed.amendedBy(Amendments.ofDoubts(
                        doubtsOf(former.keeping(each -> each.job().equals(owed.job())), owed)))
                : owed);
    }

    private List<Doubt> doubtsOf(Custody custody, Obligation owed) {
        List<Doubt> doubts = new ArrayList<>();
        if (custody.lineage(owed).stream().anyMatch(record -> record.remainder() != null)) {
            String last = lastErasure(custody, owed.shard());
            if (hasRivals(custody, owed)) {
                doubts.add(new Doubt(Sign.RIVALS, last));
            }
            if (custody.lineage(owed).stream().anyMatch(each -> Remainder.isFinal(each) && !each.hasRowsOf(owed))) {
                undone(custody, owed, last == null && custody.actVolumes().isEmpty())
                        .forEach(doubts::add);
            }
            if (!custody.actVolumes().isEmpty()) {
                doubts.add(new Doubt(Sign.UNREAD, null));
            }
        }
        if (restored != Restored.NOT_SHOWN && hasUncheckedLink(custody, owed)) {
            doubts.add(new Doubt(restored == Restored.SURELY ? Sign.REUSED : Sign.POSSIBLY_REUSED, null));
        }
        return doubts;
    }

    /** An acceptance of restored rows recorded nothing if 0.7.0 passed them anyway. Such an act names no obligation or shard. */
    private static List<Doubt> ignored(Custody custody, Obligation owed) {
        if (custody.lineage(owed).stream().allMatch(record -> record.remainder() == null)
                || !new UnmarkedRecords(custody, owed.shard()).passedMoreThanAccepted(true)) {
            return List.of();
        }
        List<Act> idle = custody.acts().stream()
                .filter(act -> act.type() == Act.Type.ERASE)
                .dropWhile(act -> !names(act, custody, owed.shard()))
                .filter(act -> act.obligations().isEmpty())
                .toList();
        if (idle.isEmpty() && custody.actVolumes().isEmpty()) {
            return List.of();
        }
        Optional<Act> ofShards =
                idle.stream().filter(FormerCustody::selectsNoColumn).findFirst();
        // Daily erasures of tenants without rows look the same, and top-ups are common.
        if (ofShards.isEmpty() && !new UnmarkedRecords(custody, owed.shard()).passedMoreThanAccepted(false)) {
            return List.of(new Doubt(Sign.POSSIBLY_IGNORED, null));
        }
        return List.of(
                idle.isEmpty()
                        ? new Doubt(Sign.RIVALS, lastErasure(custody, owed.shard()))
                        : new Doubt(
                                Sign.IGNORED, ofShards.orElse(idle.getFirst()).id()));
    }

    private static boolean selectsNoColumn(Act erasure) {
        try {
            return ActRecord.parse(erasure.statement()).columns().isEmpty();
        } catch (BadEvidenceException e) {
            return true;
        }
    }

    /** A withdrawal that came in a bundle left the remainders standing, if the ledger had closed its erasure by then. */
    private Stream<Doubt> undone(Custody custody, Obligation owed, boolean unexplained) {
        return custody.acts().stream()
                .filter(act -> act.type() == Act.Type.WITHDRAW && !witnessed.contains(act.id()))
                .flatMap(act -> act.obligations().stream())
                .filter(id -> switch (custody.act(id)) {
                    case null ->
                        custody.find(id) == null && !custody.actVolumes().isEmpty();
                    case Act erasure -> names(erasure, custody, owed.shard());
                })
                .map(id -> new Doubt(
                        unexplained
                                        || restored == Restored.POSSIBLY
                                        || restored == Restored.SURELY
                                        || witnessed.contains(id)
                                ? Sign.UNDONE
                                : Sign.POSSIBLY_UNDONE,
                        id));
    }

    private static boolean hasRivals(Custody custody, Obligation owed) {
        return custody.lineage(owed).stream().anyMatch(record -> record.remainder() != null)
                && new UnmarkedRecords(custody, owed.shard()).hasRivals(owed);
    }

    /**
     * For a ledger that has been restored. A restore by 0.7.0 wiped the history of a job without releases, so the upgrade saw no
     * sign of it. Replay does not run this.
     */
    public static Custody doubtingVerdicts(Custody custody) {
        return custody.replacing(owed ->
                owed.isOpen() && !owed.isBlank() && owed.reader() <= LAST_READER && hasUncheckedLink(custody, owed)
                        ? owed.amendedBy(Amendments.ofDoubts(List.of(new Doubt(Sign.POSSIBLY_REUSED, null))))
                        : owed);
    }

    private static boolean hasUncheckedLink(Custody custody, Obligation owed) {
        return custody.lineage(owed).stream()
                .anyMatch(parent -> !uncheckedHeirs(custody, parent).isEmpty());
    }

    /** A rolled-back ledger gave a restored successor digest's id to a new verdict. Digests vouch only for equal rows and for top-ups. */
    public static List<Heir> uncheckedHeirs(Custody custody, Provable parent) {
        return custody.heirsOf(parent).stream()
                .filter(heir -> heir.remainder() == null && !addsUp(custody, parent, heir))
                .toList();
    }

    private static boolean addsUp(Custody custody, Provable parent, Heir verdict) {
        TopUp topUp = TopUpRule.partsOf(verdict);
        return parent.hasRowsOf(verdict)
                || (topUp != null
                        && custody.lineage(parent).stream()
                                .anyMatch(record -> topUp.base().equals(record.digest())));
    }

    private static @Nullable String lastErasure(Custody custody, int shard) {
        return Lists.reverse(custody.acts()).stream()
                .filter(act -> act.type() == Act.Type.ERASE && !custody.hasWithdrawn(act.id()))
                .filter(act -> names(act, custody, shard))
                .map(Act::id)
                .findFirst()
                .orElse(null);
    }

    private static boolean names(Act act, Custody custody, int shard) {
        return custody.of(shard).stream().map(Obligation::id).anyMatch(act.obligations()::contains);
    }
}
