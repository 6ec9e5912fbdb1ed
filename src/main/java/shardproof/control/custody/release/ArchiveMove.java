package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.job.ArchivePaths;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.ledger.JobState;
import shardproof.rules.PinRule;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Overlap;
import shardproof.store.Place;
import shardproof.task.CustodyTask;

/** Audits follow a job's archive, so one look at a backup must not turn them away from the archive that owes the rows. */
public final class ArchiveMove {
    private ArchiveMove() {}

    /**
     * Fails if {@code next} has another archive than the session's job, unless no home that it would leave has any file.
     *
     * @param client by top folder, where the sender of {@code next} finds it
     */
    public static CompletableFuture<?> requireVacated(Session session, Job next, Map<String, Place> client) {
        JobState state = session.state();
        String folder = Locations.topFolder(next.archivePath());
        Home target =
                Home.of(next, client.containsKey(folder) ? client.get(folder).name() : null, null);
        Home named = state.home(null);
        boolean edited = !Home.of(next, null, null).holds(Home.of(state.job(), null, null))
                || skipsAnew(target, named)
                || PinRule.moved(state.pins(), state.job(), next).contains(FileRole.ARCHIVE);
        // A job's pin shows that a run was allowed to take it there. A bundle brings none.
        if (!edited && isPlaced(named)) {
            return completedFuture(List.of());
        }
        List<Home> homes = state.custody().open().stream()
                .filter(owed -> !owed.isBlank())
                .map(owed -> owed.home().withNode(null))
                .distinct()
                .filter(home -> edited || home.folder().equals(folder))
                .map(home -> !isPlaced(home) && home.folder().equals(named.folder()) && sameProfile(home, named)
                        ? new Home(
                                home.path(),
                                home.settings().withAt(named.settings().at()),
                                named.place(),
                                null)
                        : home)
                .toList();
        Map<CustodyTask.FindFile, Home> searches = new LinkedHashMap<>();
        homes.forEach(home ->
                Stream.ofNullable(searchOf(home, target, edited)).forEach(search -> searches.put(search, home)));
        return Futures.each(
                searches.keySet(),
                search -> TaskFailures.ignore(
                                session.run(search)
                                        .thenApply(found -> found.names().isEmpty()),
                                false)
                        .thenAccept(vacated -> {
                            if (!vacated) {
                                throw new BadInputException(
                                        "the job " + next.name() + " owes rows in "
                                                + describe(requireNonNull(searches.get(search)), target)
                                                + ", which still has files or cannot be listed. To test the copy in "
                                                + describe(target, requireNonNull(searches.get(search)))
                                                + ", run audit with this job file. To make it the archive that later audits read, add --moved");
                            }
                        }));
    }

    /** Null if the whole home is known to stay in the archive. */
    private static CustodyTask.@Nullable FindFile searchOf(Home home, Home target, boolean edited) {
        Overlap stores = Overlap.of(home.side(), target.side());
        if (stores == Overlap.APART
                || skipsAnew(target, home)
                || (stores == Overlap.UNKNOWN && namesOtherStore(home, target))) {
            return new CustodyTask.FindFile(home.folder(), placesOf(home), null);
        }
        ArchivePaths kept = edited ? keptPaths(home, target) : new ArchivePaths(home.folder(), Map.of());
        // If the client does not know the archive's place, a worker has to find it at the home's.
        return kept.hasAllOf(home.folder()) && (isPlaced(target) || !isPlaced(home))
                ? null
                : new CustodyTask.FindFile(home.folder(), placesOf(home), kept);
    }

    /** An archive may skip rows only under a hidden name, and only a pattern that spells such a name out has read any there. */
    private static boolean skipsAnew(Home target, Home home) {
        return target.maySkipAllOf(home) && !home.maySkipAllOf(home);
    }

    /** The folders that both patterns spell out leave nothing behind, although other archives may lie beside them. */
    private static ArchivePaths keptPaths(Home home, Home target) {
        return home.paths()
                        .speltOut()
                        .entrySet()
                        .containsAll(target.paths().speltOut().entrySet())
                ? new ArchivePaths(target.folder(), Map.of())
                : target.paths();
    }

    /** Without both places, only the job file can tell. */
    private static boolean namesOtherStore(Home home, Home target) {
        return isPlaced(home)
                ? !isPlaced(target) && !sameProfile(home, target)
                : !sameProfile(home, target) || !target.settings().at().isEmpty();
    }

    private static boolean sameProfile(Home one, Home other) {
        return Objects.equals(one.settings().profile(), other.settings().profile());
    }

    private static boolean isPlaced(Home home) {
        return !placesOf(home).isEmpty();
    }

    private static List<Place> placesOf(Home home) {
        return home.side().places().stream()
                .filter(place -> !place.equals(Place.UNKNOWN))
                .toList();
    }

    /** By its whole pattern if that is what tells it from the other. */
    private static String describe(Home home, Home other) {
        String path =
                home.folder().equals(other.folder()) && !home.path().equals(other.path()) ? home.path() : home.folder();
        return isPlaced(home) ? path + " at " + placesOf(home).getFirst() : path;
    }
}
