/**
 * Pulls tasks and runs them. All listing, reading and hashing happens here, and nothing that matters is kept here.
 * {@code TaskRunner} names the class for each task.
 */
package shardproof.worker;
