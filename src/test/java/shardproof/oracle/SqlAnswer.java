package shardproof.oracle;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The interface's rules as SQL: an exact comparison of whole values, with no hashing. It reads the values that went into
 * the Parquet writers, not the files, so no reader's mistake can be shared with the verifier.
 */
final class SqlAnswer {
    private SqlAnswer() {}

    /**
     * @param cause what the reason for a refusal must mention
     * @param movedIntoRange whether a folder puts a row into the range, and its stored value does not
     * @param offenders each offending key, as text in the key's order
     */
    record Shard(
            String verdict,
            String cause,
            boolean movedIntoRange,
            long sourceRows,
            long archiveRows,
            Map<List<String>, Offence> offenders) {}

    /**
     * @param columns those in which the key's rows differ
     * @param archiveCopy for a key with a misplaced source row, how the archive's rows of it compare; else null
     * @param sourceRows like {@code archiveRows}, null unless keys may repeat
     */
    record Offence(
            String kind,
            List<String> sourceFiles,
            List<String> archiveFiles,
            List<String> columns,
            String archiveCopy,
            Long sourceRows,
            Long archiveRows) {}

    static List<Shard> of(DuckDb duck, RandomJob job, Map<Place, List<List<Object>>> files) throws SQLException {
        load(duck, job, files);
        duck.execute("""
                CREATE OR REPLACE TABLE placed AS
                SELECT *, folder IS NOT NULL AS in_source,
                       coalesce(folder::INT, ruled) AS shard,
                       CASE WHEN in_source THEN ruled IS DISTINCT FROM shard ELSE false %s END AS misplaced,
                       (shard IS NULL AND inside AND %s) OR (folder_inside AND NOT inside) %s AS faulty
                FROM (SELECT *, (%s)::INT AS ruled, coalesce(%s, false) AS inside,
                             coalesce(%s, false) AS folder_inside FROM stored)
                """.formatted(
                join(job.pathFields, " ", field -> "OR path_%1$s IS DISTINCT FROM %1$s".formatted(field.name())),
                job.ignoresUnmapped ? "misplaced" : "true",
                join(job.key, " ", field -> "OR " + field.name() + " IS NULL"),
                rule(job),
                inside(job.settings),
                inside(job.settings).replace("axis", "folder_axis")));
        List<List<String>> offenders = job.keysRepeat
                ? ofRepeatingKeys(duck, job)
                : duck.query("""
                SELECT * FROM (
                  SELECT shard,
                         CASE WHEN bool_or(misplaced) THEN 'misplaced'
                              WHEN count_if(in_source) > 1 OR count_if(NOT in_source) > 1 THEN 'duplicate'
                              WHEN bool_and(in_source) THEN 'missing'
                              WHEN bool_and(NOT in_source) THEN 'extra'
                              WHEN count(DISTINCT [%1$s]) > 1 THEN 'altered'
                         END AS kind,
                         string_agg(DISTINCT file, '|') FILTER (in_source),
                         string_agg(DISTINCT file, '|') FILTER (NOT in_source),
                         concat_ws('|', %3$s),
                         CASE WHEN bool_or(misplaced AND in_source) THEN any_value(copy) END, NULL, NULL,
                         %2$s
                  FROM placed JOIN (
                    -- A shard's source rows are held against the archive's rows of their key, in whichever shard.
                    SELECT range AS shard, %2$s,
                           CASE WHEN bool_and(in_source) THEN 'absent'
                                WHEN count(DISTINCT [%1$s]) > 1 THEN 'different' ELSE 'equal' END AS copy
                    FROM placed JOIN range(%4$s) ON placed.shard = range OR NOT in_source
                    WHERE inside GROUP BY range, %2$s) USING (shard, %2$s)
                  WHERE inside AND NOT faulty GROUP BY shard, %2$s)
                WHERE kind IS NOT NULL
                """.formatted(
                                join(job.fields, ", ", Field::name),
                                join(job.key, ", ", Field::name),
                                join(
                                        job.fields,
                                        ", ",
                                        field -> "CASE WHEN count(DISTINCT [%1$s]) > 1 THEN '%1$s' END"
                                                .formatted(field.name())),
                                job.shardCount));
        List<List<String>> counts = duck.query("""
                SELECT count(*) FILTER (inside AND in_source), count(*) FILTER (inside AND NOT in_source),
                       count(*) FILTER (faulty) + (SELECT count(*) FROM placed WHERE faulty AND NOT in_source),
                       range IN (SELECT folder::INT FROM source_files),
                       EXISTS (FROM placed moved WHERE moved.folder_inside AND NOT moved.inside
                               AND (moved.shard = range OR NOT moved.in_source))
                FROM range(%s) LEFT JOIN placed ON shard = range GROUP BY range ORDER BY range
                """.formatted(job.shardCount));
        return IntStream.range(0, job.shardCount)
                .mapToObj(shard -> shard(shard, counts.get(shard), offenders, job.keysRepeat))
                .toList();
    }

