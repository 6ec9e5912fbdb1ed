/** Runs the tasks of gates, audits and erasures: proofs of owed rows, and questions to the stores. */
package shardproof.worker.custody;
