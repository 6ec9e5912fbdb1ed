package shardproof.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.certificate.Sealed;
import shardproof.cli.client.CancelSignal;
import shardproof.common.Json;
import shardproof.control.LocalService;
import shardproof.job.Job;
import shardproof.job.JobFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Tag("slow")
class AuditCommandTest {
    private static final String SEALED = "audit-state.sealed";
    private static final String WORDS = "seven tall ledgers";

    @TempDir
    Path root;

    private Site site;
    private Path bundle;
    private Path passphrase;

    @BeforeEach
    void generate() throws IOException {
        site = Site.generate(root, "--damage", "none", "--file-rows", 30);
        bundle = root.resolve("wave-1.bundle");
        passphrase = Files.writeString(root.resolve("passphrase"), "seven tall ledgers\n");
    }

    @Test
    void compactionPassesAndALostFileIsNamed() throws IOException {
        site.onJob("verify").expect(0);
        assertThat(site.onJob("audit").expect(2).err()).contains("no shard is released");
        releaseAndDelete();
        assertThat(site.onJob("audit", "--shards", "0-3").expect(2).err()).contains("only 0-2");
        site.onJob("audit").expect(0);
        compact();
        assertThat(site.onJob("audit", "--json").expect(0).json().get("shards")).hasSize(3);
        Path lost = loseAFile();
        assertThat(site.onJob("audit").expect(1).out())
                .containsPattern("1 +MISMATCH")
                .contains(lost.toString());
    }

    @Test
    void everyJobThatOwesIsListedAndAudited() throws IOException {
        site.onJob("verify").expect(0);
        site.run("audit", "--all").expect(2);
        String text = Files.readString(site.job());
        for (String name : List.of("another", "trial")) {
            Path job = Files.writeString(
                    site.job().resolveSibling(name + ".yaml"), text.replace("tallybook-revisions", name));
            site.run("verify", job).expect(0);
        }
        site.run("certificate", site.job().resolveSibling("another.yaml"), "--shard", 3)
                .expect(0);
        site.onJob("verify", "--release", "--shards", "0-2").expect(0);

        assertThat(site.run("audit", "--all", "--json")
                        .expect(0)
                        .out()
                        .lines()
                        .map(line -> Json.MAPPER.readTree(line).get("job").asString()))
                .containsExactly("another", "tallybook-revisions");
        JsonNode jobs = site.run("jobs", "--json").expect(0).json().get("jobs");
        assertThat(jobs.valueStream()
                        .map(job -> job.get("job").asString() + " " + job.get("released") + " " + job.has("auditedAt")
                                + " " + job.get("verdicts").propertyNames()))
                .containsExactly(
                        "another 0 true [VERIFIED]",
                        "tallybook-revisions 3 true [VERIFIED]",
                        "trial 0 false [VERIFIED]");
        assertThat(site.run("jobs").expect(0).out()).containsPattern("trial +all rows +\\d+ VERIFIED +0 +none");

        loseAFile();
        site.run("audit", "--all").expect(1);
    }

    @Test
    void aJobThatOwesOnlyTheBlanksOfAnothersRestoreFailsNoAudit() throws IOException {
        Path other = Files.writeString(
                site.job().resolveSibling("other.yaml"),
                Files.readString(site.job()).replace("tallybook-revisions", "other"));
        site.run("verify", other).expect(0);
        site.onJob("verify", "--release", "--shards", "0-3").expect(0);
        site.onJob("bundle", "--out", bundle, "--passphrase-file", passphrase).expect(0);
        site.run("restore", "--bundle", bundle, "--passphrase-file", passphrase).expect(0);
        site.onJob("verify").expect(0);

        assertThat(site.run("audit", "--all").expect(0).err()).contains("other no longer owes");
        assertThat(site.run("status", other, "--json").json().has("lastAudit")).isFalse();
        loseAFile();
        site.run("audit", "--all").expect(1);
    }

