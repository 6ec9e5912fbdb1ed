package shardproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Holds the verifier equal to {@link SqlAnswer} on random cases. {@code -Doracle.cases=N} sets their number, and
 * {@code -Doracle.seed=N} the first seed. A failed case keeps its folder.
 */
@Tag("slow")
class OracleTest {
    private static final int QUICK_CASES = 100;
    private static final int MAX_FAILURES = 10;

    private final int cases = Integer.getInteger("oracle.cases", QUICK_CASES);
    private final long firstSeed = Long.getLong("oracle.seed", 0);
    private final AtomicLong nextSeed = new AtomicLong(firstSeed);
    private final Multiset<String> seen = ConcurrentHashMultiset.create();
    private final Map<Long, String> failures = new ConcurrentSkipListMap<>();

    @Test
    void theVerifierAgreesWithAnExactComparison() throws Exception {
        runAll(cases, false);
        if (cases >= QUICK_CASES) {
            assertThat(seen.elementSet())
                    .contains("VERIFIED", "MISMATCH", "REFUSED", "truncated", "later run", "range")
                    .contains("default", "two names", "unit", "text for NULL", "interval")
                    .contains("rule map", "rule range", "rule crc32", "rule vitess", "named shards")
                    .contains("new tenant", "earlier wave", "spelt-out folder")
                    .contains("misplaced", "duplicate", "missing", "extra", "altered");
        }
    }

    @Test
    void soItDoesOnTablesWithoutAUniqueKey() throws Exception {
        runAll(Math.max(1, cases / 2), true);
        if (cases >= QUICK_CASES) {
            assertThat(seen.elementSet())
                    .contains("VERIFIED", "MISMATCH", "truncated", "later run", "range")
                    .contains("misplaced", "missing", "extra", "altered", "altered with unequal counts")
                    .doesNotContain("duplicate");
        }
    }

    private void runAll(int count, boolean keysRepeat) throws Exception {
        int threads = Math.min(16, Runtime.getRuntime().availableProcessors());
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            for (Future<Void> done :
                    pool.invokeAll(Collections.<Callable<Void>>nCopies(threads, () -> runCases(count, keysRepeat)))) {
                done.get();
            }
        }

        System.out.println("Oracle compared " + TreeMultiset.create(seen));
        assertThat(failures)
                .withFailMessage(() -> String.join("\n", failures.values()))
                .isEmpty();
        assertThat(seen.count("first run")).isEqualTo(count);
    }

    private Void runCases(int count, boolean keysRepeat) throws Exception {
        try (DuckDb duck = new DuckDb(1)) {
            for (long seed = nextSeed.getAndIncrement();
                    seed < firstSeed + count && failures.size() < MAX_FAILURES;
                    seed = nextSeed.getAndIncrement()) {
                Path folder = Files.createTempDirectory(scratch(), "oracle-" + seed + "-")
                        .toRealPath();
                try {
                    new OracleCase(seed, keysRepeat, folder, seen::add).run(duck);
                    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
                } catch (Exception | AssertionError e) {
                    String cause = e instanceof AssertionError ? e.getMessage() : Throwables.getStackTraceAsString(e);
                    failures.put(
                            seed, "-Doracle.seed=%d -Doracle.cases=1 fails, in %s: %s".formatted(seed, folder, cause));
                }
            }
        }
        return null;
    }

    /** The ledger syncs each entry, which costs nothing in memory. A container may have only 64 MB there. */
    private static Path scratch() {
        Path memory = Path.of("/dev/shm");
        return Files.isWritable(memory) && memory.toFile().getUsableSpace() > 4L << 30
                ? memory
                : Path.of(System.getProperty("java.io.tmpdir"));
    }
}
