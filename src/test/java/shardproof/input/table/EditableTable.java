package shardproof.input.table;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A table with the columns {@code id} and {@code body}, which a test changes as an engine would. */
public interface EditableTable {
    static String query(List<Long> ids) {
        return "SELECT id, 'row ' || id AS body FROM unnest(%s::BIGINT[]) AS ids(id)".formatted(ids);
    }

    /** Adds one file with these rows, and returns it. */
    Path append(List<Long> ids) throws IOException;

    /** Deletes a row, and changes no data file. */
    void delete(long id) throws IOException;

    /** Rewrites the live rows into one file, and leaves the old files in the folder. */
    void compact() throws IOException;

    /** Undoes the last append or delete, and leaves its files in the folder. */
    void rollBack() throws IOException;

    /** Rewrites the metadata, and removes every file that only earlier snapshots need. */
    void vacuum() throws IOException;

    /** Drops {@code body}, and adds an empty column of that name. */
    void replaceBody() throws IOException;

    /** Has the metadata name the first file a second time. */
    void nameAFileTwice() throws IOException;
}
