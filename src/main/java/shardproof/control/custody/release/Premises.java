package shardproof.control.custody.release;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.control.custody.proof.KnownDamage;
import shardproof.job.Locations;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.rules.custody.AuditReport;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Lifetime;
import shardproof.rules.custody.Obligation;

/**
 * What the ledger held when a gate began its tests. The gate may take hours more, and a test counts only while its premises are
 * the same. They are whole records, and any difference repeats the test, since no list of harmful changes has stayed complete.
 */
final class Premises {
    /** Those of a gate that has tested nothing. */
    static final Premises NONE = new Premises(List.of(), List.of());

    private final List<Custody> custodies;
    private final Map<String, JobState> jobs;
    private final List<AuditReport> failedAudits;
    private final KnownDamage damage;

    /**
     * The tests that are due. The sets hold the ids of obligations.
     *
     * @param archive whether the gate's own archive has to be tested for expiry, and against its sources
     * @param covers those whose source files have to be looked for in that archive
     * @param records those that are new, or of which anything has changed
     * @param homes those that were found at a home of which the ledger has learnt anything since
     */
    record Due(boolean archive, Set<String> covers, Set<String> records, Set<String> homes) {
        boolean any() {
            return archive || !covers.isEmpty() || !records.isEmpty() || !homes.isEmpty();
        }
    }

    /** {@code owner} is null for a forgotten job. */
    private record Kept(
            Obligation owed, Custody custody, @Nullable JobState owner) {}

    Premises(Ledger ledger) {
        this(ledger.custodies(), ledger.states());
    }

    private Premises(List<Custody> custodies, List<JobState> states) {
        this.custodies = custodies;
        damage = new KnownDamage(states);
        jobs = Maps.uniqueIndex(states, state -> state.job().name());
        failedAudits = states.stream()
                .flatMap(job -> job.audits().stream())
                .filter(audit -> !audit.shards().stream().allMatch(AuditReport.Finding::passes))
                .toList();
    }

    /**
     * Compares these premises with those of the last tests.
     *
     * @param archive the top folder of the gate's own
     * @param foundAtHome accepts the ids of the obligations on whose homes the gate relies
     */
    Due dueSince(Premises tested, String archive, Predicate<String> foundAtHome) {
        ImmutableListMultimap<String, Kept> now = unlike(tested);
        ImmutableListMultimap<String, Kept> then = tested.unlike(this);
        BiFunction<Predicate<Obligation>, BiFunction<Premises, Kept, List<?>>, Set<String>> differing =
                (chosen, premise) -> now.values().stream()
                        .filter(kept -> chosen.test(kept.owed()))
                        .filter(kept -> then.get(kept.owed().id()).stream()
                                .noneMatch(earlier ->
                                        premise.apply(tested, earlier).equals(premise.apply(this, kept))))
                        .map(kept -> kept.owed().id())
                        .collect(Collectors.toSet());
        return new Due(
                tested.jobs.isEmpty() || !failuresIn(archive).equals(tested.failuresIn(archive)),
                differing.apply(Obligation::covers, (_, kept) -> ofCover(kept)),
                differing.apply(Obligation::isOpen, Premises::ofRecord),
                differing.apply(owed -> owed.isOpen() && foundAtHome.test(owed.id()), Premises::ofHome));
    }

    /** By id, the obligations whose premises may differ from the other's. */
    private ImmutableListMultimap<String, Kept> unlike(Premises other) {
        Set<String> changed = Set.copyOf(Maps.filterEntries(
                        jobs, job -> !Objects.equals(job.getValue(), other.jobs.get(job.getKey())))
                .keySet());
        boolean sameFailures = failedAudits.equals(other.failedAudits) && doubts().equals(other.doubts());
        Stream<Kept> unlike = custodies.stream().flatMap(custody -> {
            boolean same = sameFailures && other.custodies.contains(custody);
            return custody.obligations().stream()
                    .filter(owed -> !same || changed.contains(owed.job()))
                    .map(owed -> new Kept(owed, custody, jobs.get(owed.job())));
        });
        return Multimaps.index(unlike.iterator(), kept -> kept.owed().id());
    }

    private Map<String, Long> doubts() {
        return Maps.filterValues(Maps.transformValues(jobs, JobState::doubts), count -> count > 0);
    }

    private static List<?> ofCover(Kept kept) {
        JobState owner = kept.owner();
        return List.of(
                kept.owed(), owner == null ? Map.of() : owner.pins(), CoveredTwins.isDeleted(owner, kept.owed()));
    }

    private List<?> ofRecord(Kept kept) {
        Custody custody = kept.custody();
        JobState owner = kept.owner();
        return List.of(
                custody.lineage(kept.owed()),
                custody.acts(),
                custody.erasures(),
                custody.stored().outdated(),
                owner == null ? kept.owed().home() : Home.of(owner.job(), null, null),
                Lifetime.owed(kept.owed(), owner == null ? null : owner.job(), List.of(custody)));
    }

    /** It leaves out the count and the words of the doubts, since the gate's own read of a bad file changes those each time. */
    private List<?> ofHome(Kept kept) {
        JobState owner = kept.owner();
        int shard = kept.owed().shard();
        List<?> failures = List.of(failuresIn(kept.owed().home().folder()), damage.mayHaveRotted(kept.owed()));
        return owner == null
                ? failures
                : Arrays.asList(
                        failures,
                        failuresIn(Locations.topFolder(owner.job().archivePath())),
                        owner.job(),
                        owner.pins(),
                        shard < owner.shards().size() ? owner.shard(shard) : null,
                        owner.doubt() != null,
                        owner.unread(),
                        owner.unlisted());
    }

    /** The ids of the audits, by any job, that have failed in this folder. */
    private List<String> failuresIn(String folder) {
        return failedAudits.stream()
                .filter(audit -> Locations.overlap(folder, Locations.topFolder(audit.archivePath())))
                .map(AuditReport::id)
                .toList();
    }
}
