package shardproof.control.custody.release;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.api.Reply;
import shardproof.certificate.ActRecord;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.ComparedTable;
import shardproof.certificate.Receipt;
import shardproof.certificate.SigningKey;
import shardproof.common.BadInputException;
import shardproof.ledger.Command;
import shardproof.ledger.CustodyCommand;
import shardproof.ledger.Deployment;
import shardproof.ledger.Ledger;
import shardproof.rules.ShardState;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;

/** Words receipts. A statement is signed only when it is read from the ledger, so only once committed. */
public final class Statements {
    private Statements() {}

    /** The release of a shard that is VERIFIED in {@code state}, with its receipt. */
    static CustodyCommand.Grant release(
            Obligation owed,
            ShardState state,
            @Nullable Long liveRows,
            @Nullable ComparedTable table,
            Command.Stamp stamp) {
        try {
            String earlier = state.receipt();
            Long counted =
                    liveRows == null && earlier != null ? receipt(earlier).liveRows() : liveRows;
            String receipt = Receipt.statementFor(
                    Objects.requireNonNull(state.statement()), counted, table, stamp.by(), stamp.at());
            return new CustodyCommand.Grant(
                    owed,
                    state.generation(),
                    receipt,
                    earlier != null && isOutdated(earlier, liveRows, table) ? earlier : null,
                    state.readingToRelease());
        } catch (BadEvidenceException e) {
            throw new IllegalStateException("a certificate in the ledger cannot be read", e);
        }
    }

    /**
     * Whether a recorded receipt must give way to a new one, because it licenses a DELETE by counts, lacks the database's
     * count that a caller now gives, or says something else of the table than this release has found.
     */
    static boolean isOutdated(String receipt, @Nullable Long liveRows, @Nullable ComparedTable table) {
        Receipt recorded = receipt(receipt);
        boolean sameTable =
                recorded.database() == null ? table == null : table != null && table.licensesSame(recorded.database());
        return recorded.licensedByCounts() || (liveRows != null && recorded.liveRows() == null) || !sameTable;
    }

    static Receipt receipt(String statement) {
        try {
            return Receipt.parse(statement);
        } catch (BadEvidenceException e) {
            throw new IllegalStateException("a receipt in the ledger cannot be read", e);
        }
    }

    public static Reply.Signed sign(SigningKey key, @Nullable String certificate, @Nullable String receipt) {
        return new Reply.Signed(
                certificate == null ? null : key.sign(certificate), receipt == null ? null : key.sign(receipt));
    }

    public static Reply.Acted sign(SigningKey key, Act act) {
        return new Reply.Acted(null, null, record(act), key.sign(act.statement()));
    }

    /** Those of the erasures and acceptances that the ledger still holds. */
    public static List<ActRecord> erasures(Custody custody) {
        return custody.acts().stream()
                .filter(act -> act.type() == Act.Type.ERASE)
                .map(Statements::record)
                .toList();
    }

    /** What an act's statement says. */
    public static ActRecord record(Act act) {
        return act.record();
    }

    public static SigningKey signingKey(Ledger ledger) {
        return SigningKey.decode(deployment(ledger).signingKey());
    }

    public static Deployment deployment(Ledger ledger) {
        Deployment deployment = ledger.deployment();
        if (deployment == null) {
            throw new BadInputException("nothing has been verified here yet");
        }
        return deployment;
    }
}
