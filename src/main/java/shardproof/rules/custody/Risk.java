package shardproof.rules.custody;

import java.util.Collection;
import java.util.List;
import shardproof.common.Refusal;

/**
 * An objection of the gate that only a waiver can answer.
 *
 * @param subject the job of a last or shared copy, the folder of a silent source, and otherwise empty
 * @param obligations those that a waiver has to name
 * @param columns those that they could lose
 * @param refusal unless the risk {@link #isUnknown}, it advises {@code --waive REASON}, after which the {@link WaiverScope} puts the
 *     names of the risks
 * @param losses the ids of the acts that have accepted a loss, since one obligation can lose rows many times
 */
public record Risk(
        Kind kind,
        String subject,
        Collection<Obligation> obligations,
        List<String> columns,
        Refusal refusal,
        List<String> losses) {

    /** A reason that is good for one of these says nothing about the others. */
    public enum Kind {
        LAST_COPY("last-copy:"),
        SHARED_COPY("shared-copy:"),
        ACCEPTED_LOSS("accepted-loss"),
        STOLEN_KEY("stolen-key"),
        SILENT_SOURCE("silent-source:");

        private final String prefix;

        Kind(String prefix) {
            this.prefix = prefix;
        }

        String nameFor(String subject) {
            return prefix + subject;
        }

        boolean has(String name) {
            return name.startsWith(prefix);
        }
    }

    public Risk(Kind kind, String subject, Collection<Obligation> obligations, List<String> columns, Refusal refusal) {
        this(kind, subject, obligations, columns, refusal, List.of());
    }

    /** What a waiver records. The operator gives it with a mark of all that is at risk under it. */
    public String name() {
        return kind.nameFor(subject);
    }

    /** Whether the gate could not look. Nothing may be wrong then, so nobody is advised to give anything up. */
    boolean isUnknown() {
        return switch (refusal.code()) {
            case RELEASED_ROWS_AT_RISK, UNACCOUNTED, KEY_STOLEN -> false;
            default -> true;
        };
    }
}
