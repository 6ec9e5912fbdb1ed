/** Decompression of pages. Start at {@code Codecs}. */
package shardproof.format.codec;
