package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.AccessDeniedException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Fleet;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.cli.Result;
import shardproof.cli.client.AuditRun;
import shardproof.cli.client.Connection;
import shardproof.cli.output.StatusReport;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.SideSettings;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.reconcile.Verdict;
import shardproof.store.Latency;
import shardproof.store.Listing;
import shardproof.store.PathRange;
import shardproof.store.Place;
import shardproof.store.Storage;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.workstore.EvidenceStore;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Audits, imports and removals, and the bounds on what a request can cost. */
class OperatorRequestsTest extends OnSite {
    @Test
    void aSecondAuditLetsTheFirstEnd() {
        site.verifyAndRelease();
        site.takeReads();
        List<Long> runs = new CopyOnWriteArrayList<>();
        site.store.once(WatchedStore.Moment.AFTER_READ, "archive/", 2, () -> {
            runs.add(audit().run());
            runs.add(audit().run());
        });
        long first = audit().run();
        assertThat(site.finish(first).note()).isNull();
        JobStatus end = site.finish(runs.getLast());

        assertThat(verdicts(end)).containsOnly(VERIFIED);
        assertThat(site.takeReads())
                .filteredOn(path -> path.contains("archive/"))
                .as("one read for the first audit, and one that the others share")
                .hasSize(2 * Site.WORKSPACES);
    }

    @Test
    void anAuditPassesWhileTheSourceCannotBeListed() throws IOException {
        site.verifyAndRelease();
        site.store.always(WatchedStore.Moment.BEFORE_LISTING, "source/", () -> {
            throw new AccessDeniedException("source");
        });
        JobStatus end = site.finish(audit().run());
        assertThat(end.note()).isNull();
        assertThat(verdicts(end)).containsOnly(VERIFIED);
    }

    @Test
    void anAuditThatCannotReadAFileShowsNoEarlierVerdictAsItsOwn() throws InterruptedException {
        site.verifyAndRelease();
        site.store.always(WatchedStore.Moment.BEFORE_READ, Site.archive(1), () -> {
            throw new AccessDeniedException(Site.archive(1));
        });
        var service = new Connection(site::call, () -> {});
        AuditRun audit = AuditRun.complete(
                service, new JobFile(site.job(), null), null, false, new PrintWriter(new StringWriter()));
        assertThat(audit.ended().status().shards())
                .extracting(ShardStatus::verdict, ShardStatus::code)
                .containsOnly(tuple(Verdict.REFUSED, Code.FILE_UNREADABLE));
        assertThat(audit.ended().status().doubt()).isNotNull();
    }

    @Test
    void anAuditOfObjectsThatNeedRestoringDoesNotStart() throws IOException {
        site.verifyAndRelease();
        site.close();
        Listing cold = new Listing() {
            @Override
            public void visit(String folder, PathRange range, Predicate<StoredFile> visitor) {
                throw new AssertionError("the audit has started");
            }

            @Override
            public void visitWithStorage(String folder, PathRange range, BiPredicate<StoredFile, Storage> visitor) {
                var _ = visitor.test(new StoredFile(folder + "warm", 9, "v", true), Storage.STANDARD);
                var _ = visitor.test(
                        new StoredFile(folder + "frozen", 9, "v", true), new Storage("DEEP_ARCHIVE", true));
            }
        };
        Store store = Reflection.newProxy(Store.class, (self, method, arguments) -> switch (method.getName()) {
            case "listing" -> cold;
            case "withProfiles" -> self;
            case "isSetUpFor" -> true;
            case "place" -> Place.AMAZON;
            default -> method.invoke(site.store, arguments);
        });
        Job moved = site.job().withArchive("s3://cold/archive/", false, null, SideSettings.NONE);
        try (LocalService service = LocalService.open(site.path("state"), store, 1)) {
            Reply.Auditing audit = service.call(new Request.Audit(moved, null, null, false));
            assertThat(audit.run()).isNull();
            assertThat(audit.obstacle()).contains("1 of the first 2", "s3://cold/archive/frozen", "DEEP_ARCHIVE");
        }
    }

