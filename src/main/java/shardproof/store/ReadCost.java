package shardproof.store;

/**
 * What a confirmed read of one file will ask of its store.
 *
 * @param downloads two if the store has no checksum that confirms the first
 * @param callsKms whether each request makes the store ask its key service
 * @param needsRestore whether the file lies in an archive tier, which a listing may not show
 */
public record ReadCost(long requests, int downloads, boolean callsKms, boolean needsRestore) {}
