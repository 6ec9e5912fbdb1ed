package shardproof.control.custody.proof;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import shardproof.job.SideSettings;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.ClosedLists;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Overlap;
import shardproof.rules.custody.ProofRule;
import shardproof.task.ErasedList;
import shardproof.task.StoredSelector;

/**
 * The lists of closed erasures that concern a job's archive, whichever job keeps them. They are looked up when they are needed, since a
 * job may come later than an erasure, or migrate its archive. Such a list only refuses rows, so a doubtful likeness counts.
 *
 * @param all in the order of their erasures, as far as that is known
 * @param shared whether another job with such lists reads the archive, and so may have closed an erasure
 */
public record ArchiveLists(List<StoredSelector> all, boolean shared) {
    /** {@code custody} is the job's own. */
    public static ArchiveLists of(Ledger ledger, JobState job, Custody custody) {
        return of(ledger, job, custody, releasedSources(custody));
    }

    /** With the lists of the archives that the job would migrate if it released its sources. */
    public static ArchiveLists withSources(Ledger ledger, JobState job, Custody custody) {
        Stream<String> present = job.job().sources().stream().flatMap(source -> Stream.ofNullable(source.path()));
        return of(
                ledger,
                job,
                custody,
                Stream.concat(releasedSources(custody).stream(), present).toList());
    }

    private static ArchiveLists of(Ledger ledger, JobState job, Custody custody, List<String> sources) {
        List<JobState> others =
                ledger.others(job.keptAmong(ledger.states()).job().name());
        Home archive = job.home(null);
        List<JobState> erasing = others.stream()
                .filter(other -> listsOf(other.custody()).findAny().isPresent())
                .toList();
        Set<String> migrated = erasing.isEmpty() || job.temporary() ? Set.of() : migratedWith(sources, others);
        List<Custody> keepers = erasing.stream()
                .filter(other -> Overlap.of(other.home(null), archive).mayShareFiles()
                        || isAnyIn(other.custody().obligations().stream(), archive)
                        || isAmong(other, migrated))
                .map(JobState::custody)
                .toList();
        List<StoredSelector> left = leftIn(ledger.custodies().getLast(), custody, archive);
        List<StoredSelector> own = listsOf(custody).toList();
        Stream<StoredSelector> borrowed = Stream.concat(
                        left.stream(), keepers.stream().flatMap(keeper -> unknownTo(custody, keeper)))
                .distinct()
                .filter(list -> !own.contains(list))
                .map(list -> list.as(StoredSelector.Use.BORROWED));
        return new ArchiveLists(
                Stream.concat(borrowed, own.stream().map(list -> list.as(StoredSelector.Use.CLOSED)))
                        .toList(),
                !keepers.isEmpty() || !left.isEmpty());
    }

    /** Those that may have a row of one of these shards. */
    public List<StoredSelector> in(JobState job, List<Integer> shards) {
        return all.stream()
                .filter(list -> shards.stream().anyMatch(shard -> list.concerns(job.job(), shard)))
                .toList();
    }

    /** All forgotten jobs share one custody. A list has the hash key of the job that announced it, and names any jobs of other archives. */
    private static List<StoredSelector> leftIn(Custody forgotten, Custody own, Home archive) {
        return unknownTo(own, forgotten)
                .filter(each -> {
                    ErasedList list = requireNonNull(each.list());
                    return isAnyIn(
                            forgotten.obligations().stream()
                                    .filter(owed -> owed.hashKey().equals(list.key())
                                            || list.jobs().contains(owed.job())),
                            archive);
                })
                .toList();
    }

    /** The paths of some sources, and of those that were released into these. */
    private static Set<String> migratedWith(List<String> sources, List<JobState> others) {
        Set<String> paths = new HashSet<>(sources);
        List<JobState> rest = new ArrayList<>(others);
        for (boolean grown = true; grown; ) {
            List<JobState> earlier =
                    rest.stream().filter(other -> isAmong(other, paths)).toList();
            earlier.forEach(other -> paths.addAll(releasedSources(other.custody())));
            grown = rest.removeIf(other -> earlier.stream()
                    .anyMatch(each -> each.job().name().equals(other.job().name())));
        }
        return paths;
    }

    private static List<String> releasedSources(Custody custody) {
        return custody.obligations().stream()
                .filter(owed -> owed.kind() == Obligation.Kind.RELEASE)
                .flatMap(owed -> Stream.ofNullable(ProofRule.coverOf(owed)))
                .flatMap(cover -> Stream.ofNullable(cover.export().path()))
                .distinct()
                .toList();
    }

    private static boolean isAmong(JobState job, Set<String> sources) {
        Home own = job.home(null);
        return sources.stream()
                .anyMatch(path -> Overlap.of(new Home(path, SideSettings.NONE, null, null), own)
                        .mayShareFiles());
    }

    private static boolean isAnyIn(Stream<Obligation> obligations, Home archive) {
        return obligations
                .map(owed -> owed.home().withNode(null))
                .distinct()
                .anyMatch(home -> Overlap.of(home, archive).mayShareFiles());
    }

    /**
     * A job that has a copy of a list goes by that, from which it may have accepted rows. But the oldest list of a key may have taken in
     * those of erasures that the job had no part in.
     */
    private static Stream<StoredSelector> unknownTo(Custody own, Custody keeper) {
        Set<String> known = new HashSet<>(own.actIds());
        listsOf(own).forEach(list -> known.add(list.erasure()));
        ClosedLists lists = keeper.closedLists();
        boolean mayHideOthers = lists.revision() > 0
                && keeper.actIds().stream()
                        .anyMatch(id -> !known.contains(id) && !lists.has(id) && mayBeClosed(keeper, id));
        Set<String> keys = new HashSet<>();
        List<StoredSelector> unknown = new ArrayList<>();
        for (StoredSelector list : listsOf(keeper).toList()) {
            boolean oldest = keys.add(requireNonNull(list.list()).key());
            if (!known.contains(list.erasure()) || (oldest && mayHideOthers)) {
                unknown.add(list);
            }
        }
        return unknown.stream();
    }

    /** The ledger has only the id of an act that has been shelved. */
    private static boolean mayBeClosed(Custody keeper, String id) {
        Act act = keeper.act(id);
        return (act == null || act.type() == Act.Type.ERASE) && keeper.erasure(id) == null && !keeper.hasWithdrawn(id);
    }

    private static Stream<StoredSelector> listsOf(Custody custody) {
        return custody.closedLists().all().stream().filter(list -> !list.isUnlisted());
    }
}
