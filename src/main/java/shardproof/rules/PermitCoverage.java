package shardproof.rules;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.RangeBounds;
import shardproof.job.ShardRule;
import shardproof.job.ShardSet;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.InvalidValueException;
import shardproof.row.Values;
import tools.jackson.databind.JsonNode;

/**
 * Finds the rows that were certified for deletion, and that an edit of the job has since taken out of its sight. A later
 * verdict takes a certificate's place only if it was about those rows and columns too.
 */
public final class PermitCoverage {
    private static final String OTHER_JOB =
            ". Verify and release them under another job name, and audit this job with --shards";

    private static final Refusal UNRECORDED = new Refusal(
            Code.UNACCOUNTED,
            "an earlier version may have passed a check of the shard, and its source is gone or has left the job without a"
                    + " release, so no audit covers its rows. Give the job this shard and its source again, and verify it");

    private final Job job;
    private final List<ShardState> shards;
    private final ListMultimap<Integer, Permit> permits;
    private final Function<Placing, ShardRule.Fates> findFates;
    private final BiPredicate<String, Decision.Source> hasEveryFile;
    private final Map<Placing, ShardRule.Fates> fates = new HashMap<>();
    private final Map<Placing, List<Integer>> unread = new HashMap<>();

    /**
     * The two functions may read evidence, and are asked only where that matters.
     *
     * @param fates what the job's rule does to the values of an earlier one
     * @param hasEveryFile whether the manifest of that name is known to have each data file of a source
     */
    public PermitCoverage(
            Job job,
            List<ShardState> shards,
            List<Permit> permits,
            Function<Placing, ShardRule.Fates> fates,
            BiPredicate<String, Decision.Source> hasEveryFile) {
        this.hasEveryFile = hasEveryFile;
        this.job = job;
        this.shards = shards;
        this.permits = Multimaps.index(permits, Permit::shard);
        findFates = fates;
    }

    /** Why an audit of all shards may not pass, by shard. The job need not have that shard any more. */
    public SortedMap<Integer, Refusal> refusals() {
        SortedMap<Integer, Refusal> found = new TreeMap<>();
        for (Permit permit : permits.values()) {
            String gap = permit.basis().source().rows().count() == 0 || isCarriedOn(permit) ? null : gap(permit);
            if (gap != null && !hasOnlyGrown(permit)) {
                found.put(permit.shard(), new Refusal(Code.UNACCOUNTED, "the shard was certified for deletion" + gap));
            }
        }
        return found;
    }

    /**
     * The same for a job that has passed a check. Up to 0.5.0, nothing recorded for which shard, nor under which terms, so
     * any VERIFIED of that time counts.
     */
    public SortedMap<Integer, Refusal> withUnrecordedChecks(IntFunction<Trail> trails) {
        SortedMap<Integer, Refusal> found = refusals();
        for (int shard : ContiguousSet.closedOpen(0, shards.size())) {
            ShardState state = shards.get(shard);
            boolean gone =
                    shard < job.shardCount() ? Long.valueOf(0).equals(state.dataFiles()) : job.mapSha256() != null;
            if (gone && !permits.containsKey(shard) && PermitRule.isOfEarlierVersion(state, trails.apply(shard))) {
                found.put(shard, UNRECORDED);
            }
        }
        return found;
    }

    /** Whether its source is still in place, or another verdict has had the same files or rows, and so answers for them. */
    private boolean isCarriedOn(Permit permit) {
        if (permit.shard() >= job.shardCount()) {
            return false;
        }
        Decision.Source certified = permit.basis().source();
        return certified.files().equals(shards.get(permit.shard()).sourceFiles())
                || laterVerdicts(permit)
                        .map(Decision.Basis::source)
                        .anyMatch(later -> later.files().equals(certified.files())
                                || later.rows().equals(certified.rows()));
    }

    /**
     * The same for a verdict that had further files. A restored release may be the older one, so it answers only for files
     * with rows outside the certificate's range, which that did not let go.
     */
    private boolean hasOnlyGrown(Permit permit) {
        Decision.Source certified = permit.basis().source();
        return permit.shard() < job.shardCount()
                && (!permit.formerHashKey() || certified.outsideRows() > 0)
                && Stream.concat(
                                laterVerdicts(permit).map(Decision.Basis::manifest),
                                Stream.ofNullable(shards.get(permit.shard()).verified())
                                        .map(ShardState.Verified::manifest))
                        .distinct()
                        .anyMatch(manifest -> hasEveryFile.test(manifest, certified));
    }

