package shardproof.rules;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.job.FileReading;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.row.Column;

/**
 * Which edits a job may take once it has a release. The source of released rows may be gone, so their digest can never
 * be made again: the job must go on hashing them alike, comparing them, and giving them their shard.
 */
public final class EditRule {
    private EditRule() {}

    /**
     * Why the job may not become {@code after}; null if it may.
     *
     * @param releases each released shard's last release
     */
    public static @Nullable String refusal(
            Job before, Job after, SortedMap<Integer, Release> releases, List<Placing.Move> moves) {
        // Earlier versions let a job stray from its releases, and the way back must stay open.
        if (releases.values().stream()
                .anyMatch(release -> difference(release, before) != null && difference(release, after) == null)) {
            return null;
        }
        for (Map.Entry<Integer, Release> entry : releases.entrySet()) {
            int shard = entry.getKey();
            Release release = entry.getValue();
            String change = difference(release, before) == null ? difference(release, after) : null;
            change = change == null ? otherDefault(before, after) : change;
            if (change == null && losesRows(shard, release.placing(), after, moves)) {
                change = "the shard rule, count or map, so that released rows could get another shard or none"
                        + " (if the work store has lost the former map, verify once with that map first)";
            }
            if (change != null) {
                return refusal(shard, after, change);
            }
        }
        return null;
    }

    /**
     * Why the job may not become {@code after}, though its releases' digests still apply; null if it may.
     *
     * @param fills by shard, see {@link #otherReading}
     */
    public static @Nullable String readingRefusal(
            Job before, Job after, SortedMap<Integer, Release> releases, IntFunction<List<Fill>> fills) {
        for (Map.Entry<Integer, Release> entry : releases.entrySet()) {
            int shard = entry.getKey();
            String change = otherReading(shard, entry.getValue(), before, after, fills.apply(shard));
            if (change != null) {
                return refusal(shard, after, change);
            }
        }
        return null;
    }

    /**
     * What {@code after} reads otherwise than {@code before}, so that changed rows could give the released digest; null if
     * nothing. It holds for an edit and for an audit's job file alike.
     *
     * @param fills what the shard's released rows are known to hold in later columns
     */
    static @Nullable String otherReading(int shard, Release release, Job before, Job after, List<Fill> fills) {
        Terms terms = release.terms();
        if (terms == null) {
            return null;
        }
        for (String column : Column.names(terms.columns())) {
            if (passesOver(after, column, shard, release, before)
                    && !passesOver(before, column, shard, release, before)) {
                return "the column " + column + ", whose values would be passed over and read as NULL or a default";
            }
        }
        return Fill.of(after, terms).stream()
                .filter(fill -> fill.contradicts(fills))
                .map(fill -> "the default of " + fill.name())
                .findFirst()
                .orElse(null);
    }

    /** What a shard's released rows hold in later columns, by the kept job and by what has been {@code recorded}. */
    public static List<Fill> fills(Job kept, Release release, List<Fill> recorded) {
        return Stream.concat(
                        recorded.stream(),
                        Stream.ofNullable(release.terms()).flatMap(terms -> Fill.of(kept, terms).stream()))
                .toList();
    }

    private static String refusal(int shard, Job job, String change) {
        return "shard " + shard + " of the job " + job.name() + " has been released, and this edit changes " + change
                + ". Undo the edit, or give the job another name";
    }

    /** Whether the job passes over the place where an optional column's values lay, at the release or under {@code since}. */
    private static boolean passesOver(Job job, String column, int shard, Release release, Job since) {
        Terms terms = Objects.requireNonNull(release.terms());
        return job.mayLack(column)
                && ((shard < job.shardCount()
                                && FileReading.of(job, shard)
                                        .leavesOut(
                                                column,
                                                release.source().export().settings()))
                        || passesOver(job, column, terms.archivePath(), terms.archiveSettings())
                        || passesOver(job, column, since.archivePath(), since.archiveSettings()));
    }

    private static boolean passesOver(Job job, String column, String archivePath, SideSettings settings) {
        FileReading earlier = new FileReading(archivePath, settings);
        // A job's path never names an optional column, so a folder that held its values is passed over now.
        return FileReading.of(job, FileRole.ARCHIVE).leavesOut(column, settings)
                || (earlier.readsFromFolders(column)
                        && Locations.overlap(Locations.topFolder(archivePath), Locations.topFolder(job.archivePath())));
    }

