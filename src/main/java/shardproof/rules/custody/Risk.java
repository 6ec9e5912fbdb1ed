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
 * @param refusal it advises {@code --waive REASON}, after which the {@link WaiverScope} puts the names of the risks, or else another try
 */
public record Risk(
        Kind kind, String subject, Collection<Obligation> obligations, List<String> columns, Refusal refusal) {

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

    /** What the operator calls it, and a waiver records. */
    public String name() {
        return kind.nameFor(subject);
    }
}
