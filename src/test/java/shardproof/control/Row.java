package shardproof.control;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;

/** A row of the table that a {@link Site} verifies. Its key is the workspace and the id. */
public record Row(
        long workspace,
        long id,
        @Nullable String title,
        @Nullable String body) {
    public static Row of(long workspace, long id) {
        return new Row(workspace, id, "title " + id, "body " + workspace + "/" + id);
    }

    /** The three rows with which a workspace starts. */
    public static List<Row> all(long workspace) {
        return range(workspace, 1, 3);
    }

    public static List<Row> range(long workspace, int firstId, int lastId) {
        return IntStream.rangeClosed(firstId, lastId)
                .mapToObj(id -> of(workspace, id))
                .toList();
    }

    /** The same with another body of the same length in row 2, which leaves a file's size as it is. */
    public static List<Row> altered(long workspace) {
        Row second = of(workspace, 2);
        return List.of(of(workspace, 1), second.withBody(second.body().replace('b', 'B')), of(workspace, 3));
    }

    public static TestFile file(List<Row> rows) {
        return new TestFile(
                        TestColumn.longs("workspace", values(rows, Row::workspace)),
                        TestColumn.longs("id", values(rows, Row::id)),
                        TestColumn.text("title", values(rows, Row::title)),
                        TestColumn.text("body", values(rows, Row::body)))
                // A page's CRC is stored in more or fewer bytes, and tests need edits that keep a file's size.
                .editHeaders(header -> header.unsetCrc());
    }

    public Row withBody(@Nullable String other) {
        return new Row(workspace, id, title, other);
    }

    private static Object[] values(List<Row> rows, Function<Row, Object> column) {
        return rows.stream().map(column).toArray();
    }
}
