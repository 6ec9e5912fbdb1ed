package shardproof.certificate;

import java.util.List;

/**
 * Signed acts that have left the ledger for the evidence.
 *
 * @param earlier the names of the volumes before it, so that the ledger need name only the last
 * @param acts their envelopes, oldest first
 */
public record ActVolume(List<String> earlier, List<String> acts) {}
