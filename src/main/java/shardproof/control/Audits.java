package shardproof.control;

import static shardproof.control.runtime.Procedures.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Caller;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.control.custody.audit.AuditName;
import shardproof.control.custody.audit.VanishedSources;
import shardproof.control.custody.proof.MapEdits;
import shardproof.control.runtime.Alarms;
import shardproof.control.runtime.Environment;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.job.Locations;
import shardproof.job.ShardSet;
import shardproof.job.SideSettings;
import shardproof.ledger.Command;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.ledger.Run;
import shardproof.ledger.upgrade.FormerOrders;
import shardproof.row.Column;
import shardproof.rules.AuditTerms;
import shardproof.rules.PlaceRule;
import shardproof.rules.Placing;
import shardproof.rules.Release;
import shardproof.rules.custody.AuditRule;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.FailedAudits;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.Obligation;
import shardproof.store.Place;
import shardproof.store.Stores;
import shardproof.task.JobContext;
import shardproof.task.ProbeTask;

/**
 * Starts audits, which change no job. An audit of a job's own archive is a run of that job, so that its findings are
 * recorded. Any other is a run of a temporary copy, which has the job's obligations and the other archive. If releases have
 * moved the rows there, the job records that audit as its own too. The caller reads the result under an {@link AuditName}.
 */
final class Audits {
    /** Long enough for whoever waits on an audit to read its result. */
    private static final int COPY_IDLE_TICKS = 600 * Environment.TICKS_PER_SECOND;

    private static final int LISTING_TICKS = 10 * Environment.TICKS_PER_SECOND;

    private final Environment environment;
    private final Ledger ledger;
    private final Intake intake;
    private final Alarms alarms;
    private final Function<String, Session> sessions;
    private final Map<String, Integer> idleTicksByCopy = new TreeMap<>();

    Audits(Environment environment, Ledger ledger, Intake intake, Alarms alarms, Function<String, Session> sessions) {
        this.sessions = sessions;
        this.alarms = alarms;
        this.environment = environment;
        this.ledger = ledger;
        this.intake = intake;
    }

    /** Used only by a procedure. */
    Reply.Auditing start(Caller caller, Request.Audit asked) {
        new Layout(asked.job()).requireNoLogin();
        if (asked.reread() != null && !(asked.reread() > 0 && asked.reread() <= 1)) {
            throw new BadInputException("the share to read again must be above 0% and at most 100%");
        }
        // A bundle is audited from a temporary job, which cannot record anything.
        JobState kept = asked.detached()
                ? ledger.state(asked.job().name())
                : Views.require(ledger, asked.job().name());
        List<Integer> shards = auditedShards(kept, asked.shards());
        Request.Audit request = followingMove(asked, kept, shards);
        List<Placing.Move> toKept = request.detached() || Placing.of(kept.job()).equals(Placing.of(request.job()))
                ? List.of()
                : await(intake.offLoop(
                        () -> MapEdits.toKept(request.job(), request.map(), kept.job(), intake.evidence())));
        boolean own = !request.detached()
                && kept.places().isAtArchive(request.places())
                && AuditTerms.answers(kept.job(), request.job(), toKept);

        Job job = own ? kept.job() : copy(kept, request);
        Home read = Home.of(job, null, null);
        boolean recorded = own
                || (!request.detached()
                        && MoveRule.isDestination(read, kept.job(), owedBy(kept, shards), ledger.custodies()));
        if (asked.ownOnly() && !recorded) {
            return new Reply.Auditing(job, shards, null, ofCopy(kept, asked), false);
        }
        var audit =
                new Run.Audit(environment.randomId(), request.shards() == null, request.first(), reread(request, kept));
        Command.Stamp stamp = environment.stamp(caller.name());
        if (!own) {
            await(requireReleasedTerms(kept, request, shards));
            keepCopy(kept, job, request.map(), stamp);
        } else if (request.map() != null) {
            // The work store may have lost the kept job's map.
            await(intake.admit(request.job(), request.map()));
        }
        String obstacle = coldObjects(job);
        if (obstacle != null) {
            return new Reply.Auditing(job, shards, null, obstacle, recorded);
        }
        Run wanted = new Run(shards, true, false, stamp)
                .withAudit(audit)
                .withClientPlaces(Maps.transformValues(request.places(), Place::name));
        long run = await(intake.appendFor(caller, new Command.Audit(job.name(), wanted), null));
        var name = AuditName.of(ledger.state(job.name()), job.archivePath(), run, audit.id());
        return new Reply.Auditing(job.withName(name.toString()), shards, run, null, recorded);
    }

