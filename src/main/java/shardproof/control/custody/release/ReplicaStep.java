package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Collections2;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.SecondLook;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.ledger.JobState;
import shardproof.rules.PlaceRule;
import shardproof.rules.StoreRule;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Risk;
import shardproof.task.MirroredFolders;
import shardproof.task.ProbeResult;
import shardproof.task.ProbeTask;

/**
 * Looks for replication between jobs: from a source that is already cleared for deletion to this archive, and from the
 * candidates' sources to the home of any owed rows. The search for expiry holds an archive against its own sources, but
 * takes a second look only for the archive's sake.
 */
final class ReplicaStep {
    private final Candidates candidates;
    private final Session session;

    /** By the profiles of their sources and archives, since one path may lead to two stores. */
    private final Map<List<String>, Probe> probes = new LinkedHashMap<>();

    /** By a source's folder, the obligations that let it be deleted. */
    private final SetMultimap<String, Obligation> clearedBy = LinkedHashMultimap.create();

    private SecondLook look;

    /** A path pattern of any job, with the second look that it needs. */
    private record Folder(String path, SideSettings settings, Supplier<SecondLook> look) {}

    /** See {@link ProbeTask.FindReplicas}. */
    private record Probe(Set<MirroredFolders> pairs, Set<MirroredFolders> cleared, Map<String, String> profiles) {
        void reach(String folder, @Nullable String profile) {
            if (profile != null) {
                profiles.put(folder, profile);
            }
        }
    }

    ReplicaStep(Candidates candidates) {
        this.candidates = candidates;
        session = candidates.session;
        look = SecondLook.at(session, FileRole.ARCHIVE).waived();
    }

    CompletableFuture<?> inspect(Collection<Obligation> covering, Collection<List<Home>> homes) {
        if (candidates.request.certificateOnly()) {
            return Futures.done();
        }
        Job job = session.job;
        var own = new Folder(job.archivePath(), job.archiveSettings(), () -> SecondLook.at(session, FileRole.ARCHIVE));
        List<Folder> sources = candidates.shards().stream()
                .filter(shard -> job.sources().get(shard).path() != null)
                .map(shard -> new Folder(
                        requireNonNull(job.sources().get(shard).path()),
                        job.sources().get(shard).settings(),
                        () -> SecondLook.at(session, shard)))
                .toList();
        sources.stream()
                .filter(source -> source.look().get().isNeeded())
                .forEach(source -> add(Probe::pairs, source, own));
        for (Obligation owed : Collections2.filter(covering, Obligation::covers)) {
            sourceOf(owed).ifPresent(source -> {
                add(Probe::cleared, source, own);
                MirroredFolders.of(source.path(), own.path()).ifPresent(pair -> clearedBy.put(pair.source(), owed));
            });
        }
        homes.stream()
                .flatMap(List::stream)
                .map(home -> home.withNode(null))
                .distinct()
                .filter(home ->
                        !(home.path().equals(job.archivePath()) && ServedHomes.hasFolderOf(candidates.before, home)))
                .map(home -> recorded(home.path(), home.settings(), home.place()))
                .forEach(home -> sources.forEach(source -> add(Probe::pairs, source, home)));
        return Futures.each(probes.values(), this::ask);
    }

    private CompletableFuture<Void> ask(Probe probe) {
        return candidates
                .dossier
                .askingStores(look.run(
                        new ProbeTask.FindReplicas(
                                List.copyOf(probe.pairs()), List.copyOf(probe.cleared()), probe.profiles()),
                        first -> first.danger() == null,
                        (first, second) -> new ProbeResult.Replicas(
                                second.danger(),
                                Stream.concat(first.silent().stream(), second.silent().stream())
                                        .distinct()
                                        .toList())))
                .thenAccept(found -> {
                    if (found.danger() != null) {
                        candidates.objectToAll(new Refusal(Code.ARCHIVE_EXPIRES, found.danger()));
                    }
                    found.silent().forEach(source -> candidates.shards().forEach(shard -> doubt(shard, source)));
                });
    }

    /** A store that is down for a while looks like one that was shut down, so only the operator can tell. */
    private void doubt(int shard, String source) {
        var refusal = new Refusal(
                Code.ARCHIVE_EXPIRES,
                "the cleared source " + source + " does not answer, and replication could carry its"
                        + " deletion to the files that the archive has under the same names. Try again once it answers");
        var risk = new Risk(Risk.Kind.SILENT_SOURCE, source, clearedBy.get(source), List.of(), refusal);
        if (!session.state().custody().waivers().cover(candidates.certificate(shard), risk)) {
            candidates.waiver.add(shard, risk);
        }
    }

    /** Empty if the obligation has no source files. */
    private Optional<Folder> sourceOf(Obligation owed) {
        Job.Source export = requireNonNull(owed.cover()).export();
        String path = export.path();
        JobState owner = session.ledger.find(owed.job());
        if (path == null) {
            return Optional.empty();
        }
        String pin = owner == null ? null : owner.pins().get(Locations.topFolder(path));
        return Optional.of(recorded(path, export.settings(), pin));
    }

    private Folder recorded(String path, SideSettings settings, @Nullable String pin) {
        var side = StoreRule.Side.recorded(Locations.topFolder(path), settings.at(), pin);
        return new Folder(path, settings, Suppliers.memoize(() -> lookAt(side, settings)));
    }

    /** A record's settings cannot be edited, so the word of any job on the same store counts. */
    private SecondLook lookAt(StoreRule.Side side, SideSettings settings) {
        SecondLook asked = SecondLook.at(session, side, settings);
        boolean vouched = asked.isNeeded()
                && session.ledger.others(session.job.name()).stream()
                        .map(other -> new StoreRule(other.job(), new PlaceRule(other.job(), other.pins())::of))
                        .anyMatch(rule -> !rule.needsTwoWorkers(side, settings));
        return vouched ? asked.waived() : asked;
    }

    /** An older copy of either folder can hide the danger, since an empty one ends the search. */
    private void add(Function<Probe, Set<MirroredFolders>> asked, Folder source, Folder archive) {
        MirroredFolders.of(source.path(), archive.path()).ifPresent(pair -> {
            Probe probe = probes.computeIfAbsent(
                    Stream.of(source, archive)
                            .map(folder ->
                                    Objects.requireNonNullElse(folder.settings().profile(), ""))
                            .toList(),
                    _ -> new Probe(new LinkedHashSet<>(), new LinkedHashSet<>(), new HashMap<>()));
            asked.apply(probe).add(pair);
            for (Folder folder : List.of(source, archive)) {
                look = look.isNeeded() ? look : folder.look().get();
            }
            probe.reach(pair.source(), source.settings().profile());
            probe.reach(pair.archive(), archive.settings().profile());
        });
    }
}
