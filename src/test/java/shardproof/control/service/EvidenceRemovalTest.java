package shardproof.control.service;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Event;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.common.Sha256;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.SiteActs;
import shardproof.control.WatchedStore;
import shardproof.control.WatchedStore.Moment;
import shardproof.ledger.Command;
import shardproof.manifest.Manifest;

@Tag("slow")
@Timeout(120)
class EvidenceRemovalTest extends OnSite {
    private static final String EVIDENCE = "state/work/evidence";

    private static final Command RECOVER =
            new Command.Recover("test", new Command.Stamp("test", "2026-01-01T00:00:00Z"));

    /** A shard's history holds 50 verdicts and their voids. */
    private static final int GENERATIONS = 53;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exactlyTheManifestsOfTheHistoryStayAndAReleaseKeepsItsOwn(boolean live) throws IOException {
        if (live) {
            site.write("job.yaml", Site.JOB.replace("archive:\n", "archive:\n  live: true\n"));
        }
        String first = site.verify().shards().get(1).manifest();
        site.deletable(0);
        site.delete("source/shard=0");
        for (int generation = 0; generation < GENERATIONS; generation++) {
            site.writeBoth(1, Row.range(1, 1, 20 + generation));
            assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        }

        assertThat(stored())
                .doesNotContain(first.substring(Manifest.PREFIX.length()))
                .isEqualTo(inHistory());
        assertThat(site.tallies()).hasSize(Site.SHARDS);
    }

    @Test
    void aTallyGoesWithoutAReadOfEveryRoot() throws IOException {
        Set<String> unread = new ConcurrentSkipListSet<>();
        for (int generation = 0; generation < 24; generation++) {
            site.write(Site.archive(1), Row.range(1, 1, 20 + generation));
            site.verify().shards().forEach(shard -> unread.add(shard.manifest().substring(Manifest.PREFIX.length())));
        }
        unread.forEach(root -> site.store.always(Moment.BEFORE_EVIDENCE_READ, root, () -> unread.remove(root)));

        site.write(Site.archive(1), Row.all(1));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        assertThat(site.tallies()).hasSize(Site.SHARDS);
        assertThat(unread).isNotEmpty();
    }

    @Test
    void aVoidVerdictsManifestOutlastsOtherShardsRuns() throws IOException {
        site.verify();
        site.writeBoth(1, Row.range(1, 1, 20));
        assertThat(verdicts(site.verify(0))).containsExactly(VERIFIED, VOID, VOID);
        assertThat(site.archiveFiles(1)).hasSize(Site.WORKSPACES);
        assertThat(stored()).containsAll(inHistory());
    }

    @Test
    void aForgottenJobLeavesOnlyWhatAnotherNamesOrTheLedgerNeverKnew() throws IOException {
        site.verify();
        site.writeBoth(1, Row.range(1, 1, 20));
        site.verify();
        site.verifyAs(Site.JOB.replace("name: notes", "name: other"));
        site.call(new Request.ImportNode(new byte[] {1}));

        site.call(new Request.Forget("notes"));
        assertThat(stored()).containsAll(inHistory()).hasSize(inHistory().size() + 1);
        site.call(new Request.Forget("other"));
        assertThat(site.filesBelow(EVIDENCE)).containsExactly(site.path(EVIDENCE + "/" + Sha256.hex(new byte[] {1})));
    }

