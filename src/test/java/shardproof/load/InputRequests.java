package shardproof.load;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.manifest.Page;
import shardproof.store.PathRange;
import shardproof.task.CustodyTask;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.ProbeTask;
import shardproof.task.Result;
import shardproof.task.Task;

/**
 * The requests that listings and probes would send to an {@link Estate}'s buckets on Amazon, which have no
 * lifecycle rules. A test holds them to those of the real code.
 */
record InputRequests(Answers answers) {
    /** The looks above a top folder, for tables and unfinished exports, go out in a few batches. */
    private static final Count ABOVE_ARCHIVE = new Count(6, 2);

    private static final Count ABOVE_SOURCE = new Count(26, 8);

    /** {@code inTurn} of {@code all} requests wait for each other. */
    record Count(long all, long inTurn) {
        static final Count NONE = serial(0);

        static Count serial(long requests) {
            return new Count(requests, requests);
        }

        Count plus(Count other) {
            return new Count(all + other.all, inTurn + other.inTurn);
        }
    }

    Count of(Task<?> any, Result result) {
        return switch (any) {
            case ListingTask.ListFiles task -> listing(task, (ListingResult.Listed) result);
            // Each part reads the bucket's rules.
            case ProbeTask.Expiry task ->
                Count.serial(1).plus(task.looksAround() ? ABOVE_ARCHIVE.plus(ABOVE_SOURCE) : Count.NONE);
            case CustodyTask.Remains task -> {
                // The last key is confirmed, and each bound between two ranges costs a page and two probes.
                long files = answers.files(task);
                long requests = Costs.pages(files) + 2 + 3 * (files / 8000);
                // It lists two pages alone, and then ranges of eight pages at once.
                long inTurn = 4 + 11 * Math.ceilDiv(files, 8000L * Costs.REQUESTS_AT_ONCE);
                yield new Count(requests, inTurn).plus(task.range().after() == null ? ABOVE_ARCHIVE : Count.NONE);
            }
            default -> Count.NONE;
        };
    }

    /** The HEADs that ask for dates and encryption keys: two for each page, or one for each file of the shards. */
    Count aboutFiles(ProbeTask.Expiry task) {
        List<Page> pages = answers.partOf(task.node(), task.part(), task.parts());
        long files = pages.stream().mapToLong(page -> page.span().files()).sum();
        // A live archive's node has only the files of its shard.
        Job other = task.archive() == null ? null : task.archive().layout();
        boolean live = other == null ? answers.estate().live() : other.live();
        long ofShards = live
                ? files
                : files
                        * task.shards().size()
                        / (other == null ? answers.estate().shards() : other.shardCount());
        long requests = task.eachFile() ? ofShards : Math.min(ofShards, 2L * pages.size());
        return new Count(requests, Math.ceilDiv(requests, Costs.REQUESTS_AT_ONCE));
    }

    private Count listing(ListingTask.ListFiles task, ListingResult.Listed listed) {
        Estate.Side side = answers.estate().side(task.folder());
        PathRange range = task.range();
        Set<String> probed = new HashSet<>(foldersAround(task, range.after()));
        long requests = Costs.pages(Costs.listedFiles(listed));
        if (listed.rest().isEmpty()) {
            // The end of the keys counts only when a second request agrees.
            int confirmations = side.end(range) >= side.files() - 1 ? 1 : 0;
            // A range ends at the very key with which the store begins the next.
            requests += confirmations + (range.upTo() == null ? 0 : 1 + confirmations);
            probed.addAll(foldersAround(task, range.upTo()));
        }
        return Count.serial(requests
                        + probed.size()
                        + probed.stream()
                                .filter(stem -> hasSiblingBefore(side, stem))
                                .count())
                .plus(range.after() != null ? Count.NONE : side.archive() ? ABOVE_ARCHIVE : ABOVE_SOURCE);
    }

    /** Such a folder takes a second request. */
    private static boolean hasSiblingBefore(Estate.Side side, String stem) {
        int next = side.countUpTo(stem);
        return next < side.files()
                && side.path(next).startsWith(stem)
                && side.path(next).charAt(stem.length()) < '/';
    }

    /** Each is asked whether a page may start inside it. A page starts just before its bound, and a slash precedes 0. */
    private static List<String> foldersAround(ListingTask.ListFiles task, @Nullable String bound) {
        return bound == null
                ? List.of()
                : IntStream.range(task.folder().length(), bound.length())
                        .filter(at -> bound.charAt(at) == '/' || (at == bound.length() - 1 && bound.endsWith("0")))
                        .mapToObj(at -> bound.substring(0, at))
                        .toList();
    }
}
