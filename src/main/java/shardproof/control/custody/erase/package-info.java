/**
 * Erasures and tallies. {@link shardproof.control.custody.erase.Erasing} records an erasure, and {@link
 * shardproof.control.custody.erase.ErasureUpkeep} closes it.
 */
package shardproof.control.custody.erase;
