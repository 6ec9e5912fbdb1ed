package shardproof.control.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.control.ControlService;
import shardproof.control.DirectApi;
import shardproof.control.OnSite;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.input.Inputs;
import shardproof.input.delta.EditableDelta;
import shardproof.input.iceberg.EditableIceberg;
import shardproof.input.table.EditableTable;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.worker.Worker;

class TimerListingTest extends OnSite {
    @Test
    void theStatusSaysSoWhileTheTimerCannotList() throws IOException {
        Ledger ledger = new Ledger();
        try (LocalLog log = LocalLog.open(site.path("ledger"), ledger);
                ControlService control = ControlService.start(
                        ledger, log, site.store, site.path("work") + "/", Duration.ofMillis(200))) {
            Api api = new DirectApi(control, request -> request);
            site.use(api);
            try (var _ = Worker.start("test", api, site.store, site.path("spool"), 2)) {
                site.verify();
                assertThat(isWarned()).isFalse();

                site.store.always(Moment.BEFORE_LISTING, "/archive/", () -> {
                    throw new IOException("Permission denied");
                });
                Site.await(this::isWarned);
                assertThat(verdicts(site.status())).containsOnly(VERIFIED);

                site.store.behave();
                Site.await(() -> !isWarned());
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "folder,false,0",
        "folder,true,0",
        "months,true,0",
        "iceberg,true,0",
        "delta,false,0",
        "folder,false,300",
        "folder,true,300"
    })
    void jobsOverOneArchiveShareItsListing(String format, boolean live, int sourceDelayMillis) throws Exception {
        EditableTable table = switch (format) {
            case "iceberg" -> new EditableIceberg(site.path("history"));
            case "delta" -> new EditableDelta(site.path("history"));
            default -> null;
        };
        List<Long> waves = List.of(10L, 20L, 30L);
        for (long wave : waves) {
            append(table, wave);
            Inputs.writeParquet(site.path("export" + wave + "/part"), EditableTable.query(List.of(wave)), "");
        }
        LongFunction<String> job = wave -> """
        name: wave%1$d
        columns: {id: int, body: string}
        key: [id]
        range: {column: id, from: %1$d, before: %2$d}
        shards: {count: 1, column: id, rule: modulo}
        source: {path: export%1$d/}
        archive: {path: "history/%5$s", live: %3$s%4$s}
        """.formatted(
                        wave,
                        wave + 10,
                        live,
                        table == null ? "" : ", format: " + format,
                        format.equals("months") ? "{*}/month=" + wave / 10 + "/" : "");
        Ledger ledger = new Ledger();
        try (LocalLog log = LocalLog.open(site.path("ledger"), ledger);
                ControlService control = ControlService.start(
                        ledger, log, site.store, site.path("work") + "/", Duration.ofMillis(200))) {
            Multiset<String> asked = ConcurrentHashMultiset.create();
            Api api = new DirectApi(control, request -> request);
            site.use(api);
            try (var _ = Worker.start("test", api, site.store, site.path("spool"), 2)) {
                for (long wave : waves) {
                    assertThat(verdicts(site.verifyAs(job.apply(wave)))).containsOnly(VERIFIED);
                }
                site.store.always(Moment.BEFORE_LISTING, "/history/", () -> asked.add("archive"));
                site.store.always(Moment.BEFORE_LISTING, "/export10/", () -> asked.add("source"));
                // A listing then outlasts the timer's period.
                var delay = new AtomicInteger(sourceDelayMillis);
                site.store.always(
                        Moment.BEFORE_LISTING,
                        "/export",
                        () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(delay.get())));
                // The tighter bound needs more rounds, since the count's edges cut two of them.
                int rounds = sourceDelayMillis == 0 ? 8 : 20;
                double ofThree = archiveListingsARound(asked, rounds);
                delay.set(0);

                append(table, 21);
                Site.await(() -> ledger.state("wave20").shard(0).verdict() == VOID);
                if (live) {
                    archiveListingsARound(asked, 8);
                } else {
                    Site.await(() -> ledger.states().stream()
                            .allMatch(state -> state.standing().isEmpty()));
                }
                assertThat(List.of("wave10", "wave30"))
                        .map(name -> ledger.state(name).shard(0).verdict())
                        .containsOnly(live ? VERIFIED : VOID);

                site.call(new Request.Forget("wave30"));
                site.verifyAs(job.apply(10));
                assertThat(ofThree)
                        .isLessThan((sourceDelayMillis == 0 ? 2 : 1.5) * archiveListingsARound(asked, rounds));
            }
        }
    }

    @Test
    void theTimerLeavesNewFilesToAnotherRangesRun() throws Exception {
        LongFunction<String> job = wave -> """
                name: wave%1$d
                columns: {id: int, body: string}
                key: [id]
                range: {column: id, from: %1$d, before: %2$d}
                shards: {count: 1, column: id, rule: modulo}
                source: {path: export%1$d/}
                archive: {path: history/, live: true}
                """.formatted(wave, wave + 10);
        for (long wave : List.of(10L, 20L)) {
            append(null, wave);
            Inputs.writeParquet(site.path("export" + wave + "/part"), EditableTable.query(List.of(wave)), "");
        }
        Ledger ledger = new Ledger();
        try (LocalLog log = LocalLog.open(site.path("ledger"), ledger);
                ControlService control = ControlService.start(
                        ledger, log, site.store, site.path("work") + "/", Duration.ofMillis(100))) {
            Api api = new DirectApi(control, request -> request);
            site.use(api);
            try (var _ = Worker.start("test", api, site.store, site.path("spool"), 2)) {
                site.verifyAs(job.apply(10));
                var rounds = new AtomicInteger();
                var duringRun = new AtomicInteger(-1);
                site.store.always(Moment.BEFORE_LISTING, "/export10/", rounds::incrementAndGet);
                site.store.once(Moment.BEFORE_LISTING, "/export20/", 1, () -> {
                    int before = rounds.get();
                    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
                    duringRun.set(rounds.get() - before);
                });
                site.verifyAs(job.apply(20));

                // One listing may have begun before the run.
                assertThat(duringRun.get()).isBetween(0, 1);
                append(null, 11);
                Site.await(() -> ledger.state("wave10").shard(0).verdict() == VOID);
            }
        }
    }

    private void append(@Nullable EditableTable table, long id) throws Exception {
        if (table != null) {
            table.append(List.of(id));
        } else {
            Inputs.writeParquet(site.path("upload"), EditableTable.query(List.of(id)), "");
            site.move("upload", "history/all/month=" + id / 10 + "/part" + id);
        }
    }

    private static double archiveListingsARound(Multiset<String> asked, int rounds) {
        asked.clear();
        Site.await(() -> asked.count("source") >= rounds);
        return (double) asked.count("archive") / asked.count("source");
    }

    private boolean isWarned() {
        return String.valueOf(site.status().warnings()).contains("Permission denied");
    }
}
