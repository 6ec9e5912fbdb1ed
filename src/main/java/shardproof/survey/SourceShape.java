package shardproof.survey;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import shardproof.common.Parallel;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.store.Listing;

/**
 * Folders that differ in one number, which may be the shard's.
 *
 * @param before the path up to the number
 * @param after the rest of the folder's name, with its slash
 */
record SourceShape(String before, String after) {
    private static final Pattern NUMBER = Pattern.compile("(?<![0-9])[0-9]{1,6}(?![0-9])");

    /** The number nearest the top that varies among most files' folders or, failing that, is called a shard. */
    static Optional<SourceShape> guess(String top, List<String> paths) {
        Multiset<SourceShape> votes = HashMultiset.create();
        for (String path : paths) {
            String folder = path.substring(0, path.lastIndexOf('/') + 1);
            for (MatchResult number : NUMBER.matcher(folder)
                    .region(top.length(), folder.length())
                    .results()
                    .toList()) {
                votes.add(new SourceShape(
                        folder.substring(0, number.start()),
                        folder.substring(number.end(), folder.indexOf('/', number.end()) + 1)));
            }
        }
        List<SourceShape> common = votes.elementSet().stream()
                .filter(shape -> votes.count(shape) * 2 > paths.size())
                .sorted(Comparator.comparingInt(shape -> shape.before().length()))
                .toList();
        return common.stream()
                .filter(shape -> shape.shards(paths).size() > 1 || shape.saysShard())
                .filter(shape -> !shape.shards(paths).isEmpty())
                .findFirst();
    }

    boolean saysShard() {
        String name = before.substring(before.lastIndexOf('/') + 1).toLowerCase(Locale.ROOT);
        return CharMatcher.anyOf("=-_.").trimTrailingFrom(name).endsWith("shard");
    }

    String pattern() {
        return Locations.literal(before) + "{shard}" + Locations.literal(after);
    }

    /** The number in a file's path, or -1. */
    int shardOf(String path) {
        String digits = digits(path);
        int shard = digits.isEmpty() ? -1 : Integer.parseInt(digits);
        return shard < Job.MAX_SHARDS ? shard : -1;
    }

    NavigableSet<Integer> shards(List<String> paths) {
        NavigableSet<Integer> shards = new TreeSet<>();
        paths.stream().map(this::shardOf).filter(shard -> shard >= 0).forEach(shards::add);
        return shards;
    }

    /** Adds the folders that a partial listing passed by: it asks for each, until a long run of them is absent. */
    NavigableSet<Integer> findShards(Listing listing, List<String> paths) throws IOException {
        NavigableSet<Integer> shards = shards(paths);
        Set<Integer> lengths = new HashSet<>();
        paths.stream()
                .map(this::digits)
                .filter(digits -> digits.startsWith("0"))
                .forEach(digits -> lengths.add(digits.length()));
        List<Integer> widths = new ArrayList<>(lengths);
        if (widths.isEmpty()) {
            Collections.addAll(widths, 1, Integer.toString(shards.first()).length());
        }
        for (int from = 0;
                from < Job.MAX_SHARDS && from <= shards.last() + Folders.REQUESTS;
                from += Folders.REQUESTS) {
            List<Integer> unseen = IntStream.range(from, Math.min(Job.MAX_SHARDS, from + Folders.REQUESTS))
                    .filter(shard -> !shards.contains(shard))
                    .boxed()
                    .toList();
            Parallel.map(
                            unseen,
                            Folders.REQUESTS,
                            shard -> exists(listing, shard, widths) ? List.of(shard) : List.<Integer>of())
                    .forEach(shards::addAll);
        }
        return shards;
    }

    private boolean exists(Listing listing, int shard, List<Integer> widths) throws IOException {
        for (int width : widths) {
            if (Folders.holdsData(listing, before + Strings.padStart(Integer.toString(shard), width, '0') + after)) {
                return true;
            }
        }
        return false;
    }

    private String digits(String path) {
        if (!path.startsWith(before)) {
            return "";
        }
        var number = NUMBER.matcher(path).region(before.length(), path.length());
        return number.lookingAt() && path.startsWith(after, number.end()) ? number.group() : "";
    }
}
