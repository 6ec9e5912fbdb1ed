package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.assertRefused;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.PENDING;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.cli.Main;
import shardproof.common.Code;
import shardproof.common.Jvm;
import shardproof.common.Sha256;
import shardproof.control.WatchedStore.Moment;

/** State that is damaged, and stores that give other bytes than before, are never believed. */
@Tag("slow")
class DamagedStateTest extends OnSite {
    private static final String SCRATCH = "state/work/scratch";
    private static final String EVIDENCE = "state/work/evidence";

    enum Damage {
        FLIPPED,
        TRUNCATED,
        SWAPPED,
        WIPED;

        void apply(List<Path> files) throws IOException {
            assertThat(files).isNotEmpty();
            byte[] previous = Files.readAllBytes(files.getLast());
            for (Path file : files) {
                byte[] content = Files.readAllBytes(file);
                switch (this) {
                    case FLIPPED -> {
                        content[content.length - 1] ^= 1;
                        Files.write(file, content);
                    }
                    case TRUNCATED -> Files.write(file, Arrays.copyOf(content, content.length / 2));
                    case SWAPPED -> Files.write(file, previous);
                    case WIPED -> Files.delete(file);
                }
                previous = content;
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void damagedScratchIsRecomputed(Damage damage) throws IOException {
        site.write(archive(1), Row.altered(1));
        site.verify();
        damage.apply(site.filesBelow(SCRATCH));

        // These make every shard use old results again, and hide a duplicate from all but the old fingerprints.
        site.write("source/shard=2/zz", List.of(Row.of(2, 2)));
        site.write("archive/workspace=5/zz", List.of(Row.of(5, 4)));
        site.write("archive/workspace=2/zz", List.of(Row.of(2, 2)));
        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, MISMATCH, MISMATCH);
        assertThat(offenders(status, 1)).containsExactly("altered 1/2");
        assertThat(offenders(status, 2)).containsExactly("duplicate 2/2", "extra 5/4");
    }

    @ParameterizedTest
    @EnumSource
    void damagedEvidenceFailsTheCheckUntilVerifyRebuildsIt(Damage damage) throws IOException {
        site.verify();
        String certificate = site.certificate(0);
        JobStatus before = site.status();
        damage.apply(site.filesBelow(EVIDENCE));

        assertThat(site.status().shards()).isEqualTo(before.shards());
        assertRefused(site.check(0, certificate), Code.MANIFEST_LOST);
        assertThat(site.verify().shards()).isEqualTo(before.shards());
        assertThat(site.check(0, certificate).refusal()).isNull();
    }

    @Test
    void aWipedWorkStoreIsRebuiltUnderTheSameCertificates() throws IOException {
        site.write("job.yaml", Site.JOB.replace("rule: modulo", "rule: map, map: map.csv"));
        site.write("map.csv", "value,shard\n0,0\n1,1\n2,2\n3,0\n4,1\n5,2\n");
        site.write(archive(1), Row.altered(1));
        JobStatus before = site.verify();
        site.release(0, null);
        List<String> certificates = List.of(site.certificate(0), site.certificate(2));
        site.close();
        site.delete("state/work");

        assertThat(verdicts(site.verify())).isEqualTo(verdicts(before));
        assertThat(List.of(site.certificate(0), site.certificate(2))).isEqualTo(certificates);
    }

    @Test
    void aVoidIsRecordedThoughTheEvidenceToNameItsFilesIsLost() throws IOException {
        site.verify();
        site.release(2, null);
        site.delete(EVIDENCE);
        site.write(source(1), Row.altered(1));
        site.write(source(2), Row.altered(2));

        site.check(0, null);

        assertThat(verdicts(site.status())).containsExactly(VERIFIED, VOID, VOID);
    }

    @Test
    void anObjectLostAtAnyMomentOfARunChangesNoVerdict() throws IOException {
        site.write(archive(1), Row.altered(1));
        AtomicInteger writes = new AtomicInteger();
        site.store.always(Moment.AFTER_WRITE, "/state/work/", writes::incrementAndGet);
        site.verify();
        site.store.behave();

        for (int nth = 1; nth <= writes.get(); nth += 3) {
            site.close();
            site.delete("state");
            site.store.once(Moment.AFTER_WRITE, "/state/work/", nth, this::emptyEveryWorkObject);

            JobStatus status = site.verify();

            assertThat(verdicts(status)).containsExactly(VERIFIED, MISMATCH, VERIFIED);
            assertThat(offenders(status, 1)).containsExactly("altered 1/2");
        }
    }

    @Test
    void aWorkStoreThatKeepsNothingEndsTheRunWithoutAVerdict() {
        site.store.always(Moment.AFTER_WRITE, "/scratch/", this::emptyEveryWorkObject);

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(PENDING);
        assertThat(status.note()).contains("keeps losing");
    }

    @Test
    void aWorkStoreThatFailsForAWhileOnlyDelays() {
        site.store.once(Moment.AFTER_WRITE, "/evidence/", 1, () -> {
            throw new IOException("no space left on device");
        });

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @ParameterizedTest
    @EnumSource(names = {"FLIPPED", "TRUNCATED", "SWAPPED"})
    void aDamagedLedgerIsRefusedRatherThanForgettingAVoid(Damage damage) throws IOException {
        site.verify();
        site.write("source/shard=1/late", List.of(Row.of(1, 4)));
        site.check(1, null);
        site.delete("source/shard=1/late");
        site.close();

        damage.apply(site.filesBelow("state/ledger").stream()
                .filter(file -> file.toFile().length() > 0)
                .toList());

        assertThatThrownBy(site::status)
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("ledger");
        assertThatThrownBy(() -> LocalService.read(site.path("state"))).isInstanceOf(IOException.class);
    }

    @Test
    void aWipedLedgerBelievesNothingThatIsLeft() throws IOException {
        site.verify();
        String certificate = site.certificate(1);
        site.close();
        site.delete("state/ledger");
        site.rot(archive(1), Row.file(Row.altered(1)).bytes());

        assertThat(site.check(1, certificate).refusal()).isNotNull();
        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @Test
    void scratchThatNoRepairCouldUseIsSwept() throws IOException {
        site.verify();
        int clean = site.filesBelow(SCRATCH).size();
        List<Path> soundTallies = site.tallies();
        site.write(archive(1), Row.altered(1));
        site.verify();
        assertThat(site.filesBelow(SCRATCH)).hasSizeGreaterThan(clean);
        List<Path> evidence = new ArrayList<>(site.filesBelow(EVIDENCE));
        evidence.removeAll(site.tallies());

        site.write(archive(1), Row.all(1));
        site.verifyAndRelease();
        assertThat(site.filesBelow(SCRATCH)).hasSize(clean);

        site.delete("source");
        site.verify();
        // The archive's summary is left, as scanned and as merged, and the index of its keys.
        assertThat(site.filesBelow(SCRATCH)).hasSize(3);
        assertThat(site.filesBelow(EVIDENCE)).containsAll(evidence);
        // Nothing owes the altered rows, so their tally alone has gone.
        assertThat(site.tallies()).hasSize(Site.SHARDS).isEqualTo(soundTallies);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void otherBytesInADrillDownVoidTheShardsThatWereVerifiedOnTheFirst(boolean readable) throws IOException {
        // The file holds rows of shard 0, which is sound, and a row of shard 1, which makes the drill-down read it.
        site.write("job.yaml", Site.JOB.replace("archive/workspace={workspace}/", "archive/"));
        List<Row> rows = new ArrayList<>(Row.all(0));
        rows.add(Row.of(1, 4));
        site.delete(archive(0));
        site.write("archive/mixed", rows);
        site.verify(0);
        String certificate = site.certificate(0);
        rows.set(1, Row.altered(0).get(1));
        byte[] other = Row.file(rows).bytes();
        site.rot("archive/mixed", readable ? other : new byte[other.length]);

        JobStatus status = site.verify(1);

        assertThat(verdicts(status)).containsExactly(VOID, readable ? MISMATCH : REFUSED, PENDING);
        assertRefused(site.check(0, certificate), Code.CERTIFICATE_VOID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void otherBytesInARescanVoidShardsThatNobodyAskedAbout(boolean readable) throws IOException {
        site.verify(0);
        String certificate = site.certificate(0);
        byte[] other = Row.file(Row.altered(0)).bytes();
        site.rot(archive(0), readable ? other : new byte[other.length]);
        site.delete(SCRATCH);

        JobStatus status = site.verify(1);

        assertThat(verdicts(status)).containsExactly(VOID, readable ? VERIFIED : REFUSED, PENDING);
        assertRefused(site.check(0, certificate), Code.CERTIFICATE_VOID);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/archive/workspace=0/", "/source/shard=0/"})
    void aPassingReadErrorWhileRebuildingCostsOnlyTime(String folder) throws IOException {
        site.verify();
        String certificate = site.certificate(0);
        JobStatus before = site.status();
        site.delete(EVIDENCE);
        site.store.once(Moment.BEFORE_READ, folder, 1, DamagedStateTest::failToRead);

        JobStatus status = site.audit();

        assertThat(status.shards()).isEqualTo(before.shards());
        assertThat(status.note()).isNull();
        assertThat(site.check(0, certificate).refusal()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anArchiveThatCannotBeReadAgainVoidsNothingButShutsTheGateUntilItIsRead(boolean audit) throws IOException {
        site.verify(0);
        String certificate = site.certificate(0);
        site.delete(SCRATCH);
        site.store.always(Moment.BEFORE_READ, "/archive/workspace=0/", DamagedStateTest::failToRead);

        JobStatus status = site.finish(site.start(List.of(1), audit, false));
        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, PENDING);
        assertThat(status.note()).contains("connection reset");
        site.close();
        assertThat(site.release(0, certificate).refusal()).contains("connection reset");
        status = site.finish(site.start(List.of(0), false, true));
        assertThat(status.note()).contains("connection reset");
        assertThat(status.doubt()).contains("connection reset");
        assertThat(status.shards().getFirst().released()).isNull();

        site.store.behave();
        status = site.verify(0);
        assertThat(status.note()).isNull();
        assertThat(status.doubt()).isNull();
        assertThat(site.check(0, certificate).refusal()).isNull();
        assertThat(site.history(0)).hasSize(1);
    }

    @Test
    void aReadErrorDoesNotHideAFileThatHasRotted() throws IOException {
        site.verify();
        site.store.always(Moment.BEFORE_READ, "/archive/workspace=0/", DamagedStateTest::failToRead);
        site.rot(archive(1), new byte[(int) Files.size(site.path(archive(1)))]);

        assertThat(verdicts(site.finish(site.start(List.of(0), true, false)))).containsExactly(REFUSED, VOID, VOID);
    }

    @Test
    void anAuditWithTooSmallAHeapVoidsNothing() throws Exception {
        site.writeBoth(1, List.of(Row.of(1, 1).withBody("x".repeat(48 << 20))));
        JobStatus before = site.verifyAndRelease();
        site.close();

        List<String> audit = List.of("audit", site.path("job.yaml").toString(), "--state=" + site.path("state"));
        Process small = Jvm.process(List.of("-Xmx72m", "-XX:ActiveProcessorCount=2"), Main.class, audit)
                .redirectErrorStream(true)
                .start();

        assertThat(small.inputReader().readAllAsString()).contains("give the worker more memory");
        assertThat(small.waitFor()).isEqualTo(3);
        assertRefused(site.check(0, null), Code.ARCHIVE_IN_DOUBT);
        assertThat(site.verify().shards()).isEqualTo(before.shards());
    }

    private static void failToRead() throws IOException {
        throw new IOException("connection reset");
    }

    @Test
    void otherSourceBytesFoundWhileRebuildingVoidTheirShard() throws IOException {
        site.verify();
        site.rot(source(1), Row.file(Row.altered(1)).bytes());
        site.delete(EVIDENCE);

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertThat(site.history(0)).hasSize(1);
    }

    /** Leaves unfinished writes alone, which would only stall their tasks. */
    private synchronized void emptyEveryWorkObject() throws IOException {
        List<File> folders = new ArrayList<>(List.of(site.path("state/work").toFile()));
        while (!folders.isEmpty()) {
            for (File file : folders.removeLast().listFiles()) {
                if (file.isDirectory()) {
                    folders.add(file);
                } else if (Sha256.isHex(file.getName())) {
                    Files.write(file.toPath(), new byte[0]);
                }
            }
        }
    }
}
