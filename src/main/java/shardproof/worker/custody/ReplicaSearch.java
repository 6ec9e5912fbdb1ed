package shardproof.worker.custody;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import shardproof.store.Listing;
import shardproof.store.NoSuchBucketException;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.task.MirroredFolders;
import shardproof.task.ProbeResult;
import shardproof.workstore.ReadAhead;

/** Asks whether a store would repeat the deletion of a source in an archive.  It takes a few requests for each pair of folders, if the store shows its rules. */
record ReplicaSearch(Store store) {
    /** So many files show that a folder is in use, and are asked whether they are replicas if its source is closed. */
    private static final int SAMPLE = 16;

    private static final int ASKED_AT_ONCE = 1000;

    /** The stores of the {@code cleared} sources may have been shut down, so their failure does not end the search. */
    ProbeResult.Replicas find(List<MirroredFolders> pairs, List<MirroredFolders> cleared) throws IOException {
        List<String> dangers = new ArrayList<>();
        Set<String> silent = new ConcurrentSkipListSet<>();
        Set<MirroredFolders> live = Set.copyOf(pairs);
        ReadAhead.forPath(Stores.S3_SCHEME)
                .forEach(
                        Stream.concat(pairs.stream(), cleared.stream())
                                .distinct()
                                .toList(),
                        _ -> 0,
                        pair -> danger(pair, !live.contains(pair), silent),
                        (_, danger) -> danger.ifPresent(dangers::add));
        return new ProbeResult.Replicas(dangers.isEmpty() ? null : dangers.getFirst(), List.copyOf(silent));
    }

    private Optional<String> danger(MirroredFolders pair, boolean cleared, Set<String> silent) throws IOException {
        Listing listing = store.listing();
        Optional<List<StoredFile>> copies = firstFiles(listing, pair.archive());
        if (isEmpty(copies)) {
            return Optional.empty();
        }
        Optional<List<StoredFile>> originals;
        try {
            originals = firstFiles(listing, pair.source());
        } catch (IOException e) {
            if (!cleared) {
                throw e;
            }
            LoggerFactory.getLogger(ReplicaSearch.class).debug("{} does not answer", pair.source(), e);
            silent.add(pair.source());
            return Optional.empty();
        }
        if (isEmpty(originals)) {
            return Optional.empty();
        }
        String effect = "deleting " + pair.source() + " would delete the archive's files in " + pair.archive();
        return switch (store.replication(pair.source(), pair.archive())) {
            case SPARES -> Optional.empty();
            case CARRIES_DELETIONS ->
                Optional.of(effect + ", since a replication rule of its bucket replicates deletions. Turn off"
                        + " that rule's delete marker replication, or remove the rule");
            case HIDDEN -> {
                if (originals.isEmpty() && !anyIsReplica(copies.orElse(List.of()))) {
                    silent.add(pair.source());
                    yield Optional.empty();
                }
                yield Optional.of("the store does not say whether replication is set up so that " + effect
                        + ". Grant s3:GetReplicationConfiguration on the source's bucket");
            }
            case UNTOLD ->
                copies.isPresent() && holdsReplica(pair.archive())
                        ? Optional.of(pair.archive() + " holds replicas, and the store does not show whether it"
                                + " would repeat the deletion of " + pair.source() + " there. Copy the archive to a"
                                + " folder that has another name than the source's, and verify it there")
                        : Optional.empty();
        };
    }

    /** Asks every file, since replication may have begun after the first ones were copied. */
    private boolean holdsReplica(String folder) throws IOException {
        List<StoredFile> batch = new ArrayList<>();
        AtomicBoolean found = new AtomicBoolean();
        try {
            store.listing().visit(folder, PathRange.ALL, file -> {
                batch.add(file);
                if (batch.size() == ASKED_AT_ONCE) {
                    try {
                        found.set(anyIsReplica(batch));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                    batch.clear();
                }
                return !found.get();
            });
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        return found.get() || anyIsReplica(batch);
    }

    private boolean anyIsReplica(List<StoredFile> files) throws IOException {
        List<Boolean> answers = new ArrayList<>();
        ReadAhead.forPath(Stores.S3_SCHEME)
                .forEach(files, _ -> 0, store::isReplica, (_, answer) -> answers.add(answer));
        return answers.contains(true);
    }

    private static boolean isEmpty(Optional<List<StoredFile>> files) {
        return files.isPresent() && files.get().isEmpty();
    }

    /** Absent if the folder is closed to this worker. */
    private Optional<List<StoredFile>> firstFiles(Listing listing, String folder) throws IOException {
        List<StoredFile> files = new ArrayList<>();
        try {
            listing.visit(folder, PathRange.ALL, file -> files.add(file) && files.size() < SAMPLE);
            return Optional.of(files);
        } catch (NoSuchBucketException e) {
            return Optional.of(List.of());
        } catch (IOException e) {
            if (Stores.isOffLimits(e)) {
                return Optional.empty();
            }
            throw e;
        }
    }
}
