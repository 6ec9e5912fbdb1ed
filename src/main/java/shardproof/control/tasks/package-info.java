/** Runs one job's tasks, and keeps their results, so that no finished task runs again. */
package shardproof.control.tasks;
