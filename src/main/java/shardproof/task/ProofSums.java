package shardproof.task;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.manifest.Page;
import shardproof.reconcile.Digest;

/**
 * How a {@link ProofTask} ended.
 *
 * @param rows by shard, the digest of the picked rows, if there were any
 * @param misplaced the shards of which a query may miss a picked row, as if it contradicts its file's path
 * @param pages list the files that hold the picked rows
 * @param erased what the pick's erasures have changed to give {@code rows}
 * @param unseen why some files could not be listed or read. The other files may give a digest all the same.
 */
@JsonTypeName("proof-sums")
public record ProofSums(
        Map<Integer, Digest> rows,
        Set<Integer> misplaced,
        List<Page> pages,
        SelectedSums erased,
        @Nullable Refusal unseen)
        implements Result {
    public static final ProofSums NONE = new ProofSums(Map.of(), Set.of(), List.of());

    public ProofSums {
        erased = requireNonNullElse(erased, SelectedSums.NONE);
    }

    public ProofSums(Map<Integer, Digest> rows, Set<Integer> misplaced, List<Page> pages) {
        this(rows, misplaced, pages, SelectedSums.NONE, null);
    }

    public ProofSums missing(@Nullable Refusal cause) {
        return new ProofSums(rows, misplaced, pages, erased, cause);
    }

    /** Sums with which no others give these shards' rows. */
    public static ProofSums against(Collection<Integer> shards) {
        return new ProofSums(Map.of(), new TreeSet<>(shards), List.of());
    }

    /** The sums of the stored rows, once some erasures have made these changes. */
    public ProofSums less(SelectedSums changes) {
        Map<Integer, Digest> rest = new TreeMap<>(rows);
        changes.changes()
                .forEach((shard, change) -> rest.computeIfPresent(shard, (_, all) -> all.minus(change.taken())));
        return new ProofSums(rest, misplaced, pages, changes, unseen);
    }

    /** The sums of tasks that shared no file. */
    public static ProofSums of(Collection<ProofSums> parts) {
        Map<Integer, Digest> rows = new TreeMap<>();
        Set<Integer> misplaced = new TreeSet<>();
        List<Page> pages = new ArrayList<>();
        for (ProofSums part : parts) {
            part.rows.forEach((shard, digest) -> rows.merge(shard, digest, Digest::plus));
            misplaced.addAll(part.misplaced);
            pages.addAll(part.pages);
        }
        return new ProofSums(
                rows,
                misplaced,
                pages,
                SelectedSums.of(parts.stream().map(ProofSums::erased).toList()),
                parts.stream()
                        .flatMap(part -> Stream.ofNullable(part.unseen))
                        .findFirst()
                        .orElse(null));
    }

    public Digest rowsOf(int shard) {
        return rows.getOrDefault(shard, Digest.EMPTY);
    }

    /** How many rows of the shard were picked, before the erasures changed them. */
    public long storedIn(int shard) {
        return rowsOf(shard).count() + erased.changeOf(shard).taken().count();
    }

    /** Whether the shard's picked rows have this digest, and all lie where a query would look for them. */
    public boolean give(int shard, Digest digest) {
        return rowsOf(shard).equals(digest) && !misplaced.contains(shard);
    }

    @Override
    public Stream<String> objects() {
        return pages.stream().map(Page::sha256);
    }
}
