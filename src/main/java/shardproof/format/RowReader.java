package shardproof.format;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import shardproof.row.Column;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;

/** Reads files of one format as rows of a job's columns. One thread uses it, for many files. */
public interface RowReader extends AutoCloseable {
    /** The most rows in a batch. */
    int BATCH_ROWS = 1024;

    /** Consecutive rows of one row group, valid during one call of a {@link BatchSink}. */
    interface Batch {
        int size();

        /** The number of the row group in its file, from 0. */
        int rowGroup();

        /** The number in its file, from 0, of the first row. A batch of chosen rows has none, since it has gaps. */
        default long firstRow() {
            throw new UnsupportedOperationException("the batch's rows are not consecutive");
        }

        /** One of the job's columns. A column that nobody asks for is neither decoded nor checked. */
        ColumnVector column(int index) throws FileFault;

        /** The same in the shape that the file gives it, which is often less work. */
        default ColumnValues values(int index) throws FileFault {
            return ColumnValues.of(column(index));
        }

        /**
         * The same for a column that is not asked for again. It is valid until the next call for any column, so all can
         * share arrays that stay in the processor's cache.
         */
        default ColumnValues takeValues(int index) throws FileFault {
            return values(index);
        }

        /**
         * Marks the rows whose values nobody needs. In a column that is asked for afterwards, those rows may be
         * NULL, so that a value that cannot be read there is no fault.
         */
        default void leaveOut(boolean[] rows) {}

        /** Adds a row's place in the file to a fault, if the file has lines. */
        default FileFault locate(FileFault fault, int row) {
            return fault;
        }

        /** Whether the file holds the column. If not, its values come from the path, or are NULL. */
        boolean isStored(int index);
    }

    interface BatchSink {
        void accept(Batch batch) throws FileFault;
    }

    /** What a row group's statistics say of its values. */
    interface Statistics {
        /**
         * False only if {@code between} rejects the encodings of a column's least and greatest value. Ints, dates and
         * timestamps are ordered by value, and all else by its payload's bytes.
         */
        boolean admit(int column, BiPredicate<byte[], byte[]> between);
    }

    /** Chooses the rows of a second read by some of their columns. */
    interface RowChoice {
        /** Whether {@link #choose} may ask for this one of the job's columns. */
        boolean needs(int column);

        /** Whether a row group may hold a wanted row. If not, none of its pages is read. */
        default boolean admits(Statistics group) {
            return true;
        }

        /** Lists the wanted rows of the batch in rising order, and returns how many they are. */
        int choose(Batch batch, int[] wanted) throws FileFault;

        /** Asked after each batch: whether the rest of its row group is left unread. */
        default boolean isDoneWith(int rowGroup) {
            return false;
        }
    }

    /** Takes one row: each column's canonical encoding, in the job's order. */
    interface RowSink {
        void accept(List<byte[]> values) throws FileFault;
    }

    /** Chooses the row groups to read. */
    interface RowGroups {
        RowGroups ALL = (_, _) -> true;

        boolean includes(int rowGroup, int rowGroupsInFile);

        /** One of {@code parts} runs of row groups, which together hold every row once. */
        static RowGroups part(int part, int parts) {
            return (rowGroup, count) -> (long) rowGroup * parts / count == part;
        }
    }

    /**
     * What a read found besides the rows.
     *
     * @param rows the rows of the chosen row groups
     * @param deferredFault a fault that did not keep any row from being handed over, so that an audit can compare them.
     *     With the code {@code READ_BACK} it concerns only those rows; any other is a fault like one that is thrown.
     * @param warnings what misleads some engine, but refuses nothing
     */
    record Result(long rows, @Nullable FileFault deferredFault, Set<Flaw> warnings) {
        public Result(long rows, @Nullable FileFault deferredFault) {
            this(rows, deferredFault, Set.of());
        }
    }

    List<Column> columns();

    /** Reads the chosen row groups in order. A fault may come after some batches, which then count for nothing. */
    default Result read(FileContent file, ReadOptions options, PathValues path, RowGroups groups, BatchSink sink)
            throws FileFault {
        return read(file, options, path, groups, null, sink);
    }

    /**
     * Hands over only the chosen rows of a file that has been read before, and checks nothing else. A column that the
     * choice does not need is touched only in a row group with a chosen row, and decompressed only in pages with one.
     */
    default Result readAgain(
            FileContent file, ReadOptions options, PathValues path, RowGroups groups, RowChoice choice, BatchSink sink)
            throws FileFault {
        return read(file, options, path, groups, choice, sink);
    }

    /** What a format implements: a first read if there is no choice of rows, and otherwise {@link #readAgain}. */
    Result read(
            FileContent file,
            ReadOptions options,
            PathValues path,
            RowGroups groups,
            @Nullable RowChoice choice,
            BatchSink sink)
            throws FileFault;

    /** Reads every row, one at a time, and returns how many there are. */
    default long readRows(MemorySegment file, ReadOptions options, Map<String, byte[]> pathValues, RowSink sink)
            throws FileFault {
        return read(FileContent.of(file), options, new PathValues(pathValues, Map.of()), RowGroups.ALL, rowByRow(sink))
                .rows();
    }

    /** Takes this reader's batches apart. */
    default BatchSink rowByRow(RowSink sink) {
        Encoder encoder = new Encoder();
        int columns = columns().size();
        return batch -> {
            // All first, so that a row too large for memory is refused before any of it is copied.
            List<ColumnVector> vectors = new ArrayList<>();
            for (int index = 0; index < columns; index++) {
                vectors.add(batch.column(index));
            }
            for (int row = 0; row < batch.size(); row++) {
                List<byte[]> values = new ArrayList<>(columns);
                for (ColumnVector vector : vectors) {
                    encoder.clear();
                    vector.encode(row, encoder);
                    values.add(encoder.toByteArray());
                }
                sink.accept(values);
            }
        };
    }

    @Override
    void close();
}
