package shardproof.control.places;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.OnNodes;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.reconcile.Verdict;
import shardproof.store.Place;

/** A command with a state folder, whose endpoint or mounts change between its runs. */
class PinnedPlacesTest extends OnSite {
    private static final Place FIRST = new Place("/data (nfs filer:/history)");
    private static final Place SECOND = new Place("/data (nfs 10.0.0.7:/history)");
    private static final String BOTH = "at: [\"" + SECOND + "\", \"" + FIRST + "\"]";

    @BeforeEach
    void assumeCopies() throws IOException {
        site.write("job.yaml", OnNodes.JOB);
    }

    @Test
    void aCertificateStatesBothPlaces() throws BadEvidenceException, IOException {
        moveTo(FIRST);
        site.verify();

        assertThat(placesOf(1)).containsExactly(List.of(FIRST.name()), List.of(FIRST.name()));
    }

    @Test
    void theLineThatARefusalPrintsJoinsTwoNamesWithoutAnotherRead() throws IOException, BadEvidenceException {
        moveTo(FIRST);
        site.verify();
        String certificate = site.certificate(1);
        site.takeReads();
        moveTo(SECOND);

        Reply.Outcome refused = site.release(1, certificate);
        assertThat(refused.code()).isEqualTo(Code.PLACE_DIFFERS);
        assertThat(refused.refusal()).contains("source, " + BOTH, "archive, " + BOTH);
        assertThat(site.verify().note()).contains(BOTH);
        assertThat(verdicts(site.status())).containsOnly(VERIFIED);

        assertThat(verdicts(site.verifyAs(OnNodes.JOB.replace("  path:", "  " + BOTH + "\n  path:"))))
                .containsOnly(VERIFIED);
        assertThat(site.takeReads()).isEmpty();
        assertThat(site.check(1, certificate).refusal()).isNotNull();
        assertThat(placesOf(1)).containsOnly(List.of(SECOND.name(), FIRST.name()));
        assertThat(site.release(1, null).refusal()).isNull();
        moveTo(FIRST);
        assertThat(site.release(2, null).refusal()).isNull();
        moveTo(new Place("/data (nfs third:/history)"));
        assertThat(site.release(0, null).code()).isEqualTo(Code.PLACE_DIFFERS);
    }

    @Test
    void aMoveToAnotherPlaceReadsThatSideAgain() throws IOException {
        moveTo(FIRST);
        site.verify();
        site.takeReads();
        site.close();
        site.store.places.put(site.path("archive") + "/", SECOND);
        site.rot(Site.archive(1), Row.file(Row.altered(1)).bytes());

        JobStatus status = site.verifyAs(
                Files.readString(site.path("job.yaml")).replace("archive:", "archive:\n  at: [\"" + SECOND + "\"]"));

        assertThat(verdicts(status)).containsExactly(VERIFIED, Verdict.MISMATCH, VERIFIED);
        assertThat(site.takeReads()).doesNotContain(Site.source(0));
    }

    @Test
    void soDoesAnEditThatLosesTheArchivesPinAndIsUndone() throws IOException {
        moveTo(FIRST);
        site.verify();
        String job = Files.readString(site.path("job.yaml"));
        site.store.always(WatchedStore.Moment.BEFORE_LISTING, "/typo/", OnNodes.REFUSE_CONNECTION);
        site.verifyAs(job.replace("path: archive", "path: typo"));
        site.close();
        site.store.places.put(site.path("archive") + "/", SECOND);
        site.rot(Site.archive(1), Row.file(Row.altered(1)).bytes());

        assertThat(verdicts(site.verifyAs(job))).containsExactly(VERIFIED, Verdict.MISMATCH, VERIFIED);
    }

