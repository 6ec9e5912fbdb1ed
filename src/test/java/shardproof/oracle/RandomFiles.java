package shardproof.oracle;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Both sides of a random table as lists of rows, which start out equal. The changes know nothing of the answer that
 * they lead to, so they may overlap, hide or undo one another.
 */
final class RandomFiles {
    private final Dice dice;
    private final RandomJob job;
    private final Consumer<String> seen;
    private final Map<Place, List<List<Object>>> files = new LinkedHashMap<>();
    private final Map<Place, List<List<Object>>> undamaged;
    private Map<Place, List<List<Object>>> onDisk = Map.of();
    private int nextFileNumber;

    RandomFiles(Dice dice, RandomJob job, Consumer<String> seen) {
        this.seen = seen;
        this.dice = dice;
        this.job = job;
        Map<List<Object>, List<Object>> byKey = new LinkedHashMap<>();
        for (int count = 1 + dice.nextInt(dice.oneIn(25) ? 8000 : dice.oneOf(5, 60, 400)); count > 0; count--) {
            List<Object> row = job.newRow();
            byKey.put(job.key.stream().map(field -> field.of(row)).toList(), row);
        }
        List<List<Object>> rows = new ArrayList<>(byKey.values());
        if (job.keysRepeat) {
            addRepeats(rows);
        }
        if (dice.nextBoolean()) {
            rows.sort(job.key.stream()
                    .map(RandomFiles::order)
                    .reduce(Comparator::thenComparing)
                    .orElseThrow());
        }
        Map<Integer, List<List<Object>>> byShard = rows.stream().collect(groupingBy(job::shardOf));
        for (int shard = 0; shard < job.shardCount; shard++) {
            cutIntoFiles(shard, List.of(), byShard.getOrDefault(shard, List.of()));
        }
        dice.shuffled(rows).stream()
                .collect(groupingBy(job::pathValues, LinkedHashMap::new, toList()))
                .forEach((values, members) -> cutIntoFiles(null, values, members));
        undamaged = copy(files);
    }

    /** Adds equal rows and other rows of the same key, in even numbers too, which a careless sum would cancel. */
    private void addRepeats(List<List<Object>> rows) {
        for (int left = dice.oneOf(1, 5, 40); left > 0; left--) {
            List<Object> model = dice.pick(rows);
            List<Object> row = dice.nextBoolean() ? model : job.newRow();
            for (Field field : job.key) {
                row = field.replace(row, field.of(model));
            }
            rows.addAll(Collections.nCopies(dice.oneOf(1, 1, 2, 4, 64), row));
        }
    }

    Map<Place, List<List<Object>>> files() {
        return files;
    }

    void damage(int times) {
        for (int time = 0; time < times; time++) {
            List<Place> filled = files.keySet().stream()
                    .filter(place -> !files.get(place).isEmpty())
                    .toList();
            if (!filled.isEmpty()) {
                damage(dice.pick(filled));
            }
        }
    }

    /** Makes one row unplaceable, which no verdict may pass over. */
    void spoil() {
        Place place = dice.pick(List.copyOf(files.keySet()));
        List<Object> row = job.newRow();
        Object unmapped = job.shardField.type().nearMiss(job.shardField.of(row), dice);
        boolean outsideMap = !place.inSource() && job.hasMapFile() && !job.map.containsKey(unmapped);
        insert(
                place,
                outsideMap
                        ? job.shardField.replace(row, unmapped)
                        : dice.pick(job.key).replace(row, null));
    }

    /** Gives the archive a row whose value the map lacks, in that row's own folder. */
    void addTenant() {
        List<Object> drawn = job.newRow();
        List<Object> row = job.shardField.replace(
                drawn, job.shardField.type().values(dice, true).get());
        if (!job.map.containsKey(job.shardField.of(row))) {
            insertBeside(newPlace(null, job.pathValues(row)), row);
            seen.accept("new tenant");
        }
    }

    /** Puts back every file, or about half of them. */
    void repair(boolean wholly) {
        files.keySet().removeIf(place -> !undamaged.containsKey(place) && (wholly || dice.nextBoolean()));
        copy(undamaged).forEach((place, rows) -> {
            if (wholly || dice.nextBoolean()) {
                files.put(place, rows);
            }
        });
    }

    /** Replaces a file by up to three others with the same rows, as a compaction would. */
    void recut() {
        Place place = dice.pick(List.copyOf(files.keySet()));
        cutIntoFiles(place.shard(), place.pathValues(), files.remove(place));
    }