    @Test
    void everyAuditLeavesASignedRecord() throws IOException {
        releaseAndDelete();
        Path key = Files.writeString(
                root.resolve("key.pem"), site.run("public-key").out());
        Path records = root.resolve("records");

        JsonNode passed =
                site.onJob("audit", "--json", "--out", records).expect(0).json();
        loseAFile();
        JsonNode failed =
                site.onJob("audit", "--json", "--out", records).expect(1).json();

        assertThat(passed.at("/shards/1/obligations/0/state").asString()).isEqualTo("proved");
        assertThat(failed.at("/shards/1/obligations").valueStream())
                .anyMatch(owed -> owed.path("state").asString().equals("unproved"));
        for (JsonNode audit : List.of(passed, failed)) {
            Path record = records.resolve("audit-" + audit.at("/lastAudit/id").asString() + ".json");
            assertThat(Result.run("inspect-evidence", record, "--key", key)
                            .expect(0)
                            .out())
                    .contains(audit.equals(passed) ? "passed" : "did NOT pass");
        }
        Result.run("inspect-evidence", records, "--key", key).expect(0);
        JsonNode status = site.onJob("status", "--json").json();
        assertThat(status.get("auditedAt")).isNotNull().isEqualTo(passed.get("auditedAt"));
        assertThat(status.at("/lastAudit/passed").asBoolean()).isFalse();
        assertThat(site.onJob("history", "--json").json().get("events").valueStream())
                .filteredOn(event -> event.path("what").asString().equals("AUDITED"))
                .hasSize(2);
        assertThat(auditBundle("--out", records).expect(2).err()).contains("--out");
    }

    @Test
    void aBundleIsAllThatAnAuditNeeds() throws IOException {
        releaseAndDelete();
        site.onJob("bundle", "--out", bundle, "--passphrase-file", passphrase).expect(0);
        try (FileSystem zip = FileSystems.newFileSystem(bundle)) {
            assertThat(zip.getPath("shard-2.receipt.json")).exists();
            assertThat(Files.readString(zip.getPath("public-key.pem")))
                    .isEqualTo(site.run("public-key").out());
        }
        remove(site.state());
        Files.delete(site.job());
        Files.writeString(passphrase, "\uFEFFseven tall ledgers\r\n");
        assertThat(auditBundle().expect(0).out()).contains("3 VERIFIED");
        Path lost = loseAFile();
        assertThat(auditBundle().expect(1).out()).containsPattern("1 +MISMATCH").contains(lost.toString());
        compact();
        auditBundle().expect(0);
    }

    @Test
    void aBundleHoldsTheArchiveAgainstAShardThatWasOnlyChecked() throws IOException {
        site.onJob("verify").expect(0);
        site.run("check", site.saveCertificate(3), "--shard", 3).expect(0);
        saveBundle();
        remove(site.sourceFolder(3));
        assertThat(auditBundle().expect(0).out()).contains("4 VERIFIED", "covered 4 of");
        compact();
        auditBundle().expect(0);

        Files.delete(Site.dataFiles(site.data().resolve("archive/workspace=3")).getFirst());

        JsonNode audit = auditBundle("--json").expect(3).json();
        assertThat(audit.at("/audit/unaccounted").toString()).isEqualTo("[3]");
        assertThat(audit.at("/shards/3").has("releases")).isFalse();
        auditBundle("--shards", "0-2").expect(0);
        Path restored = root.resolve("restored");
        restore(restored).expect(0);
        Result.run("audit", site.job(), "--shard", 3, "--state", restored).expect(3);
    }

    @Test
    void aRetiredShardStopsNeitherAnAuditNorTheExportOfEvidence() throws IOException {
        site.onJob("verify", "--shards", "0-3", "--release").expect(0);
        remove(site.sourceFolder(3));
        site.onJob("retire", "--shards", 3, "--reason", "expired").expect(0);

        site.onJob("verify").expect(0);
        site.onJob("audit").expect(0);
        site.onJob("manifest", "--out", root.resolve("evidence")).expect(0);
    }

