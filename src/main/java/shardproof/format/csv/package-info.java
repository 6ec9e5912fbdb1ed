/**
 * Reads CSV as PostgreSQL's {@code COPY} writes it, and refuses whatever could be read in two ways. {@code FileText}
 * decompresses a file, {@code RecordBuffer} cuts its text into fields, and {@code CsvBatch} gives them the job's types.
 */
package shardproof.format.csv;
