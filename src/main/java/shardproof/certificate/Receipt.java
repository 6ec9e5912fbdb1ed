package shardproof.certificate;

import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;
import tools.jackson.databind.node.ObjectNode;

/**
 * That a shard's source was released for deletion under one certificate.
 *
 * @param certificateSha256 of the certificate's statement as UTF-8, in hex
 * @param liveRows the database's own count, if the operator gave one
 * @param releasedBy the credential that asked
 * @param releasedAt in ISO 8601
 * @param licenses absent in a receipt of 0.3.0 or earlier
 * @param database present if and only if the content of a table was compared
 * @param givenUp absent if all of the source was compared, and in a receipt of 0.6.0 or earlier
 * @param terms the certificate's range, if it has one
 */
public record Receipt(
        String deployment,
        String job,
        int shard,
        long generation,
        String manifestSha256,
        String certificateSha256,
        @Nullable Long liveRows,
        String releasedBy,
        String releasedAt,
        @Nullable License licenses,
        @Nullable ComparedTable database,
        @Nullable GivenUp givenUp,
        ObjectNode terms) {
    private static final Statement<Receipt> STATEMENT = new Statement<>("receipt", Receipt.class);

    /** The statement of the receipt for a certificate's statement. */
    public static String statementFor(
            String certificateStatement,
            @Nullable Long liveRows,
            @Nullable ComparedTable database,
            String by,
            String at)
            throws BadEvidenceException {
        Certificate certificate = Certificate.parse(certificateStatement);
        var receipt = new Receipt(
                certificate.deployment(),
                certificate.job(),
                certificate.shard(),
                certificate.generation(),
                certificate.manifestSha256(),
                Sha256.hex(certificateStatement),
                liveRows,
                by,
                at,
                database == null ? License.EXPORT_FILES : License.DATABASE_ROWS,
                database,
                certificate.givenUp(),
                certificate.terms().deepCopy().retain("range"));
        return STATEMENT.write(
                receipt.job,
                receipt.shard,
                receipt.manifestSha256,
                receipt,
                "A fresh listing of both stores matched the certificate's manifest. "
                        + License.describe(certificate, database) + certificate.describeGivenUp());
    }

    /** Whether an earlier version signed this as a license to DELETE in the database, on nothing but equal counts. */
    public boolean licensedByCounts() {
        return licenses == License.DATABASE_ROWS && database == null;
    }

    public static boolean isReceipt(String statement) {
        return STATEMENT.describes(statement);
    }

    public static Receipt parse(String statement) throws BadEvidenceException {
        return STATEMENT.read(statement);
    }
}
