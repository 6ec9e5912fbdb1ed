package shardproof.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import shardproof.api.ShardStatus;
import shardproof.cli.output.Text;
import shardproof.common.BadInputException;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Manifest;
import shardproof.reconcile.Offender;
import shardproof.row.Values;
import shardproof.store.StoredFile;
import shardproof.store.Stores;

/**
 * Which files {@code explain} reads for one key of a MISMATCH shard.
 *
 * @param offender null if the verdict's capped list leaves the key out
 * @param compared by path, those of the files that the verdict's manifest names, in the version that it names
 * @param coversEveryFile whether no other file of the verdict can hold the key
 */
record KeySearch(
        ShardStatus shard,
        Map<String, String> key,
        @Nullable Offender offender,
        Set<String> paths,
        Map<String, StoredFile> compared,
        boolean coversEveryFile) {

    /** Bounds one command's search for an unlisted key, since the client reads each file whole, and one after the other. */
    static final class Budget {
        private static final int MAX_FILES = 2_000;
        private static final int MAX_GIB = 4;

        private int files;
        private long bytes;

        /** A table's slices cost nothing, since the key is looked up in its index. */
        void spend(StoredFile file) {
            if (Stores.isDatabase(file.path())) {
                return;
            }
            files++;
            bytes += file.size();
            if (files > MAX_FILES || bytes > (long) MAX_GIB << 30) {
                throw new BadInputException(
                        ("the capped list leaves this key out, and a search would read more than %s files or %d GiB."
                                        + " Keep its copies until a verdict lists it: raise offenderCap, or repair the listed keys, and run verify")
                                .formatted(Text.count(MAX_FILES), MAX_GIB));
            }
        }
    }

    static KeySearch ofListed(ShardStatus shard, Offender offender, Manifest.Nodes evidence) throws IOException {
        Set<String> paths = ImmutableSet.copyOf(Iterables.concat(offender.sourceFiles(), offender.archiveFiles()));
        Map<String, StoredFile> compared = new LinkedHashMap<>();
        new Manifest(requireNonNull(shard.manifest()), evidence)
                .forEachFileAmong(paths, entry -> compared.put(entry.path(), entry.file()));
        return new KeySearch(shard, offender.key(), offender, paths, compared, offender.namesEveryFile());
    }

    /** Leaves out the archive's files of other shards, and those whose folders name another value of the key. */
    static KeySearch ofUnlisted(
            Job job, ShardStatus shard, Map<String, String> key, Manifest.Nodes evidence, Budget budget)
            throws IOException {
        var layout = new Layout(job);
        Map<String, StoredFile> compared = new LinkedHashMap<>();
        var leftOut = new AtomicBoolean();
        Consumer<FileEntry> add = entry -> {
            if (entry.rows() > 0) {
                budget.spend(entry.file());
                compared.put(entry.path(), entry.file());
            }
        };
        var manifest = new Manifest(requireNonNull(shard.manifest()), evidence);
        manifest.forEachSourceFile(add);
        manifest.forEachArchiveFile(entry -> {
            if ((entry.shard() != FileEntry.ANY_SHARD && entry.shard() != shard.shard())
                    || namesAnotherKey(job, layout.classify(entry.file()), key)) {
                leftOut.set(true);
            } else {
                add.accept(entry);
            }
        });
        // A misplaced copy may lie in a file that was left out.
        return new KeySearch(shard, key, null, compared.keySet(), compared, !leftOut.get());
    }

    private static boolean namesAnotherKey(Job job, FileRole role, Map<String, String> key) {
        return role instanceof FileRole.Data data
                && key.keySet().stream()
                        .anyMatch(column -> data.namedValues(column)
                                .anyMatch(named -> !Arrays.equals(
                                        named,
                                        Values.fromDisplay(job.typeOf(column), requireNonNull(key.get(column))))));
    }
}