    @Test
    void aJobThatHasOnlyPassedACheckIsBundledToo() throws IOException {
        site.onJob("verify").expect(0);
        site.onJob("bundle", "--out", bundle, "--passphrase-file", passphrase).expect(2);
        site.run("check", site.saveCertificate(3), "--shard", 3).expect(0);
        site.onJob("bundle", "--out", bundle, "--passphrase-file", passphrase).expect(0);
        Path key = Files.writeString(
                root.resolve("key.pem"), site.run("public-key").out());
        remove(site.sourceFolder(3));

        Result.run("inspect-evidence", bundle, "--key", key).expect(2);
        Result.run("inspect-evidence", bundle, "--key", key, "--passphrase-file", passphrase)
                .expect(0);
        auditBundle("--key", key).expect(0);
        Files.delete(Site.dataFiles(site.data().resolve("archive/workspace=3")).getFirst());
        auditBundle().expect(3);
        for (Path state : List.of(root.resolve("restored"), site.state())) {
            restore(state).expect(0);
            assertThat(Result.run("audit", site.job(), "--shard", 3, "--state", state, "--json")
                            .expect(3)
                            .json()
                            .at("/shards/0/code")
                            .asString())
                    .isEqualTo("unaccounted");
        }
    }

    @Test
    void aBundleIsNeitherReplacedNorOpenedByMistake() throws IOException {
        releaseAndDelete();
        site.onJob("bundle", "--out", bundle, "--passphrase-file", passphrase).expect(0);
        assertThat(site.onJob("bundle", "--out", bundle, "--passphrase-file", passphrase)
                        .expect(2)
                        .err())
                .contains("exists");
        Files.writeString(passphrase, "short");
        assertThat(auditBundle().expect(2).err()).contains("12 characters");
        Files.writeString(passphrase, "eight tall ledgers");
        assertThat(auditBundle().expect(2).err()).contains("passphrase is wrong");
        Files.write(bundle, Arrays.copyOf(Files.readAllBytes(bundle), 1000));
        assertThat(auditBundle().expect(2).err()).contains("cut short");
    }

    @Test
    void aBundleWithAnotherStatesDigestsFails() throws Exception {
        saveBundle();
        Path key = Files.writeString(
                root.resolve("key.pem"), site.run("public-key").out());
        loseAFile();
        Site other = Site.clean(root.resolve("other"));
        other.onJob("verify", "--shards", "0-2", "--release").expect(0);
        Path otherBundle = root.resolve("other.zip");
        other.onJob("bundle", "--out", otherBundle, "--passphrase-file", passphrase)
                .expect(0);
        inspect(key, "--passphrase-file", passphrase).expect(0);
        assertThat(inspect(key).expect(0).out()).contains("NOT tested");

        try (FileSystem zip = FileSystems.newFileSystem(bundle);
                FileSystem otherZip = FileSystems.newFileSystem(otherBundle)) {
            Files.copy(otherZip.getPath(SEALED), zip.getPath(SEALED), StandardCopyOption.REPLACE_EXISTING);
        }
        assertThat(auditBundle().expect(2).out()).isEmpty();
        restore(root.resolve("new")).expect(2);
        inspect(key).expect(1);
        inspect(key, "--passphrase-file", passphrase).expect(1);
        Result.run("audit", "--bundle", otherBundle, "--passphrase-file", passphrase)
                .expect(0);
        Result.run("audit", "--bundle", otherBundle, "--passphrase-file", passphrase, "--key", key)
                .expect(2);
    }

