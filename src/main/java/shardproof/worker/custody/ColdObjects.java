package shardproof.worker.custody;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.store.Listing;
import shardproof.store.PathRange;
import shardproof.store.Storage;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.workstore.ReadAhead;

/** Looks for archive objects that cannot be read before they are restored, so that an audit does not fail halfway. */
final class ColdObjects {
    /** The audit's request waits for this, and a little longer. So it is no full listing. */
    private static final Duration LONGEST_LOOK = Duration.ofSeconds(8);

    private static final int RANGES_AT_ONCE = 16;
    private static final int FILES_A_VISIT = 7980;

    /** A listing gives this one class for all its tiers, so some of each visit's objects are tried. */
    private static final Storage TIERED = new Storage("INTELLIGENT_TIERING", false);

    private static final int TRIES_A_VISIT = 16;

    private final Store store;
    private final Stopwatch time = Stopwatch.createStarted();
    private long listed;
    private long cold;
    private String example = "";

    private ColdObjects(Store store) {
        this.store = store;
    }

    /** Says what needs restoring; null if no such object was seen, or if this worker may not list the archive. */
    static @Nullable String find(Store store, Job job) {
        String folder = new Layout(job).archiveRoot();
        var found = new ColdObjects(store.withProfiles(job.profiles()));
        try {
            found.search(found.store.listing(), folder);
        } catch (IOException e) {
            // The run itself reports what cannot be listed.
            LoggerFactory.getLogger(ColdObjects.class)
                    .info("The storage classes of {} are unknown: {}", folder, e.getMessage());
        }
        return found.cold == 0
                ? null
                : "at least %d of the first %d objects of the archive need restoring before they can be read, such as %s. Restore them, and audit again"
                        .formatted(found.cold, found.listed, found.example);
    }

    /** Lists in rounds of ranges, until one has shown a cold object, or all is seen, or the time is up. */
    private void search(Listing listing, String folder) throws IOException {
        List<PathRange> ranges = List.of(PathRange.ALL);
        while (!ranges.isEmpty() && cold == 0 && hasTime()) {
            List<PathRange> rests = new ArrayList<>();
            new ReadAhead(RANGES_AT_ONCE, 0)
                    .forEach(ranges, _ -> 0, range -> visit(listing, folder, range), (_, rest) -> rests.addAll(rest));
            ranges = rests;
        }
    }

    /** Returns the rest of the range, in parts. */
    private List<PathRange> visit(Listing listing, String folder, PathRange range) throws IOException {
        List<String> seen = new ArrayList<>();
        List<StoredFile> tiered = new ArrayList<>();
        if (hasTime()) {
            listing.visitWithStorage(folder, range, (file, storage) -> {
                count(file, storage);
                if (storage.equals(TIERED) && file.size() > 0) {
                    tiered.add(file);
                }
                return seen.add(file.path()) && seen.size() < FILES_A_VISIT && hasTime();
            });
        }
        trySome(tiered);
        return seen.size() < FILES_A_VISIT
                ? List.of()
                : new PathRange(seen.getLast(), range.upTo()).split(folder, seen, RANGES_AT_ONCE);
    }

    private void trySome(List<StoredFile> files) throws IOException {
        List<StoredFile> tried = Lists.transform(
                Lists.partition(files, Math.max(1, Math.ceilDiv(files.size(), TRIES_A_VISIT))), List::getLast);
        new ReadAhead(TRIES_A_VISIT, 0).forEach(tried, _ -> 0, store::needsRestore, (file, isCold) -> {
            if (isCold) {
                countCold(file, TIERED);
            }
        });
    }

    private boolean hasTime() {
        return time.elapsed().compareTo(LONGEST_LOOK) < 0;
    }

    private synchronized void count(StoredFile file, Storage storage) {
        listed++;
        if (storage.needsRestore()) {
            countCold(file, storage);
        }
    }

    private synchronized void countCold(StoredFile file, Storage storage) {
        if (cold++ == 0) {
            example = file.path() + " (" + storage.storageClass() + ")";
        }
    }
}
