/**
 * The check before a deletion, which is the only path to a release, and what a released shard needs afterwards. It gathers
 * the facts, and {@link shardproof.rules.ReleaseRule} decides.
 */
package shardproof.control.custody.release;
