package shardproof.control.custody.erase;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.Selector;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.row.Column;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Scopes;

/**
 * The jobs of one erasure: those that the operator has named, and those that read only files of these. No likeness adds a job. It
 * only makes the operator name them.
 *
 * @param all the announcing job first
 * @param similar the names of other jobs that may have parts of the same table
 */
record ErasureJobs(List<JobState> all, List<String> similar, Selector selector) {
    static ErasureJobs of(Ledger ledger, Request.Erase request, String salt) {
        JobState own = ledger.state(request.job().name());
        List<JobState> others = ledger.others(own.job().name());
        List<JobState> named = Stream.concat(
                        Stream.of(own),
                        others.stream()
                                .filter(other ->
                                        request.jobs().contains(other.job().name())))
                .toList();
        request.jobs().stream()
                .filter(name -> !namesOf(named).contains(name))
                .findFirst()
                .ifPresent(name -> {
                    throw new BadInputException("--jobs takes the names of verified jobs, and none is called "
                            + Ascii.truncate(name, 80, "..."));
                });
        Selector selector = Selector.of(requireNonNull(request.selection()), own.job(), salt)
                .among(
                        namesOf(named),
                        namesOf(others.stream()
                                .filter(other -> !homeOf(own).isApartFrom(homeOf(other)))
                                .toList()));
        requirePlacedAlike(selector, named);
        List<JobState> all = new ArrayList<>(named);
        List<JobState> similar = new ArrayList<>();
        for (JobState other : others) {
            if (request.jobs().contains(other.job().name())
                    || MoveRule.isVacated(other.job(), other.custody(), ledger.custodies())) {
                continue;
            }
            JobState host = named.stream()
                    .filter(each -> homeOf(each).covers(homeOf(other)))
                    .findFirst()
                    .orElse(null);
            if (host == null || !selector.appliesTo(other.job()) || !selector.isPlacedAlike(host.job(), other.job())) {
                if (host != null || mayBeOneTable(own, other)) {
                    similar.add(other);
                }
            } else if (!other.custody().open().isEmpty() || !readAlike(selector, host, other)) {
                all.add(other);
            }
        }
        List<JobState> listing = all.stream()
                .filter(job -> !MoveRule.isVacated(job.job(), job.custody(), ledger.custodies()))
                .toList();
        Map<String, String> folders = listing.stream()
                .map(JobState::job)
                .collect(Collectors.toMap(Job::name, job -> Locations.topFolder(job.archivePath())));
        return new ErasureJobs(
                all,
                namesOf(similar),
                selector.withFolders(folders, besideEachOther(listing))
                        .withByRange(all.stream()
                                .anyMatch(one -> Stream.concat(all.stream(), similar.stream())
                                        .anyMatch(other -> !homeOf(one).isApartFrom(homeOf(other))
                                                && !(selector.appliesTo(other.job())
                                                        && readAlike(selector, one, other))))));
    }

    List<String> names() {
        return namesOf(all);
    }

    /** An obligation of a named job that a release has moved into an archive which none of the jobs reads. */
    Optional<Obligation> missed(List<Custody> custodies) {
        return all.stream()
                .filter(job -> selector.named().contains(job.job().name()))
                .flatMap(job -> job.custody().open().reversed().stream().filter(MoveRule.hasLeft(job.job(), custodies)))
                .filter(owed -> all.stream().noneMatch(host -> homeOf(host).holds(owed.home())))
                .findFirst();
    }

    /** Whether the announcing job can select the rows of another, should that one be unable to read them. */
    boolean firstReadsFor(JobState other) {
        return homeOf(all.getFirst()).covers(homeOf(other)) && readAlike(selector, all.getFirst(), other);
    }

    /** See {@link Selector#beside}. A layout with which the job's own begins tells no archive from the other, and is left empty. */
    private static Map<String, Map<String, String>> besideEachOther(List<JobState> jobs) {
        Map<String, Map<String, String>> beside = new HashMap<>();
        for (JobState one : jobs) {
            for (JobState other : jobs) {
                if (Locations.overlap(homeOf(one).folder(), homeOf(other).folder())
                        && homeOf(one).isApartFrom(homeOf(other))) {
                    String layout = Selector.layoutOf(other.job());
                    beside.computeIfAbsent(one.job().name(), _ -> new HashMap<>())
                            .put(
                                    other.job().name(),
                                    Selector.layoutOf(one.job()).startsWith(layout) ? "" : layout);
                }
            }
        }
        return beside;
    }

    /** Naming a job vouches for its files. It cannot make one selection mean the same rows to jobs that read those differently. */
    private static void requirePlacedAlike(Selector selector, List<JobState> named) {
        for (JobState one : named) {
            for (JobState other : named) {
                if (!homeOf(one).isApartFrom(homeOf(other)) && !selector.isPlacedAlike(one.job(), other.job())) {
                    throw new BadInputException(
                            "the jobs " + one.job().name() + " and "
                                    + other.job().name()
                                    + " may share files, but take a selected column from different places, so they would select different rows."
                                    + " Run erase for each of them, with its own names for the columns, and only itself in --jobs");
                }
            }
        }
    }

    private static boolean readAlike(Selector selector, JobState one, JobState other) {
        return selector.in(one.job()).equals(selector.in(other.job()))
                && selector.isPlacedAlike(one.job(), other.job());
    }

    private static boolean mayBeOneTable(JobState one, JobState other) {
        Job own = one.job();
        Job theirs = other.job();
        List<String> ownColumns = Column.names(own.columns());
        List<String> theirColumns = Column.names(theirs.columns());
        return !homeOf(one).isApartFrom(homeOf(other))
                || (own.key().equals(theirs.key())
                        && Scopes.haveDisjointRanges(own, theirs.range(), theirs.columns())
                        && (homeOf(one).hasFolderOf(homeOf(other))
                                || ownColumns.containsAll(theirColumns)
                                || theirColumns.containsAll(ownColumns)));
    }

    private static Home homeOf(JobState job) {
        return job.home(null);
    }

    private static List<String> namesOf(List<JobState> jobs) {
        return jobs.stream().map(each -> each.job().name()).toList();
    }
}
