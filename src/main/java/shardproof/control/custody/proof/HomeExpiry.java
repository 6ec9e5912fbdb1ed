package shardproof.control.custody.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.ManifestInspector;
import shardproof.control.tasks.Session;
import shardproof.job.Assumption;
import shardproof.job.SideSettings;
import shardproof.manifest.Node;
import shardproof.rules.Decision;
import shardproof.rules.StoreRule;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Lifetime;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Whereabouts;
import shardproof.store.Stores;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;
import shardproof.task.ProbeTask;
import shardproof.task.Result;

/**
 * Asks a home's store whether the files that prove some obligations will last for as long as their rows are owed.
 *
 * @param relied the obligations for which {@link ProbeTask.Expiry#eachFile each file} is asked
 */
record HomeExpiry(Session session, Home home, Predicate<Obligation> relied) {
    /** A gate may ask in every other table's home at once, so those are cut more coarsely than its own archive. */
    private static final int PAGES_PER_PART = 16;

    /** A proof, and the archive in which it was made. */
    record Held(ListedFiles files, Prover.Proof proof) {}

    /** By id, why an obligation's files may not last. A store that does not tell is such a reason. */
    CompletableFuture<Map<String, Whereabouts>> doubts(
            Map<Obligation, Held> found, Function<Obligation, Lifetime> owed) {
        Map<List<?>, Map<Obligation, Held>> byFiles = new LinkedHashMap<>();
        found.forEach((obligation, held) -> byFiles.computeIfAbsent(
                        Arrays.asList(
                                obligation.job(),
                                relied.test(obligation),
                                lastProof(held.proof()),
                                held.proof().pages()),
                        _ -> new LinkedHashMap<>())
                .put(obligation, held));
        Map<String, Whereabouts> doubts = new TreeMap<>();
        return Futures.each(byFiles.values(), group -> {
                    List<Held> all = List.copyOf(group.values());
                    if (!showsLifetimes(all.getFirst().files())) {
                        group.keySet()
                                .forEach(obligation -> doubts.put(
                                        obligation.id(),
                                        new Whereabouts.Absent("the store of " + home.folder()
                                                + " is not known to show every lifetime, and their job does not assume "
                                                + Assumption.VISIBLE_EXPIRY)));
                        return Futures.done();
                    }
                    return ask(all, group.keySet().stream().anyMatch(relied))
                            .thenAccept(dates -> group.forEach((obligation, held) -> doubt(
                                            dates, held.proof().by().shard(), owed.apply(obligation))
                                    .ifPresent(why -> doubts.put(obligation.id(), why))));
                })
                .thenApply(done -> doubts);
    }

    private boolean showsLifetimes(ListedFiles files) {
        SideSettings settings = files.layout().archiveSettings();
        return StoreRule.Side.recorded(home.folder(), settings.at(), home.place())
                        .isKnown()
                || (Stores.isRemote(home.folder()) && settings.assume().contains(Assumption.VISIBLE_EXPIRY));
    }

    /** The node of the files that gave a proof without a read. */
    private static @Nullable String lastProof(Prover.Proof proof) {
        return proof.way() == Prover.Way.READ ? null : proof.by().home().node();
    }

    private CompletableFuture<ExpiryDates> ask(List<Held> group, boolean eachFile) {
        ListedFiles files = group.getFirst().files();
        Prover.Proof proof = group.getFirst().proof();
        String last = lastProof(proof);
        Decision.Basis basis = proof.by().basis();
        int pages = last != null && basis != null
                ? basis.archivePages()
                : proof.pages().size();
        CompletableFuture<String> node = last != null
                ? completedFuture(last)
                : session.run(new ManifestTask.Seal(new Node(Map.of(), proof.pages())))
                        .thenApply(ManifestResult.Sealed::sha256);
        List<Integer> shards = SearchedFiles.shardsOf(
                Lists.transform(group, held -> held.proof().by()));
        var archive = new ProbeTask.AnyArchive(files.layout(), files.places());
        int parts = ManifestInspector.parts(Math.ceilDiv(pages, PAGES_PER_PART));
        return node.thenCompose(name -> ExpiryDates.ask(
                files.look(), new ProbeTask.Expiry(name, shards, 0, parts, false, archive, eachFile), true));
    }

    private Optional<Whereabouts> doubt(ExpiryDates dates, int shard, Lifetime owed) {
        return Optional.ofNullable(dates.first().get(shard))
                .filter(file -> !owed.allowsDeletionOn(file.day()))
                .<Whereabouts>map(
                        file -> new Whereabouts.Absent("the store will delete " + file.path() + " on " + file.day()))
                .or(() -> dates.untold().stream().findFirst().map(this::ofSilence));
    }

    /** An outage says nothing against the home. Nor does a file that has changed since the listing, whose successor the next one has. */
    private Whereabouts ofSilence(Result.Trouble untold) {
        if (untold instanceof Result.Refused refused) {
            Refusal cause = refused.refusals().getFirst();
            if (cause.code().isOutage() || cause.code() == Code.FILE_CHANGED || cause.code() == Code.PLACE_DIFFERS) {
                return new Whereabouts.Unknown(home.folder(), cause);
            }
        }
        return new Whereabouts.Absent(ExpiryDates.describe(untold));
    }
}
