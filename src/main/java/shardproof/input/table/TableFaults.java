package shardproof.input.table;

import shardproof.common.Code;
import shardproof.input.InputException;

/** The refusals of a table's metadata. Each names the file at fault, and says what to do. */
public final class TableFaults {
    private TableFaults() {}

    public static InputException damaged(String path, String cause) {
        return InputException.at(
                Code.TABLE_DAMAGED,
                path,
                cause + ". Restore the table's files, or roll it back to a snapshot that is whole");
    }

    public static InputException unsupported(String path, String cause) {
        return InputException.at(Code.TABLE_UNSUPPORTED, path, cause);
    }
}