    private static String ofCopy(JobState kept, Request.Audit asked) {
        Refusal elsewhere = kept.places().refusal(Map.of("this command", asked.places()), PlaceRule.Folder::isArchive);
        return elsewhere == null
                ? "it would not read the archive that owes the job's rows"
                : elsewhere.code() + ": " + elsewhere.reason();
    }

    /** An audit under another job file may have found a fault that the job's own scans lack, and only a new read can end that. */
    private static @Nullable Double reread(Request.Audit request, JobState kept) {
        return new FailedAudits(kept.job(), kept.places())
                        .standing(kept.audits()).values().stream()
                                .allMatch(failure -> failure.report().own())
                ? request.reread()
                : null;
    }

    /** An archive that was released as a source is meant to be empty, so its job's audit reads the one that the rows went to. */
    private Request.Audit followingMove(Request.Audit asked, JobState kept, List<Integer> shards) {
        Job job = asked.job();
        Home home = MoveRule.destination(job, owedBy(kept, shards), ledger.custodies());
        if (home == null || !job.archivePath().equals(kept.job().archivePath())) {
            return asked;
        }
        try {
            List<String> at = home.settings().at().isEmpty()
                    ? Stream.ofNullable(home.place()).toList()
                    : home.settings().at();
            // A bundle's audit reads the archive wherever its caller finds it.
            SideSettings settings = home.settings().withAt(kept.temporary() ? List.of() : at);
            return new Request.Audit(
                    job.withArchive(home.path(), job.live(), job.keptUntil(), settings),
                    asked.map(),
                    asked.shards(),
                    asked.detached(),
                    Map.of(),
                    null,
                    asked.reread());
        } catch (BadInputException otherColumns) {
            // The finding at the old path names the new one.
            return asked;
        }
    }

    private static List<Obligation> owedBy(JobState kept, List<Integer> shards) {
        return shards.stream()
                .flatMap(shard -> kept.custody().open(shard).stream())
                .toList();
    }

    /** The job that runs the audit of this name, or the name itself if it is a job's. */
    String runner(String name) {
        AuditName audit = AuditName.parse(ledger, name);
        return audit == null ? name : audit.runnerAmong(ledger.states()).job().name();
    }

    /** Removes the copies that have been idle for long. */
    @SuppressWarnings(
            "FutureReturnValueIgnored") // A removal that fails is tried again once the copy has been idle as long
    // again.
    void tick() {
        if (alarms.ticks() % Environment.TICKS_PER_SECOND != 0) {
            return;
        }
        List<String> idle = names(job -> job.temporary() && job.runs().isEmpty());
        idleTicksByCopy.keySet().retainAll(idle);
        for (String name : idle) {
            if (idleTicksByCopy.merge(name, Environment.TICKS_PER_SECOND, Integer::sum) >= COPY_IDLE_TICKS) {
                idleTicksByCopy.remove(name);
                intake.remove(name);
            }
        }
    }

    List<String> copies() {
        return names(JobState::temporary);
    }

    /** The job's name, and those of the copies that audit its releases elsewhere. */
    List<String> withCopies(String job) {
        String hashKey = ledger.state(runner(job)).context().hashKey();
        return names(other -> other.context().hashKey().equals(hashKey));
    }

    private List<String> names(Predicate<JobState> which) {
        return ledger.states().stream()
                .filter(which)
                .map(job -> job.job().name())
                .toList();
    }

    private static List<Integer> auditedShards(JobState kept, @Nullable List<Integer> chosen) {
        Custody custody = kept.custody();
        List<Integer> owing = AuditRule.shardsOf(custody).stream()
                .filter(shard -> !custody.open(shard).isEmpty() || AuditRule.isRetired(custody.of(shard)))
                .toList();
        // A ledger that has only placeholder obligations may have forgotten releases, which the audit is to say.
        if (owing.isEmpty() && chosen == null && !custody.shards().isEmpty()) {
            return List.copyOf(custody.shards());
        }
        if (owing.isEmpty()) {
            throw new BadInputException(
                    kept.job().name() + ": no shard is released, and no check or certificate is open");
        }
        if (chosen == null) {
            return owing;
        }
        if (chosen.isEmpty()
                || !Set.copyOf(owing).containsAll(chosen)
                || Set.copyOf(chosen).size() < chosen.size()) {
            throw new BadInputException("of the job's shards, only " + ShardSet.format(owing)
                    + " are released or have passed a check; name each once at most");
        }
        return chosen;
    }

