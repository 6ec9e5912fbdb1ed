package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.control.LocalService;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.reconcile.Verdict;

/** After any edits, changes of files and kills, an old state gives the verdicts of a new one. */
@Tag("slow")
class SavedScansTest extends OnSite {
    private static final int STEPS = 25;
    private static final String MAP = "value,shard\n0,0\n1,1\n2,2\n3,0\n4,1\n5,2\n";

    private String range = "";
    private String settings = "";
    private String pattern = "workspace={workspace}/";

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void anOldStateAgreesWithANewOne(long seed) throws IOException {
        Random random = new Random(seed);
        site.write("map.csv", MAP);
        Set<Verdict> seen = new HashSet<>();
        for (int step = 0; step < STEPS; step++) {
            change(random);
            if (random.nextInt(3) == 0) {
                stopInMidRun(1 + random.nextInt(3));
                change(random);
            }
            JobStatus old = site.verify();
            try (LocalService fresh = LocalService.open(site.path("state-" + step), site.store, 2)) {
                site.use(fresh);
                assertThat(findings(old)).as("step %d", step).isEqualTo(findings(site.verify()));
                site.use(null);
            }
            seen.addAll(Site.verdicts(old));
        }
        assertThat(seen).contains(Verdict.VERIFIED).hasSizeGreaterThan(1);
    }

    private void change(Random random) throws IOException {
        int workspace = random.nextInt(Site.WORKSPACES + 1);
        String file = random.nextBoolean() ? Site.source(workspace) : Site.archive(workspace);
        switch (random.nextInt(9)) {
            case 0 -> range = oneOf(random, "", "range: {column: id, before: 3}", "range: {column: id, from: 4}");
            case 1 -> settings = oneOf(random, "", "  live: true\n", "  live: true\n  unmapped: ignore\n");
            case 2 -> pattern = oneOf(random, "", "workspace={workspace}/");
            case 3 -> site.write("map.csv", MAP + oneOf(random, "", "6,0\n", "6,1\n"));
            case 4 -> site.write(file, random.nextBoolean() ? Row.altered(workspace) : Row.range(workspace, 4, 5));
            case 5 -> Files.deleteIfExists(site.path(file));
            case 6 -> site.write(Site.archive(Site.WORKSPACES), Row.all(Site.WORKSPACES));
            default -> site.writeBoth(workspace, Row.all(workspace));
        }
        site.write(
                "job.yaml",
                Site.JOB
                                .replace("rule: modulo", "rule: map, map: map.csv")
                                .replace("workspace={workspace}/", pattern)
                                .replace("source:", settings + "source:")
                        + range);
    }

    private void stopInMidRun(int reads) throws IOException {
        AtomicBoolean reached = new AtomicBoolean();
        site.store.once(Moment.AFTER_READ, ".parquet", reads, () -> reached.set(true));
        long run = site.start(false, false);
        Site.await(() -> reached.get() || site.status().finishedRun() >= run);
        site.close();
        site.store.behave();
    }

    private static String oneOf(Random random, String... texts) {
        return texts[random.nextInt(texts.length)];
    }

    private static List<List<Object>> findings(JobStatus status) {
        return status.shards().stream()
                .map(shard ->
                        Arrays.<Object>asList(shard.verdict(), shard.sourceRows(), shard.archiveRows(), shard.totals()))
                .toList();
    }
}
