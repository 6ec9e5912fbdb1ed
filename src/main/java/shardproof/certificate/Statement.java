package shardproof.certificate;

import java.util.List;
import java.util.stream.IntStream;
import shardproof.common.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One kind of in-toto Statement v1, whose subject is a manifest's root and whose predicate is a record. The record's
 * {@code terms} stand in the predicate itself, under the job file's own keys.
 */
final class Statement<T> {
    private static final String TYPE = "https://in-toto.io/Statement/v1";
    private static final int LATEST_VERSION = 4;
    private static final String TERMS = "terms";
    private static final List<String> TERM_KEYS = List.of(
            "columns",
            "key",
            "unique",
            "shards",
            "optional",
            "defaults",
            "range",
            "source",
            "archive",
            "sourceAt",
            "archiveAt",
            "archiveSnapshot",
            "erased",
            Certificate.WARNINGS);

    private final String noun;
    private final Class<T> predicateClass;

    Statement(String noun, Class<T> predicateClass) {
        this.noun = noun;
        this.predicateClass = predicateClass;
    }

    /** @param meaning what the signer vouches for, in words, for a reader who has nothing but the document */
    String write(String job, int shard, String manifestSha256, T predicate, String meaning) {
        ObjectNode fields = Json.MAPPER.valueToTree(predicate);
        fields.setAll((ObjectNode) fields.remove(TERMS));
        ObjectNode statement = Json.MAPPER.createObjectNode().put("_type", TYPE);
        statement
                .putArray("subject")
                .addObject()
                .put("name", job + "/shard-" + shard + "/manifest")
                .putObject("digest")
                .put("sha256", manifestSha256);
        statement.put("predicateType", predicateType(versionFor(fields)));
        statement.set("predicate", fields.put("meaning", meaning));
        return Json.MAPPER.writeValueAsString(statement);
    }

    /** For a record that is about a whole job, and so names no manifest. */
    String write(String job, String id, T predicate) {
        ObjectNode statement = Json.MAPPER.createObjectNode().put("_type", TYPE);
        statement
                .putArray("subject")
                .addObject()
                .put("name", job + "/" + noun + "-" + id)
                .putObject("digest")
                .put("sha256", Json.sha256(predicate));
        statement.put("predicateType", predicateType(1));
        return Json.MAPPER.writeValueAsString(statement.set("predicate", Json.MAPPER.valueToTree(predicate)));
    }

    boolean describes(String json) {
        try {
            return isKnown(Json.MAPPER.readTree(json).path("predicateType").asString(""));
        } catch (JacksonException e) {
            return false;
        }
    }

    T read(String json) throws BadEvidenceException {
        try {
            JsonNode statement = Json.MAPPER.readTree(json);
            String actual = statement.path("predicateType").asString("");
            if (!statement.path("_type").asString("").equals(TYPE) || !isKnown(actual)) {
                throw new BadEvidenceException("it is not " + (noun.startsWith("a") ? "an " : "a ") + noun
                        + " that this version knows: its type is \"" + actual + "\"");
            }
            if (!(statement.path("predicate") instanceof ObjectNode fields)) {
                throw new BadEvidenceException("its statement has no predicate");
            }
            return Json.MAPPER.treeToValue(fields.set(TERMS, fields.deepCopy().retain(TERM_KEYS)), predicateClass);
        } catch (JacksonException e) {
            throw new BadEvidenceException("its statement cannot be read: " + e.getOriginalMessage());
        }
    }

    private boolean isKnown(String type) {
        return IntStream.rangeClosed(1, predicateClass == Certificate.class ? LATEST_VERSION : 2)
                .mapToObj(this::predicateType)
                .anyMatch(type::equals);
    }

    /** Each of these changes the claim, so a verifier that does not know it must not accept the statement. */
    private static int versionFor(ObjectNode fields) {
        if (fields.has("unique")) {
            return LATEST_VERSION;
        }
        if (fields.has("topUp") || fields.has("erased")) {
            return 3;
        }
        return fields.has("range") ? 2 : 1;
    }

    private String predicateType(int version) {
        return "urn:shardproof:" + noun + ":v" + version;
    }
}
