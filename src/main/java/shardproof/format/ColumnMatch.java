package shardproof.format;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.row.Column;

/** Finds the job's columns in a file by their names, or says all that differs and which setting would help. */
public final class ColumnMatch {
    /** The position of a column that the file does not hold. */
    public static final int ABSENT = -1;

    private static final int MAX_NAMED = 50;

    private ColumnMatch() {}

    /** Each of the job's columns' place among the file's. A message calls that {@code holder}, such as "the file". */
    public static int[] positions(
            List<Column> columns, List<String> inFile, ReadOptions options, Set<String> inPath, String holder)
            throws FileFault {
        int[] positions = new int[columns.size()];
        List<String> unlisted = new ArrayList<>(inFile);
        List<String> lacking = new ArrayList<>();
        for (int index = 0; index < positions.length; index++) {
            String name = columns.get(index).name();
            List<String> names = options.side().namesInFiles(name);
            List<String> stored = names.stream().filter(inFile::contains).toList();
            if (stored.size() > 1) {
                throw FileFault.of(
                                Code.COLUMNS_DIFFER,
                                "%s has the columns %s, and this side's `names` gives all of them to %s",
                                holder,
                                quote(stored),
                                FileFault.quote(name))
                        .about(stored);
            }
            positions[index] = stored.isEmpty() ? ABSENT : inFile.indexOf(stored.getFirst());
            unlisted.removeAll(stored);
            if (stored.isEmpty()
                    && !inPath.contains(name)
                    && !options.optional().contains(name)
                    && columns.get(index).defaultValue() == null) {
                lacking.add(names.size() == 1 ? names.getFirst() : name);
            }
        }
        unlisted.removeAll(options.ignoresOthers() ? inFile : options.side().uncompared());
        if (!unlisted.isEmpty() || !lacking.isEmpty()) {
            throw new FileFault(Code.COLUMNS_DIFFER, describe(holder, unlisted, lacking))
                    .about(Stream.concat(unlisted.stream(), lacking.stream()).toList());
        }
        return positions;
    }

    private static String describe(String holder, List<String> unlisted, List<String> lacking) {
        List<String> sentences = new ArrayList<>();
        if (!unlisted.isEmpty()) {
            sentences.add(holder + " has " + (unlisted.size() == 1 ? "a column " : "columns ") + quote(unlisted)
                    + " that the job does not list (add to `columns`, or to this side's `uncompared` if nobody needs"
                    + " the values)");
        }
        if (!lacking.isEmpty()) {
            sentences.add(holder + " lacks the " + (lacking.size() == 1 ? "column " : "columns ") + quote(lacking)
                    + " (add to `optional` if " + holder + "'s rows hold NULL there, or to `defaults`;"
                    + " a key column can instead come from a folder `name=value`, or from `rule: origin`)");
        }
        if (sentences.size() == 2) {
            sentences.add("if a column was renamed, give " + holder + "'s name for it in this side's `names`");
        }
        return String.join("; ", sentences);
    }

    public static String quote(List<String> names) {
        String more = names.size() > MAX_NAMED ? " and " + (names.size() - MAX_NAMED) + " more" : "";
        return names.stream().limit(MAX_NAMED).map(FileFault::quote).collect(joining(", ")) + more;
    }
}
