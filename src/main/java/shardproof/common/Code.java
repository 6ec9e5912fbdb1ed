package shardproof.common;

import com.fasterxml.jackson.annotation.JsonValue;

/** The kinds of cause for a refusal. Operators' scripts match these names, so a released name never changes. */
public enum Code {
    // A file's content
    FILE_DAMAGED("file-damaged"),
    FILE_UNSUPPORTED("file-unsupported"),
    FILE_OVER_LIMIT("file-over-limit"),
    COLUMNS_DIFFER("columns-differ"),
    VALUE_INVALID("value-invalid"),
    NULL_KEY("null-key"),
    UNMAPPED_VALUE("unmapped-value"),
    READ_BACK("read-back"),

    // Where files lie
    PATH_UNMATCHED("path-unmatched"),
    PATH_HIDDEN("path-hidden"),
    NOT_A_REGULAR_FILE("not-a-regular-file"),
    SKIP_HOLDS_ROWS("skip-holds-rows"),
    TABLE_FORMAT("table-format"),
    TABLE_UNSUPPORTED("table-unsupported"),
    TABLE_DAMAGED("table-damaged"),
    EXPORT_UNFINISHED("export-unfinished"),
    SOURCE_ABSENT("source-absent"),
    ARCHIVE_ABSENT("archive-absent"),
    ROW_COUNT("row-count"),
    COUNT_NEEDED("count-needed"),
    SIDES_OVERLAP("sides-overlap"),
    PLACE_DIFFERS("place-differs"),

    // Databases
    DATABASE_UNSUPPORTED("database-unsupported"),
    DATABASE_DIFFERS("database-differs"),
    DATABASE_SIDE_EFFECT("database-side-effect"),

    // Reading and running
    FILE_UNREADABLE("file-unreadable"),
    FILE_CHANGED("file-changed"),
    FILE_UNSTABLE("file-unstable"),
    FILE_STOPS_WORKERS("file-stops-workers"),
    STORE_UNAVAILABLE("store-unavailable"),
    CREDENTIALS("credentials"),
    WORK_STORE("work-store"),
    CONTROL_FULL("control-full"),
    RESULTS_INCONSISTENT("results-inconsistent"),

    // Released rows
    RELEASED_ROWS_AT_RISK("released-rows-at-risk"),
    RELEASED_ROWS_DIFFER("released-rows-differ"),
    RELEASED_TERMS_DIFFER("released-terms-differ"),
    RELEASED_FILE_IN_ARCHIVE("released-file-in-archive"),
    UNACCOUNTED("unaccounted"),
    RETIRED("retired"),
    KEY_STOLEN("key-stolen"),

    // The check before a deletion
    NO_SUCH_SHARD("no-such-shard"),
    OTHER_JOB("other-job"),
    OTHER_SHARD("other-shard"),
    CERTIFICATE_NOT_GENUINE("certificate-not-genuine"),
    CERTIFICATE_VOID("certificate-void"),
    NOT_VERIFIED("not-verified"),
    VERIFY_AGAIN("verify-again"),
    MANIFEST_LOST("manifest-lost"),
    ARCHIVE_IN_DOUBT("archive-in-doubt"),
    ARCHIVE_EXPIRES("archive-expires"),
    ARCHIVE_NOT_DURABLE("archive-not-durable"),
    TRY_AGAIN("try-again"),

    // Acts
    OBLIGATION_RELEASED("obligation-released"),
    NOTHING_OWED("nothing-owed"),
    ERASURE_OPEN("erasure-open"),
    TALLY_NEEDED("tally-needed"),
    JOBS_NEEDED("jobs-needed"),
    ALREADY_ANSWERED("already-answered"),

    /** A refusal that an earlier release recorded, before there were codes. */
    UNSPECIFIED("unspecified");

    private final String text;

    Code(String text) {
        this.text = text;
    }

    @JsonValue
    @Override
    public String toString() {
        return text;
    }

    /** Whether it says nothing of any row, so that a request which meets it has no answer. */
    public boolean isOutage() {
        return this == STORE_UNAVAILABLE || this == CREDENTIALS || this == WORK_STORE;
    }

    /** Whether it says something of a file's bytes, whichever job has read them. */
    public boolean isOfAFilesBytes() {
        return switch (this) {
            case FILE_DAMAGED, FILE_UNSUPPORTED, FILE_OVER_LIMIT, FILE_UNREADABLE, FILE_UNSTABLE -> true;
            default -> false;
        };
    }
}
