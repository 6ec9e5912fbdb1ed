package shardproof.task;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import shardproof.common.Json;
import shardproof.common.Sha256;
import shardproof.job.Selector;
import shardproof.workstore.LostObjectException;
import shardproof.workstore.Scratch;

/**
 * Where an erasure's selector lies.
 *
 * @param erasure the id of its act
 * @param folder the id of a folder of scratch that holds nothing else
 */
public record StoredSelector(String erasure, String folder, String sha256) {
    /** Empty if the work store has lost it. {@code scratch} opens a folder by its id. */
    public Optional<Selector> read(Function<String, Scratch> scratch) throws IOException {
        // A bundle brings these names, and could make them up.
        if (!folder.matches("[0-9a-f]{32}") || !Sha256.isHex(sha256)) {
            return Optional.empty();
        }
        try {
            return Optional.of(Json.parse(scratch.apply(folder).readWhole(sha256), Selector.class));
        } catch (LostObjectException e) {
            return Optional.empty();
        }
    }
}
