package shardproof.job;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static java.util.Objects.requireNonNullElse;
import static shardproof.job.JobRules.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;
import shardproof.common.Shared;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/**
 * What a job's {@code shards} say besides their count, their column and their map. A job that says no more has {@link
 * #PLAIN}, which leaves no trace in its JSON.
 *
 * @param formula null under {@code modulo} and {@code map}, which the map's presence tells apart
 * @param bounds under {@code range}, the least value of each shard but the first
 * @param names what {@code {shard}} matches, by shard; empty if it matches numbers
 */
public record ShardScheme(
        @Nullable Formula formula,
        @JsonInclude(NON_EMPTY) List<String> bounds,
        @JsonInclude(NON_EMPTY) List<String> names) {
    public static final ShardScheme PLAIN = new ShardScheme(null, List.of(), List.of());

    public static final ShardScheme SINGLE = new ShardScheme(Formula.SINGLE, List.of(), List.of());

    /** Every certificate states these lists, so their memory grows with the square of their length. */
    public static final int MAX_LISTED_SHARDS = 2_048;

    private static final Pattern NAME = Pattern.compile("[^/_.\\p{Cntrl}][^/\\p{Cntrl}]{0,63}");

    /** A rule that places values without a map. */
    public enum Formula {
        RANGE,
        CRC32,
        VITESS,
        ORIGIN,
        /** The job file has no {@code shards}. The key's first column stands in for the shard column, but names no tenant. */
        SINGLE;

        @JsonValue
        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Has Jackson leave out {@link #PLAIN}. */
    public static final class IsPlain {
        @Override
        public boolean equals(Object other) {
            return PLAIN.equals(other);
        }

        @Override
        public int hashCode() {
            return 0;
        }
    }

    public ShardScheme {
        bounds = Shared.copyOf(List.copyOf(requireNonNullElse(bounds, List.of())));
        names = Shared.copyOf(List.copyOf(requireNonNullElse(names, List.of())));
    }

    /** The job file's word for the rule. */
    public String ruleName(@Nullable String mapSha256) {
        return formula != null ? formula.label() : mapSha256 == null ? "modulo" : "map";
    }

    /**
     * Under {@code origin}, the job's shard column with the default that it has in one shard's source. Null under any other
     * rule, and for an owner that is no shard.
     */
    public static @Nullable Column originOf(Job job, int owner) {
        ShardScheme scheme = job.shardScheme();
        if (scheme.formula != Formula.ORIGIN || owner < 0) {
            return null;
        }
        ColumnType type = job.typeOf(job.shardColumn());
        return new Column(job.shardColumn(), type).withDefault(OriginRule.valueOf(type, scheme.names, owner));
    }

    /** Whether {@code {shard}} matches the same folders for this shard under both. */
    public boolean namesAlike(ShardScheme other, int shard) {
        return nameOf(shard).equals(other.nameOf(shard));
    }

    /** Throws a {@code BadInputException} unless this is a rule for such shards, and returns it in its one spelling. */
    ShardScheme checked(ColumnType type, int shardCount, @Nullable String mapSha256) {
        checkNames(names, shardCount);
        require(bounds.isEmpty() || formula == Formula.RANGE, "only the rule range takes bounds");
        if (mapSha256 != null) {
            require(formula == null, "only the rule map takes a map");
            require(Sha256.isHex(mapSha256), "the map's hash is no SHA-256 in hex");
            return this;
        }
        return rule(type, shardCount) instanceof RangeRule range
                ? new ShardScheme(formula, range.spelling(), names)
                : this;
    }

    /** A source's rows have one origin, so a range on it would only choose shards. */
    public void checkRange(Job.@Nullable Range range, String shardColumn) {
        require(
                formula != Formula.ORIGIN || range == null || !range.column().equals(shardColumn),
                "the range cannot be on the column of the rule origin");
    }

    /** The rule of a job without a map. */
    public ShardRule.Computed rule(ColumnType type, int shardCount) {
        return switch (formula) {
            case null -> ShardRule.Modulo.of(type, shardCount);
            case RANGE -> new RangeRule(type, bounds, shardCount);
            case CRC32 -> new Crc32Rule(type, shardCount);
            case VITESS -> new VitessRule(type, names, shardCount);
            case ORIGIN -> new OriginRule(type, names, shardCount);
            case SINGLE -> {
                require(shardCount == 1 && names.isEmpty(), "a job without shards has only the shard 0");
                yield new ShardRule.Single();
            }
        };
    }

    static void checkNames(List<String> names, int shardCount) {
        require(names.size() <= MAX_LISTED_SHARDS, "at most %d shards can have names", MAX_LISTED_SHARDS);
        require(
                names.isEmpty() || names.size() == shardCount,
                "%d shards need as many names, not %d",
                shardCount,
                names.size());
        Set<String> seen = new HashSet<>();
        for (String name : names) {
            require(
                    NAME.matcher(name).matches(),
                    "'%s' cannot name a shard: a name has 1 to 64 characters and no slash, and starts with neither _ nor a dot",
                    name);
            require(seen.add(name), "two shards have the name '%s'", name);
        }
    }

    private String nameOf(int shard) {
        return shard < names.size() ? names.get(shard) : "";
    }
}
