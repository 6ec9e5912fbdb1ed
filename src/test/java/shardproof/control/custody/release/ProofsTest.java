package shardproof.control.custody.release;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.certificate.BadEvidenceException;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.control.Auditor;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.SiteActs;
import shardproof.control.custody.export.JobExport;
import shardproof.ledger.Command;
import shardproof.rules.custody.Act;
import shardproof.store.Place;
import tools.jackson.databind.node.ObjectNode;

/** The ways in which owed rows are found, and what each costs. */
class ProofsTest extends OnSite {
    private static final String LIVE = Site.JOB.replace("archive:\n", "archive:\n  live: true\n");

    @ParameterizedTest
    @ValueSource(strings = {"frozen", "live"})
    void rowsThatAreAsTheyWereOrHaveOnlyGainedFilesNeedNoSecondRead(String kind) throws Exception {
        site.write("job.yaml", kind.equals("live") ? LIVE : Site.JOB);
        site.verify();
        site.release(0, null);
        site.check(2, null);
        addLaterRows(0);
        addLaterRows(2);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        site.write(archive(2) + ".later", Row.range(2, 5, 5));
        assertThat(auditor().findings()).containsExactly("0 VERIFIED", "2 VERIFIED");
        assertThat(site.counter("sumScannedTasks")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"frozen", "live"})
    void aMovedArchiveIsReadAtThePathsOfTheLastProof(String kind) throws Exception {
        String job = kind.equals("live") ? LIVE : Site.JOB;
        site.verifyAs(job);
        site.release(0, null);
        site.check(2, null);
        site.write(archive(2) + ".late", Row.range(2, 4, 4));
        site.move("archive", "moved");
        site.write("job.yaml", job.replace("archive/", "moved/"));

        assertThat(auditor().findings()).containsExactly("0 VERIFIED", "2 VERIFIED");
        site.write(archive(2).replace("archive/", "moved/"), Row.altered(2));
        assertThat(auditor().findings()).containsExactly("0 VERIFIED", "2 unaccounted");
        assertThat(site.call(new Request.Status("notes", null, null, false))
                        .shards()
                        .get(2)
                        .obligations())
                .as("a copy says nothing of the home")
                .map(ShardStatus.Owed::state)
                .containsExactly("proved");
    }

    @Test
    void anAuditOfANamesakeSaysWhereItReadAndIsNotTheJobsLast() throws Exception {
        // A replica with the source's very bytes could be a gateway to it.
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(archive(workspace), Row.all(workspace).reversed());
        }
        site.verifyAndRelease();
        site.store.places.put(site.path("archive") + "/", Place.ofEndpoint(URI.create("https://replica.example")));

        JobStatus result = auditor().audit(null);

