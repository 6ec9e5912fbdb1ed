package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.reconcile.Digest;
import shardproof.reconcile.SourceKeys;
import shardproof.rules.Decision;
import shardproof.rules.Placing;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.rules.Terms;
import shardproof.rules.TopUp;

/**
 * Under {@code unique: false}, a late row can equal one that the archive owes already, and then needs a second copy. No content
 * tells it from the owed row exported again. So every row of a file that no obligation covers counts as late, and the archive must
 * hold all of those beside all that is owed. An obligation that arose under that setting binds a job without it too. This only ever
 * refuses.
 *
 * @param terms those of the job, like {@code hashKey}
 */
public record SecondCopyRule(Custody custody, Terms terms, String hashKey) {
    static final String WHY =
            "Under `unique: false`, a late row that equals an owed one needs a second copy in the archive";

    /** Whether the rule can refuse anything of this job. */
    public boolean applies(List<Custody> all) {
        return terms.keysRepeat()
                || all.stream()
                        .flatMap(each -> each.obligations().stream())
                        .anyMatch(owed -> owed.isOpen() && binds(owed));
    }

    /** The shard's obligations of which the source is not just the files. */
    public List<Obligation> ofOtherFiles(int shard, Decision.Source source) {
        return custody.open(shard).stream()
                .filter(this::binds)
                .filter(owed -> !hasFiles(owed, source))
                .toList();
    }

    /**
     * Whether the archive may hold the record's rows beside all late ones. A verdict that no gate has passed may not, where keys
     * repeat: its own late rows still count as late, and no search of keys would notice that the archive has them twice.
     */
    boolean admitsBesideLateRows(Provable record) {
        return new SurplusRule(custody).admits(record) && (!terms.keysRepeat() || hasPassedGate(record));
    }

    private boolean hasPassedGate(Provable record) {
        if (record.remainder() != null) {
            return OutdatingRule.parentsOf(custody, record).anyMatch(this::hasPassedGate);
        }
        Decision.Basis basis = record.basis();
        return record instanceof Obligation
                || custody.of(record.shard()).stream()
                        .filter(Obligation::covers)
                        .anyMatch(owed -> Objects.equals(owed.digest(), record.digest())
                                || (basis != null && hasFiles(owed, basis.source())));
    }

    /** The record that has all rows of another but its late ones, and the keys of those. */
    public record Parts(Provable base, SourceKeys lateKeys) {}

    /** Null unless the record is a top-up that no gate has passed, or what erasures have left of one without taking a late row. */
    public @Nullable Parts partsOfUngated(Provable record) {
        if (!terms.keysRepeat() || hasPassedGate(record)) {
            return null;
        }
        Provable verdict = record;
        while (verdict != null && verdict.remainder() != null) {
            verdict = OutdatingRule.parentsOf(custody, verdict).findFirst().orElse(null);
        }
        Decision.Basis basis = verdict == null ? null : verdict.basis();
        TopUp topUp = basis == null ? null : basis.source().topUp();
        SourceKeys keys = basis == null ? null : basis.keys();
        if (topUp == null || keys == null) {
            return null;
        }
        return new TopUpRule(custody, terms, hashKey)
                .bases(record.shard(), requireNonNull(record.digest()), topUp.later()).stream()
                        .findFirst()
                        .map(base -> new Parts(base, keys))
                        .orElse(null);
    }

    /** The earlier placings under which the job still owes rows that a late one could equal. */
    public Set<Placing> formerPlacings() {
        return placedOtherwise()
                .map(owed -> requireNonNull(owed.terms().placing()))
                .collect(Collectors.toSet());
    }

    /**
     * Null unless the shard has source rows, and may have gained a value of which another shard owes rows. Their copies now count
     * for this shard, and no digest tells them from those of its own rows.
     *
     * @param moves from each of the {@link #formerPlacings} to the job's
     */
    public @Nullable Refusal ofGainedValues(int shard, Decision.Source source, List<Placing.Move> moves) {
        return moves.stream()
                .filter(move ->
                        source.exportedRows().count() > 0 && move.gaining().contains(shard))
                .flatMap(move -> placedOtherwise()
                        .filter(owed -> move.from().equals(owed.terms().placing())
                                && owed.shard() != shard
                                && move.losing().contains(owed.shard())))
                .findFirst()
                .map(owed -> new Refusal(
                        Code.UNACCOUNTED,
                        "the shard rule or map has changed, so this shard may now have the rows of %s. %s, so give the job its earlier rule or map again, or restore a bundle if the work store has lost that map%s"
                                .formatted(SharedCopyRule.nameOf(owed), WHY, SharedCopyRule.withdrawal(owed))))
                .orElse(null);
    }

    private Stream<Obligation> placedOtherwise() {
        return custody.obligations().stream()
                .filter(owed -> owed.isOpen() && binds(owed))
                .filter(owed -> owed.terms().placing() != null
                        && !Objects.equals(owed.terms().placing(), terms.placing()));
    }

