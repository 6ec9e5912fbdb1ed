package shardproof.rules.custody;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.task.ErasedList;
import shardproof.task.StoredSelector;

/**
 * An erasure of several archives has a list for each, since their tables may share keys. A job that takes the erasure over with a
 * migration gets only the lists of the jobs whose rows have come to it. The ledger runs this in replay.
 *
 * @param all the custodies of all jobs
 * @param moving by obligation, the homes that a release is about to record
 */
public record InheritedLists(List<Custody> all, Map<String, Home> moving) {
    /** Another job's copy, as a further job first gets it. */
    public static Erasure handedOn(Erasure erasure) {
        ErasedList list = erasure.selector().list();
        return list == null ? erasure : withOrigins(erasure, list, Set.of());
    }

    /** A job's copy, with the origins of all rows that lie in these archives by now. Two tables may share a top folder. */
    public Erasure extendedIn(Erasure copy, String job, List<Home> archives) {
        return extended(
                copy,
                job,
                home -> archives.stream()
                        .anyMatch(archive -> archive.folder().equals(home.folder())
                                && Maps.difference(archive.speltOut(), home.speltOut())
                                        .entriesDiffering()
                                        .isEmpty()));
    }

    /** The same for whole top folders, as entries before format 13 have it. */
    public Erasure extended(Erasure copy, String job, Stream<String> folders) {
        Set<String> here = folders.collect(Collectors.toSet());
        return extended(copy, job, home -> here.contains(home.folder()));
    }

    private Erasure extended(Erasure copy, String job, Predicate<Home> here) {
        ErasedList list = copy.selector().list();
        if (list == null || list.jobs().isEmpty()) {
            return copy;
        }
        // An audit at another path reads under another name, so even these jobs' copies have to say whose they are.
        if (list.jobs().contains(job)) {
            return withOrigins(copy, list, Set.of(job));
        }
        Set<String> origins = all.stream()
                .flatMap(keeper -> originsIn(here, keeper, copy.id()))
                .collect(Collectors.toSet());
        return withOrigins(copy, list, Sets.union(list.origins(), origins));
    }

    private Stream<String> originsIn(Predicate<Home> here, Custody keeper, String erasure) {
        Erasure kept = keeper.erasure(erasure);
        ErasedList list = kept == null ? null : kept.selector().list();
        return list == null
                ? Stream.empty()
                : keeper.open().stream()
                        .filter(owed -> here.test(moving.getOrDefault(owed.id(), owed.home())))
                        .map(Obligation::job)
                        .distinct()
                        .flatMap(job -> list.jobs().contains(job) ? Stream.of(job) : list.origins().stream());
    }

    private static Erasure withOrigins(Erasure erasure, ErasedList list, Set<String> origins) {
        return erasure.withList(StoredSelector.ofList(erasure.id(), list.withOrigins(origins)), erasure.request());
    }
}
