package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.api.Event;
import shardproof.api.Role;
import shardproof.cluster.InProcessControls;
import shardproof.common.Json;
import shardproof.control.LocalService;
import shardproof.control.OnNodes;
import shardproof.control.OnSite;
import shardproof.control.WatchedStore;
import shardproof.control.WatchedStore.Moment;
import shardproof.log.raft.Checksummed;
import shardproof.worker.Worker;

/** A run that was asked to release, and whose ledger can no longer be shown to be the latest by the time that it would. */
class ReleasingRunTest extends OnSite {
    @Test
    @Tag("slow")
    void aClusterThatLosesSightOfItsMarksInMidRunReleasesNothing() throws IOException {
        var ofControls = new WatchedStore();
        try (var controls = new InProcessControls(site.path("cluster"), List.of(ofControls));
                var _ = Worker.start("test", controls.api(Role.WORKER), site.store, site.path("spool"), 2)) {
            site.use(controls.api(Role.OPERATOR));
            site.store.once(
                    Moment.BEFORE_READ,
                    "/source/",
                    1,
                    () -> ofControls.always(Moment.BEFORE_LISTING, "/witness/", OnNodes.DENY));

            assertReleasedOnlyAfter(ofControls::behave, "has not been recovered");
        }
    }

    @Test
    void norDoesAStateThatLosesAWitness() throws IOException {
        Path seal = Files.createDirectories(site.path("witness")).resolve(Json.sha256("seal"));
        Files.createFile(seal);
        String folder = seal.getParent().toString();
        LocalService.open(site.path("state")).close();
        site.write(
                "state/ledger/witnesses",
                Checksummed.encode(
                        Map.of("folders", List.of(folder), "seals", List.of(Map.of("folder", folder, "id", "seal")))));
        site.store.once(Moment.BEFORE_READ, "/source/", 1, () -> Files.delete(seal));

        assertReleasedOnlyAfter(() -> Files.createFile(seal), "is out of reach");
    }

    private void assertReleasedOnlyAfter(WatchedStore.Step mend, String cause) throws IOException {
        assertThat(site.verifyAndRelease().note()).contains("no shard is released", cause);
        assertThat(site.history(0)).map(Event::what).containsExactly("VERIFIED");

        mend.run();

        assertThat(site.verifyAndRelease().note()).isNull();
        assertThat(site.history(0)).map(Event::what).containsExactly("VERIFIED", "RELEASED");
    }
}
