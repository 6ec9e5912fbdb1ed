package shardproof.rules;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.reconcile.Offender;

/** A misplaced source row may be purged because the archive has it, and that very copy is extra in its own shard. */
public final class MisplacedRule {
    /** The ledger adds this to lists too, so it is part of its format. */
    public static final String KEEP_COPY = "an extra row with such a value may be their only copy, so keep it";

    private MisplacedRule() {}

    /** The shard column's values of the source rows that lie in another shard's folder, and may be archived. */
    public static Stream<String> values(List<Offender> offenders, String shardColumn) {
        return offenders.stream()
                .filter(offender -> offender.archiveCopy() == null
                        // Where keys may repeat, nobody looks for a copy.
                        ? offender.sourceRows() != null && offender.mayBeOnlyCopy()
                        : offender.archiveCopy() != Offender.Copy.ABSENT)
                .map(offender -> offender.key().get(shardColumn));
    }

    /** Why extra keys are to be kept; null if they need not be. A list gets only one such sentence, so it must cover every value. */
    public static @Nullable String whyKeep(List<Offender> offenders, String shardColumn, Set<String> misplacedValues) {
        return offenders.stream()
                .filter(Offender::hasExtraRows)
                .map(offender -> offender.key().get(shardColumn))
                .filter(misplacedValues::contains)
                .findFirst()
                .map(value -> "source rows with " + shardColumn + " " + value
                        + ", and perhaps with any other values in this list, have lain in another shard's folder: "
                        + KEEP_COPY)
                .orElse(null);
    }
}
