package shardproof.job;

import static shardproof.job.ListingFindings.SHARED;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.ListingFindings.Folder;
import shardproof.job.ListingFindings.Objection;

/** Adds up the {@link ListingFindings} of a listing's ranges. The result depends on neither their order nor their bounds. */
public final class ListingRefusals {
    private static final String UNMARKED =
            "lacks the _SUCCESS that a folder beside it has, so its export never finished";

    private static final String EMPTY =
            "is empty, and a folder beside it has a _SUCCESS, so its export never finished. Let it finish, or remove the folder if it is no part of the export";

    /** A table format comes first, because curing anything else would not help. */
    private static final BinaryOperator<Refusal> FIRST =
            BinaryOperator.minBy(Comparator.comparing((Refusal refusal) -> refusal.code() != Code.TABLE_FORMAT)
                    .thenComparing(refusal -> !namesOwnBatch(refusal))
                    .thenComparing(refusal -> !mayBeOfOwnExport(refusal))
                    .thenComparing(Refusal::reason));

    private final Map<Integer, Refusal> refusals = new TreeMap<>();
    private final TreeMap<String, Map<Integer, Folder>> folders = new TreeMap<>();

    /** Whether a refusal is of a batch that holds the shard's files, and not of a marker that a later export may have left. */
    public static boolean namesOwnBatch(Refusal refusal) {
        return refusal.path() != null && refusal.equals(unmarked(refusal.path(), false));
    }

    /** Whether a refusal is of an unfinished export, and not of a batch that holds only other shards' files. */
    public static boolean mayBeOfOwnExport(Refusal refusal) {
        return refusal.code() == Code.EXPORT_UNFINISHED
                && !(refusal.path() != null && refusal.equals(unmarked(refusal.path(), true)));
    }

    /** Whether a refusal is of a writer's staging folder, which no deletion can have left. */
    public static boolean namesStaging(Refusal refusal) {
        return refusal.path() != null && refusal.equals(staging(refusal.path()));
    }

    static Refusal staging(String folder) {
        return Refusal.at(
                Code.EXPORT_UNFINISHED, folder, "marks an export that never finished. Let it finish, or export again");
    }

    private static Refusal unmarked(String batch, boolean shared) {
        return Refusal.at(
                Code.EXPORT_UNFINISHED, batch, UNMARKED + (shared ? ", and it may lack files of any shard" : ""));
    }

    public void add(ListingFindings findings) {
        findings.objections()
                .forEach(objection -> objection.owners().forEach(owner -> refuse(owner, objection.refusal())));
        findings.openFolders().forEach((path, parts) -> parts.forEach((owner, part) -> note(path, owner, part)));
    }

    /** Once every range has been added: the refusal of each shard, and under {@link FileRole#ARCHIVE} that of all. */
    public Map<Integer, Refusal> byOwner() {
        judgeFolders(_ -> false);
        return new TreeMap<>(refusals);
    }

    void refuse(int owner, Refusal refusal) {
        refusals.merge(owner, refusal, FIRST);
    }

    /** Each folder above this one that holds batches must be noted too. */
    void note(String path, int owner, Folder part) {
        folders.computeIfAbsent(path, _ -> new TreeMap<>()).merge(owner, part, Folder::and);
    }

    boolean knows(String folder, int owner) {
        return folders.getOrDefault(folder, Map.of()).containsKey(owner);
    }

    /** The findings of one range, in which every folder has been seen whole that is not {@code open}. */
    ListingFindings findings(Predicate<String> open) {
        judgeFolders(open);
        Map<Refusal, List<Integer>> owners = new LinkedHashMap<>();
        refusals.forEach((owner, refusal) ->
                owners.computeIfAbsent(refusal, _ -> new ArrayList<>()).add(owner));
        return new ListingFindings(
                owners.entrySet().stream()
                        .map(each -> new Objection(each.getValue(), each.getKey()))
                        .toList(),
                Map.copyOf(folders));
    }

    /** In descending order, a folder comes after all that lie in it. */
    private void judgeFolders(Predicate<String> open) {
        for (String path : List.copyOf(folders.descendingKeySet())) {
            Map<Integer, Folder> parts = open.test(path) ? null : folders.remove(path);
            if (parts != null) {
                judge(path, parts);
            }
        }
    }

    /** A marker of several shards speaks for each of them. One shard's marker only shows that its batch has markers. */
    private void judge(String path, Map<Integer, Folder> parts) {
        Folder shared = parts.getOrDefault(SHARED, new Folder(List.of(), false, false));
        boolean anyMarked = parts.values().stream().anyMatch(Folder::marked);
        boolean anyFilled = parts.values().stream().anyMatch(Folder::filled);
        String parent = ListingCheck.parentOf(path);
        parts.forEach((owner, part) -> {
            if (part.unmarkedBatch() != null && (part.markedBatch() || shared.markedBatch())) {
                Refusal refusal = unmarked(part.unmarkedBatch(), owner == SHARED);
                part.shards().forEach(shard -> refuse(shard, refusal));
            }
            if (part.emptyBatch() != null && (part.markedBatch() || shared.markedBatch())) {
                Refusal refusal = Refusal.at(Code.EXPORT_UNFINISHED, part.emptyBatch(), EMPTY);
                part.shards().forEach(shard -> refuse(shard, refusal));
            }
            if (knows(parent, owner)) {
                boolean marked = part.marked() || shared.marked();
                boolean unmarked = owner == SHARED ? anyFilled && !anyMarked : part.filled() && !marked;
                boolean empty = owner == SHARED ? !anyFilled && !anyMarked : !part.filled() && !marked;
                note(
                        parent,
                        owner,
                        new Folder(
                                part.shards(),
                                marked,
                                part.filled(),
                                marked,
                                unmarked ? path : null,
                                empty ? path : null));
            }
        });
    }
}
