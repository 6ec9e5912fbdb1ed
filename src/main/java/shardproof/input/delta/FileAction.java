package shardproof.input.delta;

import java.net.URI;
import java.net.URISyntaxException;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.input.InputException;
import shardproof.input.table.TableFaults;
import shardproof.input.table.TableFolder;
import tools.jackson.databind.JsonNode;

/**
 * An action that adds or removes a file.
 *
 * @param statedIn the file of the log that holds it
 */
record FileAction(String statedIn, JsonNode action) {
    private static final String MEND =
            "In the commit, spell the path as the action that first added the file does, with %20 for a blank, and delete any later checkpoint";

    /** What a replay matches actions by: the file to which the path leads, however it is spelt, and its deletion vector. */
    record Key(String path, String vector) {}

    /** Takes the table's folder. */
    Key key(String root) throws InputException {
        JsonNode vector = deletionVector();
        return new Key(
                TableFolder.inStore(location(root, spelling())),
                vector.isObject()
                        ? text(vector, "storageType") + text(vector, "pathOrInlineDv") + "@"
                                + vector.path("offset").asLong(0)
                        : "");
    }

    String spelling() throws InputException {
        return text(action, "path");
    }

    /** Engines differ on which spellings of a path are one file, so one may keep rows that another has removed. */
    void requireSpelling(String other) throws InputException {
        if (!spelling().equals(other)) {
            throw InputException.at(
                    Code.TABLE_DAMAGED,
                    statedIn,
                    "the log names one file both as " + FileFault.quote(spelling()) + " and as "
                            + FileFault.quote(other) + ", so engines differ on whether the table has its rows. "
                            + MEND);
        }
    }

    JsonNode deletionVector() {
        return action.path("deletionVector");
    }

    /** The store's path of the file, which is named relative to {@code folder} unless its name is absolute. */
    String path(TableFolder table, String folder) throws InputException {
        return resolve(table, folder, text(action, "path"));
    }

    String resolve(TableFolder table, String folder, String name) throws InputException {
        return table.pathOf(location(folder, name));
    }

    private String location(String folder, String name) throws InputException {
        try {
            URI uri = new URI(name);
            if (uri.getPath() == null || uri.getRawQuery() != null || uri.getRawFragment() != null) {
                throw new URISyntaxException(name, "not a path");
            }
            if (uri.getScheme() == null && !name.startsWith("/")) {
                return folder + uri.getPath();
            }
            return (uri.getScheme() == null ? "" : uri.getScheme() + ":") + uri.getSchemeSpecificPart();
        } catch (URISyntaxException e) {
            throw InputException.at(
                    Code.TABLE_DAMAGED,
                    statedIn,
                    "it names " + FileFault.quote(name)
                            + ", which is no URI of a file, so Spark cannot read the table. " + MEND);
        }
    }

    String text(JsonNode object, String name) throws InputException {
        if (!object.path(name).isString()) {
            throw lacks(name);
        }
        return object.path(name).asString();
    }

    long count(JsonNode object, String name) throws InputException {
        JsonNode value = object.path(name);
        if (!value.canConvertToLong() || value.asLong() < 0) {
            throw lacks(name);
        }
        return value.asLong();
    }

    private InputException lacks(String name) {
        return TableFaults.damaged(statedIn, "an action has no valid '" + name + "'");
    }
}
