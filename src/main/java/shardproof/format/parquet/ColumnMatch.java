package shardproof.format.parquet;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.row.Column;

/** Finds the job's columns in a file by their names, or says all that differs and which setting would help. */
final class ColumnMatch {
    /** The position of a column that the file does not hold. */
    static final int ABSENT = -1;

    private static final int MAX_NAMED = 50;

    private ColumnMatch() {}

    /** Each of the job's columns' place among the file's. */
    static int[] positions(List<Column> columns, List<String> inFile, ReadOptions options, Set<String> inPath)
            throws FileFault {
        int[] positions = new int[columns.size()];
        List<String> unlisted = new ArrayList<>(inFile);
        List<String> lacking = new ArrayList<>();
        for (int index = 0; index < positions.length; index++) {
            String name = columns.get(index).name();
            String stored = options.names().getOrDefault(name, name);
            positions[index] = inFile.indexOf(stored);
            unlisted.remove(stored);
            if (positions[index] == ABSENT
                    && !inPath.contains(name)
                    && !options.optional().contains(name)) {
                lacking.add(stored);
            }
        }
        unlisted.removeAll(options.ignoresOthers() ? inFile : options.uncompared());
        if (!unlisted.isEmpty() || !lacking.isEmpty()) {
            throw new FileFault(Code.COLUMNS_DIFFER, describe(unlisted, lacking));
        }
        return positions;
    }

    private static String describe(List<String> unlisted, List<String> lacking) {
        List<String> sentences = new ArrayList<>();
        if (!unlisted.isEmpty()) {
            sentences.add("the file has " + (unlisted.size() == 1 ? "a column " : "columns ") + quote(unlisted)
                    + " that the job does not list (add to `columns`, or to this side's `uncompared` if nobody needs"
                    + " the values)");
        }
        if (!lacking.isEmpty()) {
            sentences.add("the file lacks the " + (lacking.size() == 1 ? "column " : "columns ") + quote(lacking)
                    + " (add to `optional` if the file's rows hold NULL there)");
        }
        if (sentences.size() == 2) {
            sentences.add("if a column was renamed, give the file's name for it in this side's `names`");
        }
        return String.join("; ", sentences);
    }

    static String quote(List<String> names) {
        String more = names.size() > MAX_NAMED ? " and " + (names.size() - MAX_NAMED) + " more" : "";
        return names.stream().limit(MAX_NAMED).map(FileFault::quote).collect(joining(", ")) + more;
    }
}
