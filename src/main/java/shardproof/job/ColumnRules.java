package shardproof.job;

import static java.util.stream.Collectors.joining;
import static shardproof.job.JobRules.require;
import static shardproof.job.JobRules.typeOf;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/** What makes the settings for single columns valid. */
final class ColumnRules {
    private ColumnRules() {}

    static void checkOptional(
            List<String> optional, List<Column> columns, List<String> key, Job.@Nullable Range range, String archive) {
        checkMayLack(optional, "be optional", columns, key, range, archive);
    }

    static void checkDefaults(
            List<String> optional, List<Column> columns, List<String> key, Job.@Nullable Range range, String archive) {
        List<String> defaulted = Column.names(
                columns.stream().filter(column -> column.defaultValue() != null).toList());
        checkMayLack(defaulted, "have a default", columns, key, range, archive);
        defaulted.forEach(
                column -> require(!optional.contains(column), "'%s' cannot have a default: it is optional", column));
    }

    static void checkSide(SideSettings side, List<Column> columns, List<String> key) {
        checkNames(side.names(), columns);
        checkUncompared(side.uncompared(), side.names(), columns, side.table() != null);
        side.units().forEach((column, unit) -> checkUnit(column, unit, columns));
        side.nulls().keySet().forEach(column -> checkNull(column, columns, key));
    }

    static void checkNames(Map<String, List<String>> names, List<Column> columns) {
        names.forEach((column, own) -> {
            typeOf(column, columns);
            require(
                    !own.isEmpty() && own.size() <= Job.MAX_COLUMNS,
                    "'%s' needs 1 to %d names",
                    column,
                    Job.MAX_COLUMNS);
        });
        Map<String, String> columnByName = new HashMap<>();
        for (String column : Column.names(columns)) {
            for (String name : Set.copyOf(names.getOrDefault(column, List.of(column)))) {
                JobRules.checkColumnName(name);
                String other = columnByName.put(name, column);
                require(other == null, "'%s' and '%s' would both be read from the column '%s'", other, column, name);
            }
        }
    }

    /** A table has one schema, in which a new column may have a renamed one's former name. In a folder, that could be an older file's. */
    static void checkUncompared(
            List<String> uncompared, Map<String, List<String>> names, List<Column> columns, boolean inTable) {
        require(uncompared.size() <= Job.MAX_COLUMNS, "at most %d columns can be uncompared", Job.MAX_COLUMNS);
        Set<String> compared = new HashSet<>(Column.names(columns));
        compared.removeIf(name -> inTable && names.containsKey(name));
        names.values().forEach(compared::addAll);
        for (String name : uncompared) {
            JobRules.checkColumnName(name);
            require(!compared.contains(name), "'%s' cannot be uncompared: it is a column of the job", name);
        }
    }

    static void checkUnit(String column, Unit unit, List<Column> columns) {
        List<Unit> fitting = Unit.of(typeOf(column, columns));
        Column element = columns.get(Column.names(columns).indexOf(column)).innermost();
        require(
                fitting.contains(unit) || (unit == Unit.FLOAT32 && element.type() == ColumnType.FLOAT),
                "'%s' cannot have the unit %s: its type, %s, takes %s",
                column,
                unit,
                typeOf(column, columns).text(),
                fitting.isEmpty()
                        ? "none"
                        : fitting.stream().map(Unit::toString).collect(joining(", ")));
    }

    static void checkNull(String column, List<Column> columns, List<String> key) {
        typeOf(column, columns);
        require(!key.contains(column), "'%s' cannot be under nulls: it is part of the key", column);
    }

    /** A placeholder stands for the folder's text as it is, so that an archive file and its folder would disagree. */
    static void checkArchiveNulls(SideSettings side, List<Column> columns, String archive) {
        for (String column : PathPattern.archive(archive, columns).columns()) {
            require(
                    !side.nulls().containsKey(column),
                    "'%s' cannot be under nulls: the archive's path names it",
                    column);
        }
    }

    private static void checkMayLack(
            List<String> lacked,
            String setting,
            List<Column> columns,
            List<String> key,
            Job.@Nullable Range range,
            String archive) {
        Set<String> inPath = PathPattern.archive(archive, columns).columns();
        for (String column : lacked) {
            typeOf(column, columns);
            require(!key.contains(column), "'%s' cannot %s: it is part of the key", column, setting);
            require(
                    range == null || !range.column().equals(column),
                    "'%s' cannot %s: the range uses it",
                    column,
                    setting);
            require(!inPath.contains(column), "'%s' cannot %s: the archive's path names it", column, setting);
        }
    }
}
