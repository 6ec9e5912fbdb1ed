package shardproof.input.database;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.input.InputException;
import shardproof.input.RowSource;
import shardproof.row.Encoding;

/**
 * The rows of a slice, as one row group. Every read fetches all of them, and must find the checksum that the first found.
 * A server that fails is no fault of the rows, so that throws an {@link UncheckedIOException}, as a failed fetch of a file does.
 */
public final class SliceRows implements RowSource {
    private final Database database;
    private final RowSelection selection;
    private final KeySlice slice;
    private @Nullable SliceSum sum;
    private Dialect.@Nullable ComputedField guardField;
    private long guardSum;
    private List<String> key = List.of();

    public SliceRows(Database database, RowSelection selection, KeySlice slice) {
        this.database = database;
        this.selection = selection;
        this.slice = slice;
    }

    /** For a slice that has been read before. */
    public SliceRows(Database database, RowSelection selection, SliceSum expected) {
        this(database, selection, expected.slice());
        sum = expected;
    }

    /** See {@link ColumnBinding#keyedBy}. */
    public SliceRows keyedBy(List<String> names) {
        key = names;
        return this;
    }

    /** Has each read take the {@link GuardSum} too, from the very rows that it hands over. */
    public SliceRows withGuardSum() {
        guardField = GuardSum.field(selection.table());
        return this;
    }

    public @Nullable Long guardSum() {
        return guardField == null ? null : guardSum;
    }

    public SliceSum sum() {
        return Objects.requireNonNull(sum, "the slice has not been read");
    }

    @Override
    public RowReader.Result read(
            RowReader reader,
            ReadOptions options,
            RowReader.RowGroups groups,
            RowReader.@Nullable RowChoice choice,
            RowReader.BatchSink sink)
            throws FileFault {
        if (!groups.includes(0, 1)) {
            return new RowReader.Result(0, null);
        }
        try {
            ColumnBinding binding = ColumnBinding.of(selection.table(), reader.columns(), options)
                    .keyedBy(key);
            var batch = new SliceBatch(binding, reader.columns(), choice, sink);
            List<Dialect.ComputedField> computed = Stream.concat(
                            binding.computed().stream(), Stream.ofNullable(guardField))
                    .toList();
            guardSum = 0;
            SliceSum found = database.read(selection, slice, computed, row -> {
                guardSum ^= guardField == null ? 0 : Encoding.longAt(row.bytes(), row.offset(row.fields() - 1));
                batch.add(row);
            });
            batch.flush();
            if (sum != null && !sum.equals(found)) {
                throw new FileFault(Code.FILE_CHANGED, "its rows have changed since they were first read");
            }
            sum = found;
            return new RowReader.Result(found.rows(), null);
        } catch (InputException e) {
            Code code = e.refusal().code();
            if (code == Code.STORE_UNAVAILABLE || code == Code.CREDENTIALS) {
                throw new UncheckedIOException(e);
            }
            var fault = new FileFault(code, e.refusal().reason());
            throw code == Code.FILE_OVER_LIMIT ? fault.ofThisMachine() : fault;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
