package shardproof.control.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Advice;
import shardproof.api.Event;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.cli.client.Connection;
import shardproof.cli.client.JobSummary;
import shardproof.cli.output.StatusReport;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.ShownRisks;
import shardproof.control.Site;
import shardproof.control.SiteActs;
import shardproof.control.custody.erase.OnErasures;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Act;

/** What {@code status} says of acts and audits. */
class AlarmsTest extends OnErasures {
    @ParameterizedTest
    @ValueSource(strings = {"restored", "waived", "deleted"})
    void aSourceThatIsTheLastCopyHasAnAlarmForAsLongAsTheGateRefusesIt(String end) throws Exception {
        site.verifyAndRelease();
        passes();
        assertThat(alarms()).isEmpty();
        site.delete(archive(3));
        gone(3);
        assertThat(alarms()).containsExactly("0 released-rows-at-risk");
        passes();

        assertThat(alarms()).containsExactly("0 " + site.release(0, null).code());
        assertThat(text()).contains("STOP DELETING", "use no saved list", "shard 0. Stop deleting the source");

        switch (end) {
            case "restored" -> {
                site.write(archive(3), Row.all(3).reversed());
                gone(3);
            }
            case "waived" ->
                ShownRisks.waive(
                        site::call,
                        new Request.Check(site.job(), List.of(new Request.Claim(0, null, null)), true),
                        "meant");
            default -> site.delete("source");
        }
        site.verify();
        assertThat(alarms()).isEmpty();
        assertThat(site.release(0, null).code()).isNull();
    }

    @Test
    void certifiedRowsThatLeftBothSidesAreNamed() throws Exception {
        site.verify();
        var _ = site.fetch(0);
        site.writeBoth(3, Row.range(3, 1, 2));
        releaseAll();
        audit();

        assertThat(alarms()).containsExactly("0 unaccounted");
        assertThat(site.status().lastAudit().failures())
                .map(JobStatus.FailedShard::shard)
                .containsExactly(0);
        new Auditor(site).end(Act.Type.WITHDRAW, 0, "unproved");
        assertThat(alarms()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"verified", "withdrawn", "emptied"})
    void aShardThatARestoreLeftUnaccountedHasAnAlarmUntilTheAdviceIsFollowed(String end) throws Exception {
        site.verify();
        site.release(1, null);
        site.release(2, null);
        var auditor = new Auditor(site);
        Path bundle = auditor.bundle();
        site.close();
        site.delete("state");
        auditor.restore(bundle);
        audit();
        assertThat(alarms()).containsExactly("0 unaccounted");

        switch (end) {
            case "withdrawn" -> SiteActs.withdraw(site, "notes", 0);
            case "emptied" -> {
                site.delete("source/shard=0");
                site.write("source/shard=0/none.parquet", List.<Row>of());
                site.delete(archive(0));
                site.delete(archive(3));
                site.verify();
            }
            default -> site.verify();
        }
        assertThat(alarms()).isEqualTo(end.equals("emptied") ? List.of("0 unaccounted") : List.of());
    }

    @Test
    void aFailureStandsUntilItsShardPassesAtItsOwnArchive() throws Exception {
        releaseAll();
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(archive(workspace).replace("archive/", "backup/"), Row.all(workspace));
        }
        site.delete(archive(0));
        site.delete(archive(1));
        audit();
        site.write(archive(1), Row.all(1));
        var auditor = new Auditor(site);
        auditor.audit(List.of(1));
        for (int more = 0; more < 9; more++) {
            auditor.audit(List.of(2));
        }
        assertThat(text()).contains("The last audit passed", "covered 1 of 3 shards");
        site.write("job.yaml", Site.JOB.replace("archive/", "backup/"));
        assertThat(audit().lastAudit().passed()).isTrue();
        site.write("job.yaml", Site.JOB);

