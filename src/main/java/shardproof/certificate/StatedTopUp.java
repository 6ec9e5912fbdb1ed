package shardproof.certificate;

/** What certificates and reports say of a top-up: how many of the archive's rows were owed already. */
public record StatedTopUp(long baseRows) {}
