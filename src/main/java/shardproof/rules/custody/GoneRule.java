package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.ShardState;

/**
 * What {@code erase --gone} gives up. It ends the archive's debt for the tenants that it names, and licenses no deletion.
 * A released source that may still hold the lost rows passes the gate again only under a waiver.
 */
public final class GoneRule {

    private GoneRule() {}

    /** What the report of a lost release adds about the source. It asks no server, so a table may be empty by now. */
    public static String repairAdvice(Job.Source source, ShardState state) {
        boolean files = state.dataFiles() != null && state.dataFiles() > 0;
        return files || mayHaveTable(source, state)
                ? ". The source's " + (files && !source.readsDatabase() ? "remaining files" : "database table")
                        + " may still hold the lost rows, so stop deleting the source and restore them from it"
                : "";
    }

    /** Whether the source names a database's table, or a release has compared one that the kept job does not name. */
    public static boolean mayHaveTable(Job.Source source, ShardState state) {
        return source.database() != null
                || state.releases().stream()
                        .anyMatch(release -> !release.tables().isEmpty());
    }

    /**
     * The releases of a shard whose sources may hold the last copy of a lost row.
     *
     * @param archived the digests that a source can have if all its rows were compared after the loss
     */
    public record Loss(List<Obligation> releases, Set<Digest> archived) {
        public boolean mayBeIn(Digest sourceRows) {
            return sourceRows.count() > 0 && !archived.contains(sourceRows);
        }

        /** A further loss voids the verdict, and with it the waiver. A repeated release only adds an obligation. */
        public boolean isWaived(Custody custody, String certificate) {
            return releases.stream()
                    .anyMatch(custody.waivers().namedFor(certificate, Risk.Kind.ACCEPTED_LOSS, _ -> ""));
        }

        public Refusal refusal() {
            return new Refusal(
                    Code.RELEASED_ROWS_AT_RISK,
                    "erase has given up rows of " + ObligationText.describe(releases.getFirst())
                            + ", and what is left of its source may be the last copy of those rows."
                            + " Restore them to the archive and run "
                            + ActAdvice.accept(List.of(releases.getFirst().shard()))
                            + "; release with --waive REASON if the shard has also had"
                            + " other erasures or unreleased late rows, or to give that copy up");
        }
    }

    /**
     * Null unless a release of this shard has an accepted loss.
     *
     * @param unproved the ids that the job's acts state as unproved
     * @param verified the source of the verdict that stands
     */
    public static @Nullable Loss lossOf(Custody custody, Set<String> unproved, int shard, Decision.Source verified) {
        // Each repeat of a release is another obligation on the same source.
        Set<Digest> incomplete = withLosses(
                        custody, unproved, releases(custody.of(shard)).toList())
                .map(GoneRule::exported)
                .collect(Collectors.toSet());
        List<Obligation> open = releases(custody.open(shard)).toList();
        List<Obligation> losing = open.stream()
                .filter(owed -> incomplete.contains(exported(owed)))
                .toList();
        Set<Digest> archived = Stream.concat(
                        Stream.of(verified.exportedRows()),
                        open.reversed().stream().map(GoneRule::exported))
                .distinct()
                .takeWhile(rows -> !incomplete.contains(rows))
                .gather(Gatherers.scan(() -> Digest.EMPTY, Digest::plus))
                .collect(Collectors.toSet());
        return losing.isEmpty() ? null : new Loss(losing, archived);
    }

    /** Those of these obligations that have lost rows, by the ids that the job's acts state as {@code unproved}. */
    public static Stream<Obligation> withLosses(Custody custody, Set<String> unproved, List<Obligation> among) {
        return among.stream()
                .filter(owed -> owed.basis() != null && unproved.contains(owed.id()) && !isRestored(custody, owed));
    }

    private static Stream<Obligation> releases(List<Obligation> all) {
        return all.stream().filter(owed -> owed.kind() == Obligation.Kind.RELEASE);
    }

    /** Each of its remainders has all of its rows, and beyond those only the exports of the next releases. */
    private static boolean isRestored(Custody custody, Obligation owed) {
        if (custody.lineage(owed).stream().allMatch(record -> record.remainder() == null)) {
            // A verdict that is in doubt hides a loss without any remainder.
            return Amendments.of(owed).standingDoubts().findAny().isEmpty();
        }
        Digest own = requireNonNull(owed.basis()).rows();
        Set<Digest> withLater = releases(custody.open(owed.shard()).stream()
                        .dropWhile(each -> !each.id().equals(owed.id()))
                        .toList())
                .filter(later -> later.basis() != null && later.isReadAs(owed.terms(), owed.hashKey()))
                .map(GoneRule::exported)
                .filter(rows -> !rows.equals(exported(owed)))
                .distinct()
                .gather(Gatherers.scan(() -> own, Digest::plus))
                .collect(Collectors.toSet());
        return custody.lineage(owed).stream()
                .filter(record -> record.remainder() != null)
                .allMatch(record -> owed.hasRowsOf(record)
                        || (record.isReadAs(owed.terms(), owed.hashKey()) && withLater.contains(record.digest())));
    }

    private static Digest exported(Obligation release) {
        return requireNonNull(release.basis()).source().exportedRows();
    }

    /** {@code shards} are the obligation's own, and those that may have its tenants now. */
    public static Refusal spansShards(Obligation owed, SortedSet<Integer> shards) {
        return new Refusal(
                Code.TALLY_NEEDED,
                "the shard rule has changed since " + ObligationText.describe(owed)
                        + ", so its tenants may lie in several shards. If an audit has counted them, name them with --match,"
                        + " or else accept all of those shards with " + ActAdvice.accept(shards));
    }
}
