package shardproof.reconcile;

/** A tenant whose rows are not those that are owed. The counts are equal if only values have changed. */
public record DamagedTenant(String value, long expectedRows, long foundRows) {}
