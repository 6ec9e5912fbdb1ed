/**
 * Test data with known damage, which shares no encoding or placing code with the verifier. Start at {@link
 * shardproof.generate.Generator}. {@link shardproof.generate.TrainingTable} writes the jobs on which the build trains the JVM.
 */
package shardproof.generate;
