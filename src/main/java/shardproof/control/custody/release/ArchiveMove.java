package shardproof.control.custody.release;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import shardproof.common.BadInputException;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.task.CustodyTask;

/** Audits follow a job's archive, so one look at a backup must not turn them away from the archive that owes the rows. */
public final class ArchiveMove {
    private ArchiveMove() {}

    /** Fails if {@code next} has another archive than the session's job, unless no home that it would leave has any file. */
    public static CompletableFuture<?> requireVacated(Session session, Job next) {
        String folder = Locations.topFolder(next.archivePath());
        if (folder.equals(Locations.topFolder(session.job.archivePath()))) {
            return completedFuture(List.of());
        }
        List<String> homes = session.state().custody().open().stream()
                .filter(owed -> !owed.isBlank())
                .map(owed -> owed.home().folder())
                .filter(home -> !home.startsWith(folder))
                .distinct()
                .toList();
        return Futures.each(
                homes,
                home -> TaskFailures.ignore(
                                session.run(new CustodyTask.FindFile(home, folder))
                                        .thenApply(found -> found.names().isEmpty()),
                                false)
                        .thenAccept(vacated -> {
                            if (!vacated) {
                                throw new BadInputException(
                                        "the job " + next.name() + " owes rows in " + home
                                                + ", which still has files or cannot be listed. To test the copy in "
                                                + folder
                                                + ", run audit with this job file. To make it the archive that later audits read, add --moved");
                            }
                        }));
    }
}
