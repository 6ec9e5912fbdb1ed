/** Runs the tasks that read a database. */
package shardproof.worker.database;
