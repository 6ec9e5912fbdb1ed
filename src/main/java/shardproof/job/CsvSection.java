package shardproof.job;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import shardproof.row.Column;

/** The keys {@code format} and {@code csv} of a side whose files lie in plain folders. */
final class CsvSection {
    private CsvSection() {}

    /** Whether a {@code format} is one of files, and not of a table. */
    static boolean namesFiles(Setting format) {
        return List.of("csv", "parquet").contains(format.word());
    }

    /**
     * Adds the dialect, if the side's format is CSV.
     *
     * @param supplied the columns that the path or the shard rule gives to every file
     */
    static SideSettings read(
            SideSettings side,
            Function<String, Optional<Setting>> section,
            List<Column> columns,
            Set<String> supplied) {
        Optional<Setting> given = section.apply("csv");
        Optional<Setting> format = section.apply("format");
        if (format.filter(word -> word.word().equals("csv")).isEmpty()) {
            // A wave of Parquet files may follow CSV, and inherits its dialect.
            if (given.isPresent() && format.isEmpty()) {
                throw given.get().fault("csv needs 'format: csv' beside it");
            }
            return side;
        }
        if (given.isEmpty()) {
            return side.withCsv(CsvDialect.DEFAULT);
        }
        Setting csv = given.get().withKeys("delimiter", "header", "nullText", "fields");
        String delimiter = csv.find("delimiter").map(Setting::literal).orElse(CsvDialect.DEFAULT.delimiter());
        boolean header = csv.find("header").map(Setting::flag).orElse(true);
        String nullText = csv.find("nullText").map(Setting::literal).orElse(CsvDialect.DEFAULT.nullText());
        List<String> fields = csv.find("fields")
                .map(Setting::texts)
                .orElseGet(() -> Column.names(columns).stream()
                        .filter(column -> !header && !supplied.contains(column))
                        .map(column -> side.namesInFiles(column).getFirst())
                        .toList());
        return side.withCsv(csv.locate(() -> new CsvDialect(delimiter, header, nullText, fields)));
    }
}
