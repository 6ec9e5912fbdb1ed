package shardproof.input.database;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table that a release has licensed. It lies in the work store's evidence as JSON, under a hash that the
 * receipt states, so this form must stay readable.
 *
 * @param tails for each slice, a commitment to the digest of its rows and all later ones. A script that stops leaves one
 *     of those. The digests themselves are secret.
 * @param commitments the same for each slice alone; null in those of 0.7.0, like {@code reading}
 * @param reading names the rules and settings under which the slices' bytes gave those digests
 */
public record ReleasedSlices(
        TableContent content,
        List<String> tails,
        @Nullable List<String> commitments,
        @Nullable String reading) {}
