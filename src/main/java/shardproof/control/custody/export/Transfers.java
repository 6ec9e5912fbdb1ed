package shardproof.control.custody.export;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.common.Sha256;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.rules.custody.ProofRule;
import shardproof.store.Store;
import shardproof.workstore.EvidenceStore;
import shardproof.workstore.Ref;
import shardproof.workstore.RestoredKeys;

/**
 * Moves evidence and key indexes between the work store and a client, on whichever control node is asked. It waits for the work
 * store. The ledger may be out of date, since it only tells where a job's scratch lies.
 */
public record Transfers(Store store, String workFolder, Ledger ledger) {
    /** A reply takes no further objects once it has so many bytes. */
    private static final int REPLY_BYTES = 4 << 20;

    /** A run that is asked for whole passes through the heap. */
    private static final int WHOLE_RUN_BYTES = 64 << 20;

    private static final int READS_AT_ONCE = 16;
    private static final byte[] LOST = {};

    public <R> R answer(Request.Transfer<R> any) {
        try {
            return any.replyType()
                    .cast(
                            switch (any) {
                                case Request.ExportNodes request -> export(request.names());
                                case Request.ImportNode request -> keep(List.of(request.bytes()));
                                case Request.ImportNodes request -> keep(request.objects());
                                case Request.ExportKeys request -> export(request);
                                case Request.ImportKeys request -> keep(request);
                            });
        } catch (IOException e) {
            throw new UnavailableException(String.valueOf(e.getMessage()));
        }
    }

    /** Whether an answer says that the work store lacks an object. */
    public static boolean reportsLoss(Object reply) {
        return switch (reply) {
            case Reply.Content piece -> piece.bytes().length == 0;
            case Reply.Contents(List<byte[]> objects) -> objects.stream().anyMatch(object -> object.length == 0);
            default -> false;
        };
    }

    /** Copies the runs that a job's obligations need out of its scratch, one at a time. */
    public void outlast(JobState job) {
        try {
            for (Ref run : ProofRule.keptKeys(job.custody())
                    .flatMap(index -> index.runs().stream())
                    .filter(each -> each.bytes() > 0)
                    .distinct()
                    .toList()) {
                keys().keep(job.context().id(), run);
            }
        } catch (IOException e) {
            throw new UnavailableException(String.valueOf(e.getMessage()));
        }
    }

    private Reply.Contents export(List<String> names) throws IOException {
        if (!names.stream().allMatch(Sha256::isHex)) {
            throw new BadInputException("an object of the evidence is named by 64 hexadecimal digits");
        }
        var evidence = new EvidenceStore(store, workFolder);
        List<byte[]> objects = new ArrayList<>();
        for (List<String> some : Lists.partition(names, READS_AT_ONCE)) {
            if (objects.stream().mapToLong(object -> object.length).sum() >= REPLY_BYTES) {
                break;
            }
            evidence.readAhead()
                    .forEach(
                            some, _ -> 0, name -> evidence.find(name).orElse(LOST), (_, object) -> objects.add(object));
        }
        return new Reply.Contents(objects);
    }

    private Reply.Done keep(List<byte[]> objects) throws IOException {
        var evidence = new EvidenceStore(store, workFolder);
        evidence.readAhead().forEach(objects, _ -> 0, evidence::put, (_, _) -> {});
        return new Reply.Done();
    }

    private Reply.Content export(Request.ExportKeys request) throws IOException {
        Ref run = request.run();
        boolean whole = request.offset() == null;
        long offset = requireNonNullElse(request.offset(), 0L);
        requireWellFormed(run, offset, 1);
        if (whole && run.bytes() > WHOLE_RUN_BYTES) {
            throw new BadInputException("a run of over " + WHOLE_RUN_BYTES + " bytes comes in pieces; give an offset");
        }
        String job = ledger.state(request.name()).context().id();
        return new Reply.Content(keys().findPiece(job, run, offset, whole ? WHOLE_RUN_BYTES : RestoredKeys.PIECE_BYTES)
                .orElse(LOST));
    }

    private Reply.Done keep(Request.ImportKeys request) throws IOException {
        Ref run = request.run();
        byte[] piece = request.bytes();
        long offset = requireNonNullElse(request.offset(), 0L);
        requireWellFormed(run, offset, piece.length);
        if (offset == 0
                && (piece.length < run.indexBytes()
                        || !Sha256.hex(Arrays.copyOf(piece, run.indexBytes())).equals(run.sha256()))) {
            throw new BadInputException("the bytes are not those of the run " + run.sha256());
        }
        if (!keys().putPiece(run, offset, piece)) {
            throw new UnavailableException(
                    "the work store lacks an earlier piece of the run " + run.sha256() + "; try again");
        }
        return new Reply.Done();
    }

    private RestoredKeys keys() {
        return new RestoredKeys(store, workFolder);
    }

    private static void requireWellFormed(Ref run, long offset, int bytes) {
        if (!Sha256.isHex(run.sha256())
                || run.indexBytes() <= 0
                || run.indexBytes() > run.bytes()
                || offset < 0
                || bytes == 0
                || offset > run.bytes() - bytes) {
            throw new BadInputException("name a run as an export does, and a piece within it");
        }
    }
}
