package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Caller;
import shardproof.common.BadInputException;
import shardproof.control.listing.ChangeDetector;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.tasks.SecondLook;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.ledger.Command;
import shardproof.rules.StoreRule;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.ActRule;
import shardproof.rules.custody.Obligation;
import shardproof.store.Place;
import shardproof.task.CustodyTask;

/** Finds whether a job may be forgotten, which withdraws its certificates if all their files are still there. */
public final class Forgetting {
    private final Session session;
    private final ChangeDetector detector;
    private final Caller caller;

    /** By id, why a certificate's source is not known to be all there. */
    private final Map<String, String> doubts = new HashMap<>();

    /** The certificates for which only a listing of the job can tell: those of a database's table, or with a lost manifest. */
    private final List<Obligation> toList = new ArrayList<>();

    private record Folder(String path, List<Place> places) {}

    public Forgetting(Session session, ChangeDetector detector, Caller caller) {
        this.caller = caller;
        this.session = session;
        this.detector = detector;
    }

    /** The act that goes with the job's removal, if it needs one. It fails with a {@link BadInputException} if the job must stay. */
    public CompletableFuture<Optional<Act>> withdrawal(String id) {
        List<Obligation> open = session.state().custody().obligations().stream()
                .filter(Obligation::isOpen)
                .toList();
        refuseIf(open.isEmpty() ? null : ActRule.forgetRefusal(open, Map.of()));
        CompletableFuture<?> settled = lookFor(open).thenCompose(listed -> {
            refuseIf(open.isEmpty() ? null : ActRule.forgetRefusal(open, doubts));
            return new Dependents(session).settle();
        });
        return new Patience(session, caller).watch(settled).thenApply(done -> {
            if (open.isEmpty()) {
                return Optional.empty();
            }
            caller.requireWaiting();
            Command.Stamp stamp = session.environment.stamp(caller.name());
            var decree = new ActRule.Decree(
                    id,
                    Act.Type.WITHDRAW,
                    session.job.name(),
                    stamp.by(),
                    stamp.at(),
                    "the job was forgotten while all its certified files were there");
            return Optional.of(ActRule.ending(decree, open));
        });
    }

    private CompletableFuture<Void> lookFor(List<Obligation> certificates) {
        ListMultimap<Folder, Obligation> byFolder = LinkedListMultimap.create();
        for (Obligation owed : certificates) {
            Optional<List<Place>> places = placesOf(owed);
            if (places.isEmpty()) {
                doubts.put(owed.id(), "the certificate does not say in which store its source lay");
            } else if (exportOf(owed).readsDatabase()) {
                toList.add(owed);
            } else {
                byFolder.put(
                        new Folder(
                                Locations.topFolder(
                                        requireNonNull(exportOf(owed).path())),
                                places.get()),
                        owed);
            }
        }
        return Futures.each(byFolder.keySet(), folder -> byManifests(folder, byFolder.get(folder)))
                .thenCompose(done -> byListing());
    }

    private CompletableFuture<Void> byManifests(Folder folder, List<Obligation> certificates) {
        SortedMap<String, List<Integer>> shardsByManifest = new TreeMap<>();
        Map<String, String> profiles = new HashMap<>();
        for (Obligation owed : certificates) {
            shardsByManifest.put(requireNonNull(owed.cover()).manifest(), List.of(owed.shard()));
            Stream.ofNullable(exportOf(owed).settings().profile())
                    .forEach(profile -> profiles.put(folder.path(), profile));
        }
        var look = SecondLook.at(
                session,
                new StoreRule.Side(folder.path(), folder.places()),
                exportOf(certificates.getFirst()).settings());
        CompletableFuture<Void> found = look.run(
                        new CustodyTask.Remains(shardsByManifest, folder.path(), profiles, null, folder.places()),
                        first -> first.all(),
                        (_, second) -> second)
                .thenAccept(remains -> doubt(
                        remains.all() ? List.of() : certificates,
                        "not all of the job's certified source files are still there"));
        return orDoubt(certificates, TaskFailures.ifLost(found, () -> {
            toList.addAll(certificates);
            return Futures.done();
        }));
    }

    /** The ledger has the digest of each certified source's files, which shows whether they are exactly the same. */
    private CompletableFuture<Void> byListing() {
        Map<Boolean, List<Obligation>> named =
                toList.stream().collect(Collectors.partitioningBy(this::isOfPresentSource));
        doubt(requireNonNull(named.get(false)), "the job no longer names that source, so it cannot be looked at");
        List<Obligation> present = requireNonNull(named.get(true));
        if (present.isEmpty()) {
            return Futures.done();
        }
        List<Integer> shards =
                present.stream().map(Obligation::shard).distinct().toList();
        return orDoubt(
                present,
                detector.survey(tables -> tables.afresh(shards))
                        .thenCompose(surveyed -> detector.listForGate(
                                new ChangeDetector.Scope(true, false, Set.copyOf(shards)), caller.name(), listing -> {
                                    present.forEach(owed -> compare(owed, listing));
                                    return doubts.isEmpty();
                                }))
                        .thenRun(() -> {}));
    }

    private void compare(Obligation owed, ListingSnapshot listing) {
        List<Place> places = placesOf(owed).orElseThrow();
        if (!places.isEmpty() && !places.equals(session.places.of(owed.shard()))) {
            doubts.put(owed.id(), "the workers find its source in another store");
        } else if (!listing.digest(owed.shard())
                .equals(requireNonNull(owed.basis()).source().files())) {
            doubts.put(owed.id(), "its source has changed");
        }
    }

    private boolean isOfPresentSource(Obligation owed) {
        return owed.basis() != null
                && owed.hashKey().equals(session.state().context().hashKey())
                && owed.shard() < session.job.shardCount()
                && Objects.equals(
                        exportOf(owed).path(),
                        session.job.sources().get(owed.shard()).path());
    }

    private CompletableFuture<Void> orDoubt(List<Obligation> certificates, CompletableFuture<Void> look) {
        return look.exceptionally(failure -> {
            TaskFailedException.of(failure);
            doubt(
                    certificates,
                    "its source cannot be looked at now ("
                            + Futures.cause(failure).getMessage() + ")");
            return null;
        });
    }

    private void doubt(List<Obligation> certificates, String why) {
        certificates.forEach(owed -> doubts.put(owed.id(), why));
    }

    private static Optional<List<Place>> placesOf(Obligation owed) {
        String path = owed.cover() == null ? null : exportOf(owed).path();
        return (path == null || owed.certificate() == null)
                ? Optional.empty()
                : ActRule.certifiedPlaces(path, owed.certificate());
    }

    private static Job.Source exportOf(Obligation owed) {
        return requireNonNull(owed.cover()).export();
    }

    private static void refuseIf(@Nullable String refusal) {
        if (refusal != null) {
            throw new BadInputException(refusal);
        }
    }
}
