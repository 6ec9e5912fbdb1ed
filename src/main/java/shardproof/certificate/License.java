package shardproof.certificate;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * What a release lets its operator delete. A certificate speaks for the export, and equal counts do not tie that to the
 * database, since an exporter can alter every row and keep their number.
 */
public enum License {
    @JsonProperty("export-files")
    EXPORT_FILES,

    /** The export's files, and the rows of a {@link ComparedTable}. Versions 0.4.0 to 0.6.0 gave it for equal counts. */
    @JsonProperty("database-rows")
    DATABASE_ROWS;

    /** The license in words, for a release that has compared {@code table}, or no table. */
    public static String describe(Certificate certificate, @Nullable ComparedTable table) {
        if (certificate.readsDatabase()) {
            return table == null
                    ? "This licenses no deletion, since the table was not read again."
                    : "This licenses deleting " + table.describe();
        }
        return "This licenses deleting the export's files"
                + (certificate.condition() == null ? "" : " that hold no row outside the range")
                + ", and "
                + (table == null ? "no DELETE in the database, whose content was not compared." : table.describe());
    }
}
