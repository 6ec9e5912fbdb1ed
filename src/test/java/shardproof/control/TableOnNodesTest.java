package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.control.WatchedStore.Moment;
import shardproof.input.Inputs;
import shardproof.input.delta.EditableDelta;
import shardproof.input.iceberg.EditableIceberg;
import shardproof.input.table.EditableTable;
import shardproof.job.FileRole;
import shardproof.reconcile.Verdict;
import shardproof.store.FileChangedException;
import shardproof.store.Place;
import shardproof.task.ListingTask;
import shardproof.task.ScanTask;
import shardproof.task.Task;

/** A table that several workers plan, while its writers and its store go on with their own work. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "delta"})
class TableOnNodesTest extends OnNodes {
    private static final String TABLE_JOB = """
            name: notes
            columns: {id: int, body: string}
            key: [id]
            shards: {count: 1, column: id, rule: modulo}
            source: {path: export/}
            archive: {path: table/, format: %s}
            """;

    @Parameter
    private String format;

    private EditableTable table;
    private Path dataFile;

    @BeforeEach
    void writeTable() throws IOException {
        table = format.equals("iceberg")
                ? new EditableIceberg(site.path("table"))
                : new EditableDelta(site.path("table"));
        dataFile = table.append(List.of(1L, 2L, 3L));
        table.delete(3);
        Inputs.writeParquet(site.path("export/part.parquet"), EditableTable.query(List.of(2L, 1L)), "");
        site.write("job.yaml", TABLE_JOB.formatted(format));
        joinMany("worker", 2, sound);
    }

    @Test
    void eachResolutionGoesToAnotherWorkerThanTheLast() {
        List<String> resolvers = new CopyOnWriteArrayList<>();
        site.verify();
        beforeTask = (worker, task) -> {
            if (task instanceof ListingTask.ResolveTable) {
                resolvers.add(worker);
            }
        };

        assertThat(site.check(0, site.certificate(0)).refusal()).isNull();

        assertThat(Set.copyOf(resolvers)).hasSize(2);
    }

    @Test
    void twoWorkersPlanEachPartOfACommitThatComesBetweenTheListings() {
        site.verify();
        AtomicInteger resolved = new AtomicInteger();
        AtomicReference<String> lastState = new AtomicReference<>();
        SetMultimap<List<?>, String> planners = Multimaps.synchronizedSetMultimap(HashMultimap.create());
        beforeTask = (worker, task) -> {
            if (task instanceof ListingTask.ResolveTable && resolved.incrementAndGet() == 2) {
                assertThatCode(() -> {
                            table.append(List.of(9L));
                            table.rollBack();
                        })
                        .doesNotThrowAnyException();
            }
            if (task instanceof ListingTask.PlanTable plan) {
                planners.put(List.of(plan.state(), plan.part()), worker);
                lastState.set(plan.state());
            }
        };

        assertThat(site.release(0, null).refusal()).isNull();

        assertThat(planners.keySet())
                .filteredOn(part -> part.getFirst().equals(lastState.get()))
                .isNotEmpty()
                .allMatch(part -> planners.get(part).size() == 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theExpiryOfADeleteOrMetadataFileStopsTheGateAndTheAudit(boolean deletes) throws Exception {
        site.verify();
        site.certificate(0);
        for (Path file : site.filesBelow("table")) {
            boolean isMetadata =
                    file.getParent().endsWith("metadata") || file.getParent().endsWith("_delta_log");
            if (!file.equals(dataFile) && deletes != isMetadata) {
                sound.expiries.put(file.toString(), Instant.parse("2090-06-01T00:00:00Z"));
            }
        }

        assertThat(site.release(0, null).code()).isEqualTo(Code.ARCHIVE_EXPIRES);
        assertThat(new Auditor(site).findings()).containsExactly("0 archive-expires");

        table.compact();
        table.vacuum();
        site.verify();
        assertThat(site.release(0, null).refusal()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"plan-table,false", "plan-table,true", "scan,false", "scan,true"})
    void aVacuumUnderATaskCausesANewPlan(String kind, boolean live) throws IOException {
        Supplier<Boolean> vacuum = Suppliers.memoize(() -> {
            assertThatCode(() -> {
                        table.compact();
                        table.vacuum();
                    })
                    .doesNotThrowAnyException();
            return true;
        });
        beforeTask = (_, task) -> {
            boolean ofSource =
                    task instanceof ScanTask.Scan scan && scan.chunk().owner() != FileRole.ARCHIVE;
            if (Task.nameOf(task.getClass()).equals(kind) && !ofSource) {
                var _ = vacuum.get();
            }
        };

        JobStatus status = site.verifyAs(TABLE_JOB.formatted(format + ", live: " + live));

        assertThat(verdicts(status)).as("%s", status).containsExactly(VERIFIED);
        assertThat(dataFile).doesNotExist();
    }

    @Test
    void aVacuumUnderTheQuestionAboutExpiryRefusesNothing() {
        site.verify();
        sound.once(Moment.BEFORE_STATUS, ".json", 1, () -> {
            table.vacuum();
            throw new FileChangedException("the metadata");
        });

        assertThat(site.release(0, null).refusal()).isNull();
    }

    @Test
    void aVersionHintThatIsBeingReplacedVoidsNothing() {
        site.verify();
        AtomicBoolean absent = new AtomicBoolean(true);
        sound.hides = path -> path.endsWith("version-hint.text") && absent.getAndSet(false);

        assertThat(site.fetch(0).refusal()).isNull();
    }

    @Test
    void aDeleteFileThatIsLostAfterTheVerdictVoidsIt() throws IOException {
        site.verify();
        site.certificate(0);
        for (Path file : site.filesBelow("table")) {
            if (!file.equals(dataFile) && file.toString().matches(".*\\.(parquet|bin)")) {
                Files.delete(file);
            }
        }

        assertThat(site.fetch(0).refusal()).isNotNull();
        assertThat(verdicts(site.status())).containsExactly(Verdict.VOID);
    }

    @Test
    void aCatalogOnLoopbackIsPinnedToItsMachine() throws IOException {
        assumeTrue(format.equals("iceberg"), "only Iceberg has catalogs");
        HttpServer catalog = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        catalog.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody()
                        .write(Json.bytes(Map.of(
                                "metadata-location",
                                site.path("table/metadata/v3.metadata.json").toString())));
            }
        });
        catalog.start();
        try {
            String url = "http://127.0.0.1:" + catalog.getAddress().getPort() + "/v1/namespaces/n/tables/t";
            table.append(List.of(4L));
            site.store.places.put(url, new Place(url + " on one"));
            sound.places.put(url, new Place(url + " on one"));
            odd.places.put(url, new Place(url + " on another"));
            String settings = "iceberg, catalog: '" + url + "'";
            assertThat(verdicts(site.verifyAs(TABLE_JOB.formatted(settings)))).containsExactly(VERIFIED);

            dismissWorkers();
            site.store.places.put(url, new Place(url + " on another"));
            restart();
            join("odd", odd);
            assertThat(site.check(0, null).code()).isEqualTo(Code.PLACE_DIFFERS);

            join("second", odd);
            site.verifyAs(TABLE_JOB.formatted(settings + ", at: ['" + url + "']"));
            assertThat(site.check(0, null).refusal()).isNull();
        } finally {
            catalog.stop(0);
        }
    }
}
