/**
 * The Parquet reader. It trusts nothing in a file: every count, offset and size is checked before it is used.
 * {@code ParquetReader} opens a file, {@code RowGroupReader} cuts it into batches, a {@code ColumnReader} decodes each
 * column, and {@code Conversion} gives its values the job's type.
 */
package shardproof.format.parquet;
