package shardproof.rules;

import shardproof.common.Shared;

/**
 * A VERIFIED whose certificate was handed out or passed a check, so that its source may go without a release.
 *
 * @param certificate its statement
 */
public record Permit(int shard, Decision.Basis basis, String certificate, Terms terms) {
    public Permit {
        certificate = Shared.copyOf(certificate);
    }
}
