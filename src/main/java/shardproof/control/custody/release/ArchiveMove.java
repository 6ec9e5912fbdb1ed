package shardproof.control.custody.release;

import static java.util.concurrent.CompletableFuture.completedFuture;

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
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.ledger.JobState;
import shardproof.rules.PinRule;
import shardproof.rules.custody.Home;
import shardproof.store.Place;
import shardproof.store.Stores;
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
        if (folder.equals(Locations.topFolder(state.job().archivePath()))
                && !PinRule.moved(state.pins(), state.job(), next).contains(FileRole.ARCHIVE)) {
            return completedFuture(List.of());
        }
        Home target =
                Home.of(next, client.containsKey(folder) ? client.get(folder).name() : null, null);
        List<CustodyTask.FindFile> searches = state.custody().open().stream()
                .filter(owed -> !owed.isBlank())
                .map(owed -> owed.home().withNode(null))
                .distinct()
                .flatMap(home -> Stream.ofNullable(searchOf(home, target)))
                .distinct()
                .toList();
        return Futures.each(
                searches,
                search -> TaskFailures.ignore(
                                session.run(search)
                                        .thenApply(found -> found.names().isEmpty()),
                                false)
                        .thenAccept(vacated -> {
                            if (!vacated) {
                                throw new BadInputException(
                                        "the job " + next.name() + " owes rows in "
                                                + describe(search.folder(), search.places())
                                                + ", which still has files or cannot be listed. To test the copy in "
                                                + describe(folder, placesOf(target))
                                                + ", run audit with this job file. To make it the archive that later audits read, add --moved");
                            }
                        }));
    }

    /** Null if the whole home stays in the archive. */
    private static CustodyTask.@Nullable FindFile searchOf(Home home, Home target) {
        String except = isElsewhere(home, target) ? null : target.folder();
        return except != null && home.folder().startsWith(except)
                ? null
                : new CustodyTask.FindFile(home.folder(), placesOf(home), except);
    }

    /** Whether equal paths name other files in the two. Without both places, only another profile shows that. */
    private static boolean isElsewhere(Home home, Home target) {
        // The name of a local place includes the mounts below its folder, so those of two folders do not compare.
        if (!Stores.isRemote(home.folder()) && !home.folder().equals(target.folder())) {
            return false;
        }
        List<Place> before = placesOf(home);
        List<Place> after = placesOf(target);
        return (before.isEmpty() || after.isEmpty())
                ? !Objects.equals(home.settings().profile(), target.settings().profile())
                : before.stream()
                        .noneMatch(old -> after.stream().anyMatch(next -> next.admits(old) || old.admits(next)));
    }

    private static List<Place> placesOf(Home home) {
        List<String> at = home.settings().at();
        return (at.isEmpty() ? Stream.ofNullable(home.place()) : at.stream())
                .map(Place::new)
                .toList();
    }

    private static String describe(String folder, List<Place> places) {
        return places.isEmpty() ? folder : folder + " at " + places.getFirst();
    }
}