    /**
     * Why a shard may not pass although its archive is its source, or a top-up's parts; null if it may.
     *
     * @param late the rows of the source files that no open obligation covers
     * @param erasing whether an open erasure may have rows left in the shard. Its list would pick their late copies too.
     */
    public @Nullable Refusal refusal(List<Obligation> owed, Digest archive, Digest late, boolean erasing) {
        List<Obligation> lacking = owed.stream()
                .filter(each -> custody.lineage(each).stream()
                        .filter(record -> ProofRule.gives(record, terms, hashKey, archive.minus(late)))
                        .noneMatch(this::admitsBesideLateRows))
                .toList();
        if (erasing && (late.count() > 0 || !lacking.isEmpty())) {
            return new Refusal(
                    Code.ERASURE_OPEN,
                    "under `unique: false`, a shard takes no late rows while an open erasure has rows left in it, since nothing tells"
                            + " equal rows apart. Finish the erasure, and run audit");
        }
        if (lacking.isEmpty()) {
            return null;
        }
        Obligation named =
                lacking.stream().filter(SecondCopyRule::isRelease).findFirst().orElse(lacking.getFirst());
        return new Refusal(
                Code.UNACCOUNTED,
                "the source has %s rows in new or changed files, and the archive's other %s rows are not those of %s. %s, so keep every row in it. If these rows are all late, add their copies. If the owed rows are among them, %s"
                        .formatted(
                                late.count(),
                                archive.count() - late.count(),
                                ObligationText.describe(named),
                                WHY,
                                isRelease(named)
                                        ? "give the job an export of only the late rows, even if its source is a table"
                                        : "and nothing was deleted on the shard's certificates and checks, `withdraw` them"));
    }

    /** Why a shard whose sides differ is no top-up. */
    public static String whyNoTopUp(Digest archive, Digest late) {
        return "it is no top-up, since the archive's %s rows are not exactly the owed ones and the %s late ones. %s"
                        .formatted(archive.count(), late.count(), WHY)
                + ", and a verified row stays late until it has passed the gate";
    }

    /** Whether the ledger may have lost a release of the shard, whose copies could pass for those of its late rows. */
    public boolean mayLackRelease(int shard) {
        Obligation blank = custody.blank(shard);
        return blank != null && binds(blank);
    }

    /** Null unless such a shard has {@code unreleased} source rows. Without any, it passes only on the rows that it is known to owe. */
    public @Nullable Refusal lostRelease(int shard, Digest unreleased) {
        return unreleased.count() == 0
                ? null
                : new Refusal(
                        Code.UNACCOUNTED,
                        "the ledger was restored or recovered, and may have lost a release of this shard. %s, and the copies of a lost release would pass for those. Restore the newest bundle, and accept any release that `history` still lacks with %s. Then run %s"
                                .formatted(
                                        WHY,
                                        ActAdvice.accept(List.of(shard)),
                                        ActAdvice.withdraw(List.of(requireNonNull(custody.blank(shard))
                                                .id()))));
    }

    /** The certified rows that no release has yet licensed in the shard's table. */
    public static Digest unlicensedRows(ShardState shard, Decision.Source certified) {
        Decision.Source licensed = Streams.findLast(shard.releases().stream()
                        .filter(release -> !release.tables().isEmpty()))
                .map(Release::source)
                .orElse(null);
        if (licensed == null) {
            return certified.exportedRows();
        }
        // An erasure may have come between the licensed rows and a top-up's base.
        TopUp topUp = certified.topUp();
        return topUp != null && !topUp.equals(licensed.topUp())
                ? topUp.later()
                : certified.shardRows().minus(licensed.shardRows());
    }

    /**
     * Null if and only if a table's rows may go.
     *
     * @param others the digest of its rows, without those that are known to be the very ones that a release has licensed
     */
    public static @Nullable Refusal tableRefusal(String table, Digest others, Digest unlicensed) {
        return others.equals(unlicensed)
                ? null
                : new Refusal(
                        Code.DATABASE_DIFFERS,
                        "%s has %s rows beside the unchanged slices of its last release, and they are not the %s rows certified since. %s. So archive and export the late rows, and verify. Rows count as late once they are written again, even by an ALTER TABLE or a restore"
                                .formatted(table, others.count(), unlicensed.count(), WHY));
    }

    /** Whether a job with this setting has to keep the obligation's rows apart from equal ones. */
    static boolean binds(boolean keysRepeat, Obligation owed) {
        return (keysRepeat || owed.terms().keysRepeat()) && !Digest.EMPTY.equals(owed.digest());
    }

    private boolean binds(Obligation owed) {
        return binds(terms.keysRepeat(), owed);
    }

    private static boolean hasFiles(Obligation owed, Decision.Source source) {
        return owed.basis() != null && owed.basis().source().files().equals(source.files());
    }

    private static boolean isRelease(Obligation owed) {
        return owed.kind() == Obligation.Kind.RELEASE;
    }
}
