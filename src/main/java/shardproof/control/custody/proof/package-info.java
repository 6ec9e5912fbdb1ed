/**
 * Looks for the rows that obligations owe. {@link shardproof.control.custody.proof.Prover} is the one search. {@code
 * ArchiveProofs} runs it on a scanned archive, {@code HeirSearch} on the rows of a verdict, and {@code HomeProofs} on any
 * job's archive as it is now.
 */
package shardproof.control.custody.proof;
