package shardproof.control.operator;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static shardproof.control.operator.RandomOperatorFiles.rowsOf;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import shardproof.control.operator.RandomOperatorFiles.File;
import shardproof.control.operator.RandomOperatorFiles.Row;

/** The database behind the exports, and all that a {@link RandomOperator} does to the files without being advised to. */
final class RandomOperatorData {
    static final int WORKSPACES = 4;
    static final int DAYS = 3;

    private final RandomOperatorFiles files;
    private final List<Row> database = new ArrayList<>();
    private int lastId = 100;

    /** Writes a source and an archive that match. */
    RandomOperatorData(RandomOperatorFiles files, RandomOperatorJob job) {
        this.files = files;
        for (int workspace = 0; workspace < WORKSPACES; workspace++) {
            for (int id = 0; id < 2; id++) {
                database.add(new Row(workspace, id, (workspace / 2 + id) % DAYS, "first" + workspace + id, null));
            }
        }
        job.job().shards().forEach(shard -> export(job, shard, 0));
        archive(job, database);
    }

    /** Exports a shard in one of three cuts, and removes the last export unless {@code pick} says to write over it. */
    void export(RandomOperatorJob job, int shard, int pick) {
        String folder = job.sourceFolder(shard);
        if (folder == null) {
            return;
        }
        if (pick % 5 != 4) {
            files.below(folder).forEach(files::remove);
        }
        List<Function<Row, Long>> cuts = List.of(Row::workspace, Row::day, _ -> 0L);
        database.stream()
                .filter(row -> job.shardOf(row) == shard)
                .collect(groupingBy(cuts.get(pick % cuts.size()), TreeMap::new, toList()))
                .forEach((part, rows) -> files.write(folder + "part-" + part, rows, job.sourceText()));
    }

    void archive(RandomOperatorJob job, List<Row> rows) {
        rows.stream()
                .collect(groupingBy(Row::workspace, TreeMap::new, toList()))
                .forEach((workspace, own) -> files.add(job.archiveFolder(workspace), own, job.archiveText()));
    }

    /** A new row reaches the source, the archive or both. It may open a new workspace. */
    void addLateRow(RandomOperatorJob job, int workspace, int pick) {
        boolean noted =
                job.compares("note") || job.job().archiveSettings().uncompared().contains("note");
        Row row = new Row(workspace, ++lastId, pick % DAYS, "later" + lastId, noted && pick % 5 < 2 ? "note" : null);
        database.add(row);
        String folder = job.shardOf(row) < 0 ? null : job.sourceFolder(job.shardOf(row));
        if (pick % 4 != 2 && folder != null) {
            files.add(folder, List.of(row), job.sourceText());
        }
        if (pick % 4 != 3) {
            archive(job, List.of(row));
        }
    }

    /** A row with a new id reaches the database and both sides. */
    void addRowLike(RandomOperatorJob job, Row like) {
        Row row = rowLike(like);
        addRow(job, row, row);
    }

    /** The same for a given row, which the archive may get in another form. */
    void addRow(RandomOperatorJob job, Row row, Row archived) {
        database.add(row);
        files.add(Objects.requireNonNull(job.sourceFolder(job.shardOf(row))), List.of(row), job.sourceText());
        archive(job, List.of(archived));
    }

    Row rowLike(Row like) {
        return new Row(like.workspace(), ++lastId, like.day(), "later" + lastId, like.note());
    }

    /** Changes a row in the database, where the next export finds it. */
    void updateRow(int pick) {
        if (!database.isEmpty()) {
            Row row = database.get(pick % database.size());
            database.set(
                    pick % database.size(),
                    pick % 5 < 3 ? row.withText("newer" + ++lastId) : row.withDay((row.day() + 1) % DAYS));
        }
    }

