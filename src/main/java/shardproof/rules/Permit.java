package shardproof.rules;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.job.Job;
import shardproof.reconcile.Digest;

/**
 * A VERIFIED whose certificate was handed out or passed a check, so that its source may go without a release.
 *
 * @param certificate its statement
 * @param releasedRows those of the shard's last release at that time, if it had one
 * @param formerHashKey whether its job has since given way to a bundle's, so that its digest tells only a count
 */
public record Permit(
        int shard,
        Decision.Basis basis,
        String certificate,
        Terms terms,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Digest releasedRows,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean formerHashKey) {

    /** The ledger's own order will not do, since a source that is certified again keeps its place there. */
    static final Comparator<Permit> OLDEST_FIRST = Comparator.comparingLong(Permit::generation);

    public Permit(int shard, Decision.Basis basis, String certificate, Terms terms, @Nullable Digest releasedRows) {
        this(shard, basis, certificate, terms, releasedRows, false);
    }

    public Permit(int shard, Decision.Basis basis, String certificate, Terms terms) {
        this(shard, basis, certificate, terms, null);
    }

    public Permit underFormerHashKey() {
        return new Permit(shard, basis, certificate, terms, releasedRows, true);
    }

    /** Whether rows that are read under these terms can be held against its digest. */
    boolean isComparableUnder(Terms other) {
        return !formerHashKey
                && terms.hashesAs(other)
                && terms.columns().equals(other.columns())
                && terms.key().equals(other.key())
                && Objects.equals(terms.range(), other.range())
                && Objects.equals(terms.placing(), other.placing());
    }

    /** Whether a job that hashes rows as {@code today} says would find its digest in an archive with just those rows. */
    public boolean isAuditedBy(Job job, Terms today) {
        return !formerHashKey && terms.hashesAs(today) && EditRule.difference(asRelease(""), job) == null;
    }

    /** Stands in for a release where an audit needs one. It permits nothing, and is never signed. */
    public Release asRelease(String receipt) {
        return new Release(basis, certificate, receipt, terms, Release.Origin.UNSIGNED);
    }

    /** Whether it came after a release of these rows, and has others too. */
    boolean goesBeyond(Digest released) {
        return released.equals(releasedRows) && !released.equals(basis.source().rows());
    }

    private long generation() {
        try {
            return Certificate.parse(certificate).generation();
        } catch (BadEvidenceException e) {
            return 0;
        }
    }
}
