package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.control.ControlService;
import shardproof.control.DirectApi;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.reconcile.Verdict;
import shardproof.worker.Worker;

/** A gate passes over the large sources of other shards, and still sees all that concerns its own. */
class ScopedGateTest extends OnSite {
    private static final int FILES = 2500;

    @BeforeEach
    void surroundShardOneWithLargeSources() throws IOException {
        for (int file = 0; file < FILES; file++) {
            site.write("source/shard=0/." + file + ".crc", "");
            site.write("source/shard=2/." + file + ".crc", "");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherSourcesAreNotListedWhetherTheyWereScannedOrNot(boolean scanned) {
        JobStatus before = scanned ? site.verify() : site.verify(1);
        Set<String> listed = ConcurrentHashMap.newKeySet();
        site.store.hides = path -> {
            listed.add(path);
            return false;
        };

        assertThat(site.deletable(1)).hasSize(2);

        assertThat(listed).contains(site.path(Site.source(1)).toString()).noneMatch(path -> path.endsWith(".crc"));
        assertThat(verdicts(site.status())).isEqualTo(verdicts(before));
        assertThat(site.status().comparedAt()).isEqualTo(before.comparedAt());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "shard=1/late",
                "shard=01/late",
                "shard=001/a/late",
                "_temporary/0/part",
                "_delta_log/00000000000000000000.json"
            })
    void whatConcernsTheShardIsSeenWhereverItLies(String path) throws IOException {
        site.verify();
        assertThat(site.check(1, null).code()).isNull();

        site.write("source/" + path, List.of(Row.of(1, 9)));

        assertThat(site.check(1, null).code()).isNotNull();
        assertThat(verdicts(site.status()).get(1)).isEqualTo(Verdict.VOID);
    }

    @Test
    void anotherShardsChangeWaitsForItsOwnGate() throws IOException {
        site.verify();
        site.write("source/shard=2/late", List.of(Row.of(2, 9)));

        assertThat(site.check(1, null).code()).isNull();
        assertThat(site.check(2, null).code()).isNotNull();

        assertThat(verdicts(site.status())).containsExactly(Verdict.VERIFIED, Verdict.VERIFIED, Verdict.VOID);
    }

    @Test
    void orForTheTimerWhichNoStreamOfGatesPutsOff() throws IOException {
        Ledger ledger = new Ledger();
        try (LocalLog log = LocalLog.open(site.path("ledger"), ledger);
                ControlService control =
                        ControlService.start(ledger, log, site.store, site.path("work") + "/", Duration.ofSeconds(1))) {
            Api api = new DirectApi(control, request -> request);
            site.use(api);
            try (var _ = Worker.start("test", api, site.store, site.path("spool"), 2)) {
                site.verify();
                site.write("source/shard=2/late", List.of(Row.of(2, 9)));

                Site.await(() -> site.check(1, null).code() == null
                        && verdicts(site.status()).get(2) == Verdict.VOID);
            }
        }
    }
}
