package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import shardproof.common.Code;
import shardproof.common.Refusal;

/**
 * The gate's last check. The steps raise objections, so a test that never ran looks like one that passed. This rule shares no code
 * with them, and clears a shard only on evidence: each test has run to its end, the listing came after them, and each open obligation
 * of the ledger has a reason for which the deletion cannot harm it. It cannot tell a wrong reason. See journal/last-check.md.
 *
 * @param ended the tests that have run to their ends
 * @param grounds by the id of an obligation, why it is safe from which shards
 */
public record Clearance(Set<Test> ended, boolean listedAfterTests, Map<String, Grounds> grounds) {
    /** A test that does not apply to a request ends at once. */
    public enum Test {
        DATABASES,
        MANIFESTS,
        SOURCE_FILES,
        STORAGE,
        TWINS,
        REPLICAS,
        CLEARED_FILES,
        LAST_COPIES,
        SHARED_COPIES,
        MOVES,
        LISTING,
        ARCHIVE_FOLDER,
        LOSSES
    }

    /**
     * The shards whose deletion cannot harm an obligation.
     *
     * @param kept those whose archive keeps each of its columns
     * @param read those apart from whose sources its rows were read
     * @param unchanged those apart from whose sources its last files were only listed
     */
    public record Grounds(BitSet kept, BitSet read, BitSet unchanged) {
        public Grounds() {
            this(new BitSet(), new BitSet(), new BitSet());
        }
    }

    /**
     * By shard, why it is not cleared.
     *
     * @param certificates by shard, the statement of the verdict that is to pass
     * @param ledger every job's, as it is now
     * @param waived by shard, accepts the obligations that a waiver names
     * @param mayHaveRotted accepts the obligations whose files are in doubt, whatever their versions
     */
    public Map<Integer, Refusal> refusals(
            Map<Integer, String> certificates,
            List<Custody> ledger,
            Map<Integer, Predicate<Obligation>> waived,
            Predicate<Obligation> mayHaveRotted) {
        Map<Integer, Refusal> refusals = new HashMap<>();
        Set<Test> skipped = EnumSet.allOf(Test.class);
        skipped.removeAll(ended);
        if (!skipped.isEmpty() || !listedAfterTests) {
            Refusal refusal = lacking(
                    skipped.isEmpty() ? "a listing that came after its tests" : "the results of its tests " + skipped);
            certificates.keySet().forEach(shard -> refusals.put(shard, refusal));
            return refusals;
        }
        BitSet open = setOf(certificates.keySet());
        for (Custody custody : ledger) {
            for (Obligation owed : custody.obligations()) {
                if (owed.isOpen()) {
                    unexplained(owed, open, mayHaveRotted).stream()
                            .filter(shard ->
                                    !requireNonNull(certificates.get(shard)).equals(owed.certificate()))
                            .filter(shard ->
                                    !waived.getOrDefault(shard, _ -> false).test(owed))
                            .forEach(shard -> {
                                refusals.put(
                                        shard,
                                        lacking("evidence that this source is not needed for "
                                                + ObligationText.describe(owed)));
                                open.clear(shard);
                            });
                }
            }
        }
        return refusals;
    }

    public static BitSet setOf(Collection<Integer> shards) {
        BitSet set = new BitSet();
        shards.forEach(set::set);
        return set;
    }

    private BitSet unexplained(Obligation owed, BitSet shards, Predicate<Obligation> mayHaveRotted) {
        BitSet left = (BitSet) shards.clone();
        Grounds known = grounds.get(owed.id());
        if (known != null) {
            left.andNot(known.kept());
            left.andNot(known.read());
            if (left.intersects(known.unchanged()) && !mayHaveRotted.test(owed)) {
                left.andNot(known.unchanged());
            }
        }
        return left;
    }

    private static Refusal lacking(String what) {
        return new Refusal(Code.TRY_AGAIN, "the gate lacks " + what + "; try again");
    }
}
