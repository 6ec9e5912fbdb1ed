package shardproof.rules.custody;

import java.util.Optional;
import java.util.stream.Stream;
import shardproof.reconcile.SourceKeys;

/** A table mixes late rows with released ones, and so may a compaction of the archive. Then only their keys tell them apart. */
public final class TableKeys {
    private TableKeys() {}

    /** All that the shard's releases of a table or its export have compared. */
    public static Optional<SourceKeys> of(Custody custody, int shard) {
        return custody.open(shard).stream()
                .filter(owed -> owed.kind() == Obligation.Kind.RELEASE)
                .flatMap(owed -> Stream.ofNullable(owed.basis()))
                .filter(basis -> basis.source().export().database() != null)
                .flatMap(basis -> Stream.ofNullable(basis.keys()))
                .distinct()
                .reduce(SourceKeys::plus);
    }
}
