package shardproof.format;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;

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
}
