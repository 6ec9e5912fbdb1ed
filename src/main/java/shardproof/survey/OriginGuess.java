package shardproof.survey;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import shardproof.job.NamedFolder;
import shardproof.job.ShardScheme;
import shardproof.job.SourcePattern;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.survey.Excerpt.ColumnSample;

/** A column or folder that only the archive has, and whose values are the numbers or names of the source's shards. */
record OriginGuess(Column column, Sharding shards) {
    /** {@code shards} are those that the source's folders show. */
    static Optional<OriginGuess> find(Sharding shards, List<Excerpt> source, List<Excerpt> archive) {
        Map<String, Set<String>> added = new LinkedHashMap<>();
        for (Excerpt file : archive) {
            file.columns()
                    .forEach((name, sample) ->
                            added.computeIfAbsent(name, _ -> new TreeSet<>()).addAll(sample.texts()));
            NamedFolder.in(file.path())
                    .forEach(folder -> added.computeIfAbsent(folder.name(), _ -> new TreeSet<>())
                            .add(folder.text()));
        }
        added.keySet().removeAll(Excerpt.names(source));
        List<String> names = shards.rule().scheme().names();
        Set<String> numbers = IntStream.range(0, shards.rule().count())
                .mapToObj(Integer::toString)
                .collect(Collectors.toSet());
        return added.entrySet().stream()
                .filter(each -> each.getValue().size() > 1)
                .filter(each -> (names.isEmpty() ? numbers : Set.copyOf(names)).containsAll(each.getValue()))
                .findFirst()
                .map(each -> new OriginGuess(
                        new Column(each.getKey(), names.isEmpty() ? ColumnType.INT : ColumnType.STRING), shards));
    }

    Sharding sharding() {
        var scheme = new ShardScheme(
                ShardScheme.Formula.ORIGIN, List.of(), shards.rule().scheme().names());
        return new Sharding(
                shards.pattern(),
                shards.exported(),
                new RuleGuess(
                        column.name(),
                        shards.rule().count(),
                        scheme,
                        true,
                        "only the archive has the column, and its values are the shards"));
    }

    /** The source's files, with the column first. */
    List<Excerpt> addTo(List<Excerpt> files) {
        List<String> names = shards.rule().scheme().names();
        var pattern = new SourcePattern(shards.pattern(), names);
        List<Excerpt> whole = new ArrayList<>();
        for (Excerpt file : files) {
            int shard = pattern.shardOf(file.path());
            if (shard >= 0) {
                String value = names.isEmpty() ? Integer.toString(shard) : names.get(shard);
                Map<String, ColumnSample> columns = new LinkedHashMap<>();
                columns.put(
                        column.name(), new ColumnSample(column, "its shard", Collections.nCopies(file.rows(), value)));
                columns.putAll(file.columns());
                whole.add(new Excerpt(file.path(), columns, file.rows()));
            }
        }
        return whole;
    }
}
