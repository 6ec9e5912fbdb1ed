package shardproof.cli.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import shardproof.api.Checkpoint;
import shardproof.common.Sha256;
import shardproof.common.StateHome;
import shardproof.control.custody.export.JobExport;
import shardproof.ledger.HashChain;

/**
 * All checkpoints of an account, with a folder for each state folder and cluster. Only a place's own checkpoints show that
 * it was rolled back, since a copy may grow without harm to its original. But an obligation or an act binds whichever
 * ledger or bundle has its job, wherever it was seen.
 */
public record CheckpointHome(Path folder) {
    public static CheckpointHome ofAccount() {
        return new CheckpointHome(StateHome.folder("checkpoints"));
    }

    public SavedCheckpoints ofCluster(UUID cluster, String servers) {
        return new SavedCheckpoints(folder.resolve(cluster.toString()), servers);
    }

    public SavedCheckpoints ofState(Path state) throws IOException {
        String path = state.toFile().getCanonicalPath();
        return new SavedCheckpoints(folder.resolve(Sha256.hex(path)), path);
    }

    /** What this account has seen of the bundle's job, in any ledger, and the bundle lacks. */
    public LostHistory lackingIn(JobExport bundle) {
        HashChain chain = bundle.chain();
        String job = bundle.job().name();
        var lost = new LostHistory();
        read().forEach((file, seen) -> {
            if (seen.heads().stream()
                    .filter(head -> head.job().equals(job) && !head.forgotten())
                    .anyMatch(head ->
                            chain.isOfSameJob(head, seen.deployment(), bundle.deployment()) && !chain.contains(head))) {
                lost.addElsewhere(file, Checkpoint.Comparison.lacking(job));
            }
        });
        return lost;
    }

    /** By their files. A damaged one is left to the commands of its own place. */
    Map<Path, Checkpoint> read() {
        Map<Path, Checkpoint> all = new LinkedHashMap<>();
        SavedCheckpoints.list(folder).forEach(place -> all.putAll(SavedCheckpoints.read(place, _ -> {}, _ -> {})));
        return all;
    }
}
