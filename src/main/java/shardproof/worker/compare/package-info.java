/** Compares the two sides' digests and keys, and joins the rows that differ. */
package shardproof.worker.compare;
