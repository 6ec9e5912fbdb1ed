/** Reads a chunk's rows. {@code ChunkScan} is the first read, and {@code SecondRead} all later ones. */
package shardproof.worker.scan;
