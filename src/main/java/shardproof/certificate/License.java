package shardproof.certificate;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What a release lets its operator delete. A certificate speaks for the export; only a count ties that to the database. */
public enum License {
    @JsonProperty("export-files")
    EXPORT_FILES,
    @JsonProperty("database-rows")
    DATABASE_ROWS;

    /** The license of a release that was given {@code liveRows}, and so has found that count equal to the export's. */
    public static License of(Certificate certificate, @Nullable Long liveRows) {
        return certificate.counted() || liveRows != null ? DATABASE_ROWS : EXPORT_FILES;
    }

    public String describe(Certificate certificate) {
        String condition = certificate.conditionInSource();
        String files = "This licenses deleting the export's files"
                + (condition == null ? "" : " that hold no row outside the range");
        return switch (this) {
            case EXPORT_FILES ->
                files
                        + ", and no DELETE in the database: without the database's own count, the export's completeness was not checked.";
            case DATABASE_ROWS ->
                String.format(
                        Locale.ROOT,
                        "%s, and a DELETE in the database of this shard's %,d rows%s, if these have taken no write since the snapshot%s.",
                        files,
                        certificate.sourceRows(),
                        condition == null ? "" : " with " + condition,
                        certificate.snapshot() == null ? "" : " " + certificate.snapshot());
        };
    }
}