    private Stream<Decision.Basis> laterVerdicts(Permit permit) {
        ShardState state = shards.get(permit.shard());
        List<Permit> own =
                permits.get(permit.shard()).stream().sorted(Permit.OLDEST_FIRST).toList();
        return Streams.concat(
                state.releases().stream().map(Release::basis),
                own.stream().skip(own.indexOf(permit) + 1L).map(Permit::basis),
                Stream.ofNullable(state.verifiedBasis()));
    }

    private @Nullable String gap(Permit permit) {
        Terms then = permit.terms();
        if (!includes(job.range(), job.columns(), then.range())) {
            return " with rows outside the job's present range, so no audit covers those" + OTHER_JOB;
        }
        for (String column : Column.names(then.columns())) {
            if (!Column.names(job.columns()).contains(column)) {
                return " with the column " + column
                        + ", which the job no longer compares, so no audit covers its values" + OTHER_JOB;
            }
        }
        // A map may give its values no shard, and the verdict of one that got them does not show that it has their
        // rows.
        if (permit.shard() >= job.shardCount() && job.mapSha256() != null) {
            return ", and has left the job without a release, so no audit covers its rows. Give the job this shard"
                    + " again, and verify and release it. If its rows now belong to other shards, audit those with --shards";
        }
        Placing placing = Objects.requireNonNull(then.placing());
        if (!fatesOf(placing).losing().contains(permit.shard())) {
            return null;
        }
        List<Integer> heirs = unread.computeIfAbsent(placing, this::unreadHeirs);
        return heirs.isEmpty()
                ? null
                : " under another shard rule, and its rows may now belong to the shards " + ShardSet.format(heirs)
                        + ". Verify those on an export that has these rows";
    }

    /** The shards that have received values since, and have not been VERIFIED on a source that was to have them. */
    private List<Integer> unreadHeirs(Placing then) {
        return fatesOf(then).receiving().stream()
                .filter(heir -> placingsOf(heir)
                        .allMatch(read -> fatesOf(read).receiving().contains(heir)))
                .toList();
    }

    /** Those under which a shard's source has been VERIFIED, as far as they are known. */
    private Stream<Placing> placingsOf(int shard) {
        ShardState state = shards.get(shard);
        return Streams.concat(
                        state.releases().stream().map(Release::placing),
                        permits.get(shard).stream().map(permit -> permit.terms().placing()),
                        Stream.ofNullable(state.decision()).map(last -> statedPlacing(last.statement())))
                .filter(Objects::nonNull);
    }

    private static @Nullable Placing statedPlacing(@Nullable String certificate) {
        try {
            Optional<JsonNode> stated = certificate == null
                    ? Optional.empty()
                    : Certificate.parse(certificate).terms().optional("shards");
            return stated.map(rule -> new Placing(
                            rule.path("column").asString(),
                            rule.optional("map")
                                    .map(map -> map.asString().replace("sha256:", ""))
                                    .orElse(null),
                            rule.path("count").asInt()))
                    .orElse(null);
        } catch (BadEvidenceException e) {
            return null;
        }
    }

    private ShardRule.Fates fatesOf(Placing then) {
        return then.equals(Placing.of(job)) ? ShardRule.Fates.NONE : fates.computeIfAbsent(then, findFates);
    }

    /** Whether a range over these columns has all rows of another. */
    static boolean includes(Job.@Nullable Range now, List<Column> columns, Job.@Nullable Range then) {
        if (now == null) {
            return true;
        }
        if (then == null || !now.column().equals(then.column())) {
            return false;
        }
        ColumnType type =
                columns.get(Column.names(columns).indexOf(now.column())).type();
        return (now.from() == null || isAtMost(type, now.from(), then.from()))
                && (now.before() == null || isAtMost(type, then.before(), now.before()));
    }

    /** False for an open bound. */
    private static boolean isAtMost(ColumnType type, @Nullable String low, @Nullable String high) {
        try {
            return low != null
                    && high != null
                    && new RangeBounds(0, Values.parse(type, low), null).contains(Values.parse(type, high), 0);
        } catch (InvalidValueException e) {
            // The column had another type.
            return false;
        }
    }
}
