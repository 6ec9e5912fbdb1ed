package shardproof.rules;

import static shardproof.job.Assumption.COMPLETE_LISTING;
import static shardproof.job.Assumption.ONE_STORE;
import static shardproof.job.Assumption.SEPARATE_COPY;
import static shardproof.job.Assumption.VISIBLE_EXPIRY;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Assumption;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.job.TableSettings;
import shardproof.store.Place;
import shardproof.store.Stores;

/**
 * What a job must state about its stores. No request proves that a listing is complete, that a file will last, or that equal
 * files are two. So a store is believed only by its place, and any other needs a count or the operator's word.
 */
public final class StoreRule {
    private static final String THEN = ", and then verify again, which reads no file anew";

    public static final String TWO_WORKERS_OR_ONE_STORE =
            "Either run a second worker, under another name, that can read the folder, or add " + ONE_STORE
                    + " to `assume` on that side of the job once you have checked that no replica or cache answers for its store";

    private final Job job;
    private final IntFunction<List<Place>> places;
    private final Supplier<Boolean> anyLacksCount;

    /**
     * One side's top folder, with every name of its store. It is known no better than the least known of those.
     *
     * @param places empty if none is known
     */
    public record Side(String folder, List<Place> places) {
        /** Of an earlier record. Nothing is known of a folder whose place was not kept, since it may have been a mount. */
        public static Side recorded(String folder, List<String> at, @Nullable String pin) {
            List<String> names = at.isEmpty() ? List.of(Objects.requireNonNullElse(pin, Place.UNKNOWN.name())) : at;
            return new Side(folder, names.stream().map(Place::new).toList());
        }

        /** Whether it lists every file, and shows every lifetime. */
        public boolean isKnown() {
            return !places.isEmpty() && places.stream().noneMatch(place -> place.kind() == Place.Kind.OTHER);
        }

        /**
         * Whether a file here could be one of the other side's, although no test of their folders shows an overlap. Amazon
         * serves nobody else's files, and a proxy for it keeps the bucket's name, but a mount can serve Amazon's.
         */
        public boolean mayAlias(Side other) {
            if (Stores.isDatabase(folder) || Stores.isDatabase(other.folder)) {
                return false;
            }
            boolean mounted = isServedMount()
                    || other.isServedMount()
                    || ((isStacked() || other.isStacked()) && !places.equals(other.places));
            return mounted || !(isAmazon() || other.isAmazon() || (isLocalDisk() && other.isLocalDisk()));
        }

        private boolean isInStoreOf(Side other) {
            return places.isEmpty() ? folder.equals(other.folder) : other.places.containsAll(places);
        }

        private boolean isAmazon() {
            return !places.isEmpty() && places.stream().allMatch(place -> place.kind() == Place.Kind.AMAZON);
        }

        private boolean isLocalDisk() {
            return !places.isEmpty() && places.stream().allMatch(Place::isLocalDisk);
        }

        private boolean isStacked() {
            return places.stream().anyMatch(Place::isStacked);
        }

        private boolean isServedMount() {
            return !Stores.isRemote(folder) && !isLocalDisk();
        }

        @Override
        public String toString() {
            return folder + (places.isEmpty() ? "" : " at " + places.getFirst());
        }
    }

    /** @param places by {@link FileRole#owner}, the names of that side's store */
    public StoreRule(Job job, IntFunction<List<Place>> places) {
        this.job = job;
        this.places = places;
        anyLacksCount = Suppliers.memoize(() -> job.shards().stream().anyMatch(this::lacksCount));
    }

    /** Whether the shard's source must be searched for <i>identical copies</i>: files whose SHA-256 is that of an archive file. */
    public boolean twinsMatter(int shard) {
        return job.sources().get(shard).path() != null && twinsMatter(side(shard));
    }

    /** The same for any job's source. */
    public boolean twinsMatter(Side source) {
        return !assumesCopies() && source.mayAlias(side(FileRole.ARCHIVE));
    }

    /** Whether the times of identical copies could contradict {@code separate-copy}: one side is a folder, which the other may serve. */
    public boolean timesMatter(int shard) {
        return job.sources().get(shard).path() != null && timesMatter(side(shard));
    }

    /** The same for any job's source. */
    public boolean timesMatter(Side source) {
        Side archive = side(FileRole.ARCHIVE);
        return assumesCopies()
                && Stores.isRemote(source.folder) != Stores.isRemote(archive.folder)
                && source.mayAlias(archive);
    }

    public boolean assumesCopies() {
        return assumes(FileRole.ARCHIVE, SEPARATE_COPY);
    }

    /** Whether nothing would show a file that the source's store has left out of its listing. */
    public boolean lacksCount(int shard) {
        Job.Source source = job.sources().get(shard);
        return source.path() != null
                && !source.readsDatabase()
                && source.rows() == null
                && !assumes(shard, COMPLETE_LISTING)
                && !side(shard).isKnown();
    }

    /** Whether the archive's store may delete files without a sign. The gate refuses a FUSE mount whatever is assumed. */
    public boolean lacksExpiry() {
        return Stores.isRemote(job.archivePath())
                && !assumes(FileRole.ARCHIVE, VISIBLE_EXPIRY)
                && !side(FileRole.ARCHIVE).isKnown();
    }

    /** Whether a cluster's gate needs two workers' views of a shard's source or of the archive. */
    public boolean needsTwoWorkers(int owner) {
        return hasFolder(owner) && mayBeTwoStores(side(owner), job.settingsOf(owner));
    }

