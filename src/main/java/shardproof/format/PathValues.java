package shardproof.format;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Booleans;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.FolderText;
import shardproof.row.Column;
import shardproof.row.ColumnVector;
import shardproof.row.Encoding;

/**
 * The values that a file's path gives to columns of the job, each by the job's name and in its canonical encoding.
 * An empty array stands for a text that is no value of the column's type.
 *
 * @param bound the values of the columns that the file may leave out
 * @param unbound values of folders {@code name=value} that every row must hold, since query engines take them from there.
 *     Where a name can stand for several values, their encodings follow one another.
 * @param fault what is wrong with a folder's name
 */
public record PathValues(
        Map<String, byte[]> bound,
        Map<String, byte[]> unbound,
        @Nullable Refusal fault) {
    public static final PathValues NONE = new PathValues(Map.of(), Map.of());

    public PathValues(Map<String, byte[]> bound, Map<String, byte[]> unbound) {
        this(bound, unbound, null);
    }

    /** The value of a column that the file lacks: its folder's, or else its default, or else null for NULL. */
    public byte @Nullable [] valueOf(Column column, byte @Nullable [] encodedDefault) throws FileFault {
        byte[] value = bound.get(column.name());
        if (value != null && value.length == 0) {
            throw FileFault.of(
                            Code.VALUE_INVALID,
                            "the file leaves it to a folder whose name cannot be read exactly as %s. If that name is"
                                    + " NULL, which engines read in two ways, rename it to %s for NULL, or to %%4EULL"
                                    + " for the text",
                            column.typeText(),
                            FolderText.NULL_FOLDER)
                    .inColumn(column.name());
        }
        return value != null ? value : encodedDefault;
    }

    /** Holds a column's values to its {@link #unbound} folder. A source's fault is thrown, and an archive's returned. */
    public @Nullable FileFault check(String name, ColumnVector values, boolean archive) throws FileFault {
        byte[] encoded = requireNonNull(unbound.get(name));
        boolean[] agrees = new boolean[values.size()];
        ColumnVector expected = new ColumnVector(values.type(), 1);
        for (int at = 0; at < encoded.length; at += Encoding.length(encoded, at)) {
            expected.repeat(Arrays.copyOfRange(encoded, at, at + Encoding.length(encoded, at)), 1);
            for (int row = 0; row < agrees.length; row++) {
                agrees[row] |= values.same(row, expected, 0);
            }
        }
        if (!Booleans.contains(agrees, false)) {
            return null;
        }
        String cause = "a folder in the file's path is named after it, and a row holds another value than that folder";
        if (!archive) {
            throw FileFault.of(
                            Code.COLUMNS_DIFFER,
                            "%s. If nobody needs the folder's value, add its name and an equals sign, as in %s, to the"
                                    + " source's `uncompared`",
                            cause,
                            FileFault.quote(name + "="))
                    .inColumn(name);
        }
        return FileFault.readBack(cause + ", from which query engines take the column, so give the folder another name")
                .inColumn(name);
    }
}
