/** Writes canonical keys as Parquet files that an engine can join with either side. */
package shardproof.format.keys;