    /** A row's surplus is by how many copies the source exceeds the archive. A column differs if one of its values has any. */
    private static List<List<String>> ofRepeatingKeys(DuckDb duck, RandomJob job) throws SQLException {
        String key = join(job.key, ", ", Field::name);
        String surplus = "sum(if(in_source, 1, -1)) OVER (PARTITION BY shard, " + key + ", %s)";
        return duck.query("""
                SELECT * FROM (
                  SELECT shard,
                    CASE WHEN bool_or(misplaced) THEN 'misplaced'
                         WHEN max(surplus) > 0 AND min(surplus) < 0 THEN 'altered'
                         WHEN max(surplus) > 0 THEN 'missing'
                         WHEN min(surplus) < 0 THEN 'extra'
                    END AS kind,
                    string_agg(DISTINCT file, '|') FILTER (in_source),
                    string_agg(DISTINCT file, '|') FILTER (NOT in_source),
                    CASE WHEN count_if(in_source) = count_if(NOT in_source) THEN nullif(concat_ws('|', %4$s), '') END,
                    NULL, count_if(in_source), count_if(NOT in_source), %1$s
                  FROM (SELECT *, %2$s AS surplus, %3$s FROM placed WHERE inside AND NOT faulty AND shard IS NOT NULL)
                  GROUP BY shard, %1$s)
                WHERE kind IS NOT NULL
                """.formatted(
                key,
                surplus.formatted(join(job.fields, ", ", Field::name)),
                join(job.fields, ", ", field -> surplus.formatted(field.name()) + " AS surplus_" + field.name()),
                join(
                        job.fields,
                        ", ",
                        field -> "CASE WHEN max(surplus_%1$s) > 0 THEN '%1$s' END".formatted(field.name()))));
    }

    private static Shard shard(int shard, List<String> counts, List<List<String>> allOffenders, boolean counted) {
        Map<List<String>, Offence> offenders = new HashMap<>();
        for (List<String> row : allOffenders) {
            if (Integer.parseInt(row.get(0)) == shard) {
                offenders.put(
                        row.subList(8, row.size()),
                        new Offence(
                                row.get(1),
                                split(row.get(2)),
                                split(row.get(3)),
                                split(row.get(4)),
                                row.get(5),
                                counted ? Long.valueOf(row.get(6)) : null,
                                counted ? Long.valueOf(row.get(7)) : null));
            }
        }
        String cause = !counts.get(2).equals("0")
                ? "part-"
                : (counts.get(3).equals("false") && !counted) ? "no data file" : null;
        String verdict = cause != null ? "REFUSED" : offenders.isEmpty() ? "VERIFIED" : "MISMATCH";
        return new Shard(
                verdict,
                cause,
                counts.get(4).equals("true"),
                Long.parseLong(counts.get(0)),
                Long.parseLong(counts.get(1)),
                offenders);
    }

    private static String inside(RandomSettings settings) {
        return "true"
                + (settings.from == null
                        ? ""
                        : " AND axis::HUGEINT >= '%s'::HUGEINT".formatted(Type.position(settings.from)))
                + (settings.before == null
                        ? ""
                        : " AND axis::HUGEINT < '%s'::HUGEINT".formatted(Type.position(settings.before)));
    }

    private static String rule(RandomJob job) {
        String column = job.shardField.name();
        if (!job.map.isEmpty()) {
            return "SELECT target FROM shard_map WHERE value = " + column;
        }
        return job.shardField.type() == Type.UUID
                ? "%s::UUID::UHUGEINT %% %s::UHUGEINT".formatted(column, job.shardCount)
                : "(%1$s::HUGEINT %% %2$s + %2$s) %% %2$s".formatted(column, job.shardCount);
    }

    private static void load(DuckDb duck, RandomJob job, Map<Place, List<List<Object>>> files) throws SQLException {
        List<String> columns = new ArrayList<>(List.of("file", "folder", "axis", "folder_axis"));
        job.fields.forEach(field -> columns.add(field.name()));
        job.pathFields.forEach(field -> columns.add("path_" + field.name()));
        List<List<String>> texts = new ArrayList<>();
        files.forEach((place, rows) -> rows.forEach(row -> {
            List<Object> values = new ArrayList<>(List.of(place.path()));
            values.add(place.shard());
            values.add(job.settings.rangeField == null ? null : Type.position(job.settings.rangeField.of(row)));
            int named = job.settings.rangeField == null || place.inSource()
                    ? -1
                    : job.pathFields.indexOf(job.settings.rangeField);
            values.add(named < 0 ? null : Type.position(place.pathValues().get(named)));
            values.addAll(row);
            values.addAll(place.inSource() ? job.pathValues(row) : place.pathValues());
            texts.add(values.stream().map(Type::text).toList());
        }));
        duck.load("stored", columns, texts);
        duck.load(
                "source_files",
                List.of("folder"),
                files.keySet().stream()
                        .filter(Place::inSource)
                        .map(place -> List.of(Type.text(place.shard())))
                        .toList());
        duck.load(
                "shard_map",
                List.of("value", "target"),
                job.map.entrySet().stream()
                        .map(entry -> List.of(Type.text(entry.getKey()), Type.text(entry.getValue())))
                        .toList());
    }

    private static List<String> split(String joined) {
        return joined == null ? List.of() : List.of(joined.split("\\|"));
    }

    private static String join(List<Field> fields, String separator, Function<Field, String> text) {
        return fields.stream().map(text).collect(Collectors.joining(separator));
    }
}
