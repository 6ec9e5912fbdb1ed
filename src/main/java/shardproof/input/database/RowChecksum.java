package shardproof.input.database;

import shardproof.common.Code;
import shardproof.input.InputException;

/** The checksum of a slice's rows, which a {@link GuardScript} has the server compute again. */
sealed interface RowChecksum permits SliceChecksum, SummedChecksum {
    static RowChecksum of(DatabaseTable table) {
        return table.keysRepeat() ? new SummedChecksum() : new SliceChecksum();
    }

    /** For a statement that is repeated. It must begin with the rows so far, in their order. */
    void rewind();

    void requireAllAgain() throws InputException;

    /** Returns whether the row is new. */
    boolean add(RowRecord row) throws InputException;

    SliceSum finish(KeySlice slice);

    static void requireSame(boolean same) throws InputException {
        if (!same) {
            throw new InputException(
                    Code.STORE_UNAVAILABLE, "a read of the table was cut off, and then began with other rows");
        }
    }
}
