package shardproof.input.database;

import java.util.List;

/**
 * The rows of a table that a release has licensed. It lies in the work store's evidence as JSON, under a hash that the
 * receipt states, so this form must stay readable.
 *
 * @param tails for each slice, a commitment to the digest of its rows and all later ones. A script that stops leaves one
 *     of those. The digests themselves are secret.
 */
public record ReleasedSlices(TableContent content, List<String> tails) {}
