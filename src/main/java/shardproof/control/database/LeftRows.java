package shardproof.control.database;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import shardproof.control.runtime.Futures;
import shardproof.input.database.SliceSum;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.custody.SecondCopyRule;

/**
 * Under {@code unique: false}, finds the rows that the last release of a table has licensed and that are still there. Their
 * digest cannot tell them from equal late rows, but their slice's checksum can, since it covers the transactions that wrote them.
 */
public final class LeftRows {
    private LeftRows() {}

    /** Fails unless all other rows that a read has {@code found} are those of {@code certified} that no release has licensed. */
    public static CompletableFuture<Void> requireOthersCertified(
            Licenses licenses, Decision.Source certified, TableRead read, TableRead.Found found) {
        if (!licenses.job().job().keysRepeat()) {
            return Futures.done();
        }
        Digest expected = SecondCopyRule.unlicensedRows(licenses.job().shard(licenses.shard()), certified);
        // A release licenses all that it finds, so the last one has whatever the earlier ones left.
        List<SliceSum> licensed = Streams.findLast(licenses.all().stream()
                        .map(each -> each.slices().content())
                        .filter(content -> content.rows() > 0))
                .stream()
                .flatMap(content -> content.slices().stream())
                .filter(slice -> slice.rows() > 0)
                .toList();
        Map<SliceSum, Digest> whole = digestsOf(found);
        Digest others = found.rows().minus(sum(licensed, whole));
        // Any other slice may have taken late rows, which are younger than its licensed ones.
        List<SliceSum> oldest = licensed.stream()
                .filter(slice -> !whole.containsKey(slice))
                .map(slice -> new SliceSum(slice.slice().withOldest(slice.rows()), slice.rows(), slice.sha256()))
                .toList();
        CompletableFuture<Digest> beside = others.count() <= expected.count() || oldest.isEmpty()
                ? completedFuture(Digest.EMPTY)
                : read.readWithin(found.count(), Lists.transform(oldest, SliceSum::slice))
                        .thenApply(again -> sum(oldest, digestsOf(again)));
        return beside.thenAccept(left -> TableRead.require(SecondCopyRule.tableRefusal(
                found.content().selection().table().label(), others.minus(left), expected)));
    }

    private static Map<SliceSum, Digest> digestsOf(TableRead.Found found) {
        Map<SliceSum, Digest> digests = new HashMap<>();
        Streams.forEachPair(found.content().slices().stream(), found.digests().stream(), digests::put);
        return digests;
    }

    private static Digest sum(List<SliceSum> slices, Map<SliceSum, Digest> found) {
        return slices.stream()
                .map(slice -> found.getOrDefault(slice, Digest.EMPTY))
                .reduce(Digest.EMPTY, Digest::plus);
    }
}
