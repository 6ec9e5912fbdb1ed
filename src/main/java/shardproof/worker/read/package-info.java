/** Fetches an input file, checksums it, and hands its row groups to the parser. */
package shardproof.worker.read;
