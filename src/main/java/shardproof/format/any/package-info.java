/** Hands each file to the reader of its {@link shardproof.format.FileFormat}. */
package shardproof.format.any;