        assertThat(alarms()).containsExactly("0 released-rows-differ");
        site.write(archive(0), Row.all(0));
        auditor.audit(List.of(0));
        assertThat(alarms()).isEmpty();
        assertThat(ledger().state("notes").audits()).hasSize(8);
    }

    @ParameterizedTest
    @CsvSource({"late, true", "restored, true", "lost, false", "rotten, false"})
    void aTopUpAfterAFailedAuditIsReleasedJustIfTheAlarmHasEnded(String cause, boolean sound) throws Exception {
        releaseAll();
        writeLate(0, 7);
        switch (cause) {
            case "restored", "lost" -> site.delete(archive(3));
            case "rotten" -> site.rot(archive(3), Row.file(Row.altered(3)).bytes());
            default -> {}
        }
        audit();
        if (cause.equals("restored")) {
            site.write(archive(3), Row.all(3));
        }
        assertThat(alarms()).containsExactly("0 released-rows-differ");

        ShardStatus topped = site.verifyAndRelease().shards().getFirst();

        assertThat(topped.releases()).isEqualTo(sound ? 2 : 1);
        assertThat(alarms()).isEqualTo(sound ? List.of() : List.of("0 released-rows-differ"));
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void noRunEndsTheAlarmOfRowsThatAreBackAfterAnAct(boolean announced, boolean keepsSource) throws Exception {
        site.verifyAndRelease();
        site.delete(keepsSource ? "source/shard=1" : "source");
        if (announced) {
            erase(tenants(3));
        }
        site.delete(archive(3));
        if (!announced) {
            gone(3);
        }
        passes();
        site.write(archive(3), Row.all(3));
        audit();

        site.verify();

        assertThat(alarms()).contains("0 released-rows-differ");
    }

    @Test
    void anErasureShowsFromItsAnnouncementUntilItsRowsComeBack() throws Exception {
        releaseAll();
        erase(tenants(3));
        assertThat(text()).contains("audit counts the rows left to erase (a request)");
        passes(3);
        assertThat(text()).contains("rows left to erase: 3 (a request)");
        site.delete(archive(3));
        passes();

        assertThat(text()).contains("rows owed after erasures: 3").doesNotContain("Open erasures");
        assertThat(site.status().shards())
                .map(shard -> shard.obligations().getLast().rowsAfterErasures())
                .containsExactly(3L, null, null);
        assertThat(site.history(0)).map(Event::cause).containsOnlyOnce("a request");
        assertThat(site.history(1)).map(Event::cause).doesNotContain("a request");

        site.write(archive(3), Row.all(3));
        audit();
        assertThat(text())
                .contains("has given up are back", "keep every row", "workspace 3, in shard 0: 0 owed, 3 found")
                .doesNotContain("keep any added row", "delete them again");
        site.delete(archive(0));
        audit();
        assertThat(text()).contains("keep any added row").doesNotContain("has given up are back");
    }

    @Test
    void lostRowsThatAreRestoredAfterTheirLossWasAcceptedAreToBeKept() throws Exception {
        releaseAll();
        site.delete(archive(3));
        gone(3);
        site.write(archive(3), Row.all(3));
        audit();

        assertThat(site.status().advice())
                .filteredOn(advice -> advice.level() != Advice.Level.NOTE)
                .anySatisfy(advice -> assertThat(advice.action()).endsWith("remove nothing from the archive."))
                .allSatisfy(advice -> assertThat(text()).contains(advice.finding() + ": shard 0. " + advice.action()));
    }

    @Test
    void theAlarmOfAnAbsentFolderDoesNotReturnAtALaterVoid() throws Exception {
        releaseAll();
        site.move("archive", "unmounted");
        audit();
        assertThat(alarms()).hasSize(3);
        site.move("unmounted", "archive");
        site.verify();
        assertThat(alarms()).isEmpty();

        site.write(archive(0), Row.all(0).reversed());
        site.release(0, null);

        assertThat(site.status().shards().getFirst().verdict()).isEqualTo(Verdict.VOID);
        assertThat(alarms()).isEmpty();
        site.move("archive", "unmounted");
        audit();
        assertThat(alarms()).hasSize(3);
    }

    @Test
    void anAuditOfRetiredShardsIsNoPass() throws Exception {
        site.verify();
        site.release(0, null);
        site.delete("source/shard=0");
        new Auditor(site).end(Act.Type.RETIRE, 0, "proved");

        assertThat(new Auditor(site).audit(List.of(0)).lastAudit().passed()).isFalse();

        assertThat(site.status().lastAudit()).isNull();
        assertThat(alarms()).isEmpty();
    }

    @Test
    void aRetirementEndsTheWarning() throws Exception {
        releaseAll();
        site.delete(archive(0));
        audit();
        assertThat(site.status().shards().getFirst().mismatchedSinceRelease()).isTrue();

        new Auditor(site).end(Act.Type.RETIRE, 0, "unproved");

        assertThat(site.status().shards())
                .map(ShardStatus::mismatchedSinceRelease)
                .containsOnlyNulls();
        assertThat(alarms()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void countsByColumnSayIfTheyCoverOnlyTheListedKeys(int cap) throws Exception {
        site.write(archive(0), Row.altered(0));
        site.write(archive(3), Row.altered(3));

        ShardStatus shard =
                site.verifyAs(Site.JOB + "offenderCap: " + cap + "\n").shards().getFirst();

        assertThat(cap == 1 ? shard.totalsByColumn() : shard.listedByColumn()).isNull();
        assertThat(cap == 1 ? shard.listedByColumn() : shard.totalsByColumn()).containsValue((long) cap);
        assertThat(text().contains("among the listed keys only")).isEqualTo(cap == 1);
    }

    /** Each as {@code shard code}. The list of jobs has to agree. */
    private List<String> alarms() {
        List<String> alarms = site.status().shards().stream()
                .flatMap(shard -> Stream.ofNullable(shard.alarms())
                        .flatMap(List::stream)
                        .map(alarm -> shard.shard() + " " + alarm.code()))
                .toList();
        assertThat(JobSummary.all(new Connection(new Auditor(site), () -> {}))
                        .getFirst()
                        .alarm())
                .isEqualTo(!alarms.isEmpty());
        return alarms;
    }

    private String text() {
        var text = new StringWriter();
        new StatusReport(site.job(), site.status()).print(new PrintWriter(text));
        return text.toString();
    }
}
