package shardproof.control.custody.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.custody.erase.OnErasures;
import shardproof.store.Place;

/** No bundle sends a job back to an archive that it has left. */
class RestoredMovesTest extends OnErasures {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJobWithOnlyChecksKeepsItsLatestArchive(boolean latestFirst) throws IOException {
        site.verify();
        site.check(0, null);
        Path older = new Auditor(site).bundle();
        moveTo("archive", "second");
        site.verify();
        List<Path> bundles = List.of(older, new Auditor(site).bundle());

        restoreAnew(latestFirst ? bundles.reversed() : bundles);

        assertThat(keptArchive()).contains("/second/");
    }

    @Test
    void aMoveInSeveralWavesDoesNotOutrankALaterOne() throws IOException {
        releaseAll();
        Path backup = new Auditor(site).bundle();
        moveTo("archive", "second");
        site.verify(0);
        site.verify(1, 2);
        Path latest = new Auditor(site).bundle();
        restoreAnew(List.of(backup));
        moveTo("second", "third");
        site.verify();

        new Auditor(site).restore(latest);

        assertThat(keptArchive()).contains("/third/");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBundleWithAFurtherReleaseLeavesTheLedgersLaterMove(boolean releasedHere) throws Exception {
        site.verify();
        assertThat((releasedHere ? site.release(0, null) : site.check(0, null)).refusal())
                .isNull();
        Path backup = new Auditor(site).bundle();
        assertThat(site.release(1, null).refusal()).isNull();
        Path latest = new Auditor(site).bundle();
        restoreAnew(List.of(backup));
        moveTo("archive", "second");
        site.verify();

        new Auditor(site).restore(latest);

        assertThat(keptArchive()).contains("/second/");
        assertThat(new Auditor(site).findings()).contains("1 VERIFIED");
    }

    /** The bundle's move is the later one by the clock, which a wrong clock would say of either. */
    @Test
    void movesOfTwoHistoriesPassNoAuditUntilAJobFileHasChosen() throws Exception {
        releaseAll();
        Path backup = new Auditor(site).bundle();
        moveTo("archive", "second");
        site.verify();
        Path first = new Auditor(site).bundle();
        restoreAnew(List.of(backup));
        moveTo("second", "third");
        site.verify();
        Path second = new Auditor(site).bundle();

        restoreAnew(List.of(first, second));

        assertThatThrownBy(this::audit).isInstanceOf(UnavailableException.class);
        site.verify();
        assertThat(keptArchive()).contains("/third/");
        passes();
    }

    @Test
    void theSameMoveInTwoHistoriesLeavesNoDoubt() throws Exception {
        releaseAll();
        Path backup = new Auditor(site).bundle();
        moveTo("archive", "second");
        site.verify(0);
        Path latest = new Auditor(site).bundle();
        restoreAnew(List.of(backup));
        site.verify();

        new Auditor(site).restore(latest);

        passes();
    }

    @Test
    void theBundleOfMigratedRowsIsAuditedOnAnotherMachine() throws Exception {
        site.store.places.put(site.path("cold") + "/", new Place("/cold (on the host first)"));
        releaseAll();
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write("cold/" + workspace + ".parquet", Row.all(workspace));
        }
        site.verifyAs("""
                name: migration
                columns: {workspace: int, id: int, title: string, body: string}
                key: [workspace, id]
                source: {path: archive/}
                archive: {path: cold/, assume: [separate-copy]}
                """);
        site.deletable(0);
        site.delete("archive");
        site.write("job.yaml", Site.JOB);
        Path bundle = new Auditor(site).bundle();

        assertThat(new Auditor(site).findings(bundle)).isEqualTo(PASSED);
        site.delete("cold/1.parquet");
        assertThat(new Auditor(site).findings(bundle)).contains("1 released-rows-differ");
    }

    private void moveTo(String from, String to) throws IOException {
        site.move(from, to);
        site.write("job.yaml", Site.JOB.replace("archive/", to + "/"));
    }

    private void restoreAnew(List<Path> bundles) throws IOException {
        site.close();
        site.delete("state");
        for (Path bundle : bundles) {
            new Auditor(site).restore(bundle);
        }
    }

    private String keptArchive() {
        return site.call(new Request.KeptJob("notes")).job().archivePath();
    }
}
