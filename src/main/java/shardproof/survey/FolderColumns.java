package shardproof.survey;

import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import shardproof.job.FolderText;
import shardproof.job.NamedFolder;
import shardproof.job.SourcePattern;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.survey.Excerpt.ColumnSample;

/** Adds to a source's sampled files the columns that they leave to their folders {@code name=value}. */
final class FolderColumns {
    private FolderColumns() {}

    static List<Excerpt> addTo(List<Excerpt> files, SourcePattern pattern) {
        Set<String> textual = new HashSet<>();
        files.stream()
                .flatMap(file -> pattern.columnFolders(file.path()).stream())
                .filter(folder -> FolderText.exactly(ColumnType.INT, folder.text()) == null)
                .forEach(folder -> textual.add(folder.name()));
        return files.stream()
                .map(file -> {
                    Map<String, ColumnSample> columns = new LinkedHashMap<>(file.columns());
                    for (NamedFolder folder : pattern.columnFolders(file.path())) {
                        if (columns.keySet().stream().noneMatch(folder.name()::equalsIgnoreCase)) {
                            ColumnType type = textual.contains(folder.name()) ? ColumnType.STRING : ColumnType.INT;
                            columns.put(folder.name(), sample(folder, type, file.rows()));
                        }
                    }
                    return new Excerpt(file.path(), columns, file.rows());
                })
                .toList();
    }

    private static ColumnSample sample(NamedFolder folder, ColumnType type, int rows) {
        Column column = new Column(folder.name(), type);
        byte[] value = FolderText.exactly(type, folder.text());
        String text = value == null ? folder.text() : Excerpt.text(column, value);
        return new ColumnSample(column, "a folder's name", Collections.nCopies(rows, text));
    }
}
