/**
 * Logical values and their canonical encoding, which docs/encoding.md specifies. A new column type starts here: it
 * needs a constant in {@link shardproof.row.ColumnType}, a new tag in {@link shardproof.row.Encoding}, a payload in
 * {@link shardproof.row.ValueWriter} and a text in {@link shardproof.row.Values}, where the compiler names each missing
 * case. It does not in {@code format.parquet.Conversion}, which must be told which stored values the type takes.
 */
package shardproof.row;