    /** Brings the folder up to date, and touches no file that is unchanged. */
    void write(Path folder, RandomWriter writer) throws IOException, SQLException {
        for (Place place : onDisk.keySet()) {
            if (!files.containsKey(place)) {
                Files.delete(folder.resolve(place.path()));
            }
        }
        for (var entry : files.entrySet()) {
            if (!entry.getValue().equals(onDisk.get(entry.getKey()))) {
                Path file = folder.resolve(entry.getKey().path());
                Files.createDirectories(file.getParent());
                writer.write(
                        file,
                        storedFields(entry.getKey(), entry.getValue()),
                        entry.getValue(),
                        job.settings.columns.of(entry.getKey().inSource()));
                if (job.settings.skip && dice.oneIn(4)) {
                    leaveSkippedFile(file, entry.getKey().inSource());
                }
                if (dice.oneIn(20)) {
                    // In one of a shard's subfolders, _SUCCESS would mark the others as unfinished.
                    Integer shard = entry.getKey().shard();
                    Path marked = shard == null ? file.getParent() : folder.resolve(job.sourceFolder(shard));
                    Files.write(
                            dice.oneOf(
                                    marked.resolve("_SUCCESS"), file.resolveSibling("." + file.getFileName() + ".crc")),
                            new byte[0]);
                }
            }
        }
        onDisk = copy(files);
    }

    /** In the archive it is a second copy of rows, which must count for nothing. */
    private static void leaveSkippedFile(Path beside, boolean inSource) throws IOException {
        Files.write(
                beside.resolveSibling(RandomSettings.SKIPPED + beside.getFileName()),
                inSource ? new byte[] {'{', '}'} : Files.readAllBytes(beside));
    }

    /** A column may be left out only where the path, its default, or for an optional one NULL, is right about every row. */
    private Map<String, Field> storedFields(Place place, List<List<Object>> rows) {
        List<Field> stored = new ArrayList<>(job.fields);
        for (int level = 0; level < place.pathValues().size(); level++) {
            Field field = job.pathFields.get(level);
            Object value = place.pathValues().get(level);
            if (stored.size() > 1
                    && dice.nextBoolean()
                    && rows.stream().allMatch(row -> Objects.equals(value, field.of(row)))) {
                stored.remove(field);
            }
        }
        for (Field field : job.settings.optional) {
            if (stored.size() > 1 && !dice.oneIn(4) && rows.stream().allMatch(row -> field.of(row) == null)) {
                stored.remove(field);
            }
        }
        job.settings.columns.defaults.forEach((field, value) -> {
            if (stored.size() > 1 && !dice.oneIn(4) && rows.stream().allMatch(row -> value.equals(field.of(row)))) {
                stored.remove(field);
                seen.accept(rows.isEmpty() ? "empty file" : "default");
            }
        });
        RandomColumns.Side side = job.settings.columns.of(place.inSource());
        Map<String, Field> byName = new LinkedHashMap<>();
        for (Field field : stored) {
            byName.put(dice.pick(side.namesOf(field)), field);
            if (side.namesOf(field).size() > 1) {
                seen.accept("two names");
            }
        }
        if (job.settings.uncompared && dice.nextBoolean()) {
            byName.put(RandomSettings.UNCOMPARED, dice.pick(job.fields));
        }
        return byName;
    }

    private void damage(Place place) {
        List<List<Object>> rows = files.get(place);
        int index = dice.nextInt(rows.size());
        List<Object> row = rows.get(index);
        Field field = dice.pick(job.fields);
        boolean inSource = place.inSource();
        switch (dice.nextInt(13)) {
            case 0 -> rows.remove(index);
            case 1 -> insertAtHome(inSource, job.newRow());
            case 2, 3 -> rows.set(index, altered(row, field));
            case 4 -> insertAtHome(inSource, dice.nextBoolean() ? row : altered(row, field));
            case 5 -> {
                insertAtHome(true, row);
                insertAtHome(false, row);
            }
            case 6 -> rows.set(index, dice.pick(rows));
            case 7 -> {
                List<Place> side = files.keySet().stream()
                        .filter(other -> other.inSource() == inSource)
                        .toList();
                insert(dice.pick(side), dice.nextBoolean() ? rows.remove(index) : row);
            }
            case 8 -> {
                int otherIndex = dice.nextInt(rows.size());
                List<Object> other = rows.get(otherIndex);
                rows.set(index, field.replace(row, field.of(other)));
                rows.set(otherIndex, field.replace(other, field.of(row)));
            }
            case 9 -> rows.set(index, exchangedBetweenColumns(row));
            case 10 -> rows.replaceAll(each -> altered(each, field));
            case 11 -> files.put(newPlace(place.shard(), place.pathValues()), new ArrayList<>(rows));
            default -> rows.clear();
        }
    }

