/**
 * Compares a shard's two sides without touching the input. Bucket digests and the uniqueness check decide whether a
 * shard passes. Difference tables and key indexes only choose which rows are read again, and the join of those real rows
 * names the offending keys. A scan fills a {@link shardproof.reconcile.Summary}, {@link shardproof.reconcile.Comparer}
 * compares two, and {@link shardproof.reconcile.Join} joins the rows.
 */
package shardproof.reconcile;
