package shardproof.control.custody.erase;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.DirectApi;
import shardproof.control.LoneLeader;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.job.Selection;
import shardproof.log.Log;
import shardproof.reconcile.Verdict;
import shardproof.task.ErasureTask;
import shardproof.task.Task;
import shardproof.worker.Worker;

/** An erasure frees just the rows that it has read, and its list knows them again. */
class ErasedListTest extends OnErasures {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepeatIsTheOpenErasureUnlessItFindsAFurtherRow(boolean further) throws Exception {
        releaseAll();
        ActRecord first = erase(tenants(3));
        site.write(archive(3), Row.range(3, 2, 3));
        if (further) {
            writeLate(3, 4);
            releaseAll();
        }

        assertThat(erase(tenants(3)).equals(first)).isEqualTo(!further);

        site.delete("archive/workspace=3");
        passes();
    }

    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "9, false"})
    void aTopUpWithOneErasedRowAmongLateOnesIsRefusedUntilThatIsAccepted(int id, boolean byTenant) throws Exception {
        releaseAll();
        passes();
        eraseTenant(3);
        writeLate(0, 4);
        writeLate(3, id);

        assertThat(Site.code(site.verify(), 0)).isEqualTo(id == 1 ? Code.RELEASED_ROWS_DIFFER : null);
        if (id == 1) {
            recorded(byTenant ? ask(tenants(3), true, false) : ask(null, true, false, 0));
        }
        releaseAll();
        passes();

        writeLate(3, 2);
        assertThat(Site.code(site.verify(), 0)).isEqualTo(Code.RELEASED_ROWS_DIFFER);
    }

    @Test
    void acceptingOneTenantLeavesAnothersRowsErased() throws Exception {
        certifyAndDropTheSource();
        passes();
        erase(idsBefore(2));
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(archive(workspace), Row.range(workspace, 2, 3));
        }
        passes();
        site.write(archive(0), Row.all(0));
        site.write(archive(3), Row.all(3));

        gone(0);

        assertThat(finding()).isEqualTo("0 released-rows-differ");
        site.write(archive(3), Row.range(3, 2, 3));
        passes();
    }

    @Test
    void aRedactedValueIsKnownAgainButALaterOneIsNot() throws Exception {
        certifyAndDropTheSource();
        site.write(archive(6), Row.range(6, 1, 1));
        erase(setting(matching("body", "body 6/1"), "body", "x"));
        site.write(archive(6), List.of(Row.of(6, 1).withBody("x")));
        passes();

        site.write(archive(6), List.of(Row.of(6, 1).withBody("y")));
        passes();
        site.write(archive(6), Row.range(6, 1, 1));
        assertThat(finding()).isEqualTo("0 released-rows-differ");
    }

    @Test
    void aListedRowWhoseRedactedColumnHasAThirdValueFailsTheAudit() throws Exception {
        releaseAll();
        erase(setting(tenants(3), "body", null));

        site.write(archive(3), Row.altered(3));

        assertThat(finding()).isEqualTo("0 released-rows-differ");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoColumnsAreRedactedOneAfterTheOther(boolean owed) throws Exception {
        int tenant = owed ? 3 : 6;
        if (owed) {
            releaseAll();
        } else {
            certifyAndDropTheSource();
            site.write(archive(tenant), Row.all(tenant));
        }
        var set = List.of(new Selection.Value("title", "x"), new Selection.Value("body", null));
        erase(new Selection(List.of("workspace"), tenants(tenant).lines(), null, set));

        rewrite(tenant, row -> row.withBody(null));
        passes(3);
        rewrite(tenant, row -> new Row(tenant, row.id(), "x", row.body()));
        passes(3);
        if (owed) {
            rewrite(tenant, row -> new Row(tenant, row.id(), row.body(), null));
            assertThat(finding()).isEqualTo("0 released-rows-differ");
        }
        rewrite(tenant, row -> new Row(tenant, row.id(), "x", null));
        passes();

        rewrite(tenant, row -> row.withBody(null));
        assertThat(finding()).isEqualTo("0 released-rows-differ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"open", "closed", "repeated"})
    void aLateRowOfASiblingTableIsOwedAlthoughItHasAListedKey(String state) throws Exception {
        releaseAll();
        String sibling = Site.JOB.replace("notes", "sibling").replace("archive/", "other/");
        site.write("job.yaml", sibling);
        releaseInto("other", 0);
        site.write("job.yaml", Site.JOB);
        ActRecord erasure = recorded(askAmong(tenants(3), "sibling"));
        if (state.equals("closed")) {
            site.delete(archive(3));
            audit();
        }
        site.write("job.yaml", sibling);
        audit();

        releaseInto("other", 3);
        if (state.equals("repeated")) {
            site.write("job.yaml", Site.JOB);
            assertThat(recorded(askAmong(tenants(3), "sibling")).id()).isNotEqualTo(erasure.id());
            site.write("job.yaml", sibling);
        }
        site.delete("other/workspace=3");

        assertThat(finding()).isEqualTo(state.equals("repeated") ? "0 VERIFIED" : "0 released-rows-differ");
    }

    @Test
    void aListAppliesInAFolderAboveItsOwnAndTheSiblings() throws Exception {
        String job = Site.JOB.replace("archive/workspace={workspace}/", "lake/FOLDER");
        site.delete("source");
        site.write("job.yaml", job.replace("notes", "sibling").replace("FOLDER", "b/"));
        releaseInto("lake/b", 0);
        site.write("job.yaml", job.replace("FOLDER", "a/"));
        releaseInto("lake/a", 3);
        recorded(askAmong(tenants(3), "sibling"));
        site.delete("lake/b");
        site.verifyAs(job.replace("FOLDER", ""));

        site.write("lake/a/workspace=3/part.parquet", Row.range(3, 1, 1));

        assertThat(new Auditor(site).findings(new Auditor(site).bundle())).startsWith("0 VERIFIED");
    }

    @Test
    void aWithdrawalThatAGateOvertakesIsRefused() throws Exception {
        var gate = new CompletableFuture<Void>();
        var waiting = new AtomicBoolean();
        UnaryOperator<Log> holdingBack = log -> new Log() {
            @Override
            public CompletableFuture<byte[]> append(byte[] entry) {
                return new String(entry, UTF_8).contains("\"End\"") && !waiting.getAndSet(true)
                        ? gate.thenCompose(_ -> log.append(entry))
                        : log.append(entry);
            }

            @Override
            public CompletableFuture<Void> barrier() {
                return log.barrier();
            }
        };
        try (var leader = new LoneLeader(site, site.store, site.path("work") + "/", holdingBack)) {
            Api api = new DirectApi(leader.control, request -> request);
            site.use(api);
            try (var _ = Worker.start("worker", api, site.store, site.path("spool"), 2)) {
                releaseAll();
                ActRecord mistake = erase(tenants(3));
                site.write(archive(3), Row.range(3, 2, 3));
                writeLate(0, 4);
                var withdrawn = CompletableFuture.supplyAsync(() -> withdraw(mistake), Thread::startVirtualThread);
                Site.await(waiting::get);

                releaseAll();
                gate.complete(null);

                assertThat(withdrawn.join().code()).isEqualTo(Code.OBLIGATION_RELEASED);
                passes(2);
            }
        }
    }

    @Test
    void aShardThatOwedNothingKnowsItsErasedRowsToo() throws Exception {
        site.verify();
        erase(tenants(3));
        site.delete(archive(3));
        site.verify();
        assertThat(ledger().hasOpenErasures()).isFalse();
        site.write(archive(3), Row.all(3));

        assertThat(Site.code(site.verify(), 0)).isEqualTo(Code.RELEASED_ROWS_DIFFER);

        recorded(ask(null, true, false, 0));
        releaseAll();
    }

    @ParameterizedTest
    @CsvSource({"false, true, false", "false, true, true", "true, false, true", "true, true, false"})
    void topUpsWaitForALostListOrItsRetirement(boolean closed, boolean index, boolean restored) throws Exception {
        releaseAll();
        ActRecord erasure = erase(tenants(3));
        site.delete(archive(3));
        if (closed) {
            passes();
        }
        Path bundle = new Auditor(site).bundle();
        loseList(erasure, index);
        assertThat(new Auditor(site).findings()).isEqualTo(PASSED);
        assertThat(ledger().hasOpenErasures()).isEqualTo(!closed);
        writeLate(3, 4);
        writeLate(1, 4);

        JobStatus status = site.verify();
        assertThat(Site.reason(status, 0)).contains("retire --id " + erasure.id());
        assertThat(Site.verdicts(status)).containsExactly(Verdict.REFUSED, Verdict.VERIFIED, Verdict.VERIFIED);

        if (restored) {
            new Auditor(site).restore(bundle);
        } else {
            recorded(retire(erasure));
        }
        releaseAll();
        passes();
        writeLate(3, 1);
        assertThat(Site.code(site.verify(), 0)).isEqualTo(restored ? Code.RELEASED_ROWS_DIFFER : null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoActsInTheShardsOfAnOpenOne(boolean accepted) throws Exception {
        releaseAll();
        ActRecord erasure = erase(tenants(3));
        loseList(erasure, true);
        assertThat(new Auditor(site).findings()).isEqualTo(PASSED);
        assertThat(audit().erasures()).map(JobStatus.OpenErasure::rowsLeft).containsOnlyNulls();
        site.write(archive(3), Row.range(3, 2, 3));
        assertThat(finding()).isEqualTo("0 released-rows-differ");

        assertThat((accepted ? ask(null, true, false, 0) : ask(tenants(0), false, false)).code())
                .isEqualTo(Code.ERASURE_OPEN);

        recorded(withdraw(erasure));
        site.write(archive(3), Row.all(3));
        passes();
    }

    @Test
    void andSoDoesTheFirstGateOfAVerdictFromBeforeTheLoss() throws Exception {
        site.verify();
        loseList(erase(tenants(3)), true);

        assertThat(site.release(0, null).code()).isEqualTo(Code.UNACCOUNTED);
        assertThat(site.release(1, null).refusal()).isNull();
    }

    @Test
    void manyClosedListsBecomeOneThatAnOldBundleDoesNotUndo() throws Exception {
        int erasures = 10;
        site.writeBoth(3, Row.range(3, 1, erasures + 1));
        releaseAll();
        Path early = site.path("early.zip");
        for (int id = 1; id <= erasures; id++) {
            erase(matching("body", "body 3/" + id));
            site.write(archive(3), Row.range(3, id + 1, erasures + 1));
            passes();
            if (id == 2) {
                Files.move(new Auditor(site).bundle(), early);
            }
        }
        assertThat(ledger().state("notes").custody().closedLists().all()).hasSize(3);
        writeLate(3, 1);
        recorded(ask(null, true, false, 0));
        new Auditor(site).restore(early);
        releaseAll();

        writeLate(3, 2);

        assertThat(Site.code(site.verify(), 0)).isEqualTo(Code.RELEASED_ROWS_DIFFER);
    }

    @Test
    void aTopUpOfAnotherShardReadsNoList() throws Exception {
        releaseAll();
        eraseTenant(3);
        String counter = Task.counterOf(ErasureTask.SumSelected.class);
        long before = site.counter(counter);

        writeLate(1, 4);
        releaseAll();

        assertThat(site.counter(counter)).isEqualTo(before).isPositive();
    }

    private void rewrite(int tenant, Function<Row, Row> change) throws IOException {
        site.write(archive(tenant), Row.all(tenant).stream().map(change).toList());
    }

    private void releaseInto(String archive, int tenant) throws IOException {
        site.write(Site.source(tenant), Row.all(tenant));
        site.write(archive + "/workspace=" + tenant + "/part.parquet", Row.all(tenant));
        site.verify(0);
        assertThat(site.deletable(0)).hasSize(1);
        site.delete("source");
    }

    private void certifyAndDropTheSource() throws IOException {
        site.verify();
        site.job().shards().forEach(site::certificate);
        site.delete("source");
    }

    private void eraseTenant(int tenant) throws Exception {
        erase(tenants(tenant));
        site.delete(archive(tenant));
        passes();
    }

    private String finding() throws InterruptedException {
        return new Auditor(site).findings().getFirst();
    }
}
