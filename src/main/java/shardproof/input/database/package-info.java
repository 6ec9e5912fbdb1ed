/**
 * Tables of PostgreSQL and MySQL as an input, read and never written. {@link shardproof.input.database.Database} cuts a
 * table into slices of its primary key, and reads each with a checksum that PostgreSQL can also compute. That lets a
 * {@link shardproof.input.database.GuardScript} delete exactly the rows that were read.
 */
package shardproof.input.database;
