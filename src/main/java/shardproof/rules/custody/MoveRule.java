package shardproof.rules.custody;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.job.Locations;

/** Tells where a job's owed rows lie once another job has released its archive as a source, and has proved them in its own. */
public final class MoveRule {
    private MoveRule() {}

    /**
     * The one home of these obligations; null unless they have all left the job's archive in that way.
     *
     * @param custodies those of all jobs
     */
    public static @Nullable Home destination(Job job, Collection<Obligation> owed, List<Custody> custodies) {
        List<Home> homes = owed.stream().map(Obligation::home).toList();
        return !homes.isEmpty()
                        && homes.stream().allMatch(homes.getFirst()::isArchiveOf)
                        && owed.stream().allMatch(hasLeft(job, custodies))
                ? homes.getFirst()
                : null;
    }

    /** Whether an audit that has read this archive has read the {@link #destination}. One from before pins may lie in any store. */
    public static boolean isDestination(Home read, Job job, Collection<Obligation> owed, List<Custody> custodies) {
        Home home = destination(job, owed, custodies);
        return home != null
                && home.path().equals(read.path())
                && home.settings().withAt(List.of()).equals(read.settings().withAt(List.of()))
                && (Overlap.of(home, read).isWithin()
                        || (home.place() == null && home.settings().at().isEmpty()));
    }

    /** Tells the job's obligations that have left its archive in that way. */
    public static Predicate<Obligation> hasLeft(Job job, List<Custody> custodies) {
        String archive = Locations.topFolder(job.archivePath());
        Supplier<Set<String>> successors = Suppliers.memoize(() -> successorsOf(archive, job.name(), custodies));
        return owed -> !owed.home().folder().equals(archive)
                && (owed.home().vacated().contains(archive)
                        || successors.get().contains(owed.home().folder()));
    }

    /**
     * Tells the job's obligations whose home is a copy that the job has left for {@code archive}, where no run has found their rows yet.
     * That copy may go at any time.
     */
    public static Predicate<Obligation> staysBehind(Job job, Home archive, List<Custody> custodies) {
        Predicate<Obligation> released = hasLeft(job, custodies);
        return owed -> !archive.holds(owed.home()) && (isWhereVerified(owed) || !released.test(owed));
    }

    /**
     * The same holds of another job that has released rows into their home, as the one does that took them in.
     * Its own obligations may have ended, and no run of it moves another job's home.
     *
     * @return that job's present {@code archive}, read under the owed names; empty unless it has released rows into their home and left it since
     */
    public static Optional<Home> nextHome(LastCopyRule.Owed owed, Job other, Home archive, Custody custody) {
        Home home = owed.obligation().home();
        return other.name().equals(owed.obligation().job()) || archive.holds(home)
                ? Optional.empty()
                : custody.obligations().reversed().stream()
                        .filter(release -> release.kind() == Obligation.Kind.RELEASE)
                        .map(Obligation::terms)
                        .distinct()
                        .filter(terms -> Home.of(terms, null).holds(home))
                        .findFirst()
                        .map(terms ->
                                LastCopyRule.of(other, terms.archiveSettings()).newHome(owed, archive));
    }

    /** Whether the job's file names another archive than one of its releases did. */
    public static boolean hasMoved(Job job, Custody custody) {
        Home named = Home.of(job, null, null);
        return custody.obligations().stream()
                .filter(release -> release.kind() == Obligation.Kind.RELEASE)
                .map(release -> Home.of(release.terms(), null))
                .distinct()
                .anyMatch(then -> !named.holds(then)
                        || !Objects.equals(
                                named.settings().profile(), then.settings().profile())
                        || !named.settings().at().containsAll(then.settings().at())
                        || (then.settings().at().isEmpty()
                                && !named.settings().at().isEmpty()));
    }

    /**
     * The job's pins, and if its archive has none, the one place at which its rows were last found in that folder. A bundle brings no
     * pins, and only a verification may take a restored job's archive to another store.
     */
    public static Map<String, String> pinsOrHomes(Job job, Map<String, String> pins, Custody custody) {
        String archive = Locations.topFolder(job.archivePath());
        if (pins.containsKey(archive)) {
            return pins;
        }
        List<String> places = custody.open().stream()
                .map(Obligation::home)
                .filter(home -> home.folder().equals(archive))
                .flatMap(home ->
                        home.settings().at().isEmpty() ? Stream.ofNullable(home.place()) : Stream.<String>empty())
                .distinct()
                .toList();
        return places.size() != 1
                ? pins
                : ImmutableMap.<String, String>builder()
                        .putAll(pins)
                        .put(archive, places.getFirst())
                        .buildOrThrow();
    }

    /** Whether no release can have moved its rows. */
    private static boolean isWhereVerified(Obligation owed) {
        return owed.home().vacated().isEmpty()
                && owed.home().folder().equals(Locations.topFolder(owed.terms().archivePath()));
    }

    /** Whether the job owes rows, and all of them have left its archive in that way. */
    public static boolean isVacated(Job job, Custody custody, List<Custody> custodies) {
        return !custody.open().isEmpty() && custody.open().stream().allMatch(hasLeft(job, custodies));
    }

    /** A home from before ledger format 10 does not say what it has vacated, so the releases of other jobs have to tell. */
    private static Set<String> successorsOf(String archive, String job, List<Custody> custodies) {
        return !isReleasedSource(archive, custodies.stream())
                ? Set.of()
                : custodies.stream()
                        .flatMap(custody -> custody.obligations().stream())
                        .filter(other -> other.kind() == Obligation.Kind.RELEASE
                                && !other.job().equals(job))
                        .map(other -> Locations.topFolder(other.terms().archivePath()))
                        .collect(Collectors.toSet());
    }

    /** Whether a release of any job has let files of this folder go. The ledger replays this, so it may change only with its format. */
    public static boolean isReleasedSource(String folder, Stream<Custody> custodies) {
        return custodies
                .flatMap(custody -> custody.obligations().stream())
                .filter(obligation -> obligation.kind() == Obligation.Kind.RELEASE)
                .flatMap(obligation -> Stream.ofNullable(ProofRule.sourceFolder(obligation)))
                .distinct()
                .anyMatch(source -> Locations.overlap(source, folder));
    }
}
