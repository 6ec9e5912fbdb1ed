package shardproof.input.table;

import shardproof.common.Code;
import shardproof.input.InputException;

/**
 * How much of a table's metadata a worker holds at once. Its parsed form takes several times the stored bytes.
 *
 * @param heapBytes the worker's whole heap
 */
public record MetadataBudget(long heapBytes) {
    public static final MetadataBudget PROCESS =
            new MetadataBudget(Runtime.getRuntime().maxMemory());

    private static final int HEAP_PER_STORED_BYTE = 12;

    /** Refuses what would exhaust the heap, before any of it is read. */
    public void require(String path, long storedBytes, String cure) throws InputException {
        if (storedBytes > heapBytes / HEAP_PER_STORED_BYTE) {
            throw InputException.at(
                    Code.FILE_OVER_LIMIT,
                    path,
                    "this metadata needs a heap of %d MiB, and the worker has %d MiB. Give it more memory, or %s"
                            .formatted(
                                    Math.ceilDiv(storedBytes * HEAP_PER_STORED_BYTE, 1 << 20), heapBytes >> 20, cure));
        }
    }
}