    /** The same for any job's folder. A record's settings cannot be edited, so this job's word on the same store counts too. */
    public boolean needsTwoWorkers(Side side, SideSettings settings) {
        return mayBeTwoStores(side, settings)
                && Stream.concat(Stream.of(FileRole.ARCHIVE), job.shards().stream())
                        .filter(owner -> hasFolder(owner) && assumes(owner, ONE_STORE))
                        .noneMatch(owner -> side.isInStoreOf(side(owner)));
    }

    /** Why nothing may rest on a folder that only this worker has seen. */
    public static String ofOneWorker(String folder, String worker) {
        return folder + ": only the worker " + worker
                + " has looked at this folder, and it may be reaching an older copy. " + TWO_WORKERS_OR_ONE_STORE
                + THEN;
    }

    /**
     * Why a shard whose sides are equal is not VERIFIED; null if it is.
     *
     * @param twin an archive file with the bytes of one of the shard's source files
     * @param anyTwin whether any shard has such an identical copy
     */
    public @Nullable Refusal ofVerdict(int shard, @Nullable String twin, boolean anyTwin) {
        if (lacksCount(shard)) {
            return new Refusal(
                    Code.COUNT_NEEDED,
                    side(shard) + ": this store is not known to list every file, and a hidden one would be deleted"
                            + " unread. " + advice(anyTwin) + THEN,
                    side(shard).folder());
        }
        return ofTwin(shard, twin);
    }

    /** Why the archive may be the source itself; null if it is known not to be. */
    public @Nullable Refusal ofTwin(int shard, @Nullable String twin) {
        return twin == null || !twinsMatter(shard) ? null : twinOf("a source file", twin);
    }

    /** For an identical copy that has the time of its source file too. */
    public @Nullable Refusal ofServedTwin(int shard, @Nullable String twin) {
        return twin == null || !timesMatter(shard) ? null : servedTwinOf("a source file", twin);
    }

    /** Takes the {@code original} in words. */
    public static Refusal servedTwinOf(String original, String twin) {
        return Refusal.at(
                Code.SIDES_OVERLAP,
                twin,
                "has the bytes of " + original + " and its time, as if a gateway served that file, which contradicts "
                        + SEPARATE_COPY
                        + ". Keep the source, and if this is a copy, write it anew to give it a time of its own, or touch the local files if they are not yet released");
    }

    /** Refuses an archive file that has the bytes of {@code original}, which is said in words. */
    public Refusal twinOf(String original, String twin) {
        return Refusal.at(
                Code.SIDES_OVERLAP,
                twin,
                "has the very bytes of " + original
                        + ", and no request shows whether it is a copy or that file" + " under another name. "
                        + advice(true) + THEN);
    }

    /** Why no deletion may rest on what the archive's store says of its lifetimes; null if one may. */
    public @Nullable Refusal ofExpiry(boolean anyTwin) {
        return !lacksExpiry()
                ? null
                : new Refusal(
                        Code.ARCHIVE_EXPIRES,
                        side(FileRole.ARCHIVE) + ": this store is not known to show every lifetime, so it may delete"
                                + " the archive without notice. " + advice(anyTwin) + THEN,
                        side(FileRole.ARCHIVE).folder());
    }

    /** Every line that the job lacks, so that one edit leads all the way to a release; empty if it lacks none. */
    public String advice(boolean twins) {
        List<String> steps = new ArrayList<>();
        if (anyLacksCount.get()) {
            steps.add("under source, add `rows: counts.csv` with the database's or the exporter's own counts, or"
                    + " `assume: [" + COMPLETE_LISTING + "]` if the store's own tools show that it hides no file");
        }
        Set<Assumption> assumed = EnumSet.noneOf(Assumption.class);
        List<String> checks = new ArrayList<>();
        if (lacksExpiry()) {
            assumed.add(VISIBLE_EXPIRY);
            checks.add(
                    "nothing deletes its files but the lifecycle rules that the bucket shows now (SeaweedFS also keeps a ttl of its own, and that of any earlier rule)");
        }
        if (twins) {
            assumed.add(SEPARATE_COPY);
            checks.add("its files are copies that would outlast the source's deletion");
        }
        if (!assumed.isEmpty()) {
            assumed.addAll(job.archiveSettings().assume());
            steps.add("under archive, write `assume: "
                    + assumed.stream().map(Assumption::toString).collect(Collectors.joining(", ", "[", "]"))
                    + "` once you have checked that " + String.join(", and that ", checks));
        }
        return steps.isEmpty() ? "" : "In the job file, " + String.join("; ", steps);
    }

    /** A table's catalog is a server of its own, wherever the files lie. */
    private static boolean mayBeTwoStores(Side side, SideSettings settings) {
        TableSettings table = settings.table();
        return !settings.assume().contains(ONE_STORE)
                && (!(side.isAmazon() || side.isLocalDisk()) || (table != null && table.catalog() != null));
    }

    private boolean hasFolder(int owner) {
        return owner == FileRole.ARCHIVE
                || (job.sources().get(owner).path() != null
                        && !job.sources().get(owner).readsDatabase());
    }

    private boolean assumes(int owner, Assumption assumption) {
        return job.settingsOf(owner).assume().contains(assumption);
    }

    /** Of the archive, or of a shard that has a source path. */
    public Side side(int owner) {
        String path = owner == FileRole.ARCHIVE
                ? job.archivePath()
                : Objects.requireNonNull(job.sources().get(owner).path());
        return new Side(Locations.topFolder(path), places.apply(owner));
    }
}
