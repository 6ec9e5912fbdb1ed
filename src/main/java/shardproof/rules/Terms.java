package shardproof.rules;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.common.Shared;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.row.Column;

/**
 * The parts of a job under which a shard's rows were compared. The source's own path and settings are in {@link
 * Decision.Source#export}.
 *
 * @param slots the columns that own a place in the row hash's key, in its order
 * @param formerMeanings whether values may have been read as 0.3.0 read them
 * @param placing null if an earlier version released the shard, and the job has since been edited
 */
public record Terms(
        List<Column> columns,
        List<String> optional,
        List<String> slots,
        boolean formerMeanings,
        List<String> key,
        Job.@Nullable Range range,
        @Nullable Placing placing,
        String archivePath,
        boolean live,
        @Nullable LocalDate keptUntil,
        SideSettings archiveSettings,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keysRepeat) {

    public Terms {
        // A snapshot repeats these for each shard.
        columns = Shared.copyOf(List.copyOf(columns));
        optional = Shared.copyOf(List.copyOf(optional));
        slots = Shared.copyOf(List.copyOf(slots));
        key = List.copyOf(key);
        Objects.requireNonNull(archivePath);
        archiveSettings = Shared.copyOf(archiveSettings);
    }

    public static Terms of(Job job, List<String> slots) {
        return new Terms(
                job.columns(),
                job.optional(),
                slots,
                false,
                job.key(),
                job.range(),
                Placing.of(job),
                job.archivePath(),
                job.live(),
                job.keptUntil(),
                job.archiveSettings(),
                job.keysRepeat());
    }

    /** The terms of a later verdict on the same rows: the source was read under these, and the archive under the job. */
    public Terms withArchiveOf(Job job) {
        return new Terms(
                columns,
                optional,
                slots,
                formerMeanings,
                key,
                range,
                placing,
                job.archivePath(),
                job.live(),
                job.keptUntil(),
                job.archiveSettings(),
                keysRepeat);
    }

    public Terms withFormerMeanings(boolean former) {
        return new Terms(
                columns,
                optional,
                slots,
                former,
                key,
                range,
                placing,
                archivePath,
                live,
                keptUntil,
                archiveSettings,
                keysRepeat);
    }

    /** Whether a row of the columns that both have gets the same hash under both. */
    public boolean hashesAs(Terms other) {
        return slots.equals(other.slots) && formerMeanings == other.formerMeanings;
    }

    public Terms withPlacing(@Nullable Placing other) {
        return new Terms(
                columns,
                optional,
                slots,
                formerMeanings,
                key,
                range,
                other,
                archivePath,
                live,
                keptUntil,
                archiveSettings,
                keysRepeat);
    }
}
