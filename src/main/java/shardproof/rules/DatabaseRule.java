package shardproof.rules;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.input.database.DatabaseTable;
import shardproof.input.database.ReleasedSlices;
import shardproof.input.database.TableContent;
import shardproof.reconcile.Digest;

/**
 * Whether the rows that a read has found in a table may be deleted there. They must be the certified rows. After an earlier
 * release of a table, they may also be what its deletion has left, and those together with a top-up's later rows.
 *
 * @param hashKey blinds the commitments
 * @param certified the digest of the certificate's source rows, which for a top-up are the later rows
 * @param repeated what the last release of these very rows has licensed, if it compared a table
 * @param earlier what the shard's other open releases have licensed. A VERIFIED has proved those rows in the archive.
 * @param begun whether any release has licensed rows of the table, even if the work store has lost their slices
 * @param released the digests of all its open releases. The source may still have their rows when the table no longer does.
 */
public record DatabaseRule(
        String hashKey,
        Digest certified,
        @Nullable ReleasedSlices repeated,
        List<ReleasedSlices> earlier,
        boolean begun,
        List<Digest> released) {

    /** For a table that is no longer as its released slices were, or whose slices are lost. */
    public static final String FINISH_THE_DELETION =
            "remove no row that the archive lacks: archive any late rows, and move each released row that was changed into another table."
                    + " Then verify and release what is left, or a new export of it. If the late rows are no top-up, verify an export of them alone."
                    + " If nothing but the work store was lost, you can also pass an audit and finish with the saved script, even if it is now named .stale";

    /** Null unless the count alone shows that the table differs, which spares the server a read. */
    public @Nullable Refusal countRefusal(DatabaseTable table, long rows) {
        long leftOver =
                earlier.stream().mapToLong(each -> each.content().rows()).max().orElse(0);
        boolean possible = (repeated != null && rows <= repeated.content().rows())
                || expected().anyMatch(own -> rows >= own.count() && rows <= own.count() + leftOver);
        if (possible) {
            return null;
        }
        String counts =
                table.label() + " has " + rows + " rows to compare, but the certificate covers " + certified.count();
        return rows == 0 ? new Refusal(Code.SOURCE_ABSENT, counts) : differs(counts);
    }

    /**
     * Null if and only if every row that the slices' checksums cover may go.
     *
     * @param counted the table's rows, by a count that used no index
     * @param digests of each slice
     */
    public @Nullable Refusal refusal(long counted, TableContent content, List<Digest> digests) {
        String label = content.selection().table().label();
        Refusal hidden = indexRefusal(counted, content);
        if (hidden != null) {
            return hidden;
        }
        Digest found = digests.stream().reduce(Digest.EMPTY, Digest::plus);
        // Otherwise the scanner has left out a row that a script would delete.
        boolean allHashed = found.count() == counted;
        Digest unreleased = besideEarlierSlices(digests);
        boolean known = expected().anyMatch(rows -> rows.equals(unreleased) || isLeftOver(found.minus(rows)))
                || isLeftOfRepeated(found, digests);
        return allHashed && known ? null : differs(label + " holds other rows than the certificate covers");
    }

    /** Null if the slices have as many rows as a count that used no index. */
    public static @Nullable Refusal indexRefusal(long counted, TableContent content) {
        return content.rows() == counted
                ? null
                : new Refusal(
                        Code.ROW_COUNT,
                        content.selection().table().label() + " has " + counted
                                + " rows to compare, but its primary key leads to " + content.rows()
                                + ". Stop the writes to these rows; if there are none, check the index for damage, and the partitions for rows of others.");
    }

    /** Whether each slice is as the repeated release read it under this very reading, or empty, so that its script still fits. */
    public boolean isUnchanged(TableContent content, String reading) {
        return repeated != null
                && reading.equals(repeated.reading())
                && repeated.content().selection().equals(content.selection())
                && Set.copyOf(repeated.content().slices())
                        .containsAll(content.slices().stream()
                                .filter(slice -> slice.rows() > 0)
                                .toList());
    }

    /** What a release keeps of a content that has passed. */
    public ReleasedSlices released(TableContent content, List<Digest> digests, String reading) {
        List<String> tails = new ArrayList<>();
        Digest tail = Digest.EMPTY;
        for (Digest slice : digests.reversed()) {
            tail = tail.plus(slice);
            tails.add(commitment(tail));
        }
        return new ReleasedSlices(
                content,
                List.copyOf(tails.reversed()),
                digests.stream().map(this::commitment).toList(),
                reading);
    }

    /**
     * Whether the commitments of these slices stand for released rows. Version 0.7.0 passed unchanged bytes whatever their
     * digests, and then committed to those. So its slices count only if they add up to rows that were certified.
     */
    public static boolean isProven(ReleasedSlices slices, String hashKey, Digest... certified) {
        return slices.commitments() != null
                || Stream.of(certified).anyMatch(rows -> slices.tails().indexOf(commitment(hashKey, rows)) == 0);
    }

    /** Whether these rows are what the script of those slices leaves when it stops. */
    public static boolean isTail(ReleasedSlices slices, String hashKey, Digest rows) {
        return slices.tails().contains(commitment(hashKey, rows));
    }

    @Override
    public String toString() {
        return "the rule for a " + certified;
    }

    /** What the table may hold beside the rest of an earlier deletion. */
    private Stream<Digest> expected() {
        return Stream.concat(
                Stream.of(certified), released.stream().map(certified::minus).filter(rest -> rest.count() > 0));
    }

    private boolean isLeftOver(Digest rows) {
        return rows.equals(Digest.EMPTY) || earlier.stream().anyMatch(each -> isTail(each, hashKey, rows));
    }

    private Digest besideEarlierSlices(List<Digest> slices) {
        Set<String> licensed = new HashSet<>();
        earlier.stream().flatMap(each -> Stream.ofNullable(each.commitments())).forEach(licensed::addAll);
        Digest others = Digest.EMPTY;
        for (Digest slice : slices) {
            others = licensed.remove(commitment(slice)) ? others : others.plus(slice);
        }
        return others;
    }

    private boolean isLeftOfRepeated(Digest found, List<Digest> slices) {
        if (repeated == null) {
            return false;
        }
        List<String> filled = slices.stream()
                .filter(slice -> slice.count() > 0)
                .map(this::commitment)
                .toList();
        List<String> known = repeated.commitments() == null ? List.of() : repeated.commitments();
        return isTail(repeated, hashKey, found)
                || Multisets.containsOccurrences(HashMultiset.create(known), HashMultiset.create(filled));
    }

    private String commitment(Digest rows) {
        return commitment(hashKey, rows);
    }

    private static String commitment(String hashKey, Digest rows) {
        return Json.sha256("shardproof slices 1", hashKey, rows);
    }

    private Refusal differs(String finding) {
        return new Refusal(
                Code.DATABASE_DIFFERS,
                finding
                        + (!begun
                                ? ". To find the keys and columns, copy the job file under another `name`, remove its source's `path` and `rows`, and run verify, which then compares the table itself with the archive."
                                : ", as the job now reads it. Export the shard again and run verify, unless a released row has already been deleted. In that case, "
                                        + FINISH_THE_DELETION));
    }
}
