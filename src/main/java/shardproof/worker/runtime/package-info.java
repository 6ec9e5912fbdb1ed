/** What every task needs on a worker: its job, its stores, memory, spill files and counters of progress. */
package shardproof.worker.runtime;