    private CompletableFuture<Void> requireReleasedTerms(JobState kept, Request.Audit request, List<Integer> shards) {
        Job asked = request.job();
        return environment.onLoop(CompletableFuture.runAsync(
                () -> {
                    List<Placing.Move> moves = MapEdits.moves(kept, asked, request.map(), intake.evidence());
                    // The copy's restore finds the same terms for the releases of 0.3.0 that lack them.
                    Map<Integer, List<Release>> releases =
                            FormerOrders.withTerms(asked, Maps.transformValues(kept.lastReleases(), List::of));
                    for (int shard : Iterables.filter(shards, releases::containsKey)) {
                        Release release =
                                Objects.requireNonNull(releases.get(shard)).getLast();
                        String difference = AuditTerms.difference(
                                shard,
                                release,
                                kept.job(),
                                asked,
                                moves,
                                kept.custody().fills(shard));
                        if (difference != null) {
                            throw new BadInputException(
                                    "the job file differs from the release of shard " + shard + " in " + difference);
                        }
                    }
                },
                environment.readers()));
    }

    /** The copy is named after its content, so that equal audits share it and others leave it alone. */
    private static Job copy(JobState kept, Request.Audit request) {
        Job given = request.job();
        // An audit may run anywhere, also where the job file's own places do not apply.
        Job asked = new PlaceRule(given, Map.of()).isAtArchive(request.places())
                ? given
                : given.withArchive(
                        given.archivePath(),
                        given.live(),
                        given.keptUntil(),
                        given.archiveSettings().withAt(List.of()));
        Set<Integer> seen = Set.copyOf(request.shards() == null ? new VanishedSources(kept).shards() : List.of());
        List<Job.Source> sources = asked.shards().stream()
                .map(shard -> seen.contains(shard) && canList(kept, shard, asked)
                        ? toList(kept.job().sources().get(shard), asked)
                        : new Job.Source(null, null, null))
                .toList();
        String content =
                Json.sha256(asked, sources, kept.context().id(), kept.custody(), new TreeMap<>(request.places()));
        return asked.withSources(sources).withName("audit-" + content.substring(0, 16));
    }

    /** An audit of the whole job has to see a source where the kept job has it, whatever the job file says now. */
    private static boolean canList(JobState kept, int shard, Job asked) {
        String path = kept.job().sources().get(shard).path();
        return path != null
                && !Stores.isDatabase(path)
                && !Locations.overlap(Locations.topFolder(path), Locations.topFolder(asked.archivePath()));
    }

    /** An older job file may lack a column that the kept source's settings name. */
    private static Job.Source toList(Job.Source kept, Job asked) {
        return new Job.Source(
                kept.path(), null, null, kept.settings().ofReading().forColumns(Column.names(asked.columns())));
    }

    private void keepCopy(JobState kept, Job copy, byte @Nullable [] map, Command.Stamp stamp) {
        idleTicksByCopy.remove(copy.name());
        Map<Integer, List<Release>> releases =
                Maps.transformValues(kept.lastReleases().headMap(copy.shardCount()), List::of);
        var context = new JobContext(
                environment.randomId(),
                copy,
                kept.context().hashKey(),
                kept.context().slots());
        await(intake.admit(copy, map));
        if (!copies().contains(copy.name())) {
            await(intake.append(new Command.Restore(context, releases, true, stamp, kept.custody())));
        }
    }

    /** Gives up on a worker or a store that is slow to answer, which the run will wait for in its own way. */
    private @Nullable String coldObjects(Job job) {
        if (!Stores.isRemote(job.archivePath())) {
            return null;
        }
        var cold = sessions.apply(job.name()).run(new ProbeTask.FindCold());
        await(CompletableFuture.anyOf(cold.handle((_, _) -> true), alarms.after(LISTING_TICKS)));
        return cold.state() == Future.State.SUCCESS
                ? Iterables.getFirst(cold.resultNow().names(), null)
                : null;
    }
}