    @Test
    void aForgottenJobLeavesNothingAfterAnotherWasRestored() throws IOException {
        site.verifyAndRelease();
        byte[] export = site.call(new Request.Export("notes")).bytes();
        site.close();
        site.delete("state");
        site.call(new Request.Import(export));
        site.verify();
        Set<String> before = stored();

        site.write("trial/source/shard=0/part.parquet", Row.range(0, 50, 53));
        site.write("trial/archive/workspace=0/part.parquet", Row.range(0, 50, 53));
        site.verifyAs(Site.JOB
                .replace("name: notes", "name: trial")
                .replace("count: 3", "count: 1")
                .replace("path: ", "path: trial/"));
        assertThat(stored()).hasSizeGreaterThan(before.size());
        site.call(new Request.Forget("trial"));
        site.verifyAs(Site.JOB);

        assertThat(stored()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pagesThatAreReleasedDuringTheirRemovalStayReadable(boolean dies) throws IOException {
        site.verify();
        site.loseTallies();
        // One batch has the four nodes, and then the four pages.
        site.store.once(WatchedStore.Moment.BEFORE_DELETE, "/evidence/", 5, () -> site.verifyAndRelease());
        if (dies) {
            var closed = new CompletableFuture<Void>();
            // The run in between deletes the copies of three tallies and the list of what was unused. Three pages
            // follow.
            site.store.once(WatchedStore.Moment.BEFORE_DELETE, "/evidence/", 12, () -> {
                site.close();
                closed.complete(null);
                throw new IOException("the process has died");
            });
            assertThatThrownBy(() -> site.call(new Request.Forget("notes"))).isInstanceOf(UnavailableException.class);
            closed.join();
        } else {
            site.call(new Request.Forget("notes"));
        }

        site.delete("source");
        assertThat(site.status().shards()).allMatch(shard -> shard.released() != null);
        assertThat(Sets.difference(inHistory(), stored()))
                .as("read from their copies")
                .hasSizeGreaterThanOrEqualTo(3);
    }

    @Test
    void nothingGoesAfterARecoveryWhichMayHaveLostARelease() throws IOException {
        site.verify();
        Set<String> before = stored();
        site.append(RECOVER);
        assertThatThrownBy(() -> site.call(new Request.Forget("notes"))).isInstanceOf(BadInputException.class);
        SiteActs.withdraw(site, "notes", 0, 1);
        assertThatThrownBy(() -> site.call(new Request.Forget("notes"))).hasMessageContaining("--shards 2");
        SiteActs.withdraw(site, "notes", 2);
        site.call(new Request.Forget("notes"));
        assertThat(stored()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterARecoveryOnlyLaterEvidenceGoesThoughALostReleaseHadTheSameFiles(boolean listLost) throws IOException {
        loseARelease();
        Set<String> released = stored();
        site.verify();
        Set<String> inherited = stored();
        if (listLost) {
            site.delete(EVIDENCE + "/lists");
        }
        site.writeBoth(1, Row.range(1, 1, 20));
        site.verify();
        Set<String> all = stored();

        site.call(new Request.Forget("notes"));

        assertThat(all).hasSizeGreaterThan(inherited.size());
        assertThat(stored()).containsAll(released).isEqualTo(listLost ? all : inherited);
    }

    @Test
    void aSecondRecoverySparesWhatCameAfterTheFirst() throws IOException {
        site.append(RECOVER);
        site.verify();
        site.writeBoth(1, Row.range(1, 1, 20));
        site.verify();
        Set<String> before = stored();
        site.append(RECOVER);
        SiteActs.withdraw(site, "notes", 0, 1, 2);

        site.call(new Request.Forget("notes"));

        assertThat(stored()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRemovalThatBrokeOffIsFinishedByALaterRunUnlessTheLedgerWasRecovered(boolean recovered) throws IOException {
        site.verify();
        Set<String> before = stored();
        site.store.always(WatchedStore.Moment.BEFORE_EVIDENCE_READ, "/evidence/", () -> {
            throw new IOException("the store is down");
        });
        site.call(new Request.Forget("notes"));
        site.store.behave();
        assertThat(stored()).isEqualTo(before);
        site.close();
        if (recovered) {
            site.append(RECOVER);
        }

        site.writeBoth(1, Row.range(1, 1, 20));
        site.verifyAndRelease();

        assertThat(before).anyMatch(inHistory()::contains).anyMatch(not(inHistory()::contains));
        assertThat(stored()).isEqualTo(recovered ? Sets.union(before, inHistory()) : inHistory());
    }

    /** Leaves a recovered ledger without any job, beside the manifests of a release. */
    private void loseARelease() throws IOException {
        site.verifyAndRelease();
        site.close();
        site.move(EVIDENCE, "kept");
        site.delete("state");
        site.call(new Request.ImportNode(new byte[] {1}));
        site.delete(EVIDENCE);
        site.move("kept", EVIDENCE);
        site.append(RECOVER);
    }

    @Test
    void nothingGoesFromAWorkStoreThatClustersShare() throws IOException {
        site.verify();
        Set<String> before = stored();
        for (int cluster = 0; cluster < 2; cluster++) {
            site.write(EVIDENCE + "/witness/log-" + UUID.randomUUID() + "/control-0.json", "");
        }
        site.call(new Request.Forget("notes"));
        assertThat(stored()).isEqualTo(before);
    }

    /** All but the tallies. */
    private Set<String> stored() throws IOException {
        List<Path> tallies = site.tallies();
        try (Stream<Path> files = Files.list(site.path(EVIDENCE))) {
            return new TreeSet<>(files.filter(not(tallies::contains))
                    .map(file -> file.getFileName().toString())
                    .filter(Sha256::isHex)
                    .toList());
        }
    }

    /** Every node of every manifest that the job's history names. Each must be readable. */
    private Set<String> inHistory() throws IOException {
        Set<String> nodes = new ConcurrentSkipListSet<>();
        List<Event> events =
                site.call(new Request.History(site.job().name(), null)).events();
        for (String root :
                events.stream().map(Event::manifest).filter(Objects::nonNull).toList()) {
            var manifest = new Manifest(root, name -> {
                nodes.add(name);
                return site.call(new Request.ManifestNode(name)).bytes();
            });
            manifest.forEachSourceFile(_ -> {});
            manifest.forEachArchiveFile(_ -> {});
        }
        return nodes;
    }
}
