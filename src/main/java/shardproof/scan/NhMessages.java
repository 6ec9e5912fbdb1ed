package shardproof.scan;

/**
 * For each of the first {@code count} of {@code rows}, a slice of {@code data} without its first {@code skipped} bytes.
 * What is left has from 1 to {@link NhKernel#MOST_BYTES} bytes.
 *
 * @param offsets by row
 * @param lengths by row
 */
@SuppressWarnings("ArrayRecordComponent")
record NhMessages(byte[] data, int[] offsets, int[] lengths, int skipped, int[] rows, int count) {}
