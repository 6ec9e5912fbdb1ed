package shardproof.survey;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.job.Job;
import shardproof.job.ShardRule;
import shardproof.job.ShardScheme;
import shardproof.job.ShardScheme.Formula;
import shardproof.row.ColumnType;
import shardproof.row.Values;

/**
 * How rows are dealt to shards.
 *
 * @param fits false if the shards need a map
 * @param evidence what the sample says for it
 */
record RuleGuess(String column, int count, ShardScheme scheme, boolean fits, String evidence) {
    private static final int VALUES_A_FILE = 16;
    private static final double LEAST_AGREEMENT = 0.9;

    /** So many values fit twice the true count by chance once in 4,096 times. */
    private static final int LEAST_WITNESSES = 12;

    /** A value, and the shard in whose folder it was seen. */
    private record Sighting(String text, int shard) {}

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Encoded(byte[] value, int shard) {}

    /**
     * Tries each rule that needs no more than a count on each column in turn.
     *
     * @param candidates the columns that could be keys, the likeliest first
     * @param folders one more than the highest folder's number
     * @param names the shards' names, if they have any
     */
    static RuleGuess of(
            List<TypeGuess> candidates,
            List<Excerpt> files,
            ToIntFunction<String> shardOf,
            int folders,
            List<String> names) {
        Function<Boolean, Optional<RuleGuess>> first =
                needsWitnesses -> Stream.<@Nullable Formula>of(null, Formula.VITESS, Formula.CRC32)
                        .map(formula -> new ShardScheme(formula, List.of(), names))
                        .flatMap(scheme -> candidates.stream()
                                .flatMap(column ->
                                        fit(scheme, column, sightings(column, files, shardOf), folders, needsWitnesses)
                                                .stream()))
                        .findFirst();
        return first.apply(true)
                .orElseGet(() -> new RuleGuess(
                        candidates.stream()
                                .min(Comparator.comparing(each -> !staysInOneShard(sightings(each, files, shardOf))))
                                .orElseThrow()
                                .name(),
                        folders,
                        new ShardScheme(null, List.of(), names),
                        false,
                        first.apply(false)
                                .map(rule -> "the sample is too small to tell: `rule: %s` on %s %s, perhaps by chance"
                                        .formatted(rule.ruleName(), rule.column, rule.evidence))
                                .orElse("neither modulo, crc32 nor vitess fits the sample")));
    }

    /** The job file's word for the rule. */
    String ruleName() {
        return fits ? scheme.ruleName(null) : "map";
    }

    /** The first ten folders of 150 shards also fit the count 10, so the largest count that fits is the true one. */
    private static Optional<RuleGuess> fit(
            ShardScheme scheme, TypeGuess column, Set<Sighting> sightings, int folders, boolean needsWitnesses) {
        if (rule(scheme, column.type(), folders).isEmpty()) {
            return Optional.empty();
        }
        List<Encoded> values = sightings.stream()
                .filter(each -> TextValues.canonical(column.column(), each.text()) != null)
                .map(each -> new Encoded(Values.parse(column.type(), each.text()), each.shard()))
                .toList();
        // A value that equals its shard's number fits every count of modulo.
        long witnesses = sightings.stream()
                .filter(each -> !each.text().equals(Integer.toString(each.shard())))
                .count();
        boolean witnessed = witnesses >= Math.max(LEAST_WITNESSES, values.size() / 2);
        // A checksum of a few values fits by chance, unless Vitess's own names vouch for it.
        boolean keyRanges =
                scheme.formula() == Formula.VITESS && !scheme.names().isEmpty();
        if (values.isEmpty() || (needsWitnesses && scheme.formula() != null && !witnessed && !keyRanges)) {
            return Optional.empty();
        }
        int largest = witnessed && scheme.names().isEmpty() ? Job.MAX_SHARDS : folders;
        return IntStream.iterate(largest, count -> count >= folders, count -> count - 1)
                .filter(count -> scheme.formula() != Formula.VITESS || keyRanges || Integer.bitCount(count) == 1)
                .filter(count -> agreeing(values, scheme.rule(column.type(), count)) > 0)
                .mapToObj(count -> new RuleGuess(
                        column.name(),
                        count,
                        scheme,
                        true,
                        "fits %d of %d sampled values"
                                .formatted(agreeing(values, scheme.rule(column.type(), count)), values.size())))
                .findFirst();
    }

    private static Optional<ShardRule> rule(ShardScheme scheme, ColumnType type, int count) {
        try {
            return Optional.of(scheme.rule(type, count));
        } catch (BadInputException notForSuchShards) {
            return Optional.empty();
        }
    }

    /** How many values the rule puts where they were seen, or 0 if too many lie elsewhere. */
    private static int agreeing(List<Encoded> values, ShardRule rule) {
        int elsewhere = 0;
        for (Encoded each : values) {
            elsewhere += rule.shardOf(each.value(), 0, each.value().length) == each.shard() ? 0 : 1;
            if (values.size() - elsewhere < LEAST_AGREEMENT * values.size()) {
                return 0;
            }
        }
        return values.size() - elsewhere;
    }

    private static boolean staysInOneShard(Set<Sighting> sightings) {
        return sightings.stream().map(Sighting::text).distinct().count() >= LEAST_AGREEMENT * sightings.size();
    }

    private static Set<Sighting> sightings(TypeGuess column, List<Excerpt> files, ToIntFunction<String> shardOf) {
        Set<Sighting> sightings = new LinkedHashSet<>();
        for (Excerpt file : files) {
            int shard = shardOf.applyAsInt(file.path());
            if (shard >= 0) {
                file.texts(column.name()).stream()
                        .distinct()
                        .limit(VALUES_A_FILE)
                        .forEach(text -> sightings.add(new Sighting(text, shard)));
            }
        }
        return sightings;
    }
}
