package shardproof.rules.custody;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Shared;
import shardproof.job.ArchivePaths;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.job.SkipGlobs;
import shardproof.job.TableSettings;
import shardproof.rules.StoreRule;
import shardproof.rules.Terms;

/**
 * The archive in which some owed rows were last found.
 *
 * @param path a path pattern
 * @param settings give the profile, and each column's name in this archive's files
 * @param place the pin of its top folder; null if there was none yet
 * @param node the archive's node, or a manifest that has it, whose files gave the last proof; null if none is known
 * @param vacated the top folders of the earlier homes from which releases have moved the rows here
 */
public record Home(
        String path,
        SideSettings settings,
        @Nullable String place,
        @Nullable String node,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> vacated) {
    public Home {
        path = Shared.copyOf(path);
        settings = Shared.copyOf(settings);
        vacated = ImmutableSortedSet.copyOf(Objects.requireNonNullElse(vacated, Set.<String>of()));
    }

    /** One to which no release has moved the rows. */
    public Home(String path, SideSettings settings, @Nullable String place, @Nullable String node) {
        this(path, settings, place, node, Set.of());
    }

    public static Home of(Job job, @Nullable String place, @Nullable String node) {
        return new Home(job.archivePath(), job.archiveSettings(), place, node);
    }

    /** The archive with which rows were compared under these terms. */
    public static Home of(Terms terms, @Nullable String node) {
        return new Home(terms.archivePath(), terms.archiveSettings(), null, node);
    }

    public String folder() {
        return Locations.topFolder(path);
    }

    /** Its top folder, with every known name of its store. */
    public StoreRule.Side side() {
        return StoreRule.Side.recorded(folder(), settings.at(), place);
    }

    public ArchivePaths paths() {
        return new ArchivePaths(folder(), speltOut());
    }

    /** Whether a path lies below the top folder, under a name that the archive skips. */
    public boolean skips(String file) {
        return file.startsWith(folder())
                && Splitter.on('/')
                        .omitEmptyStrings()
                        .splitToStream(file.substring(folder().length()))
                        .anyMatch(new SkipGlobs(settings.skip())::matches);
    }

    public Home withNode(@Nullable String other) {
        return new Home(path, settings, place, other, vacated);
    }

    /** As the home of rows whose earlier one is released as a source. */
    public Home succeeding(Home earlier) {
        return new Home(path, settings, place, node, Sets.union(earlier.vacated, Set.of(earlier.folder())));
    }

    /** Whether both name one archive and read it alike, whichever files it had. */
    public boolean isArchiveOf(Home other) {
        return path.equals(other.path) && settings.equals(other.settings) && Objects.equals(place, other.place);
    }

    /** Whether both have one top folder. A folder within it may be skipped, and be another archive. */
    public boolean hasFolderOf(Home other) {
        return folder().equals(other.folder()) && (place == null || other.place == null || place.equals(other.place));
    }

    /**
     * Whether every file of the other is one of its own. An archive has all files below its top folder, except those that it skips,
     * and those under another value of a folder {@code name=value} that its pattern spells out.
     */
    public boolean covers(Home other) {
        return holds(other)
                && TableSettings.findSameFiles(settings.table(), other.settings.table())
                && other.settings.skip().containsAll(settings.skip());
    }

    /** Whether its pattern leads to all folders of the other, whatever either skips. */
    public boolean holds(Home other) {
        return hasFolderOf(other)
                && other.speltOut().entrySet().containsAll(speltOut().entrySet());
    }

    /** Whether no file belongs to both. */
    public boolean isApartFrom(Home other) {
        return Overlap.of(this, other) == Overlap.APART;
    }

    /** Whether it skips a folder through which every path of the other's pattern leads. */
    boolean skipsAllOf(Home other) {
        return skipsNameOf(other, name -> !name.contains("{") && !name.contains("}"));
    }

    /** The same, where a name with a placeholder counts too if it is skipped for some values, as {@code _day={day}} is by {@code _*}. */
    public boolean maySkipAllOf(Home other) {
        return skipsNameOf(other, _ -> true);
    }

    private boolean skipsNameOf(Home other, Predicate<String> which) {
        if (settings.skip().isEmpty() || !Locations.overlap(folder(), other.folder())) {
            return false;
        }
        long depth = folder().chars().filter(each -> each == '/').count();
        return skips(other.folder())
                || other.names().stream()
                        .skip(depth)
                        .filter(name -> !name.isEmpty() && which.test(name))
                        .anyMatch(new SkipGlobs(settings.skip())::matches);
    }

    /** By their depth, the folders {@code name=value} of its pattern that have no placeholder. */
    Map<Integer, String> speltOut() {
        List<String> names = names();
        return IntStream.range(0, names.size())
                .boxed()
                .filter(depth ->
                        names.get(depth).indexOf('=') > 0 && !names.get(depth).contains("{*}"))
                .collect(Collectors.toMap(depth -> depth, names::get));
    }

    private List<String> names() {
        return Splitter.on('/').splitToList(Locations.renamed(path, Map.of(), false));
    }
}
