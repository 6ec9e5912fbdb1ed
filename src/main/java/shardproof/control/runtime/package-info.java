/** What any step on the leader's loop needs: its environment, the log's writer, ticks, turns and futures. */
package shardproof.control.runtime;