    private List<Object> altered(List<Object> row, Field field) {
        Object value = field.of(row);
        if (!field.pool().isEmpty() || dice.oneIn(5)) {
            return field.replace(row, field.values().get());
        }
        if (value == null) {
            return field.replace(row, field.type().blank(dice));
        }
        return field.replace(
                row,
                !job.key.contains(field) && dice.oneIn(4) ? null : field.type().nearMiss(value, dice));
    }

    /** Swaps two columns of one type, or moves the boundary between two strings. */
    private List<Object> exchangedBetweenColumns(List<Object> row) {
        List<Field> free = dice.shuffled(job.fields).stream()
                .filter(field -> field.pool().isEmpty() && !job.key.contains(field))
                .toList();
        for (Field first : free) {
            for (Field second : free) {
                if (first.index() < second.index() && first.type() == second.type()) {
                    return first.type() == Type.STRING
                                    && first.of(row) instanceof String left
                                    && second.of(row) instanceof String right
                            ? second.replace(first.replace(row, left + right), "")
                            : second.replace(first.replace(row, second.of(row)), first.of(row));
                }
            }
        }
        return row;
    }

    /** Into any file of the folder where the row belongs, or a new one. A spoiled row has no such folder. */
    private void insertAtHome(boolean inSource, List<Object> row) {
        if (job.key.stream().anyMatch(field -> field.of(row) == null)
                || (!job.map.isEmpty() && !job.map.containsKey(job.shardField.of(row)))) {
            return;
        }
        insertBeside(inSource ? newPlace(job.shardOf(row), List.of()) : newPlace(null, job.pathValues(row)), row);
    }

    private void insertBeside(Place fresh, List<Object> row) {
        List<Place> choices = new ArrayList<>(List.of(fresh));
        files.keySet().stream()
                .filter(place -> Objects.equals(place.shard(), fresh.shard())
                        && place.pathValues().equals(fresh.pathValues()))
                .forEach(choices::add);
        insert(dice.pick(choices), row);
    }

    private void insert(Place place, List<Object> row) {
        List<List<Object>> rows = files.computeIfAbsent(place, _ -> new ArrayList<>());
        // Beside its original, a copy leaves a sorted file sorted, though no longer strictly.
        rows.add(rows.contains(row) && dice.nextBoolean() ? rows.indexOf(row) : dice.nextInt(rows.size() + 1), row);
    }

    /** Some of the files may be empty. */
    private void cutIntoFiles(Integer shard, List<Object> pathValues, List<List<Object>> rows) {
        int from = 0;
        for (int left = dice.oneOf(1, 1, 2, 3); left > 0; left--) {
            int to = left == 1 ? rows.size() : dice.nextInt(from, rows.size() + 1);
            files.put(newPlace(shard, pathValues), new ArrayList<>(rows.subList(from, to)));
            from = to;
        }
    }

    private Place newPlace(Integer shard, List<Object> pathValues) {
        String folder = shard == null
                ? job.archiveFolder(pathValues, dice.oneOf("2025", "2026")) + dice.oneOf("", "", "2026/", "a/b c/")
                : job.sourceFolder(shard) + dice.oneOf("", "", "1/", "_staged/");
        return new Place(
                folder + "part-" + nextFileNumber++ + dice.oneOf(".parquet", ".gz.parquet", ""), shard, pathValues);
    }

    @SuppressWarnings("unchecked") // A column's values are of one class, which compares with itself.
    private static Comparator<List<Object>> order(Field field) {
        return (left, right) -> field.type() == Type.UUID || field.type() == Type.BYTES
                ? Type.text(field.of(left)).compareTo(Type.text(field.of(right)))
                : ((Comparable<Object>) field.of(left)).compareTo(field.of(right));
    }

    private static Map<Place, List<List<Object>>> copy(Map<Place, List<List<Object>>> files) {
        Map<Place, List<List<Object>>> copy = new LinkedHashMap<>();
        files.forEach((place, rows) -> copy.put(place, new ArrayList<>(rows)));
        return copy;
    }
}
