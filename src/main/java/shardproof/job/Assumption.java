package shardproof.job;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.stream.Stream;
import shardproof.common.BadInputException;

/** What the operator has checked, because no request can show it. Job files and certificates hold these names. */
public enum Assumption {
    /** The source's store lists every file that it has. */
    COMPLETE_LISTING("complete-listing", false),
    /** The archive's store deletes files only as its lifecycle rules or its answers say. */
    VISIBLE_EXPIRY("visible-expiry", true),
    /** An archive file with a source file's bytes is a copy, and not that file under another name. */
    SEPARATE_COPY("separate-copy", true),

    /** The archive's readers are told the types of the columns that only folders hold, and do not guess them. */
    TYPED_FOLDERS("typed-folders", true),

    /** The side's endpoint or mount leads every worker to one store, and never to an older copy. Either side may have it. */
    ONE_STORE("one-store", true);

    private final String text;
    private final boolean ofArchive;

    Assumption(String text, boolean ofArchive) {
        this.text = text;
        this.ofArchive = ofArchive;
    }

    static Assumption parse(String text) {
        return Stream.of(values())
                .filter(each -> each.text.equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> new BadInputException(
                        "unknown assumption '%s': a source takes %s, the archive takes %s, %s and %s, and both take %s"
                                .formatted(
                                        text,
                                        COMPLETE_LISTING,
                                        VISIBLE_EXPIRY,
                                        SEPARATE_COPY,
                                        TYPED_FOLDERS,
                                        ONE_STORE)));
    }

    /** Throws a {@code BadInputException} unless this side may have the assumption. */
    void checkSide(boolean archive) {
        JobRules.require(
                this == ONE_STORE || ofArchive == archive,
                "%s belongs under '%s'",
                text,
                ofArchive ? "archive" : "source");
    }

    @JsonValue
    @Override
    public String toString() {
        return text;
    }
}
