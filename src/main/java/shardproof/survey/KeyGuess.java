package shardproof.survey;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import shardproof.row.ColumnType;

/**
 * Columns that tell the sampled source rows apart.
 *
 * @param distinct how many different keys the sample's {@code rows} have
 */
record KeyGuess(List<String> columns, int distinct, int rows) {
    private static final Set<ColumnType> UNLIKELY =
            Set.of(ColumnType.FLOAT, ColumnType.JSON, ColumnType.JSONB, ColumnType.INTERVAL);

    /** One row in so many may repeat a key, since the source may be damaged too. */
    private static final int ROWS_A_DUPLICATE = 1000;

    private static final int ROWS_A_REPEAT = 20;

    /** Whether more rows repeat a key than damage is likely to explain. */
    boolean repeatsOften() {
        return rows - distinct > rows / ROWS_A_REPEAT;
    }

    /** The columns with a short value in every sampled row or, if there is none, all. */
    static List<TypeGuess> candidates(List<TypeGuess> columns, List<Excerpt> files) {
        List<TypeGuess> flat =
                columns.stream().filter(column -> !column.type().isNested()).toList();
        List<TypeGuess> likely = flat.stream()
                .filter(column -> !UNLIKELY.contains(column.type()))
                .filter(column -> files.stream().allMatch(file -> isFilled(file, column.name())))
                .toList();
        return likely.isEmpty() && !flat.isEmpty() ? flat : likely.isEmpty() ? columns : likely;
    }

    /**
     * Tables list their keys first: takes columns from the left until they suffice, then drops those not needed.
     *
     * @param given the columns that the key has in any case
     */
    static KeyGuess of(List<TypeGuess> candidates, List<String> given, List<Excerpt> files) {
        List<String> names = candidates.stream().map(TypeGuess::name).toList();
        int rows = files.stream().mapToInt(Excerpt::rows).sum();
        int enough = distinct(names, files) - rows / ROWS_A_DUPLICATE;
        List<String> key = new ArrayList<>(given);
        for (String name : names) {
            if (distinct(key, files) >= enough) {
                break;
            }
            if (!key.contains(name)) {
                key.add(name);
            }
        }
        for (int index = key.size() - 2; index >= given.size(); index--) {
            String dropped = key.remove(index);
            if (distinct(key, files) < enough) {
                key.add(index, dropped);
            }
        }
        return new KeyGuess(names.stream().filter(key::contains).toList(), distinct(key, files), rows);
    }

    private static boolean isFilled(Excerpt file, String column) {
        List<String> texts = file.texts(column);
        return texts.size() == file.rows() && !texts.contains(Excerpt.NULL) && !texts.contains(Excerpt.LONG_VALUE);
    }

    private static int distinct(List<String> columns, List<Excerpt> files) {
        Set<String> keys = new HashSet<>();
        for (Excerpt file : files) {
            List<List<String>> strips = columns.stream()
                    .map(file::texts)
                    .filter(texts -> !texts.isEmpty())
                    .toList();
            for (int row = 0; row < file.rows(); row++) {
                StringBuilder key = new StringBuilder();
                for (List<String> strip : strips) {
                    key.append(strip.get(row)).append('\0');
                }
                keys.add(key.toString());
            }
        }
        return keys.size();
    }
}
