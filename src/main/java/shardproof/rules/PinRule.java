package shardproof.rules;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.job.TableSettings;

/** Which pinned places outlast an edit of the job. The ledger replays this, so it may change only with its format. */
public final class PinRule {
    private PinRule() {}

    private record Side(String path, String profile, List<String> at) {}

    /** The pins of the top folders in which some side has kept its path, its profile and its {@code at}. */
    public static SortedMap<String, String> kept(SortedMap<String, String> pins, Job before, Job after) {
        Set<Side> earlier = sides(before).collect(Collectors.toSet());
        Set<String> unchanged = sides(after)
                .filter(earlier::contains)
                .map(side -> Locations.topFolder(side.path))
                .collect(Collectors.toSet());
        Optional<String> catalog = TableSettings.catalogOnLoopback(after)
                .filter(_ -> unchanged.contains(Locations.topFolder(after.archivePath())));
        return ImmutableSortedMap.copyOf(
                Maps.filterKeys(pins, path -> unchanged.contains(path) || catalog.equals(Optional.of(path))));
    }

    /**
     * The shards whose {@code at} is edited to leave out a name of their former place, and the archive if any edit does that to
     * it, as one that loses its pin and is then undone. A copy can have every version of its original, and none of its rot.
     */
    public static Set<Integer> moved(SortedMap<String, String> pins, Job before, Job after) {
        PlaceRule from = new PlaceRule(before, pins);
        PlaceRule to = new PlaceRule(after, kept(pins, before, after));
        return IntStream.concat(
                        IntStream.range(0, Math.min(before.shardCount(), after.shardCount())),
                        IntStream.of(FileRole.ARCHIVE))
                .filter(owner -> owner == FileRole.ARCHIVE
                        || !before.settingsOf(owner)
                                .at()
                                .equals(after.settingsOf(owner).at()))
                .filter(owner -> from.of(owner).stream()
                        .anyMatch(old -> to.of(owner).stream().noneMatch(next -> next.admits(old))))
                .boxed()
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static Stream<Side> sides(Job job) {
        return Stream.concat(
                Stream.of(side(job.archivePath(), job.archiveSettings())),
                job.sources().stream()
                        .flatMap(
                                source -> Stream.ofNullable(source.path()).map(path -> side(path, source.settings()))));
    }

    private static Side side(String path, SideSettings settings) {
        return new Side(path, Objects.requireNonNullElse(settings.profile(), ""), settings.at());
    }
}
