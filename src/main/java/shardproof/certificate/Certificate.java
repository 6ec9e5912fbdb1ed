package shardproof.certificate;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.common.ReadWarning;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * That a shard was VERIFIED on the files of one manifest.
 *
 * @param generation of the shard's input; any later change raises it, and so ends this certificate for good
 * @param manifestSha256 the manifest's root, in hex
 * @param topUp if set, {@code sourceRows} counts only the later rows
 * @param digestCommitment binds the bucket digests without showing them
 * @param verifiedAt in ISO 8601
 * @param terms what was compared, as the job file says it; empty in a certificate of 0.3.0 or earlier
 */
public record Certificate(
        String deployment,
        String job,
        int shard,
        long generation,
        String jobSha256,
        String sourcePath,
        String archivePath,
        @Nullable String snapshot,
        String manifestSha256,
        long sourceRows,
        long archiveRows,
        @Nullable StatedTopUp topUp,
        Map<String, String> algorithms,
        String digestCommitment,
        String verifiedAt,
        ObjectNode terms) {
    /** The key of the terms under which the engines' weaknesses stand. They change no claim, so they need no new type. */
    public static final String WARNINGS = "warnings";

    private static final Statement<Certificate> STATEMENT = new Statement<>("certificate", Certificate.class);

    public Certificate {
        algorithms = Map.copyOf(algorithms);
    }

    /** The text that is signed. */
    public String statement() {
        return STATEMENT.write(job, shard, manifestSha256, this, meaning());
    }

    public static Certificate parse(String statement) throws BadEvidenceException {
        return STATEMENT.read(statement);
    }

    /** The warnings in a statement of this deployment's own. Every status asks this of every shard, so few are parsed. */
    public static List<ReadWarning> warningsIn(String statement) {
        return statement.contains('"' + WARNINGS + '"')
                ? Json.MAPPER
                        .readTree(statement)
                        .path("predicate")
                        .path(WARNINGS)
                        .valueStream()
                        .map(each -> Json.MAPPER.treeToValue(each, ReadWarning.class))
                        .toList()
                : List.of();
    }

    /** Whether the source is a database's table, and no export of it. */
    public boolean readsDatabase() {
        return sourcePath.matches("(postgresql|mysql)://.*");
    }

    /** Whether the export was held to the database's own count of its rows. */
    private boolean counted() {
        return terms.path("source").has("rows");
    }

    /** Null unless the source holds something that was not compared. */
    public @Nullable GivenUp givenUp() {
        return GivenUp.of(terms.path("source"));
    }

    /** A space and a sentence that names it, or nothing. */
    public String describeGivenUp() {
        GivenUp givenUp = givenUp();
        return givenUp == null ? "" : " " + givenUp.describe();
    }

    /** The condition that the compared rows meet, such as {@code id >= 10 and id < 20}; null if all were compared. */
    public @Nullable String condition() {
        JsonNode range = terms.path("range");
        if (range.isMissingNode()) {
            return null;
        }
        String column = range.path("column").asString();
        List<String> bounds = new ArrayList<>();
        range.optional("from").ifPresent(from -> bounds.add(column + " >= " + from.asString()));
        range.optional("before").ifPresent(before -> bounds.add(column + " < " + before.asString()));
        return bounds.isEmpty() ? column + " is not null" : String.join(" and ", bounds);
    }

    private String describeSource() {
        if (readsDatabase()) {
            return " The source files are slices of a table, as two reads of the database found them.";
        }
        return " This covers the export, not rows that the database took after it."
                + (counted()
                        ? " The export has as many rows as the database counted."
                        : " The export's completeness was not checked, since the job gave no count from the database.");
    }

    private String meaning() {
        String condition = condition();
        boolean unique = terms.path("unique").asBoolean(true);
        String unit = unique ? "key" : "row";
        return (condition == null ? "Every " : "Of the rows with " + condition + ", every ") + unit
                + " in the manifest's source files" + (topUp == null ? "" : " that no earlier release covers")
                + (unique
                        ? " appears exactly once in its archive files, with equal content,"
                        : " has a copy of its own in its archive files,")
                + " and they hold no other " + unit + " of this shard"
                + (topUp == null ? "." : " but those of " + topUp.baseRows() + " rows that the archive already owed.")
                + (condition == null ? "" : " This claims nothing about other rows, a copy of a compared key included.")
                + (terms.has("erased") ? " Rows that an operator has erased are excepted." : "") + describeGivenUp()
                + describeSource()
                + (terms.has(WARNINGS)
                        ? " Some engines may misread the archive, as `warnings` says. " + ReadWarning.ADVICE
                        : "")
                + " Only `shardproof check` tells whether it still holds.";
    }
}
