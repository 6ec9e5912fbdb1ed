package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.control.custody.erase.OnErasures;
import shardproof.job.Job;

/** The ledger learns something that outdates a test which a gate under way has made. */
class GateNewsTest extends OnErasures {
    private static final int MOST_RUNS = 12;

    private final AtomicInteger runs = new AtomicInteger();
    private volatile CompletableFuture<Void> run = CompletableFuture.completedFuture(null);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoidCountsHoweverManyCameBefore(boolean lost) throws IOException {
        releaseAll();
        // Restoring a job's own bundle voids its verdicts, and needs no listing that could wait for the gate.
        byte[] bundle = site.call(new Request.Export("notes")).bytes();
        site.call(new Request.Import(bundle));
        verifySlimCopy();
        var voids = new AtomicInteger();
        site.store.always(Moment.AFTER_LISTING, "/archive/", () -> {
            if (voids.incrementAndGet() == 7 && lost) {
                site.write(Site.archive(3), Row.range(3, 1, 1));
            }
            if (voids.get() <= 7) {
                site.call(new Request.Import(bundle));
            }
        });

        // The file changes under a proof, which says nothing of its rows until the gate is repeated.
        var first = site.release(0, null);
        assertThat(first.code()).isEqualTo(lost ? Code.TRY_AGAIN : null);
        if (lost) {
            assertThat(first.refusal()).contains("could not be looked for", Site.archive(3));
        }
        assertThat(site.release(0, null).code()).isEqualTo(lost ? Code.RELEASED_ROWS_AT_RISK : null);
    }

    @Test
    void itEndsAlthoughAnotherTableChangesDuringEachOfItsProofs() throws IOException {
        releaseAll();
        Job notes = site.job();
        verifySlimCopy();
        var heldBack = new AtomicBoolean();
        site.store.always(Moment.AFTER_LISTING, "/archive/", () -> {
            if (run.isDone() && runs.get() < MOST_RUNS) {
                site.write(Site.archive(3) + "-" + runs.incrementAndGet(), List.<Row>of());
                var started = new CompletableFuture<Void>();
                run = started.thenRunAsync(
                        () -> await(
                                notes,
                                site.call(new Request.Verify(notes, null, notes.shards(), false, false))
                                        .run()),
                        Thread::startVirtualThread);
                started.complete(null);
                Site.await(() -> run.isDone() || holdsRunsBack());
                // A run that is only said to wait gets the time to end.
                run.copy().completeOnTimeout(null, 2, TimeUnit.SECONDS).join();
                heldBack.compareAndSet(false, !run.isDone() && holdsRunsBack());
            }
        });

        assertThat(site.release(0, null).code()).isNull();

        assertThat(heldBack).isTrue();
        assertThat(runs).hasValueBetween(2, MOST_RUNS - 1);
        run.join();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anExpiryThatAnotherJobsAuditReportsStopsIt(boolean expires) throws IOException {
        site.write("job.yaml", Site.JOB.replace("name: notes", "name: sharer"));
        site.verifyAndRelease();
        Job sharer = site.job();
        site.verifyAs(Site.JOB);
        site.store.once(Moment.BEFORE_LISTING, "/archive/", 1, () -> {
            if (expires) {
                site.store.expiries.put(site.path(Site.archive(3)).toString(), Instant.parse("2091-01-01T00:00:00Z"));
            }
            await(
                    sharer,
                    site.call(new Request.Audit(sharer, null, null, false)).run());
        });

        assertThat(site.release(0, null).code()).isEqualTo(expires ? Code.ARCHIVE_EXPIRES : null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWithdrawalOutdatesAProofInTheGatesOwnArchive(boolean withdrawn) throws IOException {
        releaseAll();
        ActRecord mistaken = erase(tenants(3));
        site.delete(Site.archive(3));
        site.write("cold/all", Row.all(0).reversed());
        site.verifyAs(job("cold", ", body: string", "{path: archive/workspace=0/}", "{path: cold/}"));
        site.store.once(
                Moment.BEFORE_LISTING,
                "/cold/",
                2,
                () -> recorded(site.call(new Request.Withdraw(
                        "notes", List.of(), List.of(mistaken.id()), "the wrong tenant", !withdrawn))));

        assertThat(site.release(0, null).code()).isNull();

        assertThat(ledger().state("notes").custody().open(0))
                .allSatisfy(owed -> assertThat(owed.home().folder()).endsWith(withdrawn ? "/archive/" : "/cold/"));
    }

    /** Another table passes its gate while this one lists, and a file goes while that table is proved. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aProofThatComesAfterTheListingCallsForAnother(boolean lost) throws IOException {
        site.verify();
        Job notes = site.job();
        verifySlimCopy();
        site.store.once(Moment.BEFORE_LISTING, "/slim/", 1, () -> {
            site.call(new Request.Check(notes, List.of(new Request.Claim(0, null, null)), false, true));
            site.store.once(Moment.BEFORE_LISTING, "/archive/", 1, () -> {
                if (lost) {
                    site.delete("slim/all");
                }
            });
        });

        assertThat(site.release(0, null).code()).isEqualTo(lost ? Code.NOT_VERIFIED : null);
    }

    private boolean holdsRunsBack() {
        return site.call(new Request.Overview()).waits().stream().anyMatch(why -> why.startsWith("New runs wait"));
    }

    private void verifySlimCopy() throws IOException {
        site.write("copy/all", Row.all(3));
        site.write("slim/all", Row.all(3).reversed());
        site.verifyAs(job("slim", "", "{path: copy/, uncompared: [body]}", "{path: slim/, uncompared: [body]}"));
    }

    private static String job(String name, String moreColumns, String source, String archive) {
        return """
                name: %s
                columns: {workspace: int, id: int, title: string%s}
                key: [workspace, id]
                shards: {count: 1, column: workspace, rule: modulo}
                source: %s
                archive: %s
                """.formatted(name, moreColumns, source, archive);
    }

    private void await(Job job, long number) {
        Site.await(() -> site.call(new Request.Status(job.name(), null, List.of(), false))
                        .finishedRun()
                >= number);
    }
}
