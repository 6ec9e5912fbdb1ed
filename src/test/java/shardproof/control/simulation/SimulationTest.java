package shardproof.control.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import shardproof.cli.Result;
import shardproof.control.simulation.Simulation.Bug;

/** {@code -Dsimulation.seeds=N} and {@code -Dsimulation.first=N} choose other seeds. */
@Tag("slow")
class SimulationTest {
    private static final int LEAST_SEEDS = 1000;
    private static final long FIRST = Long.getLong("simulation.first", 0);
    private static final int SEEDS = Integer.getInteger("simulation.seeds", 4000);

    @Test
    void thePromisesHoldUnderEverySeed() {
        Map<String, Long> counts = passAll(LongStream.range(FIRST, FIRST + SEEDS));

        if (SEEDS >= LEAST_SEEDS) {
            // Invariants hold trivially in a simulation in which nothing is decided.
            assertThat(counts)
                    .containsKeys(
                            "decided VERIFIED",
                            "decided MISMATCH",
                            "decided VERIFIED after release",
                            "ended REFUSED",
                            "refused for released history",
                            "refused though the sides are equal",
                            "a larger export proved",
                            "half deleted without a manifest",
                            "committed Doubt",
                            "printed some",
                            "misread",
                            "mount lost",
                            "committed PinPlaces",
                            "voided",
                            "evidence deleted",
                            "released",
                            "check passed",
                            "check refused",
                            "change during READ",
                            "unknown outcome",
                            "restored",
                            "committed Recover",
                            "task Lost",
                            "task Stalled");
        }
    }

    @Test
    void thePromisesHoldWhenChunksAreSplitAndReadAgainInParts() {
        Map<String, Long> counts = passAll(LongStream.range(-FIRST - SEEDS / 2, -FIRST));

        if (SEEDS >= LEAST_SEEDS) {
            assertThat(counts)
                    .containsKeys(
                            "chunk split into files",
                            "chunk split into chunks",
                            "split in trouble",
                            "scan inherited",
                            "decided VERIFIED",
                            "decided MISMATCH",
                            "voided",
                            "released");
        }
    }

    @Test
    void thePromisesHoldOnSpotWorkersAndNoOutageEndsARun() {
        long first = Simulation.FIRST_FLEET_SEED + FIRST;
        Map<String, Long> counts = passAll(LongStream.range(first, first + SEEDS / 8));

        if (SEEDS >= LEAST_SEEDS) {
            assertThat(counts)
                    .containsKeys(
                            "checkpoint handed on",
                            "scan ended from a checkpoint",
                            "run outlasted a long outage",
                            "decided VERIFIED",
                            "decided MISMATCH",
                            "released");
        }
    }

    /** Only the ledger's roster then tells a deletion from a change, which about one ordinary seed in 700 puts to the test. */
    @Test
    void thePromisesHoldWhenAHalfDeletedSourceLosesItsManifest() {
        assertThat(passAll(deletingSeeds())).containsKeys("half deleted without a manifest", "restored");
    }

    /** Asking for several seeds keeps the catch from being luck. */
    @Test
    void thoseSeedsCatchALedgerThatForgetsItsRosters() {
        assertThat(deletingSeeds()
                        .mapToObj(seed -> failure(seed, Bug.ROSTERS_FORGOTTEN, outcome -> {}))
                        .filter(failure -> failure != null && failure.contains(SimulationPromises.KEPT))
                        .limit(5))
                .hasSize(5);
    }

    private static LongStream deletingSeeds() {
        return LongStream.range(Simulation.FIRST_DELETING_SEED, Simulation.FIRST_DELETING_SEED + 200);
    }

    @Test
    void aSeedAlwaysGivesTheSameTrace() {
        List<String> traces = traces(LongStream.range(-10, 30));

        assertThat(traces(LongStream.range(-10, 30).parallel()))
                .isEqualTo(traces)
                .doesNotHaveDuplicates();
    }

    /** Each JVM has its own order for {@code Set.of} and for identity hashes, so only a second one shows a use of either. */
    @Test
    void soDoesAJvmOfAnotherSize() throws IOException, InterruptedException {
        Result other = Result.of(Result.process(
                Path.of("").toAbsolutePath(),
                Path.of(System.getProperty("java.home"), "bin/java"),
                "@src/main/jvm.options",
                "-XX:ActiveProcessorCount=3",
                "-Xmx1g",
                "--class-path=" + System.getProperty("java.class.path"),
                SimulationTest.class.getName()));

        assertThat(other.expect(0).out().lines()).containsExactlyElementsOf(comparedTraces());
    }

