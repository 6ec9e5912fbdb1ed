package shardproof.control.custody.release;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.assertRefused;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Event;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.certificate.Receipt;
import shardproof.common.Code;
import shardproof.common.Sha256;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.manifest.Manifest;

/** What must hold before a source may go. */
class ReleaseCheckTest extends OnSite {
    @BeforeEach
    void verify() {
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void aCertificateNamesItsVerdictAndIsTheSameOnEveryRead() throws Exception {
        String envelope = site.certificate(1);
        site.close();

        Reply.Outcome outcome = site.check(1, envelope);

        String manifest = site.status().shards().get(1).manifest();
        assertThat(outcome)
                .isEqualTo(Reply.Outcome.passed(1, manifest, new Reply.Signed(envelope, null), null, List.of()));
        Certificate certificate = Certificate.parse(open(envelope));
        assertThat(certificate.shard()).isEqualTo(1);
        assertThat(certificate.sourceRows()).isEqualTo(6);
        assertThat(Manifest.PREFIX + certificate.manifestSha256()).isEqualTo(manifest);
        assertThat(site.status().shards()).map(ShardStatus::released).containsOnlyNulls();
    }

    @Test
    void aCertificateOfAnotherShardFails() {
        String certificate = site.certificate(0);

        assertRefused(site.release(1, certificate), Code.OTHER_SHARD, "shard 0");
        assertRefused(site.release(3, certificate), Code.NO_SUCH_SHARD, "3");
        assertRefused(site.release(-1, certificate), Code.NO_SUCH_SHARD, "-1");
        assertThat(site.status().shards()).map(ShardStatus::released).containsOnlyNulls();
    }

    @Test
    void aCertificateOfAnotherJobFails() throws IOException {
        String certificate = site.certificate(0);
        Request.Check withoutJob = new Request.Check(null, List.of(new Request.Claim(0, certificate, null)), false);
        assertThat(site.call(withoutJob).outcomes().getFirst().refusal()).isNull();

        site.write("job.yaml", Site.JOB.replace("notes", "production"));
        site.verify();

        assertRefused(site.check(0, certificate), Code.OTHER_JOB, "notes");
        assertThatThrownBy(() -> site.call(withoutJob)).hasMessageContaining("--job");
    }

    @Test
    void aCertificateFromARehearsalFails() throws IOException {
        String certificate = site.certificate(0);
        site.close();
        site.delete("state");
        site.verify();

        assertRefused(site.check(0, certificate), Code.CERTIFICATE_NOT_GENUINE);
        assertRefused(site.check(0, "{}"), Code.CERTIFICATE_NOT_GENUINE);
    }

    @Test
    void aCheckWithAnotherJobFileFails() throws IOException {
        String certificate = site.certificate(0);
        site.write("job.yaml", Site.JOB + "  snapshot: later");

        assertThat(site.release(0, certificate).code()).isEqualTo(Code.OTHER_JOB);
    }

    @Test
    void aCheckListsTheStoresAgain() throws IOException {
        String certificate = site.certificate(1);
        site.write("source/shard=1/late", List.of(Row.of(1, 4)));

        assertThat(site.release(1, certificate).refusal()).startsWith("the certificate is void: shard 1 is VOID: ");
        assertThat(site.check(1, null).refusal()).startsWith("shard 1 is VOID: ");
        assertThat(site.call(new Request.Documents("notes", 1))).isEqualTo(new Reply.Signed(null, null));
        assertThat(site.history(1)).map(Event::what).containsExactly("VERIFIED", "VOID");
    }

    @Test
    void onlyTheCertificateOfAVerifiedThatStandsPasses() throws IOException {
        String certificate = site.certificate(0);
        site.write(archive(1), Row.altered(1));
        site.verify();

        assertRefused(site.release(0, certificate), Code.CERTIFICATE_VOID, "newer");
        assertThat(site.release(1, null).refusal()).isEqualTo("shard 1 is MISMATCH");
    }

    @Test
    void aCheckIsNotServedByAListingThatBeganBeforeIt() throws IOException {
        CountDownLatch listed = new CountDownLatch(1);
        CountDownLatch goOn = new CountDownLatch(1);
        site.store.once(Moment.AFTER_LISTING, "/source/", 1, () -> {
            listed.countDown();
            Uninterruptibles.awaitUninterruptibly(goOn);
        });
        CompletableFuture<Reply.Outcome> earlier = inBackground(0);
        Uninterruptibles.awaitUninterruptibly(listed);

        site.write("source/shard=1/late", List.of(Row.of(1, 4)));
        CompletableFuture<Reply.Outcome> later = inBackground(1);
        // Too short a wait only makes the test milder.
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
        goOn.countDown();

        assertThat(earlier.join().refusal()).isNull();
        assertThat(later.join().refusal()).contains("VOID");
    }

    @Test
    void aVerdictThatComesDuringACheckDoesNotPassIt() throws IOException {
        site.write(source(1), Row.all(1));
        site.check(1, null);
        CountDownLatch listed = new CountDownLatch(1);
        CountDownLatch inspected = new CountDownLatch(1);
        site.store.once(
                Moment.BEFORE_EVIDENCE_READ,
                site.status().shards().get(0).manifest().substring(7),
                1,
                () -> {
                    listed.countDown();
                    Uninterruptibles.awaitUninterruptibly(inspected);
                });
        Request.Check both = new Request.Check(
                site.job(), List.of(new Request.Claim(0, null, null), new Request.Claim(1, null, null)), true);
        CompletableFuture<Reply.Checked> check =
                CompletableFuture.supplyAsync(() -> site.call(both), Thread::startVirtualThread);
        Uninterruptibles.awaitUninterruptibly(listed);

        assertThat(verdicts(site.verify(1))).containsOnly(VERIFIED);
        inspected.countDown();

        assertThat(check.join().outcomes())
                .map(Reply.Outcome::refusal)
                .containsExactly(null, "the verdict is newer than this request; try again");
        assertThat(site.status().shards()).map(ShardStatus::released).containsExactly(true, null, null);
    }

    @Test
    void aCheckFailsWhileAnyPartOfTheManifestIsLost() throws IOException {
        String certificate = site.certificate(0);
        List<Path> nodes = new ArrayList<>();
        Manifest manifest = new Manifest(site.status().shards().getFirst().manifest(), name -> {
            nodes.add(site.path("state/work/evidence/" + name));
            return Files.readAllBytes(nodes.getLast());
        });
        manifest.forEachSourceFile(entry -> {});
        manifest.forEachArchiveFile(entry -> {});
        assertThat(nodes).hasSize(4);

        for (Path node : nodes) {
            byte[] content = Files.readAllBytes(node);
            Files.write(node, Arrays.copyOf(content, content.length - 1));
            assertRefused(site.release(0, certificate), Code.MANIFEST_LOST);
            Files.write(node, content);
        }
        assertThat(site.history(0)).map(Event::what).containsExactly("VERIFIED");
    }

    @Test
    void aLostManifestIsSaidToNeedASavedCopyOnlyForTheVerySourceThatWasReleased() throws IOException {
        assertThat(site.release(0, null).refusal()).isNull();
        assertThat(site.release(1, null).refusal()).isNull();
        site.write(source(1) + ".late", List.of(Row.of(1, 4)));
        site.write(archive(1) + ".late", List.of(Row.of(1, 4)));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        site.delete("state/work/evidence");

        assertThat(site.check(0, null).refusal()).contains("unless released files are gone");
        assertThat(site.check(1, null).refusal()).endsWith("verify rebuilds it");
        assertThat(site.check(2, null).refusal()).endsWith("verify rebuilds it");
    }

    @Test
    void aReleaseNeedsTheDatabasesOwnCountToAgreeAndCanBeRepeated() throws Exception {
        String certificate = site.certificate(2);

        assertRefused(
                site.claim(new Request.Claim(2, certificate, 7L), true),
                Code.ROW_COUNT,
                "database has 7",
                "export has 6");
        assertThat(site.status().shards().get(2).released()).isNull();

        Reply.Outcome released = site.claim(new Request.Claim(2, certificate, 6L), true);
        Receipt receipt = Receipt.parse(open(released.signed().receipt()));
        assertThat(receipt.liveRows()).isEqualTo(6);
        assertThat(receipt.certificateSha256())
                .isEqualTo(Sha256.hex(open(certificate).getBytes(UTF_8)));
        assertThat(site.release(2, certificate)).isEqualTo(released);
        assertThat(site.status().shards()).map(ShardStatus::released).containsExactly(null, null, true);
        assertThat(site.history(2)).map(Event::what).containsExactly("VERIFIED", "RELEASED");
    }

    private CompletableFuture<Reply.Outcome> inBackground(int shard) {
        return CompletableFuture.supplyAsync(() -> site.check(shard, null), Thread::startVirtualThread);
    }

    private String open(String envelope) throws BadEvidenceException {
        return Envelope.open(envelope, site.call(new Request.Overview()).publicKey());
    }
}
