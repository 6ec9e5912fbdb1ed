package shardproof.rules.custody;

import com.google.common.base.Splitter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.common.Shared;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.job.SkipGlobs;
import shardproof.rules.Terms;

/**
 * The archive in which some owed rows were last found.
 *
 * @param path a path pattern
 * @param settings give the profile, and each column's name in this archive's files
 * @param place the pin of its top folder; null if there was none yet
 * @param node the archive's node, or a manifest that has it, whose files gave the last proof; null if none is known
 */
public record Home(
        String path,
        SideSettings settings,
        @Nullable String place,
        @Nullable String node) {

    public Home {
        path = Shared.copyOf(path);
        settings = Shared.copyOf(settings);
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

    /** Whether a path lies below the top folder, under a name that the archive skips. */
    public boolean skips(String file) {
        return file.startsWith(folder())
                && Splitter.on('/')
                        .omitEmptyStrings()
                        .splitToStream(file.substring(folder().length()))
                        .anyMatch(new SkipGlobs(settings.skip())::matches);
    }

    public Home withNode(@Nullable String other) {
        return new Home(path, settings, place, other);
    }

    /** Whether both name one archive and read it alike, whichever files it had. */
    public boolean isArchiveOf(Home other) {
        return path.equals(other.path) && settings.equals(other.settings) && Objects.equals(place, other.place);
    }

    /** Whether both have one top folder. A folder within it may be skipped, and be another archive. */
    public boolean hasFolderOf(Home other) {
        return folder().equals(other.folder()) && (place == null || other.place == null || place.equals(other.place));
    }
}
