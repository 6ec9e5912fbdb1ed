package shardproof.control.custody.export;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Instant;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.CustodyRecord;
import shardproof.certificate.Envelope;
import shardproof.certificate.SigningKey;
import shardproof.common.Json;
import shardproof.ledger.HashChain;
import shardproof.ledger.RemovedJobs;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.FormerCustody;
import shardproof.task.JobContext;
import tools.jackson.core.JacksonException;

/**
 * A job with its obligations, successor digests and acts, under one signature. They are kept as text, so that the signature holds however a
 * later version would write them.
 *
 * @param job the {@link JobContext}, which says where an audit reads and how; null in format 5
 * @param forgotten the obligations that have outlasted their jobs, with their successor digests; null if there are none, and before format 9
 * @param chain the job's {@link HashChain}; null if it is empty, and before format 10
 * @param removed the {@link RemovedJobs}; null if there are none, and before format 11
 * @param envelope signs a {@link CustodyRecord}
 * @param publicKey the signer's, as PEM
 */
public record SignedCustody(
        String json,
        @Nullable String job,
        @Nullable String forgotten,
        @Nullable String chain,
        @Nullable String removed,
        String envelope,
        String publicKey) {
    /** A bundle's steps each ask for the obligations, and those of 10,000 shards take a second to parse. */
    private static final Cache<SignedCustody, Custody> PARSED =
            CacheBuilder.newBuilder().weakKeys().softValues().build();

    static SignedCustody of(
            Custody custody,
            Custody left,
            HashChain links,
            RemovedJobs gone,
            JobContext context,
            String deployment,
            String at,
            SigningKey key) {
        String json = Json.MAPPER.writeValueAsString(custody);
        String job = Json.MAPPER.writeValueAsString(context);
        String forgotten = left.obligations().isEmpty() ? null : Json.MAPPER.writeValueAsString(left);
        String chain = links.equals(HashChain.EMPTY) ? null : Json.MAPPER.writeValueAsString(links);
        String removed = gone.equals(RemovedJobs.NONE) ? null : Json.MAPPER.writeValueAsString(gone);
        var record = new CustodyRecord(
                commitment(context, json, job, forgotten, chain, removed),
                context.job().name(),
                deployment,
                at);
        return new SignedCustody(
                json, job, forgotten, chain, removed, key.sign(record.statement()), key.publicKeyPem());
    }

    /** {@code trustedKeys} are PEM, or null to take its own word for its signer. */
    void verify(JobContext context, @Nullable String trustedKeys) throws BadEvidenceException {
        if (json == null || envelope == null || publicKey == null) {
            throw new BadEvidenceException("their signature is missing");
        }
        CustodyRecord record =
                CustodyRecord.parse(Envelope.open(envelope, trustedKeys == null ? publicKey : trustedKeys));
        if (!context.job().name().equals(record.job())
                || !commitment(context, json, job, forgotten, chain, removed).equals(record.id())) {
            throw new BadEvidenceException("they are not those that were signed");
        }
        try {
            var _ = content();
            var _ = left();
            var _ = links();
            var _ = removedJobs();
            if (job != null && !context.equals(Json.MAPPER.readValue(job, JobContext.class))) {
                throw new BadEvidenceException("they were signed with another job file");
            }
        } catch (JacksonException e) {
            // Jackson's message could quote the hash key.
            throw new BadEvidenceException("they cannot be read");
        }
    }

    Custody content() {
        return PARSED.asMap().computeIfAbsent(this, _ -> Json.MAPPER.readValue(json, Custody.class));
    }

    Custody left() {
        return forgotten == null ? Custody.NONE : Json.MAPPER.readValue(forgotten, Custody.class);
    }

    HashChain links() {
        return chain == null ? HashChain.EMPTY : Json.MAPPER.readValue(chain, HashChain.class);
    }

    RemovedJobs removedJobs() {
        return removed == null ? RemovedJobs.NONE : Json.MAPPER.readValue(removed, RemovedJobs.class);
    }

    /** The content of a bundle by 0.7.0 or earlier, under today's rules. Its homes are those of the time of its signature. */
    Custody mended() {
        Instant at = Instant.parse(claimed().at());
        return new FormerCustody(FormerCustody.Restored.UNKNOWN, Set.of(), at.toEpochMilli()).mend(content());
    }

    /** What the envelope says, for use after {@link #verify}. */
    CustodyRecord claimed() {
        try {
            return CustodyRecord.parse(Envelope.claimed(envelope));
        } catch (BadEvidenceException e) {
            throw new IllegalStateException("the obligations have not been verified", e);
        }
    }

    /** Leaves out the hash keys. */
    @Override
    public String toString() {
        return "signed obligations";
    }

    private static String commitment(
            JobContext context,
            String json,
            @Nullable String job,
            @Nullable String forgotten,
            @Nullable String chain,
            @Nullable String removed) {
        if (removed != null) {
            return Json.sha256("shardproof custody 5", commitment(context, json, job, forgotten, chain, null), removed);
        }
        if (chain != null) {
            return Json.sha256("shardproof custody 4", commitment(context, json, job, forgotten, null, null), chain);
        }
        if (forgotten != null) {
            return Json.sha256("shardproof custody 3", context.hashKey(), json, String.valueOf(job), forgotten);
        }
        return job == null
                ? Json.sha256("shardproof custody 1", context.hashKey(), json)
                : Json.sha256("shardproof custody 2", context.hashKey(), json, job);
    }
}