    @Test
    void aBadImportCommitsNothing() throws IOException {
        ObjectNode export = exportAndLoseTheState();
        List<Consumer<ObjectNode>> edits = List.of(
                copy -> copy.withObjectProperty("releases").set("7", copy.at("/releases/0")),
                copy -> copy.withObjectProperty("releases").set("1", copy.at("/releases/0")),
                copy -> copy.withObjectProperty("releases").putArray("1"),
                copy -> copy.withObjectProperty("releases").putNull("1"),
                copy -> release(copy).put("certificate", "{}"),
                copy -> release(copy)
                        .put("receipt", copy.at("/releases/1/0/receipt").asString()),
                copy -> release(copy).withObject("/basis/source/rows").put("count", 1),
                copy -> release(copy)
                        .withObject("/terms/range")
                        .put("column", "id")
                        .put("from", "2"),
                copy -> release(copy).remove("basis"),
                copy -> copy.withObjectProperty("context").put("hashKey", "AAAA"),
                copy -> copy.remove("context"),
                copy -> copy.withObjectProperty("context").put("id", "../../../source"),
                copy -> copy.put("version", copy.get("version").asInt() + 1));
        for (Consumer<ObjectNode> edit : edits) {
            ObjectNode copy = export.deepCopy();
            edit.accept(copy);
            assertThatThrownBy(() -> site.call(new Request.Import(Json.bytes(copy))))
                    .isInstanceOf(BadInputException.class);
        }
        site.close();
        assertThat(site.call(new Request.Overview()).jobs()).isEmpty();
    }

