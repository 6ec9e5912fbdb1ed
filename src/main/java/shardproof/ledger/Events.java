package shardproof.ledger;

import com.google.common.base.Ascii;
import shardproof.api.Event;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Receipt;
import shardproof.manifest.Manifest;
import shardproof.rules.Release;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Obligation;

/** How a job's history words an act, or a release that it did not see. */
public final class Events {
    private static final int MAX_CAUSE_LENGTH = 4000;
    private static final String ERASED = "ERASED";

    private Events() {}

    /** For an erasure, or the withdrawal of one. */
    public static Event ofAct(Act act) {
        return new Event(act.at(), Event.WHOLE_JOB, 0, whatOf(act), act.by(), null, shortened(act.reason()));
    }

    public static Event ofAct(Act act, Obligation obligation, long generation) {
        Obligation.Cover cover = obligation.cover();
        return new Event(
                act.at(),
                obligation.shard(),
                generation,
                whatOf(act),
                act.by(),
                cover == null ? null : Manifest.PREFIX + cover.manifest(),
                shortened(act.reason()));
    }

    /** For an erasure whose act has left the ledger. */
    public static Event ofErasure(String at, String by, String reason) {
        return new Event(at, Event.WHOLE_JOB, 0, ERASED, by, null, shortened(reason));
    }

    /** As the release's receipt tells of it. An earlier version may have imported one that cannot be read, which gets {@code otherwise}. */
    public static Event ofRelease(int shard, Release release, String cause, Command.Stamp otherwise) {
        String manifest = Manifest.PREFIX + release.basis().manifest();
        try {
            Receipt receipt = Receipt.parse(release.receipt());
            return new Event(
                    receipt.releasedAt(),
                    shard,
                    receipt.generation(),
                    Ledger.RELEASED,
                    receipt.releasedBy(),
                    manifest,
                    cause);
        } catch (BadEvidenceException e) {
            return new Event(otherwise.at(), shard, 0, Ledger.RELEASED, otherwise.by(), manifest, cause);
        }
    }

    static String shortened(String cause) {
        return Ascii.truncate(cause, MAX_CAUSE_LENGTH, "...");
    }

    private static String whatOf(Act act) {
        return switch (act.type()) {
            case WITHDRAW -> "WITHDRAWN";
            case RETIRE -> act.keptUntil() == null ? "RETIRED" : "SHORTENED";
            case WAIVE -> "WAIVED";
            case ERASE -> ERASED;
        };
    }
}
