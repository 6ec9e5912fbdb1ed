package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.code;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.ledger.Command;
import shardproof.ledger.VerdictCommand;
import shardproof.rules.Decision;

/** No edit, second job or restore lets rows whose source may be gone be taken for extra. */
class ProtectedRowsTest extends OnSite {
    private static final String MAPPED = Site.JOB.replace("rule: modulo", "rule: map, map: map.csv");
    private static final String MAP = "value,shard\n0,0\n1,1\n2,2\n3,0\n4,1\n5,2\n";
    private static final Command.Stamp STAMP = new Command.Stamp("ann", "2027-01-03T00:00:00Z");

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "count: 3|count: 2",
                "count: 3|count: 4",
                "column: workspace|column: id",
                "key: [workspace, id]|key: [workspace, id, title]",
                ", body: string|''",
                "body: string|body: string, later: int",
                "name: notes|'name: notes\nrange: {column: id, before: 3}'"
            })
    void anEditThatCouldHideReleasedRowsIsRefusedAndChangesNothing(String from, String to) throws IOException {
        releaseAndDelete(0);

        assertThatThrownBy(() -> site.verifyAs(Site.JOB.replace(from, to))).isInstanceOf(BadInputException.class);

        site.write("job.yaml", Site.JOB);
        assertThat(verdicts(site.status())).containsOnly(VERIFIED);
    }

    @Test
    void aReleasedWorkspaceKeepsItsShardWhileOthersComeAndMove() throws IOException {
        site.write("map.csv", MAP);
        site.write("job.yaml", MAPPED);
        releaseAndDelete(0);

        for (String map : List.of(MAP.replace("3,0", "3,1"), MAP.replace("3,0\n", ""))) {
            site.write("map.csv", map);
            assertThatThrownBy(site::verify)
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("shard 0");
        }
        // A value that came after the release holds no released row, so a slip in its entry can be put right.
        for (String map : List.of(MAP + "6,0\n", MAP + "6,1\n")) {
            site.write("map.csv", map);
            assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        }
        site.write("map.csv", MAP.replace("4,1", "4,2"));
        site.delete(source(4));
        JobStatus status = site.verify();
        assertThat(offenders(status, 2)).containsExactly("extra 4/1", "extra 4/2", "extra 4/3");
        assertThat(reason(status, 2)).contains("keep");
    }

    @Test
    void aMapThatTakesOverFromModuloMustPlaceEveryRowAsItWasReleased() throws IOException {
        releaseAndDelete(0);
        site.write("map.csv", MAP.replace("3,0\n", ""));
        assertThat(site.verifyAs(MAPPED).shards()).map(ShardStatus::code).containsOnly(Code.UNMAPPED_VALUE);

        site.write("map.csv", MAP.replace("3,0", "3,1"));
        assertThatThrownBy(site::verify).isInstanceOf(BadInputException.class);

        site.write("map.csv", MAP);
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theArchivesCopyOfAMisplacedSourceRowIsToBeKeptEvenOnceThatIsPurged(boolean listedBefore) throws IOException {
        site.move(source(4), "source/shard=2/leftover");
        site.write("archive/workspace=0/stray", List.of(Row.of(0, 9)));
        if (listedBefore) {
            site.verify(1);
        }
        assertThat(reason(site.verify(), 1)).contains("workspace 4", "keep");

        site.delete("source/shard=2/leftover");
        site.write("archive/_SUCCESS", "");

        assertThat(reason(site.verify(), 1)).contains("keep");
        assertThat(reason(site.status(), 0)).isNull();
    }

    @Test
    void aMisplacedRowThatIsFoundLaterVoidsNoListAndAdvisesOnlyThatOfItsCopy() throws IOException {
        site.move(source(4), "source/shard=2/leftover");
        site.write("archive/workspace=0/stray", List.of(Row.of(0, 9)));
        site.verify(0, 1);
        assertThat(reason(site.status(), 1)).isNull();

        site.verify(2);

        assertThat(verdicts(site.status())).containsOnly(MISMATCH);
        assertThat(reason(site.status(), 1)).contains("workspace 4", "keep");
        assertThat(reason(site.status(), 0)).isNull();
    }

    @Test
    void theAdviceOnOneMisplacedValueFreesNoCopyOfAnother() throws IOException {
        site.move(source(4), "source/shard=2/leftover");
        site.move(source(1), "source/shard=0/leftover");
        site.write("source/shard=1/empty", List.of());
        site.verify(1);
        site.verify(2);

        site.verify(0);

        assertThat(reason(site.status(), 1)).contains("workspace 4", "other values", "keep");
    }

    @Test
    void aNewEntryOfTheMapVoidsNoCertificateAndReadsNothing() throws IOException {
        site.write("map.csv", MAP);
        site.verifyAs(MAPPED);
        String certificate = site.certificate(1);
        site.takeReads();

        site.write("map.csv", MAP + "6,1\n");

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.takeReads()).isEmpty();
        assertThat(verdicts(site.audit())).containsOnly(VERIFIED);
        assertThat(site.release(1, certificate).refusal()).isNull();
    }

    @Test
    void anOptionalColumnAddedAnywhereLeavesTheReleasedDigestsValid() throws IOException {
        releaseAndDelete(0);

        String wider = Site.JOB.replace("{workspace: int, id: int,", "{later: string, id: int, workspace: int,")
                + "optional: [later]";

        assertThat(verdicts(site.verifyAs(wider))).containsOnly(VERIFIED);
        assertThat(verdicts(site.audit())).containsOnly(VERIFIED);
        site.write(archive(0), Row.altered(0));
        assertThat(code(site.verify(), 0)).isEqualTo(Code.RELEASED_ROWS_DIFFER);
    }

    @Test
    void rowsWhoseSourceWasDeletedWithoutAReleaseAreToBeKept() throws IOException {
        site.verify();
        site.delete(source(4));
        site.write("archive/workspace=2/stray", List.of(Row.of(2, 9)));
        site.verify();
        site.write("archive/_SUCCESS", "");

        JobStatus status = site.verify();

        assertThat(offenders(status, 1)).containsExactly("extra 4/1", "extra 4/2", "extra 4/3");
        assertThat(reason(status, 1)).contains(source(4) + " was removed", "keep");
        assertThat(offenders(status, 2)).containsExactly("extra 2/9");
        assertThat(reason(status, 2)).isNull();
        assertThat(reason(site.verifyAs(Site.JOB.replace("notes", "other")), 1)).contains("keep");
    }

    @Test
    void anotherJobNeverListsAReleasedKeyAsExtra() throws IOException {
        site.verify();
        site.deletable(1);
        site.deletable(2);
        site.delete(source(4));
        site.write("archive/workspace=2/stray", List.of(Row.of(2, 9)));

        JobStatus status = site.verifyAs(Site.JOB.replace("notes", "other"));

        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, MISMATCH);
        assertThat(code(status, 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(reason(status, 1)).contains("notes", "keep");
        assertThat(offenders(status, 2)).containsExactly("extra 2/9");
    }

    @Test
    void norDoesOneOverTheMovedArchiveAndOneWithAnotherKeySaysToKeepIt() throws IOException {
        site.verify();
        site.deletable(1);
        site.delete(source(4));
        site.delete(source(5));
        String other = Site.JOB.replace("notes", "other");
        assertThat(reason(site.verifyAs(other.replace("[workspace, id]", "[workspace, id, title]")), 2))
                .contains("keep");

        site.move("archive", "moved");

        assertThat(code(
                        site.verifyAs(
                                other.replace("archive/", "moved/").replace("[workspace, id]", "[id, workspace]")),
                        1))
                .isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aCertificateAndAReleaseEachVoidAnotherJobsListOfExtraKeys() throws IOException {
        String partial = Site.JOB.replace("notes", "other").replace("source/", "part/");
        site.write("part/shard=1/only", Row.all(1));
        assertThat(offenders(site.verifyAs(partial), 1)).hasSize(3);

        site.verifyAs(Site.JOB);
        site.certificate(1);
        assertThat(reason(site.verifyAs(partial), 1)).contains("keep");
        site.write("job.yaml", Site.JOB);
        site.deletable(1);

        site.write("job.yaml", partial);
        assertThat(verdicts(site.status()).get(1)).isEqualTo(VOID);
        assertThat(code(site.verify(), 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListWhoseManifestIsLostOutlastsAnotherJobsGateAndSaysToKeepItsRows(boolean wiped) throws IOException {
        String other =
                Site.JOB.replace("notes", "other").replace("source/", "export/").replace("archive/", "cold/");
        site.write("export/shard=1/only", Row.all(7));
        site.write("cold/workspace=7/only", Row.altered(7));
        List<String> keys = offenders(site.verifyAs(other), 1);
        if (wiped) {
            site.close();
            site.delete("state/work");
        }

        site.verifyAs(Site.JOB);
        site.certificate(1);

        site.write("job.yaml", other);
        JobStatus status = site.status();
        assertThat(verdicts(status).get(1)).isEqualTo(MISMATCH);
        assertThat(offenders(status, 1)).isNotEmpty().isEqualTo(keys);
        assertThat(String.valueOf(reason(status, 1)).contains("keep")).isEqualTo(wiped);
    }

    @Test
    void aTrialIsForgottenWithoutItsManifests() throws IOException {
        site.verify();
        site.certificate(0);
        site.close();
        site.delete("state/work");

        site.call(new Request.Forget("notes"));

        assertThatThrownBy(() -> site.call(new Request.Export("notes"))).isInstanceOf(BadInputException.class);
    }

    @Test
    @Tag("slow") // The service tries the store for 20 s.
    void aSourceThatCannotBeListedIsNotCalledGone() {
        site.verify();
        site.certificate(0);
        site.store.always(Moment.BEFORE_LISTING, "/source/", () -> {
            throw new IOException("access denied");
        });

        assertThatThrownBy(() -> site.call(new Request.Forget("notes"))).hasMessageContaining("access denied");
    }

    @Test
    void afterAnErasureANewJobPassesAndTheOldOnesAuditFails() throws IOException {
        releaseAndDelete(1);
        site.delete(archive(4));
        site.write("anew/shard=1/part", Row.all(1));

        assertThat(verdicts(site.verifyAs(Site.JOB.replace("notes", "other").replace("source/", "anew/")))
                        .get(1))
                .isEqualTo(VERIFIED);

        site.write("job.yaml", Site.JOB);
        assertThat(code(site.audit(), 1)).isEqualTo(Code.RELEASED_ROWS_DIFFER);
    }

    @Test
    void afterARecoveryNoKeptScanCountsAndEveryExtraKeyIsToBeKept() throws IOException {
        site.write("archive/workspace=2/stray", List.of(Row.of(2, 9)));
        site.verify();
        site.deletable(1);
        site.rot(archive(1), Row.file(Row.altered(1)).bytes());

        site.append(new Command.Recover("two disks died", STAMP));
        JobStatus status = site.verify();

        assertThat(code(status, 1)).isEqualTo(Code.RELEASED_ROWS_DIFFER);
        assertThat(reason(status, 2)).contains("keep");
    }

    @Test
    void aVerifiedOfTheFirstVersionThatLacksAReleasedRowIsVoid() throws IOException {
        site.writeBoth(1, Row.range(1, 2, 4));
        site.verify();
        Decision wrong = site.shardState(1).decision();
        site.writeBoth(1, Row.all(1));
        site.verifyAndRelease();
        site.writeBoth(1, Row.range(1, 2, 4));
        site.check(1, null);
        var old = new Decision(
                1, site.shardState(1).generation(), VERIFIED, null, null, wrong.basis(), null, wrong.statement(), 0);
        site.append(new VerdictCommand.Decide("notes", List.of(old), STAMP), 1);
        assertThat(site.check(1, null).code()).isEqualTo(Code.VERIFY_AGAIN);

        assertThat(code(site.audit(), 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void anAuditNeedsOnlyTheArchive() throws IOException {
        site.verifyAndRelease();
        site.store.always(Moment.BEFORE_LISTING, "/source/", () -> {
            throw new IOException("access denied");
        });

        assertThat(site.audit())
                .returns(null, JobStatus::note)
                .extracting(Site::verdicts)
                .isEqualTo(List.of(VERIFIED, VERIFIED, VERIFIED));
        site.write(archive(1), Row.altered(1));
        assertThat(verdicts(site.audit())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @Test
    void aJobIsForgottenOnlyUntilACertificateHasPassedACheck() throws IOException {
        site.verify();
        site.certificate(0);
        site.call(new Request.Forget("notes"));
        site.delete(source(4));

        assertThat(reason(site.verify(), 1)).contains("forgotten", "keep");
        site.check(0, site.certificate(0));

        assertThatThrownBy(() -> site.call(new Request.Forget("notes"))).isInstanceOf(BadInputException.class);
    }

    private void releaseAndDelete(int shard) throws IOException {
        site.verify();
        for (String file : site.deletable(shard)) {
            site.delete(file);
        }
    }
}
