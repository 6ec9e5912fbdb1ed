package shardproof.input.delta;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.input.InputException;
import shardproof.input.table.TableFolder;
import shardproof.store.StoredFile;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/** A log's {@code _last_checkpoint}. This reader needs none of it, but engines believe it in place of the checkpoint. */
record CheckpointHint(String path, JsonNode stated) {
    /** Null if there is none that engines can parse. It is written after its checkpoint, so read it before the log is listed. */
    static @Nullable CheckpointHint read(TableFolder table) throws IOException {
        StoredFile file = table.find(table.root() + LogSegment.FOLDER + "_last_checkpoint");
        if (file == null) {
            return null;
        }
        TableFolder.requireRegular(file);
        try {
            return new CheckpointHint(
                    file.path(),
                    Json.MAPPER
                            .reader()
                            .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                            .readTree(table.readLatest(file)));
        } catch (JacksonException | NoSuchFileException e) {
            return null;
        }
    }

    /** Engines pass over a hint that a later checkpoint has outdated. */
    void requireTrueOf(TableFolder table, DeltaState state) throws InputException {
        LogSegment segment = state.segment();
        long version = stated.path("version").asLong(-1);
        if (version > segment.checkpointVersion()) {
            throw misleads("it names a checkpoint of version " + version + ", which the log lacks");
        }
        if (version < 0 || version < segment.checkpointVersion()) {
            return;
        }
        List<StoredFile> files = segment.checkpoint();
        JsonNode copy = stated.path("v2Checkpoint");
        boolean copiesThis = files.getFirst()
                .path()
                .endsWith("/" + copy.path("path").asString("").replaceFirst(".*/", ""));
        if ((stated.hasNonNull("parts") ? stated.path("parts").asLong(0) : 1) != files.size()
                || !CheckpointSchema.shows(
                        stated.path("checkpointSchema"), state.checkpointProtocol(), !copy.isObject())
                || (copiesThis && !state.isCopiedIn(table, path, copy))) {
            throw misleads("it says otherwise than its checkpoint");
        }
    }

    /** delta-rs takes any one of the version's checkpoints, and fails if that has not the hint's number of parts. */
    boolean fitsOnlySomeOf(LogSegment segment) {
        return segment.checkpointsDiffer() && stated.path("version").asLong(-1) == segment.checkpointVersion();
    }

    private InputException misleads(String cause) {
        return InputException.at(
                Code.TABLE_DAMAGED,
                path,
                cause
                        + ", so engines miss rows or fail. If the log has lost no file, delete this one, which is only a hint");
    }
}
