package shardproof.format.parquet;

import static shardproof.format.RowReader.BATCH_ROWS;

/** Values as a page stores them, on their way from a decoder to a conversion. NULLs have only levels. */
final class StoredValues {
    /** Booleans as 0 or 1, integers extended by their sign, or the bits of floats. */
    final long[] numbers = new long[BATCH_ROWS];

    // Arrays, as ranges of data.
    byte[] data = new byte[0];
    final int[] offsets = new int[BATCH_ROWS];
    final int[] lengths = new int[BATCH_ROWS];

    /** The bytes before each array that held its length, and are needed no more. */
    int prefixBytes;

    /** Dictionary indexes. */
    final int[] indexes = new int[BATCH_ROWS];

    /** For a flat column, the rows that have a value. Unset if all have. */
    final int[] presentRows = new int[BATCH_ROWS];

    /** For a nested column. Unset if all entries have a value. */
    final Levels definitions = new Levels();

    final Levels repetitions = new Levels();
}
