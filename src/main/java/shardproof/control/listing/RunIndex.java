package shardproof.control.listing;

import static shardproof.store.PathRange.FOLDER_ORDER;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import shardproof.store.PathRange;
import shardproof.task.ListingResult.SortedRun;

/** Finds the runs that a range overlaps. Each of ten thousand ranges would otherwise try twenty thousand runs. */
final class RunIndex {
    private static final int GROUP_RUNS = 128;

    private final List<Group> groups;

    private record Group(String first, String last, List<SortedRun> runs) {}

    RunIndex(List<SortedRun> runs) {
        List<SortedRun> sorted = runs.stream()
                .sorted(Comparator.comparing(SortedRun::first, FOLDER_ORDER))
                .toList();
        groups = Lists.partition(sorted, GROUP_RUNS).stream()
                .map(group -> new Group(
                        group.getFirst().first(),
                        Collections.max(Lists.transform(group, SortedRun::last), FOLDER_ORDER),
                        group))
                .toList();
    }

    List<SortedRun> overlapping(PathRange range) {
        return groups.stream()
                .filter(group -> range.overlapsInFolderOrder(group.first(), group.last()))
                .flatMap(group -> group.runs().stream())
                .filter(run -> run.overlaps(range))
                .toList();
    }
}