    /** What the job has changed of the terms that made a release's digest; null if the digest still applies. */
    public static @Nullable String difference(Release release, Job job) {
        Terms terms = release.terms();
        if (terms == null) {
            return "the columns or the key";
        }
        if (!terms.key().equals(job.key())) {
            return "the key";
        }
        if (terms.keysRepeat() != job.keysRepeat()) {
            return "the setting unique";
        }
        if (!Objects.equals(terms.range(), job.range())) {
            return "the range";
        }
        for (Column column : terms.columns()) {
            if (!job.columns().contains(column)) {
                return "the column " + column.name();
            }
        }
        for (Column column : job.columns()) {
            // The released digest has a later column as absent, which is true only if the released files lacked it.
            if (!terms.columns().contains(column)
                    && (!job.mayLack(column.name())
                            || wasUncompared(column.name(), release, terms, job)
                            || defaultHidesFolders(column, release, job))) {
                return "the columns: " + column.name()
                        + " may be added only if it is optional or has a default, and was not uncompared";
            }
        }
        return null;
    }

    /** The terms under which the job hashes rows: its own, until a release fixes the slots and meanings for good. */
    public static Terms hashing(Job job, Collection<Release> releases) {
        return releases.stream()
                .filter(release -> difference(release, job) == null)
                .map(release -> Objects.requireNonNull(release.terms()))
                .findFirst()
                .orElseGet(() -> Terms.of(job, Column.names(job.columns())));
    }

    /**
     * Why releases from a bundle may not join a job's own; null if they may.
     *
     * @param job the one that will hold them all
     */
    public static @Nullable String restoreRefusal(Job job, Collection<Release> kept, Collection<Release> restored) {
        List<Release> all = Stream.concat(kept.stream(), restored.stream()).toList();
        Terms hashing = hashing(job, all);
        for (Release release : all) {
            String difference = difference(release, job);
            if (difference == null && !hashing.hashesAs(Objects.requireNonNull(release.terms()))) {
                difference = "the order of the columns, or the version that read them";
            }
            if (difference == null
                    && release.placing() != null
                    && !release.placing().mayGrowInto(Placing.of(job))) {
                difference = "the shard rule";
            }
            if (difference != null) {
                return "the job " + job.name() + " has releases here, and those of the bundle differ from them in "
                        + difference;
            }
        }
        return null;
    }

    /** How the entries of ledger format 3 join a shard's releases with a bundle's. Later ones use {@link ReleaseOrder}. */
    public static List<Release> merge(List<Release> kept, List<Release> restored) {
        Set<String> receipts = kept.stream().map(Release::receipt).collect(Collectors.toSet());
        return Stream.concat(kept.stream(), restored.stream().filter(release -> !receipts.contains(release.receipt())))
                .sorted(Comparator.comparingLong(
                        release -> release.source().rows().count()))
                .toList();
    }

    /** Whether a side's files could hold the column at the release, under any name that the job now gives it there. */
    private static boolean wasUncompared(String column, Release release, Terms terms, Job job) {
        FileReading inSource = FileReading.of(release.source().export());
        return new FileReading(terms.archivePath(), terms.archiveSettings()).leavesOut(column, job.archiveSettings())
                || job.sources().stream().anyMatch(source -> inSource.leavesOut(column, source.settings()));
    }

    /** Whether the released source left out folders that gave the column other values than its default. */
    private static boolean defaultHidesFolders(Column column, Release release, Job job) {
        List<String> leftOut = release.source().export().settings().uncompared();
        return column.defaultValue() != null
                && job.sources().stream()
                        .flatMap(source -> source.settings().namesInFiles(column.name()).stream())
                        .anyMatch(name -> leftOut.contains(name + "="));
    }

    /** A default says what the released files held, even in a column that was added since. */
    private static @Nullable String otherDefault(Job before, Job after) {
        Map<String, Column> earlier = Maps.uniqueIndex(before.columns(), Column::name);
        return after.columns().stream()
                .filter(column -> !Objects.equals(
                        column.defaultValue(),
                        earlier.getOrDefault(column.name(), column).defaultValue()))
                .map(column -> "the default of " + column.name())
                .findFirst()
                .orElse(null);
    }

    private static boolean losesRows(int shard, @Nullable Placing placing, Job job, List<Placing.Move> moves) {
        return shard >= job.shardCount()
                || (placing != null && placing.moveTo(job, moves).losing().contains(shard));
    }
}
