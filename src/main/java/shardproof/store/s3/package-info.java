/**
 * The store on S3. {@code S3Store} turns each operation into requests: {@code S3Download} for reads, which {@code
 * ObjectChecksum} checks, and {@code S3Listing} for listings. {@code Retries} repeats what may pass. {@code S3Client}
 * signs each request, waits out throttling and follows redirects, and {@code NettyTransport} carries it.
 */
package shardproof.store.s3;
