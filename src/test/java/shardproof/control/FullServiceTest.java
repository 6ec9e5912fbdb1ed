package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Jvm;
import shardproof.job.Job;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.rules.Release;
import shardproof.rules.ShardState;

/** A service whose jobs have taken all the memory that they may have. */
@Tag("slow")
@Timeout(900)
class FullServiceTest {
    private static final int LARGE_SHARDS = 2000;

    /** Far more than fit. */
    private static final int FILLER_SHARDS = 200;

    private static final int MOST_FILLERS = 200;

    @TempDir
    Path folder;

    @Test
    void itRefusesWhatIsNewAndServesWhatItHolds() throws Exception {
        Jvm.runOnSmallHeap(200, FullServiceTest.class, folder).assertSucceeded();
    }

    @Test
    void releasesThatAreReadBackShareWhatTheyRepeat() throws IOException {
        try (var site = new Site(folder)) {
            site.verifyAndRelease();
        }
        Ledger ledger = new Ledger();
        LocalLog.read(folder.resolve("state/ledger"), ledger);
        List<ShardState> shards = ledger.state("notes").shards().stream()
                .map(shard -> Json.parse(Json.bytes(shard), ShardState.class))
                .toList();

        Release first = shards.getFirst().release();
        assertThat(first.certificate()).isSameAs(shards.getFirst().statement());
        assertThat(first.terms().columns())
                .isSameAs(shards.getLast().release().terms().columns());
    }

    static void main(String[] arguments) throws IOException {
        try (var site = new Site(Path.of(arguments[0]))) {
            assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
            Job large = job(site, "large", LARGE_SHARDS);
            verify(site, large);
            List<String> fillers = fill(site);

            for (int shard = 0; shard < LARGE_SHARDS; shard++) {
                site.write("large/" + shard + "/part.parquet", "not read");
            }
            assertThat(verify(site, large)).as("files count against no budget").isNotEqualTo(Code.CONTROL_FULL);
            serveWhatIsHeld(site);

            for (String name : fillers) {
                // The restore has given each shard a blank.
                SiteActs.withdraw(
                        site, name, IntStream.range(0, FILLER_SHARDS).boxed().toArray(Integer[]::new));
                site.call(new Request.Forget(name));
            }
            assertThat(verify(site, job(site, "later", FILLER_SHARDS))).isEqualTo(Code.SOURCE_ABSENT);
        }
    }

    private static void serveWhatIsHeld(Site site) throws IOException {
        site.writeBoth(1, Row.range(1, 1, 20));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.deletable(0)).hasSize(2);
        assertThat(verdicts(site.audit())).containsOnly(VERIFIED);
        assertThat(site.call(new Request.Audit(site.job(), null, null, true)).run())
                .isNotNull();
        site.call(new Request.Import(site.call(new Request.Export("notes")).bytes()));
        assertThat(verdicts(site.verifyAndRelease())).containsOnly(VERIFIED);
    }

    /** Adds jobs until one is refused, and returns the names of the others. */
    private static List<String> fill(Site site) {
        List<String> names = new ArrayList<>();
        assertThatThrownBy(() -> {
                    while (names.size() < MOST_FILLERS) {
                        Job filler = job(site, "filler-" + names.size(), FILLER_SHARDS);
                        site.call(new Request.Verify(filler, null, List.of(0), false, false));
                        site.call(new Request.Cancel(filler.name()));
                        names.add(filler.name());
                    }
                })
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("Forget a job");
        return names;
    }

    /** Returns the code of the first shard's refusal. */
    private static Code verify(Site site, Job job) {
        long run = site.call(new Request.Verify(job, null, List.of(0), false, false))
                .run();
        var progress = new Request.Status(job.name(), null, List.of(0), false);
        Site.await(() -> site.call(progress).finishedRun() >= run);
        JobStatus status = site.call(progress);
        return Site.code(status, 0);
    }

    private static Job job(Site site, String name, int shards) {
        List<Job.Source> sources = IntStream.range(0, shards)
                .mapToObj(shard -> new Job.Source(site.path(name + "/" + shard) + "/", null, null))
                .toList();
        Job notes = site.job();
        return new Job(name, notes.columns(), notes.key(), "workspace", null, sources, site.path("other") + "/", 10);
    }
}
