/** Opens the table that a job names as its archive, whichever its format. */
package shardproof.input.archive;
