/** The work store's two areas: scratch, which can be recomputed, and evidence, which is kept while the ledger names it. */
package shardproof.workstore;
