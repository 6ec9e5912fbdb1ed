package shardproof.control.custody.export;

import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.common.Sha256;
import shardproof.control.runtime.Environment;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.rules.custody.ProofRule;
import shardproof.workstore.Ref;
import shardproof.workstore.RestoredKeys;

/** Hands the runs of key indexes to a bundle, and takes them back. It waits for the work store. */
public record KeyTransfer(Environment environment, Ledger ledger) {
    /** A run passes through the leader's heap whole. */
    public static final int MAX_RUN_BYTES = 64 << 20;

    public Reply.Content export(Request.ExportKeys request) {
        requireWellFormed(request.run(), request.run().bytes());
        try {
            return new Reply.Content(
                    keys().find(ledger.state(request.name()).context().id(), request.run())
                            .orElse(new byte[0]));
        } catch (IOException e) {
            throw new UnavailableException(String.valueOf(e.getMessage()));
        }
    }

    public Reply.Done keep(Request.ImportKeys request) {
        Ref run = request.run();
        requireWellFormed(run, request.bytes().length);
        if (!Sha256.hex(Arrays.copyOf(request.bytes(), run.indexBytes())).equals(run.sha256())) {
            throw new BadInputException("the bytes are not those of the run " + run.sha256());
        }
        try {
            keys().put(run, request.bytes());
            return new Reply.Done();
        } catch (IOException e) {
            throw new UnavailableException(String.valueOf(e.getMessage()));
        }
    }

    /** Copies the runs that a job's obligations need out of its scratch, one at a time. */
    public void outlast(JobState job) {
        try {
            for (Ref run : ProofRule.keptKeys(job.custody())
                    .flatMap(index -> index.runs().stream())
                    .filter(each -> each.bytes() > 0)
                    .distinct()
                    .toList()) {
                if (!canTravel(run)) {
                    keys().putLarge(job.context().id(), run);
                    continue;
                }
                Optional<byte[]> content = keys().find(job.context().id(), run);
                if (content.isPresent()) {
                    keys().put(run, content.get());
                }
            }
        } catch (IOException e) {
            throw new UnavailableException(String.valueOf(e.getMessage()));
        }
    }

    public static boolean canTravel(Ref run) {
        return run.bytes() > 0 && run.bytes() <= MAX_RUN_BYTES;
    }

    private RestoredKeys keys() {
        return new RestoredKeys(environment.store(), environment.workFolder());
    }

    private static void requireWellFormed(Ref run, long bytes) {
        if (!Sha256.isHex(run.sha256()) || run.indexBytes() <= 0 || run.indexBytes() > bytes || bytes > MAX_RUN_BYTES) {
            throw new BadInputException("name a run of at most " + MAX_RUN_BYTES + " bytes, as an export does");
        }
    }
}
