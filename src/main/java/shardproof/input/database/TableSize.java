package shardproof.input.database;

/** A server's own estimate of a whole table, which costs it no read. */
public record TableSize(long rows, long bytes) {}
