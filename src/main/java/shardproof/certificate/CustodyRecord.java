package shardproof.certificate;

/**
 * That a deployment has exported a job's obligations, successor digests and acts.
 *
 * @param id a commitment to them, which says nothing of their digests to whoever lacks the job's hash key
 * @param at in ISO 8601
 */
public record CustodyRecord(String id, String job, String deployment, String at) {
    private static final Statement<CustodyRecord> STATEMENT = new Statement<>("custody", CustodyRecord.class);

    /** The text that is signed. */
    public String statement() {
        return STATEMENT.write(job, id, this);
    }

    public static CustodyRecord parse(String statement) throws BadEvidenceException {
        return STATEMENT.read(statement);
    }
}
