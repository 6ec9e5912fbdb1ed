package shardproof.rules.custody;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import shardproof.reconcile.SourceKeys;

/** A table mixes late rows with released ones, and so may a compaction of the archive. Then only their keys tell them apart. */
public final class TableKeys {
    /** Each costs two reads of a shard that differs. */
    private static final int MOST_LAST_RELEASES = 4;

    private TableKeys() {}

    /** All that the shard's releases of a table or its export have compared. */
    public static Optional<SourceKeys> of(Custody custody, int shard) {
        return byRelease(custody, shard).stream().reduce(SourceKeys::plus);
    }

    /**
     * Those of the last few releases, then of one fewer, and so on. Scratch gives up the earlier ones once the table has been
     * empty. There are none if a row has gone that no list would recognise, since it may be in the table from an earlier release.
     */
    public static List<SourceKeys> ofLastReleases(Custody custody, int shard) {
        List<SourceKeys> all = byRelease(custody, shard);
        return Remainder.hasUnlistedRows(custody.lineage(custody.open(shard)))
                ? List.of()
                : IntStream.range(Math.max(1, all.size() - MOST_LAST_RELEASES), all.size())
                        .mapToObj(first -> all.stream()
                                .skip(first)
                                .reduce(SourceKeys::plus)
                                .orElseThrow())
                        .toList();
    }

    private static List<SourceKeys> byRelease(Custody custody, int shard) {
        return custody.open(shard).stream()
                .filter(owed -> owed.kind() == Obligation.Kind.RELEASE)
                .flatMap(owed -> Stream.ofNullable(owed.basis()))
                .filter(basis -> basis.source().export().database() != null)
                .flatMap(basis -> Stream.ofNullable(basis.keys()))
                .distinct()
                .toList();
    }
}
