/**
 * The leader's side of reading databases. A {@link shardproof.control.database.TableRead} is one pass over a table. For a table
 * that is a shard's source, {@link shardproof.control.database.TableSurveys} keeps the last pass, which stands in for a listing.
 */
package shardproof.control.database;
