/**
 * Erasures and tallies. {@link shardproof.control.erase.Erasing} records an erasure, and {@link
 * shardproof.control.erase.ErasureUpkeep} closes it.
 */
package shardproof.control.erase;
