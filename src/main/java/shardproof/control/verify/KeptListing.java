package shardproof.control.verify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.control.runtime.Environment;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.ledger.ListingCommand;
import shardproof.reconcile.Digest;
import shardproof.task.JobContext;
import shardproof.task.ScanResult;
import shardproof.task.Task;
import shardproof.workstore.Scratch;

/**
 * The listing with which a round began, kept in scratch so that a new leader can go on with that round. It only says what
 * to read: as in any round, a verdict is recorded only if a new listing shows the same files. The run's sweep removes it.
 */
record KeptListing(Session session, long run) {
    /** A quicker listing is simply made again. */
    private static final int LEAST_TICKS = Environment.TICKS_PER_SECOND;

    /** How long a leader waits for its work store before it goes on without. */
    private static final int PATIENCE_TICKS = 10 * Environment.TICKS_PER_SECOND;

    private record Stored(
            List<Task.Files> chunks,
            Map<Integer, Digest> digests,
            ListingCommand.@Nullable Observe observed,
            @Nullable String tableSnapshot,
            long ticks) {}

    /** A listing, and how long it took. */
    record Timed(ListingSnapshot listing, long ticks) {}

    /** It never fails, since a listing that is not kept costs only time. */
    CompletableFuture<?> keep(Timed made) {
        ListingSnapshot listing = made.listing;
        if (made.ticks < LEAST_TICKS
                || !listing.sourcesListed()
                || !listing.refusals().isEmpty()
                || !appliesTo(listing.state())) {
            return completedFuture(null);
        }
        var stored = new Stored(
                List.copyOf(listing.chunks().values()),
                listing.digests(),
                listing.observed(),
                listing.tableSnapshot(),
                made.ticks);
        CompletableFuture<?> written = session.tryOffLoop(() -> {
            var bytes = new ByteArrayOutputStream();
            try (var zipped = new GZIPOutputStream(bytes)) {
                Json.MAPPER.writeValue(zipped, stored);
            }
            return scratch(listing.state()).named(nameOf(listing.state())).putWhole(bytes.toByteArray());
        });
        return CompletableFuture.anyOf(written.handle((_, _) -> true), session.alarms.after(PATIENCE_TICKS));
    }

    /** The earlier leader's listing for this run, unless the ledger has seen any change since. */
    CompletableFuture<Optional<Timed>> find() {
        JobState state = session.state();
        if (!session.resumes(run) || !appliesTo(state)) {
            return completedFuture(Optional.empty());
        }
        return session.tryOffLoop(() -> read(scratch(state), nameOf(state)))
                .exceptionally(_ -> Optional.empty())
                .applyToEither(
                        session.alarms.after(PATIENCE_TICKS).thenApply(late -> Optional.<Stored>empty()),
                        found -> found.map(stored -> restore(stored, state)));
    }

    /**
     * A verdict that stands is reported on a new listing alone. The listing of a live archive or of a database also reads
     * rows, whose results are not kept with it.
     */
    private boolean appliesTo(JobState state) {
        return !session.job.live()
                && session.job.sources().stream().noneMatch(source -> source.readsDatabase())
                && state.runs().headMap(run + 1).values().stream()
                        .allMatch(each -> !each.afresh()
                                && each.shards().stream()
                                        .allMatch(shard -> shard < session.job.shardCount()
                                                && state.shard(shard).standing() == null));
    }

    private static Optional<Stored> read(Scratch scratch, String prefix) throws IOException {
        String name = Iterables.getFirst(scratch.dead(prefix, _ -> false), null);
        return name == null
                ? Optional.empty()
                : Optional.of(Json.MAPPER.readValue(
                        new GZIPInputStream(new ByteArrayInputStream(
                                scratch.named(prefix).readWhole(name.substring(prefix.length() + 1)))),
                        Stored.class));
    }

    private Timed restore(Stored stored, JobState state) {
        ListMultimap<Integer, Task.Files> chunks =
                MultimapBuilder.treeKeys().arrayListValues().build();
        for (Task.Files files : stored.chunks) {
            ScanResult.Scanned scanned = session.scans.scanned(files.chunk());
            chunks.put(
                    files.chunk().owner(),
                    new Task.Files(files.chunk(), scanned == null ? null : scanned.page(), files.list()));
        }
        return new Timed(
                new ListingSnapshot(
                        chunks, stored.digests, Map.of(), true, state, Map.of(), stored.observed, stored.tableSnapshot),
                stored.ticks);
    }

    private Scratch scratch(JobState state) {
        return new Scratch(
                session.environment.store(),
                session.environment.workFolder(),
                state.context().id());
    }

    /** It covers all that a later listing, finding or edit would change. */
    private String nameOf(JobState state) {
        List<?> shards = state.shards().stream()
                .map(shard ->
                        Arrays.asList(shard.generation(), shard.sourceFiles(), shard.dataFiles(), shard.leftFiles()))
                .toList();
        return Json.sha256(
                JobContext.SOFTWARE,
                run,
                state.revision(),
                Optional.ofNullable(state.archiveFiles()).orElse(Digest.EMPTY),
                state.doubts(),
                shards);
    }
}
