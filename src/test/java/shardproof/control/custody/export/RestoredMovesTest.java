package shardproof.control.custody.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.control.Auditor;
import shardproof.control.Site;
import shardproof.control.custody.erase.OnErasures;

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