    @Test
    void anImportKeepsItsSignaturesAndNotItsId() throws IOException {
        ObjectNode export = exportAndLoseTheState();
        ((ObjectNode) export.at("/releases/1/0")).remove("origin");
        site.call(new Request.Import(Json.bytes(export)));

        assertThat(Json.MAPPER
                        .readTree(site.call(new Request.Export("notes")).bytes())
                        .requiredAt("/context/id"))
                .isNotEqualTo(export.requiredAt("/context/id"));
        Reply.Signed kept = site.call(new Request.Documents("notes", 0));
        assertThat(kept.receipt())
                .isEqualTo(export.at("/releases/0/0/origin/receipt").asString());
        assertThat(kept.signer()).isNotEqualTo(site.call(new Request.Overview()).publicKey());
        assertThat(site.call(new Request.Documents("notes", 1)))
                .as("a bare statement stays unsigned")
                .isEqualTo(new Reply.Signed(null, null));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.filesBelow("source")).hasSize(Site.WORKSPACES);
    }

    @Test
    void aForgottenJobLeavesNoScratchAndCanStartAnew() throws IOException {
        site.verify();
        String certificate = site.certificate(0);
        assertThat(site.filesBelow("state/work/scratch")).isNotEmpty();
        site.call(new Request.Forget("notes"));

        assertThat(site.call(new Request.Overview()).jobs()).isEmpty();
        assertThat(site.filesBelow("state/work/scratch")).isEmpty();
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.check(0, certificate).code()).isEqualTo(Code.CERTIFICATE_VOID);
    }

    @Test
    void aJobIsForgottenInTheMiddleOfARun() throws IOException {
        var reading = new CompletableFuture<Void>();
        var removed = new CompletableFuture<Void>();
        site.store.once(WatchedStore.Moment.BEFORE_READ, "archive/", 1, () -> {
            reading.complete(null);
            removed.join();
        });
        site.start(false, false);
        reading.join();
        var forgotten = CompletableFuture.supplyAsync(() -> site.call(new Request.Forget("notes")));
        Site.await(() -> site.call(new Request.Overview()).jobs().isEmpty());
        removed.complete(null);
        forgotten.join();

        assertThat(site.filesBelow("state/work/scratch")).isEmpty();
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJobWhoseSourceMayBeGoneIsNotForgotten(boolean release) {
        site.verify();
        assertThat(site.claim(new Request.Claim(0, site.certificate(0), null), release)
                        .refusal())
                .isNull();
        assertThatThrownBy(() -> site.call(new Request.Forget("notes"))).isInstanceOf(BadInputException.class);
        assertThat(verdicts(site.status())).containsOnly(VERIFIED);
    }

    @Test
    void aRequestCannotRepeatAShard() {
        site.verify();
        List<Integer> repeated = Collections.nCopies(8_000_000, 0);
        for (Request<?> request : List.of(
                new Request.Status("notes", null, repeated, true),
                new Request.Verify(site.job(), null, repeated, false, false),
                new Request.Check(null, Collections.nCopies(8_000_000, new Request.Claim(0, null, null)), false))) {
            assertThatThrownBy(() -> site.call(request)).isInstanceOf(BadInputException.class);
        }
    }

    @Test
    void aStatusSharesItsRoomAmongTheShardsAndTheCommandStillGetsEveryKey() throws IOException {
        site.write("job.yaml", Site.JOB + "offenderCap: 10000\n");
        for (int workspace = 0; workspace < Site.SHARDS; workspace++) {
            site.write(Site.source(workspace), Row.range(workspace, 1, workspace == 0 ? 503 : 10_003));
        }
        assertThat(site.verify().shards())
                .extracting(shard -> shard.offenders().size(), ShardStatus::truncated)
                .containsExactly(tuple(500, false), tuple(9750, true), tuple(9750, true));

        site.close();
        JsonNode printed = Result.run("status", site.path("job.yaml"), "--state", site.path("state"), "--json")
                .expect(1)
                .json();
        assertThat(printed.findValues("offenders")).extracting(JsonNode::size).containsExactly(500, 10_000, 10_000);
        assertThat(printed.findValuesAsString("truncated")).containsOnly("false");
    }

    @Test
    void aStatusNamesAThrottlingStoreAndTheWorkersThatAreSetAside() throws IOException {
        site.verifyAs(Site.JOB.replace("notes", "other").replace("archive/", "afar/"));
        site.verifyAs(Site.JOB);
        site.close();
        var ledger = new Ledger();
        LocalLog.read(site.path("state/ledger"), ledger);
        var live = new Views.Live(
                Map.of(),
                List.of(
                        new Reply.WorkerStatus("w1", 8, 0, 0, "its clock is wrong", null, null),
                        new Reply.WorkerStatus(
                                "w2",
                                8,
                                8,
                                0,
                                null,
                                "Hang; SlowDown",
                                Map.of(site.path("afar") + "/", "Hang", site.path("archive") + "/", "SlowDown"))),
                List.of(),
                List.of(
                        new Latency("s3://work/", Latency.Kind.WRITE, 40, 2000, 2500, 0),
                        new Latency("s3://work/", Latency.Kind.READ, 40, 20, 90, 0),
                        new Latency(site.path("afar") + "/", Latency.Kind.READ, 40, 2000, 2500, 0)),
                Fleet.QUIET);
        JobStatus status = new Views(ledger, new EvidenceStore(site.store, "/unused/"), live)
                .read(new Request.Status("notes", null, null, false));

        var text = new StringWriter();
        new StatusReport(site.job(), status).print(new PrintWriter(text));
        assertThat(text.toString())
                .contains("SlowDown", "w1 is set aside: its clock is wrong", "slow: s3://work/: writes")
                .doesNotContain("w2", "Hang", "reads typically");
    }

    private Reply.Auditing audit() {
        return site.call(new Request.Audit(site.job(), null, null, false));
    }

    private ObjectNode exportAndLoseTheState() throws IOException {
        site.verifyAndRelease();
        byte[] export = site.call(new Request.Export("notes")).bytes();
        site.close();
        site.delete("state");
        return (ObjectNode) Json.MAPPER.readTree(export);
    }

    private static ObjectNode release(ObjectNode export) {
        return (ObjectNode) export.at("/releases/0/0");
    }
}
