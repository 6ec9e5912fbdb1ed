package shardproof.job;

/** The rules for a job that a client hands in. A job that a ledger keeps may be older than some of them, so they are not a job's own. */
public final class SubmittedJob {
    private SubmittedJob() {}

    /** Throws if no verdict and no permission may rest on the job. */
    public static void check(Job job) {
        new Layout(job).requireNoLogin();
        job.checkRepeatingKeys();
        CsvDialect.requireCounts(job.sources());
        job.shardScheme().checkRange(job.range(), job.shardColumn());
    }
}
