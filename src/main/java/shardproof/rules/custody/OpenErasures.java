package shardproof.rules.custody;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import shardproof.task.StoredSelector;

/**
 * The erasures whose rows count as erased already, where one job's records are looked for in one archive.
 *
 * @param all oldest first
 */
public record OpenErasures(List<Erasure> all, Custody custody) {
    public static final OpenErasures NONE = new OpenErasures(List.of(), Custody.NONE);

    /** The job's own, wherever its archive has moved, and any job's that were announced for this archive. */
    public static OpenErasures at(Home archive, Custody own, List<Custody> custodies) {
        Map<String, Erasure> found = new LinkedHashMap<>();
        Stream.concat(
                        own.erasures().stream(),
                        custodies.stream()
                                .flatMap(custody -> custody.erasures().stream())
                                .filter(erasure -> archive.hasFolderOf(erasure.archive())))
                .forEach(erasure -> found.putIfAbsent(erasure.id(), erasure));
        return new OpenErasures(List.copyOf(found.values()), own);
    }

    public List<StoredSelector> selectors() {
        return all.stream().map(Erasure::selector).toList();
    }

    /**
     * Whether rows prove a record although these erasures had to change them first. Leaving rows out is only a pick. But a
     * redaction could make a damaged value look like the owed one, so the record must have given that value up.
     *
     * @param lost the erasures whose selectors are lost, and which the operator may have announced again
     */
    public boolean allow(Provable record, Set<String> changing, Set<String> lost) {
        return all.stream()
                        .filter(erasure -> erasure.redacts() && changing.contains(erasure.id()))
                        .allMatch(erasure -> restsOn(record, erasure.id()))
                || lost.stream().anyMatch(erasure -> restsOn(record, erasure));
    }

    /** Whether the record still has rows that the erasure takes. */
    public boolean precedes(Provable record, String erasure) {
        return !RemainderRule.restsOn(record, erasure)
                && custody.heirsOf(record).stream().anyMatch(heir -> RemainderRule.restsOn(heir, erasure));
    }

    private boolean restsOn(Provable record, String erasure) {
        List<Heir> remainders = custody.heirs().stream()
                .filter(heir -> heir.shard() == record.shard() && RemainderRule.restsOn(heir, erasure))
                .toList();
        return custody.lineage(remainders).stream().anyMatch(record::hasRowsOf);
    }
}
