package shardproof.job;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;

/** What a listed file is to a job. */
public sealed interface FileRole {
    /** The owner of every file below the archive's top folder. */
    int ARCHIVE = -1;

    /** The owner of a file below a source's top folder that lies in no shard's folder. */
    int NO_SHARD = -2;

    /** The shard whose source folder holds the file, {@link #ARCHIVE} or {@link #NO_SHARD}. */
    int owner();

    /**
     * A file of rows.
     *
     * @param pathShard the shard that the path names (for a source file, its owner), or -1 if it names none
     * @param pathValues for each column that the file may leave to its path, the value's canonical encoding, which may
     *     be NULL's. These are the columns that the archive's pattern binds, or that a source's folders are named after.
     *     An empty array equals no value: the text is not of the column's type, or two folders disagree.
     * @param folderValues the same for folders {@code name=value} that are named after a column, and that the pattern
     *     neither binds nor, in a source, spells out. Query engines take the column from there, so every row must hold
     *     that value.
     * @param emptySegment whether an archive file's path has an empty name, as in {@code a//b}, which engines misread
     * @param pathFault what is wrong with a folder's name, without the path. In the archive the file is still read.
     */
    record Data(
            int owner,
            int pathShard,
            Map<String, byte[]> pathValues,
            Map<String, byte[]> folderValues,
            boolean emptySegment,
            @Nullable Refusal pathFault)
            implements FileRole {

        /** Folder names mean nothing in a table, and its metadata names only files of rows. */
        public static Data inTable() {
            return new Data(ARCHIVE, -1, Map.of());
        }

        public Data(int owner, int pathShard, Map<String, byte[]> pathValues) {
            this(owner, pathShard, pathValues, Map.of(), false, null);
        }

        /** The values that an archive file's folders give a column, and that query engines take for the stored ones. */
        public Stream<byte[]> namedValues(String column) {
            return Stream.of(pathValues, folderValues)
                    .flatMap(values -> Stream.ofNullable(values.get(column)))
                    .filter(value -> value.length > 0);
        }

        /** Whether a folder puts all of an archive file's rows inside the job's range. */
        public boolean liesInRangeOf(Job job) {
            return job.range() != null
                    && namedValues(job.range().column())
                            .anyMatch(value -> requireNonNull(job.rangeBounds()).contains(value, 0));
        }
    }

    /** A file that is never read, such as a folder marker or {@code _SUCCESS}. It proves nothing. */
    record PassedOver(int owner) implements FileRole {}

    /**
     * A file that {@code skip} names in a place where rows may not be skipped. It must be read, and is passed over
     * unless it holds rows. It is never printed for deletion.
     */
    record Skipped(int owner) implements FileRole {
        /** What to report if the file does hold rows. */
        public Refusal refusal(String path, String finding) {
            return Refusal.at(
                    Code.SKIP_HOLDS_ROWS,
                    path,
                    "matches skip, but " + finding + ", which can be skipped only in the archive and under"
                            + " a name that starts with _ or a dot");
        }
    }

    /** A file that allows its owner no verdict or, with {@link #NO_SHARD}, is only reported. */
    record Faulty(int owner, Code code, String cause) implements FileRole {
        public Refusal refusal(String path) {
            return Refusal.at(code, path, cause);
        }
    }
}
