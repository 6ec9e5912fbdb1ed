package shardproof.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import shardproof.common.Code;
import shardproof.format.FileFault;

/** A file's tree of fields, found to be within the limits and to have different names in each group. */
final class Schema {
    private final List<StoredColumn> leaves = new ArrayList<>();
    private final List<byte[][]> paths = new ArrayList<>();
    private final List<Field> columns;

    /** Takes the elements depth first, as the footer lists them. */
    Schema(List<SchemaElement> elements) throws FileFault {
        Iterator<SchemaElement> rest = elements.iterator();
        columns = children(next(rest), rest, new ArrayDeque<>(), 0, 0);
        if (rest.hasNext()) {
            throw miscounted();
        }
        if (columns.isEmpty()) {
            throw new FileFault(
                    Code.COLUMNS_DIFFER, "the file has no columns. Write even an empty export with its table's schema");
        }
        if (leaves.size() > Limits.COLUMNS) {
            throw FileFault.of(
                    Code.FILE_OVER_LIMIT,
                    "the file has %d columns, and the limit is %d",
                    leaves.size(),
                    Limits.COLUMNS);
        }
    }

    /** The top-level fields. */
    List<Field> columns() {
        return columns;
    }

    List<StoredColumn> leaves() {
        return leaves;
    }

    /** Reads a list of names, and says whether it is the path of a leaf. */
    boolean isPathOf(int leaf, Thrift in) throws FileFault {
        byte[][] path = paths.get(leaf);
        int size = in.list(Thrift.BINARY);
        boolean same = size == path.length;
        for (int i = 0; i < size; i++) {
            Cursor name = in.binary();
            same = same && Arrays.equals(path[i], 0, path[i].length, name.bytes, name.position, name.end);
        }
        return same;
    }

    private List<Field> children(
            SchemaElement group, Iterator<SchemaElement> rest, Deque<String> path, int definition, int repetition)
            throws FileFault {
        if (path.size() > Limits.DEPTH) {
            throw FileFault.of(Code.FILE_OVER_LIMIT, "it nests more than %d groups, which is the limit", Limits.DEPTH)
                    .inColumn(path.getFirst());
        }
        List<Field> fields = new ArrayList<>();
        Set<String> names = new HashSet<>();
        for (int i = 0; i < group.num_children; i++) {
            SchemaElement element = next(rest);
            path.addLast(element.name);
            if (!names.add(element.name)) {
                throw FileFault.damaged("column %s is present twice", FileFault.quote(String.join(".", path)));
            }
            fields.add(field(element, rest, path, definition, repetition));
            path.removeLast();
        }
        return List.copyOf(fields);
    }

    private Field field(
            SchemaElement element, Iterator<SchemaElement> rest, Deque<String> path, int above, int repeatedAbove)
            throws FileFault {
        if (!element.isSetRepetition_type()) {
            throw FileFault.damaged("it is neither required, optional nor repeated")
                    .inColumn(String.join(".", path));
        }
        int definition = above + (element.repetition_type == FieldRepetitionType.REQUIRED ? 0 : 1);
        int repetition = repeatedAbove + (element.repetition_type == FieldRepetitionType.REPEATED ? 1 : 0);
        int firstLeaf = leaves.size();
        List<Field> children = children(element, rest, path, definition, repetition);
        if (children.isEmpty() && element.isSetType()) {
            leaves.add(StoredColumn.of(element, String.join(".", path), definition, repetition));
            paths.add(path.stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new));
        }
        return new Field(element, definition, repetition, firstLeaf, leaves.size(), children);
    }

    private static SchemaElement next(Iterator<SchemaElement> rest) throws FileFault {
        if (!rest.hasNext()) {
            throw miscounted();
        }
        return rest.next();
    }

    private static FileFault miscounted() {
        return FileFault.damaged("counts disagree: the schema does not hold as many columns as it says");
    }
}