    @Test
    void aBundleWithoutItsManifestsFailsItsInspectionButStillAudits() throws Exception {
        saveBundle();
        Path key = Files.writeString(
                root.resolve("key.pem"), site.run("public-key").out());
        inspect(key).expect(0);
        try (FileSystem zip = FileSystems.newFileSystem(bundle)) {
            MoreFiles.deleteRecursively(zip.getPath("manifest"), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        assertThat(inspect(key).expect(1).err()).contains("its manifest lacks");
        auditBundle().expect(0);
    }

    @Test
    void aDigestThatWasEditedUnderThePassphraseFails() throws Exception {
        saveBundle();
        Path key = Files.writeString(
                root.resolve("key.pem"), site.run("public-key").out());
        try (FileSystem zip = FileSystems.newFileSystem(bundle)) {
            byte[] sealed = Files.readAllBytes(zip.getPath(SEALED));
            JsonNode export = Json.MAPPER.readTree(Sealed.open(sealed, WORDS));
            ((ObjectNode) export.at("/releases/1/0/basis/source/rows")).put("low", 1);
            Files.write(
                    zip.getPath(SEALED),
                    Sealed.seal(
                            Json.bytes(export),
                            Sealed.label(sealed).orElseThrow(),
                            Sealed.contents(sealed).orElseThrow(),
                            WORDS));
        }
        assertThat(auditBundle().expect(2).err()).contains("shard 1", "commits to");
        inspect(key, "--passphrase-file", passphrase).expect(1);
    }

    @Test
    void aMovedArchiveIsAuditedWhereTheJobFileSaysAndNothingIsRecorded() throws IOException {
        saveBundle();
        JsonNode before = site.onJob("status", "--json").json().get("shards");
        Path moved = root.resolve("moved");
        Site.generateInto(moved, "--damage", "none");
        Path movedJob = Files.writeString(
                site.data().resolve("moved.yaml"),
                Files.readString(site.job()).replace("archive/", moved + "/archive/"));

        JsonNode audit = site.run("audit", movedJob, "--json").expect(0).json();
        assertThat(audit.get("job"))
                .isEqualTo(site.onJob("status", "--json").json().get("job"));
        assertThat(audit.at("/audit/archive").asString()).startsWith(moved.toString());
        assertThat(audit.at("/audit/covered").asInt()).isEqualTo(3);
        assertThat(audit.at("/audit/recorded").asBoolean()).isFalse();

        Files.delete(Site.dataFiles(moved.resolve("archive/workspace=1")).getFirst());
        assertThat(site.run("audit", movedJob).expect(1).out()).contains(moved.toString(), "3 of the job's 4 shards");
        Result.run("audit", movedJob, "--bundle", bundle, "--passphrase-file", passphrase)
                .expect(1);
        assertThat(auditBundle().expect(0).out())
                .contains(site.data() + "/archive/")
                .doesNotContain("remained");
        assertThat(site.onJob("status", "--json").json().get("shards")).isEqualTo(before);
        // No copy of the job is left to make --job necessary.
        site.run("check", site.saveCertificate(0), "--shard", 0).expect(0);
    }

    @Test
    @Timeout(120)
    void cancelReachesAnAuditOfACopyUnderTheJobsName() throws Exception {
        releaseAndDelete();
        List<Request<?>> seen = new ArrayList<>();
        CompletableFuture<Result> cancel;
        try (LocalService holder = LocalService.open(site.state())) {
            var poller = new CancelSignal(site.state(), new Api() {
                @Override
                public <R> R call(Request<R> request) {
                    seen.add(request);
                    return holder.call(request);
                }
            });
            Job job = JobFile.load(site.job()).job();
            Job polled = poller.call(new Request.Audit(job, null, null, true)).job();
            cancel = CompletableFuture.supplyAsync(() -> site.onJob("cancel"));
            while (!seen.contains(new Request.Cancel(job.name()))) {
                assertThat(cancel).isNotDone();
                poller.call(new Request.Status(polled.name(), null, List.of(), false));
                Thread.sleep(10);
            }
        }
        cancel.get().expect(0);
    }

    @Test
    void lastWavesJobFileLeavesTheNextWaveAlone() throws IOException {
        releaseAndDelete();
        Path lastWave = Files.copy(site.job(), site.data().resolve("last-wave.yaml"));
        Files.move(
                site.sourceFolder(3),
                Files.createDirectory(site.data().resolve("wave-2")).resolve("shard=3"));
        Files.writeString(
                site.job(),
                Files.readString(site.job()).replace("source:\n", "source:\n  shards: {3: {path: wave-2/shard=3/}}\n"));
        site.onJob("verify", "--shard", 3).expect(0);
        Path certificate = site.saveCertificate(3);

        assertThat(site.run("audit", lastWave, "--json")
                        .expect(0)
                        .json()
                        .at("/audit/recorded")
                        .asBoolean())
                .isTrue();
        site.run("check", certificate, "--shard", 3, "--job", site.job()).expect(0);
    }

    @Test
    void aLostStateIsRestoredWithItsOriginalSignaturesAndNoVerdict() throws IOException {
        saveBundle();
        String oldKey = site.run("public-key").out();
        remove(site.state());
        restore(site.state()).expect(0);
        restore(site.state()).expect(0);

        JsonNode status = site.onJob("status", "--json").expect(3).json();
        assertThat(status.findValuesAsString("verdict")).containsOnly("PENDING");
        assertThat(status.findValues("released")).hasSize(3);
        site.onJob("verify").expect(0);
        site.onJob("audit").expect(0);

        site.onJob("verify", "--shard", 3, "--release").expect(0);
        bundle = root.resolve("second.zip");
        site.onJob("bundle", "--out", bundle, "--passphrase-file", passphrase).expect(0);
        String newKey = site.run("public-key").out();
        Path keys = root.resolve("keys.pem");
        assertThat(inspect(Files.writeString(keys, newKey)).expect(1).err())
                .contains("shard-0.receipt")
                .doesNotContain("shard-3");
        assertThat(auditBundle("--key", Files.writeString(keys, oldKey + newKey))
                        .expect(0)
                        .out())
                .contains("4 VERIFIED");
    }

    @Test
    void aRestoredStateThatMayLackAReleaseDoesNotPassAnAuditOfAllShards() throws IOException {
        saveBundle();
        site.onJob("verify", "--shard", 3, "--release").expect(0);
        Path newer = root.resolve("newer.zip");
        site.onJob("bundle", "--out", newer, "--passphrase-file", passphrase).expect(0);
        remove(site.state());
        // An account that has seen the later release passes no audit without it, as RolledBackStateTest shows.
        remove(Result.checkpoints(site.state()).ofState(site.state()).folder());
        restore(site.state()).expect(0);
        site.onJob("audit").expect(3);
        site.onJob("verify", "--shard", 3).expect(0);
        site.onJob("audit").expect(0);

        remove(site.data().resolve("source"));
        assertThat(site.onJob("audit", "--json")
                        .expect(3)
                        .json()
                        .at("/audit/unaccounted")
                        .toString())
                .isEqualTo("[3]");
        site.onJob("audit", "--shards", "0-2").expect(0);
        bundle = newer;
        restore(site.state()).expect(0);
        assertThat(site.onJob("audit").expect(0).out()).contains("4 of the job's 4 shards");
    }

    @Test
    void aRestoredStateKnowsNothingOfShardsThatWereAddedSinceItsBundle() throws IOException {
        Files.writeString(site.data().resolve("map.csv"), mapEntries());
        Files.writeString(
                site.job(), Files.readString(site.job()).replace("rule: modulo", "rule: map\n  map: map.csv"));
        site.onJob("verify", "--shards", "0-3", "--release").expect(0);
        site.onJob("bundle", "--out", bundle, "--passphrase-file", passphrase).expect(0);
        Files.writeString(site.data().resolve("map.csv"), mapEntries() + "99,4\n");
        Files.writeString(site.job(), Files.readString(site.job()).replace("count: 4", "count: 5"));
        assertThat(site.onJob("audit").expect(0).out()).contains("4 of the job's 5 shards");

        remove(site.state());
        restore(site.state()).expect(0);
        assertThat(site.onJob("audit").expect(3).out()).contains("NOT AUDITED: the shards 4 ");
    }

    @Test
    void aVerdictOnALateSourceIsNotReportedOnceThatSourceCannotBeListed() throws IOException {
        site.onJob("verify", "--shards", "0-3", "--release").expect(0);
        Files.copy(
                Site.dataFiles(site.sourceFolder(1)).getFirst(),
                site.sourceFolder(1).resolve("late.parquet"));
        site.onJob("verify").expect(1);
        remove(site.data().resolve("source"));
        Files.createSymbolicLink(site.data().resolve("source"), Path.of("source"));
        // The link fails every listing of the kept job's source, and any job file that names it.
        Files.writeString(site.job(), Files.readString(site.job()).replace("source/", "elsewhere/"));
        site.onJob("audit").expect(0);
        loseAFile();
        site.onJob("audit").expect(1);
    }

    @Test
    void aJobGivesWayToABundleOnlyIfItHasNoRelease() throws IOException {
        saveBundle();
        Path unreleased = root.resolve("unreleased");
        Result.run("verify", site.job(), "--shard", 3, "--state", unreleased).expect(0);
        restore(unreleased).expect(0);
        Result.run("audit", site.job(), "--shards", "0-2", "--state", unreleased)
                .expect(0);

        Path released = root.resolve("released");
        Result.run("verify", site.job(), "--shard", 3, "--release", "--state", released)
                .expect(0);
        restore(released).expect(2);
        Result.run("status", site.job(), "--shard", 3, "--state", released).expect(0);
    }

    @Test
    void anAuditNeedsOnlyTheArchive() throws IOException {
        saveBundle();
        remove(site.data().resolve("source"));
        // A link to itself makes every listing of the source fail.
        Files.createSymbolicLink(site.data().resolve("source"), Path.of("source"));
        auditBundle().expect(0);
    }

    @Test
    void anAuditIsAboutTheReleaseWhateverTheSourceHasTakenSince() throws IOException {
        Path late = Files.copy(Site.dataFiles(site.sourceFolder(1)).getFirst(), root.resolve("late"));
        Path folder = site.sourceFolder(1);
        releaseAndDelete();
        Files.move(late, Files.createDirectory(folder).resolve("late"));
        site.onJob("audit").expect(0);
        site.onJob("verify", "--shard", 1).expect(3);
        assertThat(site.onJob("audit", "--json")
                        .expect(0)
                        .json()
                        .at("/shards/1")
                        .has("released"))
                .isFalse();
        loseAFile();
        site.onJob("audit").expect(1);
    }

    @Test
    void aBundleCarriesTheMapsUnderWhichItsShardsWereReleased() throws IOException {
        String entries = mapEntries();
        Path map = Files.writeString(site.data().resolve("map.csv"), entries);
        Files.writeString(
                site.job(), Files.readString(site.job()).replace("rule: modulo", "rule: map\n  map: map.csv"));
        releaseAndDelete();
        Files.writeString(map, entries + "99,1\n");
        site.onJob("verify").expect(0);
        site.onJob("bundle", "--out", bundle, "--passphrase-file", passphrase).expect(0);
        auditBundle().expect(0);
        remove(site.state());
        restore(site.state()).expect(0);

        // Only the release's own map shows that the value 99 held no released row.
        Files.writeString(map, entries + "99,3\n");
        site.onJob("verify").expect(0);
        Files.writeString(map, entries.replace("\n1,1\n", "\n1,3\n"));
        site.onJob("verify").expect(2);
    }

    @Test
    void manifestsThatShareNodesAreBundled() throws IOException {
        site.onJob("verify", "--shard", 0, "--release").expect(0);
        Files.createFile(site.data().resolve("archive/workspace=1/_SUCCESS"));
        site.onJob("verify", "--shards", "0-1", "--release").expect(0);
        site.onJob("bundle", "--out", bundle, "--passphrase-file", passphrase).expect(0);
        assertThat(auditBundle().expect(0).out()).contains("2 VERIFIED");
    }

    private static String mapEntries() {
        return IntStream.rangeClosed(1, 12)
                .mapToObj(workspace -> workspace + "," + workspace % 4 + "\n")
                .collect(joining("", "value,shard\n", ""));
    }

    private void saveBundle() throws IOException {
        releaseAndDelete();
        site.onJob("bundle", "--out", bundle, "--passphrase-file", passphrase).expect(0);
    }

    private Result restore(Path state) {
        return Result.run("restore", "--bundle", bundle, "--passphrase-file", passphrase, "--state", state);
    }

    private Result inspect(Path key, Object... options) {
        return Result.run(
                ObjectArrays.concat(new Object[] {"inspect-evidence", bundle, "--key", key}, options, Object.class));
    }

    private void releaseAndDelete() throws IOException {
        site.onJob("verify", "--shards", "0-2", "--release").expect(0);
        for (int shard = 0; shard <= 2; shard++) {
            remove(site.sourceFolder(shard));
        }
    }

    private void compact() throws IOException {
        Site.generateInto(root.resolve("compacted"), "--damage", "none", "--archive-codec", "snappy");
        remove(site.data().resolve("archive"));
        Files.move(root.resolve("compacted/archive"), site.data().resolve("archive"));
    }

    private Path loseAFile() throws IOException {
        Path file = Site.dataFiles(site.data().resolve("archive/workspace=1")).getFirst();
        Files.delete(file);
        return file;
    }

    private Result auditBundle(Object... options) {
        return Result.run(ObjectArrays.concat(
                new Object[] {"audit", "--bundle", bundle, "--passphrase-file", passphrase}, options, Object.class));
    }

    private static void remove(Path folder) throws IOException {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
