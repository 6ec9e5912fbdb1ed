package shardproof.control.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.certificate.BadEvidenceException;
import shardproof.common.Json;
import shardproof.common.Sha256;
import shardproof.control.OnSite;
import shardproof.control.custody.export.JobExport;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.ledger.Command;
import shardproof.ledger.Entry;
import shardproof.ledger.Ledger;
import shardproof.ledger.ListingCommand;
import shardproof.log.Log;
import shardproof.log.local.LocalLog;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.rules.Decision;
import shardproof.rules.Release;

/** Commands that grow with their job, beyond what one entry of the log holds. */
class LargeEntriesTest extends OnSite {
    private static final int PAGES = 20_000;

    @Test
    void releasesOfManyFilesAreRestored() throws IOException, BadEvidenceException {
        site.verifyAndRelease();
        JobExport small = JobExport.parse(site.call(new Request.Export("notes")).bytes());
        byte[] large = Json.bytes(new JobExport(
                small.version(),
                small.context(),
                null,
                Maps.transformValues(small.releases(), all -> List.of(withMadeUpPages(all.getFirst()))),
                small.custody(),
                Map.of(),
                Map.of()));
        assertThat(large.length).isGreaterThan(Log.MAX_ENTRY_BYTES);
        site.close();
        site.delete("state");

        site.call(new Request.Import(large));
        site.close();

        assertThat(site.shardState(2).release().source().pages()).hasSize(PAGES);
    }

    @Test
    void aJobOfManyShardsAndSettingsIsRecorded() {
        List<String> names = IntStream.range(0, 100)
                .mapToObj(each -> "a_column_that_nobody_compares_" + each)
                .toList();
        Job.Source source = site.job().sources().getFirst();
        var settings = new SideSettings(null, Map.of(), names, List.of());
        Job wide =
                site.job().withSources(Collections.nCopies(6000, new Job.Source(source.path(), null, null, settings)));
        assertThat(Json.bytes(wide).length).isGreaterThan(Log.MAX_ENTRY_BYTES);

        site.call(new Request.Verify(wide, null, List.of(0), false, false));

        assertThat(site.call(new Request.Status("notes", null, null, false)).shards())
                .hasSize(6000);
    }

    @Test
    void aSmallEntryDoesNotOvertakeALargeOne() throws IOException {
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        site.close();
        Ledger ledger = new Ledger();
        try (LocalLog log = LocalLog.open(site.path("state/ledger"), ledger);
                var loop = Executors.newSingleThreadExecutor()) {
            var appender = new Appender(
                    new Environment(loop, loop, InstantSource.system(), new Random(1), site.store, "/work/", 0), log);

            Futures.done()
                    .thenComposeAsync(
                            now -> CompletableFuture.allOf(
                                    appender.append(Entry.of(
                                            new ListingCommand.Doubt("notes", "x".repeat(Log.MAX_ENTRY_BYTES)))),
                                    appender.append(Entry.of(new ListingCommand.Doubt("notes", "the later one")))),
                            loop)
                    .join();
        }

        assertThat(ledger.state("notes").doubts()).isEqualTo(2);
        assertThat(ledger.state("notes").doubt().length()).isEqualTo("the later one".length());
    }

    @Test
    void theNextLeaderDropsTheFirstPartsOfAnEntry() throws IOException {
        site.verify();
        site.append(new Command.Part("unfinished", 0, 2, new byte[] {1}));

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        Ledger ledger = new Ledger();
        LocalLog.read(site.path("state/ledger"), ledger);
        assertThat(ledger.hasUnfinishedParts()).isFalse();
    }

    private static Release withMadeUpPages(Release release) {
        List<Page> pages = IntStream.range(0, PAGES)
                .mapToObj(page -> "/source/" + "long/".repeat(12) + page)
                .map(path -> new Page(Sha256.hex(path), new Span(Sha256.hex(path), 512, path, path)))
                .toList();
        Decision.Basis basis = release.basis();
        Decision.Source source = basis.source();
        return new Release(
                new Decision.Basis(
                        basis.manifest(),
                        basis.archiveNode(),
                        basis.archivePages(),
                        basis.archiveRows(),
                        new Decision.Source(
                                source.export(), pages, source.files(), source.rows(), source.encoding(), 0),
                        null),
                release.certificate(),
                release.receipt(),
                release.terms(),
                release.origin());
    }
}
