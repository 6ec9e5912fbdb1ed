package shardproof.rules;

import static java.util.Objects.requireNonNull;

import shardproof.certificate.StatedTopUp;
import shardproof.reconcile.Digest;

/**
 * The two parts of a shard whose source holds only its later rows.
 *
 * @param base the digest of an obligation or heir
 * @param later the digest of the source's rows, without those in files that a release covers
 */
public record TopUp(Digest base, Digest later) {
    public TopUp {
        requireNonNull(base);
        requireNonNull(later);
    }

    public StatedTopUp stated() {
        return new StatedTopUp(base.count());
    }

    public Digest whole() {
        return base.plus(later);
    }
}