    public static void main(String[] arguments) {
        comparedTraces().forEach(System.out::println);
    }

    private static List<String> comparedTraces() {
        return traces(LongStream.range(-110, 40).parallel());
    }

    @ParameterizedTest
    @MethodSource
    void aPlantedBugIsCaught(Bug bug, String invariant) {
        assertThat(LongStream.range(0, LEAST_SEEDS)
                        .mapToObj(seed -> failure(seed, bug, outcome -> {}))
                        .anyMatch(failure -> failure != null && failure.contains(invariant)))
                .as("some seed breaks \"%s\"", invariant)
                .isTrue();
    }

    @Test
    void theGateHoldsWhileNoListingIsRecorded() {
        assertThat(LongStream.range(0, LEAST_SEEDS)
                        .parallel()
                        .mapToObj(seed -> failure(seed, Bug.CHANGES_NOT_RECORDED, outcome -> {})))
                .anyMatch(failure -> failure != null && failure.contains(SimulationPromises.BOUND))
                .noneMatch(failure -> failure != null && failure.contains(SimulationPromises.GATE));
    }

    @Test
    void itThenPassesNothingThoughVerdictsStand() {
        assertThat(happenedAtTheGate(Bug.CHANGES_NOT_RECORDED))
                .contains("decided VERIFIED", "check refused")
                .doesNotContain("check passed");
    }

    @Test
    void theGateHoldsWhileNoListingIsRecordedAfterAVerdict() {
        assertThat(happenedAtTheGate(Bug.LATER_CHANGES_NOT_RECORDED)).contains("check passed", "check refused");
    }

    /** Only the gate's invariant ends these seeds. */
    private static List<String> happenedAtTheGate(Bug bug) {
        return LongStream.range(0, LEAST_SEEDS)
                .parallel()
                .mapToObj(seed -> Simulation.runFaultsEnforcing(SimulationPromises.GATE, seed, bug))
                .flatMap(outcome -> outcome.counts().keySet().stream())
                .distinct()
                .toList();
    }

    static Stream<Arguments> aPlantedBugIsCaught() {
        return Stream.of(
                arguments(Bug.NO_BARRIER, SimulationPromises.READS),
                arguments(Bug.ELECTION_LOSES_ENTRIES, SimulationPromises.VOID_FOR_GOOD),
                arguments(Bug.NO_GENERATION_CHECK, SimulationPromises.BOUND),
                arguments(Bug.STALE_LISTINGS, SimulationPromises.GATE),
                arguments(Bug.RESULTS_FORGOTTEN, SimulationPromises.ONCE));
    }

    /** Prints every step of one seed. */
    @Test
    @EnabledIfSystemProperty(named = "simulation.seed", matches = "-?[0-9]+")
    void replay() {
        var _ = Simulation.run(Long.getLong("simulation.seed"), Bug.NONE, System.out::println);
    }

    /** Returns how often each thing happened. */
    private static Map<String, Long> passAll(LongStream range) {
        long[] seeds = range.toArray();
        Map<String, Long> counts = new ConcurrentSkipListMap<>();

        List<String> failures = LongStream.of(seeds)
                .parallel()
                .mapToObj(seed -> failure(
                        seed,
                        Bug.NONE,
                        outcome -> outcome.counts().forEach((what, count) -> counts.merge(what, count, Long::sum))))
                .filter(Objects::nonNull)
                .toList();

        System.out.println(seeds.length + " seeds: " + counts);
        assertThat(failures.stream().limit(5))
                .as("%d of %d seeds fail", failures.size(), seeds.length)
                .isEmpty();
        return counts;
    }

    private static List<String> traces(LongStream seeds) {
        return seeds.mapToObj(seed -> Simulation.run(seed, Bug.NONE, line -> {}).trace())
                .toList();
    }

    private static @Nullable String failure(long seed, Bug bug, Consumer<Simulation.Outcome> passed) {
        try {
            passed.accept(Simulation.run(seed, bug, line -> {}));
            return null;
        } catch (AssertionError | RuntimeException e) {
            return "%nmvn test -Dtest=SimulationTest#replay -Dsimulation.seed=%d%n%s"
                    .formatted(
                            seed, e instanceof AssertionError ? e.getMessage() : Throwables.getStackTraceAsString(e));
        }
    }
}