    @Test
    void soDoesAMoveOfTheSource() throws IOException {
        moveTo(FIRST);
        site.verify();
        site.close();
        site.store.places.put(site.path("source") + "/", SECOND);
        site.rot(Site.source(1), Row.file(Row.altered(1)).bytes());

        JobStatus status = site.verifyAs(
                Files.readString(site.path("job.yaml")).replace("source:", "source:\n  at: [\"" + SECOND + "\"]"));

        assertThat(verdicts(status)).containsExactly(VERIFIED, Verdict.MISMATCH, VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAuditPinsNothing(boolean elsewhere) throws Exception {
        moveTo(FIRST);
        site.verifyAndRelease();
        byte[] export = site.call(new Request.Export("notes")).bytes();
        moveTo(elsewhere ? SECOND : FIRST);
        site.delete("state");
        site.call(new Request.Import(export));

        assertThat(verdicts(new Auditor(site).audit(null))).containsOnly(VERIFIED);

        // The restored job's archive is where its rows were last found.
        assertThat(site.status().auditedAt() == null).isEqualTo(elsewhere);
        site.close();
        assertThat(pins()).isEmpty();
    }

    @Test
    void aCheckWithoutAJobFileIsComparedToo() throws IOException {
        moveTo(FIRST);
        site.verify();
        moveTo(SECOND);

        assertThat(site.call(new Request.Check(null, List.of(new Request.Claim(0, null, null)), true))
                        .outcomes())
                .singleElement()
                .matches(outcome -> outcome.code() == Code.PLACE_DIFFERS);
    }

    @Test
    void aFirstRunThatFindsNoFilesPinsNothing() throws IOException {
        moveTo(FIRST);
        site.store.hides = path -> path.contains("/source/") || path.contains("/archive/");
        assertThat(verdicts(site.verify())).containsOnly(REFUSED);

        moveTo(SECOND);
        site.store.hides = _ -> false;
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void anEmptySourceIsPinnedWithItsVerdict() throws IOException, BadEvidenceException {
        site.delete(Site.archive(0));
        site.delete(Site.archive(3));
        moveTo(FIRST);
        site.verifyAs(OnNodes.JOB + "  shards:\n    0: {path: empty/, rows: 0}\n");

        assertThat(placesOf(0).getFirst()).containsExactly(FIRST.name());
        site.close();
        assertThat(pins()).containsKey(site.path("empty") + "/");
    }

    @Test
    void anEditOfASidesPathPinsOnlyThatSideAnew() throws IOException, BadEvidenceException {
        moveTo(FIRST);
        site.verify();
        site.move("archive", "moved");
        site.close();
        site.store.places.put(site.path("moved") + "/", SECOND);

        assertThat(verdicts(site.verifyAs(OnNodes.JOB.replace("path: archive", "path: moved"))))
                .containsOnly(VERIFIED);
        assertThat(placesOf(1)).containsExactly(List.of(FIRST.name()), List.of(SECOND.name()));
    }

    @Test
    void anEditElsewhereLeavesThePins() throws IOException {
        moveTo(FIRST);
        site.verify();
        moveTo(SECOND);

        JobStatus status = site.verifyAs(OnNodes.JOB + "  snapshot: second\n");

        assertThat(status.shards()).allMatch(shard -> shard.code() == Code.PLACE_DIFFERS);
    }

    @Test
    void anAuditGoesOnAfterAReleasedSourcesDiskHasGone() throws IOException {
        moveTo(FIRST);
        site.verifyAndRelease();
        site.close();
        site.store.places.put(site.path("source") + "/", new Place("/ (ext4) on here"));

        JobStatus audited = site.audit();

        assertThat(audited.note()).isNull();
        assertThat(verdicts(audited)).containsOnly(VERIFIED);
    }

    @Test
    void aNameThatNoNodeCouldHaveIsAnErrorInTheJobFile() throws IOException {
        site.write("job.yaml", Site.JOB + "  at: [\"minio:9000\"]\n");

        assertThatThrownBy(site::job).isInstanceOf(BadInputException.class).hasMessageContaining("minio:9000");
    }

    /** As for the next command, which is another process. */
    private void moveTo(Place place) throws IOException {
        site.close();
        site.store.place = place;
    }

    private Map<String, String> pins() throws IOException {
        var ledger = new Ledger();
        LocalLog.read(site.path("state/ledger"), ledger);
        return ledger.state(site.job().name()).pins();
    }

    private List<List<String>> placesOf(int shard) throws BadEvidenceException, IOException {
        var terms = Certificate.parse(
                        Objects.requireNonNull(site.shardState(shard).statement()))
                .terms();
        return Stream.of("sourceAt", "archiveAt")
                .map(side -> terms.path(side)
                        .valueStream()
                        .map(name -> name.asString())
                        .toList())
                .toList();
    }
}
