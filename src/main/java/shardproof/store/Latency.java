package shardproof.store;

/**
 * How long one kind of request has lately waited for a store. A request counts with the wait for its answer to begin, or
 * with its longest silence if a hedge overtook it or it timed out.
 *
 * @param store the URL of a bucket
 * @param requests how many the figures rest on
 * @param typicalMillis the median
 * @param slowestMillis what the slowest 1% have reached
 * @param hedged how many of those requests were sent a second time while they waited
 */
public record Latency(String store, Kind kind, long requests, long typicalMillis, long slowestMillis, long hedged) {
    /** A store takes longer over some kinds than over others. */
    public enum Kind {
        READ,
        LIST,
        WRITE
    }
}
