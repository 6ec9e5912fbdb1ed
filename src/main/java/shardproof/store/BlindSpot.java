package shardproof.store;

/**
 * A folder in which the store may keep files from every listing.
 *
 * @param cause with its cure
 */
public record BlindSpot(String folder, String cause) {}