    /** Removes a row from the database and from both sides, as after a privacy request. Another may take its place. */
    void eraseRow(RandomOperatorJob job, int pick) {
        List<Row> archived = rowsOf(files.below(job.archiveTop()));
        if (archived.isEmpty()) {
            return;
        }
        Row row = archived.get(pick % archived.size());
        deleteFromDatabase(List.of(row));
        files.below(job.archiveTop()).forEach(file -> files.drop(file.path(), row::sameKey));
        if (pick % 5 != 0) {
            addLateRow(job, (int) row.workspace(), (int) row.day() * 4);
        }
        if (job.shardOf(row) >= 0) {
            export(job, job.shardOf(row), pick);
        }
    }

    boolean isCurrent(List<Row> rows) {
        return database.containsAll(rows);
    }

    void deleteFromDatabase(List<Row> rows) {
        database.removeIf(row -> rows.stream().anyMatch(row::sameKey));
    }

    /** Leaves a copy of another shard's row in a shard's source, or its only one, as when a workspace has moved. */
    void misplaceRow(RandomOperatorJob job, int shard, int pick) {
        String folder = job.sourceFolder(shard);
        List<Row> others =
                database.stream().filter(row -> job.shardOf(row) != shard).toList();
        if (folder == null || others.isEmpty()) {
            return;
        }
        Row row = others.get(pick / 4 % others.size());
        if (pick % 4 == 0 && job.shardOf(row) >= 0) {
            files.below(job.sourceFolder(job.shardOf(row))).forEach(file -> files.drop(file.path(), row::sameKey));
        }
        Row late = new Row(row.workspace(), ++lastId, row.day(), "stray" + lastId, null);
        files.add(
                folder, List.of(pick % 4 == 1 ? late : pick % 4 == 2 ? row.withText("stray") : row), job.sourceText());
    }

    /** Replaces the files of one archive folder with one file. */
    void compact(RandomOperatorJob job, int workspace) {
        List<File> old = files.below(job.archiveFolder(workspace));
        if (!old.isEmpty()) {
            files.add(job.archiveFolder(workspace), rowsOf(old).reversed(), job.archiveText());
            old.forEach(files::remove);
        }
    }

    void damage(RandomOperatorJob job, int kind, int pick) {
        List<File> archive = files.below(job.archiveTop());
        if (archive.isEmpty()) {
            return;
        }
        File file = archive.get(pick % archive.size());
        if (file.rows().isEmpty() || kind == 0) {
            files.remove(file);
            return;
        }
        Row row = file.rows().get(pick / archive.size() % file.rows().size());
        switch (kind) {
            case 1 -> files.drop(file.path(), row::equals);
            case 2 ->
                replace(file, row, old -> pick % 3 == 0 ? old.withDay((old.day() + 1) % DAYS) : old.withText("wrong"));
            case 3 -> files.add(job.archiveFolder(row.workspace() + pick % 2), List.of(row), job.archiveText());
            case 4 -> {
                files.drop(file.path(), row::equals);
                String folder = pick % 2 == 0
                        ? job.archiveFolder(row.workspace() + 1)
                        : job.archiveFolder(row.workspace()) + RandomOperatorJob.HIDDEN + "/";
                files.add(folder, List.of(row), job.archiveText());
            }
            default -> files.write(file.path(), List.of(), pick % 2 == 0 ? null : file.textColumn());
        }
    }

    /** Copies all files below one folder to another, from which it first removes every file. */
    void copy(String from, String to) {
        List<File> copied = files.below(from);
        files.below(to).forEach(files::remove);
        copied.forEach(file -> files.write(to + file.path().substring(from.length()), file.rows(), file.textColumn()));
    }

    void renameText(List<File> some, String name) {
        some.forEach(file -> files.write(file.path(), file.rows(), name));
    }

    private void replace(File file, Row row, UnaryOperator<Row> change) {
        files.write(
                file.path(),
                file.rows().stream()
                        .map(each -> each.equals(row) ? change.apply(each) : each)
                        .toList(),
                file.textColumn());
    }
}
