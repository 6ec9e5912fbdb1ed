package shardproof.certificate;

import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one audit has found, whether it passed or not.
 *
 * @param by the credential that asked
 * @param at when it ended, in ISO 8601. It speaks for the archive as it was at {@code startedAt}.
 * @param oldestRead null if it has read every file. Otherwise it has listed them all, but some with the job's rows were last read this long ago.
 * @param allShards false if it was asked about chosen shards only
 * @param warnings what it could not find out
 */
public record AuditRecord(
        String id,
        String job,
        String by,
        String at,
        String startedAt,
        @Nullable String oldestRead,
        String archivePath,
        List<String> archiveAt,
        @Nullable LocalDate keptUntil,
        boolean allShards,
        boolean passed,
        List<Shard> shards,
        List<String> warnings) {
    private static final Statement<AuditRecord> STATEMENT = new Statement<>("audit", AuditRecord.class);

    public AuditRecord {
        archiveAt = List.copyOf(archiveAt);
        shards = List.copyOf(shards);
        warnings = List.copyOf(warnings);
    }

    /** One shard's finding. */
    public record Shard(int shard, String verdict, @Nullable String code) {}

    /** The text that is signed. */
    public String statement() {
        return STATEMENT.write(job, id, this);
    }

    public static boolean isAudit(String statement) {
        return STATEMENT.describes(statement);
    }

    public static AuditRecord parse(String statement) throws BadEvidenceException {
        return STATEMENT.read(statement);
    }
}
