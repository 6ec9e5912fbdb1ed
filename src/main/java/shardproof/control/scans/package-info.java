/** Has the chunks of a listing scanned, and adds their results up by side and shard. */
package shardproof.control.scans;
