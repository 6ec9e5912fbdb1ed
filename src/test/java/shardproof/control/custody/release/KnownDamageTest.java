package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.OnNodes;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.store.Place;

/** What one job has seen of an archive counts for every job whose rows lie there, and for no other store. */
class KnownDamageTest extends OnSite {
    private static final String MIGRATION = """
            name: migration
            columns: {workspace: int, id: int, title: string, body: string}
            key: [workspace, id]
            shards: {count: 1, column: workspace, rule: modulo}
            source: {path: archive/}
            archive: {path: cold/}
            """;

    /** It gives up a column, so its gate has to find all owed rows at their homes. */
    private static final String LOSSY = """
            name: lossy
            columns: {workspace: int, id: int, title: string}
            key: [workspace, id]
            shards: {count: 1, column: workspace, rule: modulo}
            source: {path: backup/, uncompared: [body]}
            archive: {path: titles/, uncompared: [body]}
            """;

    /** Shard 0 has none of the rotten rows. */
    @ParameterizedTest
    @CsvSource({"true, 1, false", "true, 0, false", "true, 0, true", "false, 1, false", "false, 0, true"})
    void rotThatAnAuditHasReadInMigratedRowsStopsAnotherJobsGate(boolean rots, int audited, boolean forgotten)
            throws Exception {
        migrate();
        if (forgotten) {
            site.call(new Request.Forget("migration"));
        }
        rotIf(rots, cold(1));

        site.write("job.yaml", Site.JOB);
        assertThat(new Auditor(site).audit(List.of(audited)).lastAudit().passed())
                .isEqualTo(!rots || audited == 0);

        assertThat(releaseBackup().code()).isEqualTo(rots ? Code.RELEASED_ROWS_AT_RISK : null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoesRotThatOnlyTheMigratingJobHasRead(boolean rots) throws Exception {
        release();
        rotIf(rots, cold(1));
        new Auditor(site).audit(null);
        retire();

        assertThat(releaseBackup().code()).isEqualTo(rots ? Code.RELEASED_ROWS_AT_RISK : null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoesRotThatWasReadWhenNoScanHadTheFormerChecksum(boolean rots) throws Exception {
        site.verifyAndRelease();
        site.delete("source");
        site.move("archive", "unmounted");
        site.write("archive/workspace=0/_SUCCESS", "");
        new Auditor(site).audit(List.of(0));
        site.delete("archive");
        site.move("unmounted", "archive");
        rotIf(rots, archive(1));
        assertThat(new Auditor(site).audit(List.of(0)).lastAudit().passed()).isTrue();

        assertThat(releaseBackup().code()).isEqualTo(rots ? Code.RELEASED_ROWS_AT_RISK : null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestoredLedgerMayHaveLostAFindingAndSoBelievesNoVersion(boolean rots) throws Exception {
        site.verifyAndRelease();
        site.delete("source");
        rotIf(rots, archive(1));
        byte[] export = site.call(new Request.Export("notes")).bytes();
        site.close();
        site.delete("state/ledger");
        site.call(new Request.Import(export));

        assertThat(releaseBackup().code()).isEqualTo(rots ? Code.RELEASED_ROWS_AT_RISK : null);
    }

    @Test
    void anAuditOfMigratedRowsAnswersAnEarlierDoubt() throws Exception {
        release();
        site.store.always(WatchedStore.Moment.BEFORE_READ, cold(1), () -> {
            throw new IOException(cold(1) + ": 403 Forbidden");
        });
        new Auditor(site).audit(null);
        site.store.behave();
        assertThat(new Auditor(site).audit(null).lastAudit().passed()).isTrue();
        site.write("job.yaml", Site.JOB);
        assertThat(new Auditor(site).audit(null).lastAudit().passed()).isTrue();
        site.takeReads();

        assertThat(releaseBackup().code()).isNull();
        assertThat(site.takeReads()).noneMatch(file -> file.startsWith("cold/"));
    }

    @Test
    void aJobIsNotForgottenWhileOnlyItKnowsOfTheDamage() throws Exception {
        release();
        rotIf(true, cold(1));
        new Auditor(site).audit(null);
        retire();

        assertThatThrownBy(() -> site.call(new Request.Forget("migration"))).isInstanceOf(BadInputException.class);

        site.write("job.yaml", Site.JOB);
        new Auditor(site).audit(null);
        site.call(new Request.Forget("migration"));
        assertThat(releaseBackup().code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMirrorUnderTheArchivesPathIsNotMigratedInItsPlace(boolean mirror) throws Exception {
        String folder = site.path("archive") + "/";
        var filer = new Place("/data (nfs filer:/history)");
        Place source = mirror ? new Place("/data (nfs mirror:/history)") : filer;
        String migration = MIGRATION.replace("cold/", "cold/, assume: [separate-copy]");
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(cold(workspace), Row.all(workspace));
        }
        site.store.places.put(folder, source);
        site.verifyAs(migration);
        site.close();
        site.store.places.put(folder, filer);
        site.write("job.yaml", OnNodes.JOB);
        site.verifyAndRelease();
        site.close();
        site.store.places.put(folder, source);
        site.write("job.yaml", migration);

        assertThat(site.release(0, null).code()).isEqualTo(mirror ? Code.PLACE_DIFFERS : null);
        assertThat(statusOf("notes").shards().getFirst().obligations())
                .allMatch(owed -> owed.home().contains(mirror ? "/archive/" : "/cold/"));
        if (mirror) {
            assertThatThrownBy(() -> site.verifyAs(migration.replace("migration", "later")))
                    .isInstanceOf(BadInputException.class);
        }
    }

    @Test
    void soundMigratedRowsAreNotReadByAGate() throws Exception {
        migrate();
        site.takeReads();

        assertThat(releaseBackup().code()).isNull();
        assertThat(site.takeReads()).noneMatch(file -> file.startsWith("cold/"));
    }

    @Test
    void anAuditThatFollowsAMoveIsTheJobsOwn() throws Exception {
        migrate();
        site.write("job.yaml", Site.JOB);
        site.move(cold(1), "aside");

        assertThat(new Auditor(site).audit(null).lastAudit().passed()).isFalse();
        assertThat(alarmed(site.status())).containsExactly(1);
        assertThat(site.status().shards().get(1).obligations())
                .extracting(ShardStatus.Owed::state)
                .containsOnly("unproved");
        assertThat(site.status().auditedAt()).isNull();

        site.move("aside", cold(1));
        assertThat(new Auditor(site).audit(null).lastAudit().passed()).isTrue();
        assertThat(alarmed(site.status())).isEmpty();
        assertThat(site.status().shards().get(1).obligations())
                .extracting(ShardStatus.Owed::state)
                .containsOnly("proved");
        assertThat(site.status().auditedAt()).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJobThatSharesADamagedArchiveHasAnAlarmUntilItHasLookedThere(boolean byAudit) throws Exception {
        String early = rangeJob("early", 0, 2);
        String late = rangeJob("late", 2, 9);
        for (String job : List.of(late, early)) {
            site.write("job.yaml", job);
            for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
                site.write(
                        Site.source(workspace).replace("source/", site.job().name() + "/"),
                        Row.all(workspace).stream()
                                .filter(row -> (row.id() < 2) == job.equals(early))
                                .toList());
            }
            assertThat(verdicts(site.verifyAndRelease())).containsOnly(VERIFIED);
        }
        new Auditor(site).audit(null);
        assertThat(alarmed(statusOf("late"))).isEmpty();
        site.delete("early");
        site.move(archive(1), "aside");

        look(byAudit);

        assertThat(alarmed(statusOf("late"))).containsExactly(0, 1, 2);
        assertThat(site.call(new Request.Overview()).jobsWithAlarms()).contains("late");

        site.write("job.yaml", late);
        new Auditor(site).audit(null);
        site.write("job.yaml", early);
        look(byAudit);
        assertThat(alarmed(statusOf("late"))).containsExactly(1);
    }

    @Test
    void aDamagedMirrorLeavesTheJobAlone() throws Exception {
        site.store.places.put(site.path("archive") + "/", new Place("/data (nfs filer:/history)"));
        site.write("job.yaml", OnNodes.JOB);
        site.verify();
        site.deletable(0);
        site.close();
        site.store.places.put(site.path("archive") + "/", new Place("/data (nfs mirror:/history)"));
        site.move(archive(1), "aside");
        site.write(archive(1), "cut short");

        assertThat(new Auditor(site).audit(null).lastAudit().passed()).isFalse();

        assertThat(site.status().doubt()).isNull();
        assertThat(alarmed(site.status())).isEmpty();
    }

    private static String rangeJob(String name, int from, int before) {
        return Site.JOB.replace("notes", name).replace("source/", name + "/")
                + "range: {column: id, from: %d, before: %d}\n".formatted(from, before);
    }

    private void look(boolean byAudit) throws InterruptedException {
        if (byAudit) {
            new Auditor(site).audit(null);
        } else {
            site.verify();
        }
    }

    private JobStatus statusOf(String job) {
        return site.call(new Request.Status(job, null, null, true));
    }

    private static List<Integer> alarmed(JobStatus status) {
        return status.shards().stream()
                .filter(shard -> shard.alarms() != null)
                .map(ShardStatus::shard)
                .toList();
    }

    private void rotIf(boolean rots, String file) throws IOException {
        if (rots) {
            site.rot(file, Row.file(Row.altered(1)).bytes());
        }
    }

    private void migrate() throws IOException {
        release();
        retire();
    }

    private void release() throws IOException {
        site.verifyAndRelease();
        site.delete("source");
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(cold(workspace), Row.all(workspace));
        }
        site.verifyAs(MIGRATION);
        site.deletable(0);
        site.delete("archive");
    }

    private void retire() {
        assertThat(site.call(new Request.Retire("migration", List.of(0), List.of(), "migrated", false, null))
                        .refusal())
                .isNull();
    }

    private Reply.Outcome releaseBackup() throws IOException {
        List<Row> all = IntStream.range(0, Site.WORKSPACES)
                .mapToObj(Row::all)
                .flatMap(List::stream)
                .toList();
        site.write("backup/all", all);
        site.write("titles/all", all);
        assertThat(verdicts(site.verifyAs(LOSSY))).containsExactly(VERIFIED);
        return site.release(0, null);
    }

    private static String cold(int workspace) {
        return "cold/" + workspace + ".parquet";
    }
}