        assertThat(verdicts(result)).containsOnly(VERIFIED);
        assertThat(result.lastAudit().archiveAt()).singleElement().asString().contains("replica.example");
        assertThat(result.warnings()).singleElement().asString().contains("replica.example");
        assertThat(result.auditedAt()).isNull();
    }

    @Test
    void aMovedSourceShowsWhatACompactedArchiveHolds() throws Exception {
        site.verifyAndRelease();
        site.move("source", "next");
        site.write("next/shard=2/late", Row.range(2, 4, 4));
        site.write(archive(2), Row.range(2, 1, 4));

        assertThat(verdicts(site.verifyAs(Site.JOB.replace("source/", "next/"))))
                .containsOnly(VERIFIED);
        site.delete("next");
        assertThat(verdicts(auditor().audit(null))).containsExactly(VERIFIED, VERIFIED, VERIFIED);
    }

    @Test
    void aReleaseIsFoundUnderItsOwnMapAmongTheRowsOfANewValue() throws Exception {
        String map = "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,2\n";
        site.write("map.csv", map);
        site.write("job.yaml", Site.JOB.replace("rule: modulo", "rule: map, map: map.csv"));
        site.verifyAndRelease();
        site.write("map.csv", map + "8,2\n");
        for (int workspace : List.of(2, 5, 8)) {
            site.write(source(workspace), Row.all(workspace).reversed());
            site.write(archive(workspace), Row.all(workspace).reversed());
        }

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        site.writeBoth(5, Row.altered(5));
        assertThat(Site.code(site.verify(), 2)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aVerdictIsNoHeirOfAColumnOrARangeThatItDidNotCompare() throws Exception {
        site.verify();
        site.check(1, null);
        site.check(2, null);
        site.write(source(1), Row.range(1, 1, 2));
        site.write(
                "job.yaml",
                Site.JOB.replace(", body: string", "").replace("/\n", "/\n  uncompared: [body]\n")
                        + "range: {column: id, before: 3}\n");
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        site.write(archive(1), Row.range(1, 1, 2));
        site.write(archive(2), List.of(new Row(2, 1, "title 1", "other"), Row.of(2, 2), Row.of(2, 3)));

        assertThat(auditor().findings()).containsExactly("1 unaccounted", "2 unaccounted");
    }

    @Test
    void valuesThatHaveChangedColumnsAreNotFoundUnderAnotherOrder() throws Exception {
        site.verify();
        site.check(2, null);
        for (int workspace : List.of(2, 5)) {
            site.writeBoth(
                    workspace,
                    Row.all(workspace).stream()
                            .map(row -> new Row(
                                    row.workspace(), row.id(), /* title= */ row.body(), /* body= */ row.title()))
                            .toList());
        }

        assertThat(verdicts(
                        site.verifyAs(Site.JOB.replace("title: string, body: string", "body: string, title: string"))))
                .containsOnly(VERIFIED);
        assertThat(auditor().findings()).containsExactly("2 unaccounted");
    }

    @Test
    void aSurplusRowIsAMismatchButNoLoss() throws Exception {
        site.verifyAndRelease();
        site.delete("source");
        site.write(archive(2) + ".late", Row.range(2, 4, 4));

        assertThat(auditor().findings()).endsWith("2 released-rows-differ");
        assertThat(site.status().shards()).noneMatch(ShardStatus::lacksReleasedRows);
        site.delete(archive(5));
        assertThat(auditor().findings()).endsWith("2 released-rows-differ");
        assertThat(site.status().shards().get(2).lacksReleasedRows()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRetirementAnswersForNoRowsThatAreVerifiedLater(boolean otherRows) throws Exception {
        site.verifyAndRelease();
        SiteActs.retire(site, "notes", 2);
        site.writeBoth(2, otherRows ? Row.range(2, 11, 12) : Row.all(2).reversed());
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        Path before = auditor().bundle();
        assertThat(auditor().findings(before)).endsWith("2 retired");
        site.writeBoth(2, Row.range(2, 13, 14));
        assertThat(auditor().findings(before)).endsWith(otherRows ? "2 unaccounted" : "2 retired");
        site.delete("source");
        site.delete(archive(2));

        assertThat(List.of(
                        auditor().findings(before),
                        auditor().findings(auditor().bundle()),
                        auditor().findings()))
                .allSatisfy(found -> assertThat(found).endsWith(otherRows ? "2 unaccounted" : "2 retired"));
        assertThat(Auditor.findings(site.verify())).endsWith(otherRows ? "2 source-absent" : "2 retired");
    }

    @Test
    void aBundleKnowsOfTheSourcesThatItsLedgerHadMissed() throws Exception {
        site.verify();
        site.release(0, null);
        Path before = auditor().bundle();
        site.delete("source");

        assertThat(auditor().findings(before)).containsExactly("0 VERIFIED");
        assertThat(auditor().findings()).containsExactly("0 VERIFIED", "1 unaccounted", "2 unaccounted");
        assertThat(auditor().findings(auditor().bundle()))
                .containsExactly("0 VERIFIED", "1 unaccounted", "2 unaccounted");
    }

    @Test
    void aRetiredShardIsNamedAndFailsNoAudit() throws Exception {
        site.verifyAndRelease();
        site.delete("source");
        site.delete(archive(2));
        assertThat(auditor().audit(null).lastAudit().passed()).isFalse();

        auditor().end(Act.Type.RETIRE, 2, "unproved");

        assertThat(Auditor.findings(site.verify())).containsExactly("0 VERIFIED", "1 VERIFIED", "2 retired");
        assertThat(auditor().findings()).containsExactly("0 VERIFIED", "1 VERIFIED", "2 retired");
        assertThat(site.status().lastAudit().passed()).isTrue();
        assertThat(auditor().findings(auditor().bundle())).containsExactly("0 VERIFIED", "1 VERIFIED", "2 retired");
    }

    @Test
    void aBlankFailsOnlyAnAuditOfAllShardsUntilItIsWithdrawn() throws Exception {
        site.finish(site.start(List.of(0, 1), false, true));
        byte[] export = site.call(new Request.Export("notes")).bytes();
        assertThat(auditor().findings(export)).containsExactly("0 VERIFIED", "1 VERIFIED");
        site.close();
        site.delete("state");
        site.call(new Request.Import(export));

        assertThat(auditor().findings()).endsWith("2 unaccounted");
        assertThat(auditor().findings(auditor().bundle())).endsWith("2 unaccounted");
        assertThat(verdicts(auditor().audit(List.of(0, 1)))).containsExactly(VERIFIED, VERIFIED);
        auditor().end(Act.Type.WITHDRAW, 2, "blank");
        assertThat(auditor().findings()).containsExactly("0 VERIFIED", "1 VERIFIED");
    }

    @Test
    void aLedgerThatMayHaveForgottenEveryReleaseSaysSo() throws Exception {
        site.verify();
        site.delete("source");
        site.append(new Command.Recover("an old backup", new Command.Stamp("ana", "2027-01-05T10:00:00Z")));

        assertThat(auditor().findings()).containsExactly("0 unaccounted", "1 unaccounted", "2 unaccounted");
    }

    @Test
    void anExportWhoseObligationsWereEditedIsRefused() {
        site.verifyAndRelease();
        String export = new String(site.call(new Request.Export("notes")).bytes(), UTF_8);

        for (String edited :
                List.of(export.replaceFirst("PROVED", "RETIRED"), export.replaceFirst("\"custody\"", "\"other\""))) {
            assertThatThrownBy(() -> auditor().findings(edited.getBytes(UTF_8))).isInstanceOf(BadInputException.class);
        }
    }

    @Test
    void norMayABundleShedThemByClaimingAnEarlierFormat() throws BadEvidenceException {
        site.verifyAndRelease();
        byte[] genuine = site.call(new Request.Export("notes")).bytes();
        String key = site.call(new Request.Overview()).publicKey();
        JobExport.parse(genuine).verify(key);
        var edited = (ObjectNode) Json.MAPPER.readTree(genuine);
        edited.put("version", 4).remove("custody");

        assertThatThrownBy(() -> JobExport.parse(Json.bytes(edited)).verify(key))
                .isInstanceOf(BadEvidenceException.class);
        edited.putObject("releases");
        assertThatThrownBy(() -> JobExport.parse(Json.bytes(edited)).verify(key))
                .isInstanceOf(BadEvidenceException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"kept", "edited too", "removed"})
    void anExportWhoseJobPointsAtACopyIsRefused(String signedJob) throws BadEvidenceException {
        site.verifyAndRelease();
        String key = site.call(new Request.Overview()).publicKey();
        var export = (ObjectNode)
                Json.MAPPER.readTree(site.call(new Request.Export("notes")).bytes());
        JobExport.parse(Json.bytes(export)).verify(key);

        export.withObject("/context/job").put("archivePath", "/copy/workspace={workspace}/");
        switch (signedJob) {
            case "edited too" ->
                export.withObject("/custody").put("job", export.get("context").toString());
            case "removed" -> export.put("version", 5).withObject("/custody").remove("job");
            default -> {}
        }

        assertThatThrownBy(() -> JobExport.parse(Json.bytes(export)).verify(key))
                .isInstanceOf(BadEvidenceException.class)
                .hasMessageContaining("not genuine");
    }

    @Test
    void aNewSnapshotOfASourceThatWasReleasedTwiceIsVerifiedAgain() throws IOException {
        site.verifyAndRelease();
        addLaterRows(2);
        site.verifyAndRelease();
        site.write("source/shard=2/_SUCCESS", "");

        assertThat(verdicts(site.verifyAs(Site.JOB + "  snapshot: second\n"))).containsOnly(VERIFIED);
        site.delete(source(2));
        assertThat(Site.code(site.verifyAs(Site.JOB + "  snapshot: third\n"), 2))
                .isEqualTo(Code.RELEASED_TERMS_DIFFER);
    }

    private void addLaterRows(int workspace) throws IOException {
        site.write(source(workspace) + ".late", Row.range(workspace, 4, 4));
        site.write(archive(workspace) + ".late", Row.range(workspace, 4, 4));
    }

    private Auditor auditor() {
        return new Auditor(site);
    }
}
